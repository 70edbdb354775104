package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/s3store"
)

// A mark is a small object that several processes may each have to write, such as a note or the announcement of a move.
// Two writes to one name can destroy each other, so each write of a mark has a name of its own:
//
//	PATH.COUNT-RANDOM
//
// COUNT is how many objects the mark had, so the latest write sorts last. The first writer also makes one try at plain PATH,
// which is all that members of level 4 read.

// markOf returns the name of the mark that an object stands for.
func markOf(object string) string {
	mark, _, _ := strings.Cut(object, ".")
	return mark
}

// putMark writes nothing if the mark already has this text.
func (f Folder) putMark(ctx context.Context, path, text string) error {
	var earlier []s3store.Entry
	// If the listing fails, the mark is written all the same, since it may be all that stops another copy of the cluster.
	unlisted := f.Store.WalkAfter(ctx, path, "", func(object s3store.Entry) {
		if markOf(strings.TrimPrefix(object.Path, path)) == "" {
			earlier = append(earlier, object)
		}
	})
	if n := len(earlier); n > 0 && earlier[n-1].Path != path {
		if has, err := read(ctx, f.Store, earlier[n-1].Path, maxNoteBytes); err == nil && string(has) == text {
			return nil
		}
	}
	for tries := 1; ; tries++ {
		own := fmt.Sprintf("%s.%06d-%016x", path, len(earlier), f.Env.Uint64())
		err := f.Store.Put(ctx, own, strings.NewReader(text), int64(len(text)))
		if err == nil && unlisted == nil && len(earlier) == 0 {
			_ = f.Store.Put(ctx, path, strings.NewReader(text), int64(len(text)))
		}
		if tries == freshname.Tries || ctx.Err() != nil || !errors.Is(err, s3store.ErrInDoubt) {
			return cmp.Or(err, unlisted)
		}
	}
}

// TryWriting writes an empty object under a new name, to learn whether the store takes writes from this process.
// It then deletes that, and any that earlier tries have left.
func (f Folder) TryWriting(ctx context.Context) error {
	probes := fmt.Sprintf("%s%016x/probes/", Prefix(f.Root), f.ID)
	if err := f.Store.Put(ctx, fmt.Sprintf("%s%016x", probes, f.Env.Uint64()), strings.NewReader(""), 0); err != nil {
		return err
	}
	page, err := f.Store.List(ctx, probes, "")
	paths := make([]string, len(page))
	for i, object := range page {
		paths[i] = object.Path
	}
	f.Store.Delete(ctx, paths)
	return err
}
