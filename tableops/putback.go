package tableops

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// putBack stores checked copies at their files' own paths. No merge may ever read such a file, and so quarantine it.
func (o ReplaceOptions) putBack(ctx context.Context, task *worker.Task, store worker.Store, olds, checked []*tampv1.File, copies map[string]string) error {
	for i, old := range olds {
		if old.Bytes != checked[i].Bytes || old.Checksum != nil && !sameBytes(old, checked[i]) {
			return fmt.Errorf("nothing was changed: %q is not quarantined, so its copy must have the same bytes", old.Path)
		}
		if o.TrustCopies {
			continue
		}
		if err := refuseToOverwriteSound(ctx, task, old, checked[i]); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
	}
	for _, old := range olds {
		source, err := os.Open(copies[old.Path])
		if err == nil {
			err = errors.Join(store.Put(ctx, old.Path, source, int64(old.Bytes)), source.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// refuseToOverwriteSound is needed since, in some formats, files with other rows have the same checksum.
func refuseToOverwriteSound(ctx context.Context, task *worker.Task, old, file *tampv1.File) error {
	has, err := hashOf(ctx, task, old)
	if _, bad := errors.AsType[*worker.BadInputError](err); bad {
		return nil
	}
	gets, copyErr := hashOf(ctx, task, file)
	if err = errors.Join(err, copyErr); err != nil || has == gets {
		return err
	}
	return markf(ErrUnprovenCopy, "%q matches its checksum, and the copy has other bytes", old.Path)
}

// hashOf fails with a BadInputError if the object is missing, or does not match its checksum.
func hashOf(ctx context.Context, task *worker.Task, f *tampv1.File) (string, error) {
	body, err := task.Open(ctx, f)
	if err != nil {
		return "", err
	}
	defer body.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, body)
	return string(hash.Sum(nil)), err
}
