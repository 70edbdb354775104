package chain

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// Keep says what trimming must leave.
type Keep struct {
	// Settled is a link that a look has settled. All from its checkpoint on stays.
	Settled Name
	// Latest is the checkpoint whose pieces the next may share, and Floor is the log's.
	Latest Checkpoint
	Floor  Name
	// Every state of its past from this time on, in Unix ms by the store's clock, stays within reach.
	SinceMs int64
	// Tags are those of the settled state and of any later one. See TagsOf.
	Tags []*wire.TagLink
}

// A Trim is what may be deleted, once a settled link has its floor. The caller looks before each request.
type Trim struct {
	Floor Name
	// Paths has the newest first, so that whatever a failure leaves of them is still whole. Strays are never among them.
	Paths []string
	// Faults are those that the search came upon.
	Faults []*Fault
}

// Trimmable finds the objects that nothing needs. It reads back the new pieces of the checkpoint that makes them needless.
func (f Folder) Trimmable(ctx context.Context, keep Keep) (trim Trim, err error) {
	logged, err := f.readFloor(ctx, keep.Floor)
	if err != nil {
		return Trim{}, err
	}
	err = f.search(ctx, func(s *search) error {
		for {
			next, err := s.nextFloor(ctx, keep, logged)
			if err != nil {
				return err
			}
			if trim.Paths, err = s.below(ctx, next, keep.Tags); err == nil && len(trim.Paths) > 0 {
				err = f.readBack(ctx, next, logged)
			}
			if trim.Floor, trim.Faults = next.Name(), s.Faults; !s.setAside(err) {
				return err
			}
		}
	})
	if err != nil {
		return Trim{}, err
	}
	return trim, nil
}

// readBack leaves out the pieces that the last floor has too, since that is no better without them.
func (f Folder) readBack(ctx context.Context, c Checkpoint, last floor) error {
	for _, p := range c.allPieces() {
		if last.has[p.Object] {
			continue
		}
		if _, err := f.plainPiece(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// nextFloor returns the newest checkpoint of the settled link's past that is old enough, or else the oldest. It is zero if there is none.
// It passes over any that has a condemned piece, or would condemn one of a later checkpoint: a manifest may land after its turn.
func (s *search) nextFloor(ctx context.Context, keep Keep, logged floor) (next Checkpoint, err error) {
	later := []Checkpoint{keep.Latest}
	for name := keep.Settled; name != ""; {
		p, err := s.pathTo(ctx, goal{end: name})
		c := p.Checkpoint
		if err != nil || p.End() == "" || c.Name() < logged.name {
			return next, err
		}
		h, err := s.Header(ctx, c.Name())
		if s.setAside(err) {
			continue
		} else if err != nil {
			return next, err
		}
		if !logged.breaks(c) && !slices.ContainsFunc(later, floorAt(c.Name(), c).breaks) {
			if next = c; h.GetTimeMs() <= keep.SinceMs {
				break
			}
		}
		later, name = append(later, c), before(h)
	}
	return next, nil
}

func (s *search) below(ctx context.Context, kept Checkpoint, tags []*wire.TagLink) (paths []string, err error) {
	floor, needed := kept.Name(), floorAt(kept.Name(), kept).has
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
		for _, piece := range p.Checkpoint.allPieces() {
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
