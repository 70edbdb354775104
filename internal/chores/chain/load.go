package chain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// LoadHead replays the highest link that is whole and has no damage on its way. The catalog is nil if there is none.
func (f Folder) LoadHead(ctx context.Context) (c *catalog.Catalog, head *Head, err error) {
	err = f.search(ctx, func(s *search) (err error) {
		head, err = s.head(ctx, func(p Path) (end Link, err error) {
			c, end, err = f.replay(ctx, p, nil)
			return end, err
		})
		return err
	})
	if err != nil || head.Link.Name == "" {
		return nil, head, err
	}
	return c, head, nil
}

// Load returns the state after a link's last entry. It goes back to an earlier checkpoint if one is damaged.
// The error matches ErrBroken if the link is not whole.
func (f Folder) Load(ctx context.Context, name Name) (c *catalog.Catalog, end Link, err error) {
	err = f.search(ctx, func(s *search) (err error) {
		c, end, err = s.load(ctx, goal{end: name}, nil)
		return err
	})
	return c, end, err
}

func (s *search) load(ctx context.Context, g goal, stop stopper) (c *catalog.Catalog, last Link, err error) {
	p, err := s.readPath(ctx, g, func(p Path) (err error) {
		c, last, err = s.replay(ctx, p, stop)
		return err
	})
	if err == nil && p.End() == "" {
		err = s.notWhole(g.end)
	}
	if err != nil {
		return nil, Link{}, err
	}
	return c, last, nil
}

func (s *search) notWhole(name Name) error {
	err := fmt.Errorf("%w: %s%s, or a link or checkpoint before it", ErrBroken, s.Prefix(), name)
	for _, fault := range s.Faults {
		if !errors.Is(fault, ErrStray) {
			return fmt.Errorf("%w (%s)", err, fault.Error())
		}
	}
	return err
}

// TagsOf returns where the store has, or will have, the states of a shard's tags.
func TagsOf(c *catalog.Reader) (tags []*wire.TagLink) {
	for _, h := range c.Backups().GetHolds() {
		if h.At != nil {
			tags = append(tags, h.At)
		}
	}
	return tags
}

// LoadTag is Load for the state of a tag. An epoch's is good only for what catalog.Offline.BackToEpoch says.
func (f Folder) LoadTag(ctx context.Context, tag *wire.TagLink) (*catalog.Catalog, error) {
	c, _, err := f.Load(ctx, Name(tag.GetLink()))
	if err == nil && tag.GetNumber() != 0 {
		err = c.Offline().BackToEpoch(tag.GetNumber())
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// ErrOutOfReach means that the chain cannot give the state of some time.
var ErrOutOfReach = errors.New("the store does not have the state of that time")

// LoadAt returns the state of the head's past at a time, in Unix ms by the store's clock. After the head, that is the head's.
// So a store whose head is before a link that the caller knows of is refused, since it would pass for a shard that was idle.
func (f Folder) LoadAt(ctx context.Context, timeMs int64, known Name) (c *catalog.Catalog, err error) {
	err = f.search(ctx, func(s *search) error {
		head, err := s.listedHead(ctx)
		if err != nil {
			return err
		}
		if head.Link.Name == "" {
			return fmt.Errorf("%w: %s has no whole link", ErrOutOfReach, f.Prefix())
		}
		if head.Link.Name < known {
			return fmt.Errorf("%w: %s lacks the later links, as a copy does until a move ends", ErrOutOfReach, f.Prefix())
		}
		g, resumed, err := s.goalAt(ctx, head.Link.Name, timeMs)
		if err == nil && resumed != nil {
			err = s.checkGap(ctx, g.end, resumed, timeMs)
		}
		if err == nil {
			c, err = s.loadUntil(ctx, g, timeMs)
		}
		return err
	})
	return c, err
}

// loadUntil replays the way to a goal up to a time.
func (s *search) loadUntil(ctx context.Context, g goal, timeMs int64) (*catalog.Catalog, error) {
	p, err := s.pathTo(ctx, g)
	if err != nil {
		return nil, err
	}
	earlier, err := s.Header(ctx, p.Checkpoint.Name())
	if err != nil {
		return nil, err
	}
	c, _, err := s.load(ctx, g, func(link readLink) (entries int) {
		entries, earlier = link.entriesUntil(timeMs, earlier), link.Header
		return entries
	})
	return c, err
}

// goalAt goes back from a whole link, a checkpoint at a time, to a path that starts no later than a time and ends no earlier.
// If the log may stop short of that time, it also returns the link with no parent that comes next.
func (s *search) goalAt(ctx context.Context, head Name, timeMs int64) (goal, *wire.LinkHeader, error) {
	// The link of the earliest checkpoint that has been found so far.
	var earliest *wire.LinkHeader
	for g := (goal{end: head}); ; {
		p, err := s.pathTo(ctx, g)
		if err != nil {
			return g, nil, err
		}
		if p.End() == "" {
			return g, nil, fmt.Errorf("%w: the earliest is of %s", ErrOutOfReach, showTime(earliest.GetTimeMs()))
		}
		from, err := s.Header(ctx, p.Checkpoint.Name())
		if err != nil {
			return g, nil, err
		}
		if from.GetTimeMs() <= timeMs {
			if earliest != nil && earliest.GetParent() == "" {
				return g, earliest, nil
			}
			return g, nil, nil
		}
		if earliest, g = from, (goal{Name(from.GetName()), Name(from.GetName())}); from.GetParent() == "" {
			if g, err = s.goalBefore(ctx, from); err != nil {
				return g, nil, err
			}
		}
	}
}

// goalBefore returns the last whole link in the past of one that has no parent.
func (s *search) goalBefore(ctx context.Context, link *wire.LinkHeader) (goal, error) {
	if moved := (goal{end: Name(link.GetMovedAfter())}); link.GetMovedAfter() > link.GetPrevious() {
		if p, err := s.pathTo(ctx, moved); err != nil || p.End() != "" {
			return moved, err
		}
	}
	return goal{end: Name(link.GetPrevious())}, nil
}

func showTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339Nano) }
