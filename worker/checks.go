package worker

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Reading an output on one connection takes about as long as merging it did. So one check for each slot would only just keep up.
const checksPerSlot = 2

// A CheckingStore lets a worker read outputs for the coordinators, just before they delete the inputs. An s3store.Store is one.
type CheckingStore interface {
	MovableStore
	// Sum reads up to limit bytes of an object, and returns their number and their CRC32C. It must use no cache.
	Sum(ctx context.Context, path string, limit int64) (bytes int64, checksum uint32, err error)
}

// A LookingStore also lets a worker list the store for coordinators that cannot reach it, so that the cluster keeps its store
// lease. An s3store.Store is one.
type LookingStore interface {
	CheckingStore
	// Look returns the path of every object in some ranges. It must use no cache.
	Look(ctx context.Context, look *tampv1.StoreLook) (paths []string, err error)
}

// checkForCluster runs until ctx ends. Checks have slots of their own, so they never wait for a merge.
func (w *worker) checkForCluster(ctx context.Context, c *client.Client, mergeSlots int) {
	store, ok := w.Store.(CheckingStore)
	if !ok {
		return
	}
	slots := make(chan struct{}, checksPerSlot*mergeSlots)
	var failing atomic.Bool
	c.CheckOutputsAndLook(ctx, cap(slots), func(ctx context.Context, check *tampv1.Check) (int64, uint32, error) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return 0, 0, ctx.Err()
		}
		bytes, checksum, err := sumAt(ctx, store, check)
		if err == nil {
			failing.Store(false)
		} else if ctx.Err() == nil && !errors.Is(err, fs.ErrNotExist) && !failing.Swap(true) {
			w.Logger.Warn("cannot check outputs; other workers or the coordinators will", "cause", err)
		}
		return bytes, checksum, err
	}, lookIn(store))
}

// lookIn returns nil for a store that cannot list its objects.
func lookIn(store CheckingStore) client.LookFunc {
	if _, lists := store.(LookingStore); !lists {
		return nil
	}
	return func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		moved, err := store.At(look.GetStore())
		if err != nil {
			return nil, err
		}
		at, lists := moved.(LookingStore)
		if !lists {
			return nil, errors.New("the store that At returned cannot list its objects")
		}
		return at.Look(ctx, look)
	}
}

func sumAt(ctx context.Context, store CheckingStore, check *tampv1.Check) (int64, uint32, error) {
	moved, err := store.At(check.GetStore())
	if err != nil {
		return 0, 0, err
	}
	at, ok := moved.(CheckingStore)
	if !ok {
		return 0, 0, errors.New("the store that At returned is no CheckingStore")
	}
	return at.Sum(ctx, check.GetPath(), int64(check.GetMaxBytes()))
}
