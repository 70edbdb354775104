package worker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A merger that uploads with its own S3 client may have sent one name twice, as every SDK does after a timeout. On
// erasure-coded MinIO the first write can then destroy the file after it is committed. So the worker commits a copy.

const settlesAtOnce = 8

// A settlingStore can tell whether a late write may still reach an object, as an s3store.Store does.
type settlingStore interface {
	Settle(ctx context.Context, path string, size int64) (string, error)
}

// settleOwnUploads gives the outputs that the task did not upload the paths that are safe to commit.
func (t *Task) settleOwnUploads(ctx context.Context, files []*tampv1.File) error {
	store, settles := t.store.(settlingStore)
	if !settles {
		return nil
	}
	var copying errgroup.Group
	copying.SetLimit(settlesAtOnce)
	for i, file := range files {
		if _, uploaded := t.uploaded.Load(file.GetPath()); uploaded || !strings.HasPrefix(file.GetPath(), t.prefix) {
			continue
		}
		copying.Go(func() error {
			path, err := store.Settle(ctx, file.GetPath(), int64(file.GetBytes()))
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("the merger's output %s is not in the store", file.GetPath())
			} else if err != nil {
				return t.storeDown(ctx, err)
			}
			files[i] = proto.CloneOf(file)
			files[i].Path = path
			t.Progress()
			return nil
		})
	}
	return copying.Wait()
}
