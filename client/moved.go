package client

import (
	"context"
	"sync/atomic"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// storeGuard keeps a program from committing files that it has uploaded to where the store no longer is. A holder that
// asks for its lease's location is taken to use it. Any other has opened the store once, and the client cannot see where.
type storeGuard struct {
	// first is the store of which the client first heard, in a status or a lease.
	first atomic.Pointer[tampv1.Store]
	// The cluster has found an upload in its store. A program's writers and its workers may have a handle each.
	ingestsConfirmed, attemptsConfirmed atomic.Bool
}

func (g *storeGuard) hear(store *tampv1.Store) {
	if g.first.Load() == nil {
		g.first.CompareAndSwap(nil, store)
	}
}

// Location returns the store that holds the lease's files. It differs from the one in an earlier
// [Client.Status] after the store has moved, or the cluster has been restored from a copy of its bucket.
func (l *Lease) Location() *tampv1.Store {
	l.located.Store(true)
	return l.GetStore()
}

// CheckStore refuses a lease whose holder has not asked for its [Lease.Location], and may be using a store that has moved.
// If it moved before the client started, only an upload can tell. Then, until one has been found, CheckStore calls uploaded
// for the path of an object that the holder has stored under the lease's prefix, or "", and has the cluster look for that.
//
// Every commit does this with its first file. Call it yourself to find out before you read or write any.
func (l *Lease) CheckStore(ctx context.Context, uploaded func() (path string, err error)) error {
	guard, now := &l.client.store, l.GetStore()
	if now.GetEndpoint() == "" || l.located.Load() {
		return nil
	}
	const advice = "upload to the store that the lease's Location gives, or restart this program with that store"
	if first := guard.first.Load(); !first.SameObjects(now) {
		return conflict("the store has moved from %s to %s; %s", bucketURL(first), bucketURL(now), advice)
	}
	confirmed := &guard.ingestsConfirmed
	if l.GetJob() != nil {
		confirmed = &guard.attemptsConfirmed
	}
	if !l.GetStoreMoved() || confirmed.Load() {
		return nil
	}
	path, err := uploaded()
	if err != nil || path == "" {
		return err
	}
	object, err := unary(ctx, l.client, tampv1.TampClient.FindObject, &tampv1.FindObjectRequest{Table: l.GetTable().GetName(), Path: path})
	if err != nil {
		return err
	}
	if !object.GetFound() {
		return conflict("the store has moved to %s, which lacks the upload %s; %s", bucketURL(now), path, advice)
	}
	confirmed.Store(true)
	return nil
}

// checkUploads is CheckStore for a result.
func (l *Lease) checkUploads(ctx context.Context, runs []*tampv1.Run) error {
	return l.CheckStore(ctx, func() (string, error) {
		for _, run := range runs {
			for _, f := range run.GetFiles() {
				return f.GetPath(), nil
			}
		}
		return "", nil
	})
}

func bucketURL(store *tampv1.Store) string { return store.GetEndpoint() + "/" + store.GetBucket() }
