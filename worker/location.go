package worker

import (
	"context"
	"fmt"
	"io"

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

// store returns the store for an attempt. One that cannot follow a move is used only while leases name the
// location that the first did, since outputs in the old store would commit and never be found.
func (w *worker) store(lease *tampv1.Lease) Store {
	if _, movable := w.Store.(MovableStore); movable || w.Store == nil || lease.GetStore() == nil {
		return w.Store
	}
	if w.firstLocation.Load() == nil {
		w.firstLocation.CompareAndSwap(nil, lease.GetStore())
	}
	if first := w.firstLocation.Load(); !first.SameObjects(lease.GetStore()) {
		return unusableStore{fmt.Errorf("it has moved from %s to %s; restart this worker", first.GetEndpoint(), lease.GetStore().GetEndpoint())}
	}
	return w.Store
}

// unusableStore fails every request.
type unusableStore struct{ err error }

func (s unusableStore) Get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, s.err
}

func (s unusableStore) Put(context.Context, string, io.ReadSeeker, int64) error { return s.err }
