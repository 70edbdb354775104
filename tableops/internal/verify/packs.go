package verify

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// checkPacked reads a packed file whole, since that takes one request, as a look at its size would.
func (v *verifier) checkPacked(ctx context.Context, table string, f *tampv1.File, in packname.Range) (*Finding, error) {
	switch err := v.Store.Verify(ctx, f.GetPath(), int64(f.GetBytes()), f.GetChecksum()); {
	case errors.Is(err, fs.ErrNotExist):
		return &Finding{Missing, table, f.GetPath(), fmt.Sprintf("rows: %d, in the pack %s", f.GetRows(), in.Object)}, nil
	case errors.Is(err, s3store.ErrDiffers):
		return &Finding{Damaged, table, f.GetPath(), fmt.Sprintf("%v, in the pack %s", err, in.Object)}, nil
	case err != nil:
		return nil, err
	}
	if _, isOwn := packname.ParsePath(v.Root, in.Object); !isOwn {
		return nil, nil
	}
	listed, err := v.Store.List(ctx, in.Object, "")
	if err == nil && (len(listed) == 0 || listed[0].Path != in.Object) {
		return &Finding{Unlisted, table, f.GetPath(), "it can be read, but the store's listings leave out its pack, and so would a copy of the bucket"}, nil
	}
	return nil, err
}

// judgeOf returns the id of the table whose shard can tell whether an object is Tamp's. For a pack, no table has that id.
func (v *verifier) judgeOf(path string) uint64 {
	if pack, ok := packname.ParsePath(v.Root, path); ok {
		return uint64(rules.NewTableID(pack.Shard, 0))
	}
	name, _ := rules.ParsePath(v.Root, path)
	return uint64(name.Table)
}
