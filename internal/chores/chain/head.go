package chain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// maxSearches bounds how often a search starts again because an object went while it ran.
const maxSearches = 5

// A Head is the highest whole link of a listing. Its Link and Path are zero if no link is whole.
type Head struct {
	*Listing
	Link Link
	Path Path
	// Gap is an absent or damaged link above the head, or "". The history went on at least to Beyond, which is that link or needs it.
	Gap, Beyond Name
}

// DescribeGap says what the store "lacks" or "has", of a head with a gap.
func (f Folder) DescribeGap(head *Head) string {
	later := ", and has later links that need it"
	if head.Beyond == head.Gap {
		later = ", which is a later link than any that it can give"
	}
	if head.lists(head.Gap) {
		return fmt.Sprintf("has damage in %s%s or its checkpoint%s", f.Prefix(), head.Gap, later)
	}
	return fmt.Sprintf("lacks %s%s%s", f.Prefix(), head.Gap, later)
}

// A search finds paths in one listing. It takes damaged objects out of that as it comes upon them.
type search struct {
	Folder
	*Listing
	// Links that are known not to be whole.
	broken    map[Name]bool
	manifests map[Name]Checkpoint
	gaps      []gap
}

// A gap is a parent that cannot be used, with the listed links that lead to it.
type gap struct {
	parent Name
	above  []listed
}

// search runs find on a new listing for as long as objects go from under it.
func (f Folder) search(ctx context.Context, find func(*search) error) (err error) {
	absent := map[string]int{}
	for searches := 0; searches < maxSearches; searches++ {
		s := &search{Folder: f, broken: map[Name]bool{}, manifests: map[Name]Checkpoint{}}
		if s.Listing, err = f.list(ctx, ""); err != nil {
			return err
		}
		s.setAsideTorn(absent)
		if err = find(s); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if gone, ok := errors.AsType[*absentError](err); ok {
			if absent[gone.object]++; absent[gone.object] == 2 && s.mayBeTorn(gone.object) {
				searches -= 2 // The next search gets further, so any number of torn objects are passed.
			}
		}
	}
	// The cause is kept as text, so that it cannot pass for an absent chain.
	return fmt.Errorf("the store lists an object that it cannot give: %s", err.Error())
}

// setAside reports whether an error is damage, and then makes its object count as absent.
func (s *search) setAside(err error) bool {
	fault, damaged := errors.AsType[*Fault](err)
	if damaged {
		s.Faults = append(s.Faults, fault)
		delete(s.sizes, strings.TrimPrefix(fault.Path, s.Prefix()))
	}
	return damaged
}

// A goal is a link to find a path to. If below is set, only a checkpoint from before that link will do.
type goal struct{ end, below Name }

func (g goal) mayStartAt(name Name) bool { return g.below == "" || name < g.below }

// pathTo returns the shortest path to a goal, or the zero Path if there is none.
// It reads one manifest, and the header of each turn's first link on the way.
func (s *search) pathTo(ctx context.Context, g goal) (Path, error) {
	var links []listed
	for name := g.end; s.has(string(name)) && !s.broken[name]; {
		links = append(links, listed{name, s.sizes[string(name)]})
		c, err := s.checkpointOf(ctx, name)
		if err != nil {
			return Path{}, err
		}
		if c.Manifest != nil && g.mayStartAt(name) {
			slices.Reverse(links)
			return Path{c, links}, nil
		}
		if name, err = s.parentOf(ctx, name); err != nil {
			return Path{}, err
		}
		if last := len(links) - 1; name == "" {
			// No link follows one that has no parent until that has its checkpoint.
			s.gaps = append(s.gaps, gap{links[last].name, links[:last]})
		} else if !s.has(string(name)) {
			s.gaps = append(s.gaps, gap{name, links})
		}
	}
	for _, l := range links {
		s.broken[l.name] = g.mayStartAt(l.name)
	}
	return Path{}, nil
}

// parentOf returns "" for a link that has none or is damaged.
func (s *search) parentOf(ctx context.Context, name Name) (Name, error) {
	if name.Number() > 1 {
		return name.previous(), nil
	}
	h, err := s.Header(ctx, name)
	if s.setAside(err) {
		return "", nil
	}
	return Name(h.GetParent()), err
}

// checkpointOf returns the zero Checkpoint unless a link has one with all its pieces.
func (s *search) checkpointOf(ctx context.Context, name Name) (Checkpoint, error) {
	if !s.has(name.checkpoint()) {
		return Checkpoint{}, nil
	}
	var err error
	c, known := s.manifests[name]
	if !known {
		c, err = s.Manifest(ctx, name)
	}
	if err == nil {
		s.manifests[name] = c
		if lacks := s.lacks(Path{c, []listed{{name, s.sizes[string(name)]}}}); lacks != "" {
			err = s.damaged(name.checkpoint(), fmt.Errorf("%s is absent or damaged", lacks))
		}
	}
	if s.setAside(err) {
		return Checkpoint{}, nil
	}
	return c, err
}

// readPath returns the shortest path to a goal on which read finds no damage, or the zero Path.
func (s *search) readPath(ctx context.Context, g goal, read func(Path) error) (Path, error) {
	for {
		p, err := s.pathTo(ctx, g)
		if err != nil || p.End() == "" {
			return Path{}, err
		}
		if err = read(p); !s.setAside(err) {
			return p, err
		}
	}
}

// head passes over the links on whose every path read finds damage. That returns the path's last link.
func (s *search) head(ctx context.Context, read func(Path) (Link, error)) (*Head, error) {
	head := &Head{Listing: s.Listing}
	for _, name := range slices.Backward(s.links) {
		var link Link
		p, err := s.readPath(ctx, goal{end: name}, func(p Path) (err error) {
			link, err = read(p)
			return err
		})
		if err != nil {
			return nil, err
		}
		if p.End() != "" {
			head.Link, head.Path = link, p
			break
		}
	}
	var err error
	if head.Gap, head.Beyond, err = s.gapAbove(ctx, head.Link.Name); err != nil {
		return nil, err
	}
	return head, nil
}

// gapAbove returns the gap below the highest link that needs one above the head, and that link. A stray object with a link's name is no sign of one.
func (s *search) gapAbove(ctx context.Context, head Name) (lost, beyond Name, err error) {
	for _, g := range s.gaps {
		if g.parent <= head {
			continue
		}
		for _, l := range g.above {
			if _, err := s.Header(ctx, l.name); err == nil {
				return g.parent, l.name, nil
			} else if !s.setAside(err) {
				return "", "", err
			}
		}
	}
	last := s.lastLostAbove(head)
	return last, last, nil
}

// lastLostAbove returns the highest link above the head that is damaged, or of which only a checkpoint is left, or "".
// No later link vouches for it, so the claim or link just before it must, which a stray lacks.
func (s *search) lastLostAbove(head Name) Name {
	for _, object := range slices.Backward(s.objects) {
		link, _ := ownerOf(object)
		if link <= head {
			break
		}
		if link.Number() > 0 && s.lists(link.previous()) && (!s.has(object) || !s.lists(link)) {
			return link
		}
	}
	return ""
}

func (s *search) listedHead(ctx context.Context) (*Head, error) {
	return s.head(ctx, func(p Path) (Link, error) { return s.Link(ctx, p.End()) })
}

// Head lists the folder and finds its head. It verifies that link and its path's manifest, and takes the word of the
// listing for the rest. LoadHead verifies all.
func (f Folder) Head(ctx context.Context) (head *Head, err error) {
	err = f.search(ctx, func(s *search) (err error) {
		head, err = s.listedHead(ctx)
		return err
	})
	return head, err
}
