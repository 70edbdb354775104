package collector

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// The collector paces itself by how many requests it has in flight, so it slows as the store does.
const (
	parallelChecks  = 8
	parallelDeletes = 4
	// So many failed checks in one round mean that the store is down, not that some objects are bad.
	maxFailedChecks = 16
)

// Store is what the collector needs of an object store. The methods are those of s3store.Store.
type Store interface {
	Stat(ctx context.Context, path string) (size int64, err error)
	List(ctx context.Context, prefix, after string) ([]s3store.Entry, error)
	Delete(ctx context.Context, paths []string) (failed map[string]error)
	ListMultiparts(ctx context.Context, prefix string) ([]s3store.Multipart, error)
	AbortMultipart(ctx context.Context, upload s3store.Multipart) error
	Close()
}

// OpenS3 opens the store with the credentials in this process's environment.
func OpenS3(config *tampv1.Store) (Store, error) { return s3store.Open(config) }

// checkOutputs returns why each output that is not known to be sound is not. It fails if the store is down.
func checkOutputs(ctx context.Context, env chores.Env, store Store, outputs []*tampv1.File) (map[string]error, error) {
	var (
		mu      sync.Mutex
		unsound = map[string]error{}
		failed  int
	)
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(env.Parallel(parallelChecks))
	for _, output := range outputs {
		checks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			size, err := store.Stat(ctx, output.Path)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, fs.ErrNotExist):
				unsound[output.Path] = fmt.Errorf("the output %s is not in the store", output.Path)
			case err != nil:
				unsound[output.Path] = err
				if failed++; failed >= min(maxFailedChecks, len(outputs)) {
					return err
				}
			case uint64(size) != output.Bytes:
				unsound[output.Path] = fmt.Errorf("the output %s has %d bytes, but was committed with %d", output.Path, size, output.Bytes)
			}
			return nil
		})
	}
	err := checks.Wait()
	return unsound, err
}

// deleteAll returns the cause for each path that may remain. It fails if none went: the store is down.
func deleteAll(ctx context.Context, env chores.Env, store Store, paths []string) (map[string]error, error) {
	var (
		mu        sync.Mutex
		undeleted = map[string]error{}
		deletes   errgroup.Group
	)
	deletes.SetLimit(env.Parallel(parallelDeletes))
	// Whole pages keep one request in flight until the collector falls behind. A store works through
	// a request's objects in turn, so each further one is a further queue at its disk, ahead of writes.
	for batch := range slices.Chunk(paths, s3store.PageSize) {
		deletes.Go(func() error {
			failed := store.Delete(ctx, batch)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(undeleted, failed)
			return nil
		})
	}
	_ = deletes.Wait()
	if len(paths) > 0 && len(undeleted) == len(paths) {
		return nil, undeleted[paths[0]]
	}
	return undeleted, nil
}
