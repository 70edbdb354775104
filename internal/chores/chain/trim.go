package chain

import (
	"context"
	"io"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// Keep says what trimming must leave.
type Keep struct {
	// Settled is a link that a look has settled. All from its checkpoint on stays.
	Settled Name
	// Every state of its past from this time on, in Unix ms by the store's clock, stays within reach.
	SinceMs int64
	// Tags are those of the settled state and of any later one. See TagsOf.
	Tags []*wire.TagLink
}

// Trimmable returns the paths of the objects that nothing needs, newest first, so that whatever a failure leaves of
// them is still whole. Strays are never among them. It reads back the checkpoint that makes them needless, and returns
// the faults that it came upon. The caller looks before each request that deletes them.
func (f Folder) Trimmable(ctx context.Context, keep Keep) (paths []string, faults []*Fault, err error) {
	err = f.search(ctx, func(s *search) error {
		for {
			floor, err := s.floor(ctx, keep)
			if err != nil {
				return err
			}
			if paths, err = s.below(ctx, floor.Name(), keep.Tags); err == nil && len(paths) > 0 {
				_, err = io.Copy(io.Discard, f.snapshot(ctx, floor))
			}
			if faults = s.Faults; !s.setAside(err) {
				return err
			}
		}
	})
	if err != nil {
		return nil, nil, err
	}
	return paths, faults, nil
}

// floor returns the newest checkpoint of the settled link's past that is old enough, or else the oldest. It is zero if there is none.
func (s *search) floor(ctx context.Context, keep Keep) (floor Checkpoint, err error) {
	for name := keep.Settled; name != ""; {
		p, err := s.pathTo(ctx, goal{end: name})
		if err != nil || p.End() == "" {
			return floor, err
		}
		h, err := s.Header(ctx, p.Checkpoint.Name())
		if s.setAside(err) {
			continue
		} else if err != nil {
			return floor, err
		}
		if floor, name = p.Checkpoint, before(h); h.GetTimeMs() <= keep.SinceMs {
			break
		}
	}
	return floor, nil
}

func (s *search) below(ctx context.Context, floor Name, tags []*wire.TagLink) (paths []string, err error) {
	needed := map[string]bool{}
	// Of a tag that is not whole, someone may put back what is missing. So all that could be its past stays.
	var brokenTag Name
	for _, tag := range tags {
		g := goal{end: Name(tag.GetLink())}
		if g.end >= floor {
			continue
		}
		p, err := s.pathTo(ctx, g)
		if err != nil {
			return nil, err
		}
		if p.End() == "" {
			brokenTag = max(brokenTag, g.end)
			continue
		}
		needed[p.Checkpoint.Name().checkpoint()] = true
		for _, piece := range p.Checkpoint.Pieces {
			needed[piece.Object] = true
		}
		for _, link := range p.links {
			needed[string(link.name)] = true
		}
	}
	for _, object := range slices.Backward(s.objects) {
		if owner, _ := ownerOf(object); owner > brokenTag && owner < floor && !needed[object] {
			paths = append(paths, s.Prefix()+object)
		}
	}
	return paths, nil
}
