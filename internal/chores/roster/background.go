package roster

import (
	"context"

	"github.com/quarrystone/tamp/s3store"
)

// background is a Store whose checks, sweeps and deletes go through the node's budget, so that they never delay a look or a link.
// The mark is set here, and not on a chore's context, because the collector makes its looks under that context too.
type background struct{ Store }

func (b background) Stat(ctx context.Context, path string) (int64, error) {
	return b.Store.Stat(s3store.InBackground(ctx), path)
}

func (b background) Verify(ctx context.Context, path string, size int64, checksum uint32) error {
	return b.Store.Verify(s3store.InBackground(ctx), path, size, checksum)
}

func (b background) VerifyRecorded(ctx context.Context, path string, size int64) error {
	return b.Store.VerifyRecorded(s3store.InBackground(ctx), path, size)
}

func (b background) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	return b.Store.List(s3store.InBackground(ctx), prefix, after)
}

func (b background) WalkAfter(ctx context.Context, prefix, after string, visit func(s3store.Entry)) error {
	return b.Store.WalkAfter(s3store.InBackground(ctx), prefix, after, visit)
}

func (b background) Delete(ctx context.Context, paths []string) map[string]error {
	return b.Store.Delete(s3store.InBackground(ctx), paths)
}

func (b background) ListMultiparts(ctx context.Context, prefix string) ([]s3store.Multipart, error) {
	return b.Store.ListMultiparts(s3store.InBackground(ctx), prefix)
}

func (b background) AbortMultipart(ctx context.Context, upload s3store.Multipart) error {
	return b.Store.AbortMultipart(s3store.InBackground(ctx), upload)
}

func (b background) WalkChildren(ctx context.Context, folder string, visit func(path string)) error {
	return b.Store.WalkChildren(s3store.InBackground(ctx), folder, visit)
}
