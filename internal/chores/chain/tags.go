package chain

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// TagSizes returns how many bytes LoadTag would read for each of some tags, or 0 for one that is not whole.
// It takes the word of one listing, as Head does, so it does not notice an object that was altered.
func (f Folder) TagSizes(ctx context.Context, tags []*wire.TagLink) ([]int64, error) {
	paths, _, err := f.TagPaths(ctx, tags)
	return sizesOf(paths), err
}

// SoundTagSizes is TagSizes, but reads and verifies each object, once however many tags share it.
func (f Folder) SoundTagSizes(ctx context.Context, tags []*wire.TagLink) ([]int64, error) {
	sound := map[string]bool{}
	paths, _, err := f.readTagPaths(ctx, tags, func(p Path) error {
		for _, o := range p.Objects() {
			if sound[o.Name] {
				continue
			}
			if err := f.Verify(ctx, o); err != nil {
				return err
			}
			sound[o.Name] = true
		}
		return nil
	})
	return sizesOf(paths), err
}

// TagPaths returns the path to each tag by the word of one listing, or the zero Path, and the damage that it came upon.
func (f Folder) TagPaths(ctx context.Context, tags []*wire.TagLink) ([]Path, []*Fault, error) {
	return f.readTagPaths(ctx, tags, func(Path) error { return nil })
}

func (f Folder) readTagPaths(ctx context.Context, tags []*wire.TagLink, read func(Path) error) (paths []Path, damage []*Fault, err error) {
	paths = make([]Path, len(tags))
	err = f.search(ctx, func(s *search) (err error) {
		for i, tag := range tags {
			if paths[i], err = s.readPath(ctx, goal{end: Name(tag.GetLink())}, read); err != nil {
				return err
			}
		}
		damage = slices.DeleteFunc(s.Faults, func(f *Fault) bool { return errors.Is(f, ErrStray) })
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return paths, damage, nil
}

func sizesOf(paths []Path) (sizes []int64) {
	for _, p := range paths {
		sizes = append(sizes, p.Checkpoint.Bytes()+p.LogBytes())
	}
	return sizes
}
