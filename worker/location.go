package worker

import (
	"context"
	"io"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// storeFor returns the store that a lease names, if the given one can follow a move.
func storeFor(lease *tampv1.Lease, store Store, holder any) Store {
	movable, ok := store.(MovableStore)
	if !ok || lease.GetStore().GetEndpoint() == "" {
		return store
	}
	location := lease.GetStore()
	if held, ok := holder.(interface{ Location() *tampv1.Store }); ok {
		location = held.Location() // Asking tells the client that this holder follows moves.
	}
	moved, err := movable.At(location)
	if err != nil {
		return unusableStore{err}
	}
	return moved
}

// checkStore refuses an attempt if the worker's own store is no longer the cluster's. It comes before the merge, which
// would find newer inputs missing there, and blame them.
func (t *Task) checkStore(lease *client.Lease) error {
	ctx := lease.Context()
	return storeFault(lease.CheckStore(ctx, func() (string, error) {
		if t.store == nil {
			return "", nil
		}
		return t.putProbe(ctx)
	}))
}

// checkOutputs is checkStore for a merger that uploads by itself.
func checkOutputs(lease *client.Lease, files []*tampv1.File) error {
	if len(files) == 0 {
		return nil
	}
	return storeFault(lease.CheckStore(lease.Context(), func() (string, error) { return files[0].GetPath(), nil }))
}

func storeFault(err error) error {
	if err == nil {
		return nil
	}
	return &StoreDownError{err}
}

// unusableStore fails every request.
type unusableStore struct{ err error }

func (s unusableStore) Get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, s.err
}

func (s unusableStore) Put(context.Context, string, io.ReadSeeker, int64) error { return s.err }
