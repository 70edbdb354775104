package memstore

import (
	"context"
	"strings"

	"github.com/quarrystone/tamp/s3store"
)

// WalkChildren is that of s3store.Store, for any store that can list all its objects.
func WalkChildren(ctx context.Context, store s3store.Walker, folder string, visit func(path string)) error {
	last := ""
	return store.WalkAfter(ctx, folder, "", func(object s3store.Entry) {
		if name := strings.SplitAfter(strings.TrimPrefix(object.Path, folder), "/")[0]; name != last {
			last = name
			visit(folder + name)
		}
	})
}
