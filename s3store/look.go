package s3store

import (
	"context"
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// MaxLookPaths is the most that the result of a look may have.
const MaxLookPaths = 10_000

// A Walker lists objects. A Store is one.
type Walker interface {
	WalkAfter(ctx context.Context, prefix, after string, visit func(Entry)) error
}

// Look returns the paths that a coordinator asks for, to renew its store lease.
func (s *Store) Look(ctx context.Context, look *tampv1.StoreLook) (paths []string, err error) {
	return Look(ctx, s, look)
}

// Look is [Store.Look] for any store that lists its objects.
func Look(ctx context.Context, store Walker, look *tampv1.StoreLook) (paths []string, err error) {
	for _, r := range look.GetRanges() {
		err := store.WalkAfter(ctx, r.GetPrefix(), r.GetAfter(), func(object Entry) {
			if len(paths) <= MaxLookPaths {
				paths = append(paths, object.Path)
			}
		})
		if err != nil {
			return nil, err
		}
		if len(paths) > MaxLookPaths {
			return nil, fmt.Errorf("there are more than %d objects under %s", MaxLookPaths, r.GetPrefix())
		}
	}
	return paths, nil
}
