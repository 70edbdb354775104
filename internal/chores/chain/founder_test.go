package chain_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	"github.com/quarrystone/tamp/s3store"
)

// dawdling lets other founders' requests come between one founder's.
type dawdling struct {
	*memstore.Store
	random *rand.Rand
}

func (d dawdling) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	time.Sleep(time.Duration(d.random.Uint32()))
	return d.Store.List(ctx, prefix, after)
}

func (d dawdling) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	time.Sleep(time.Duration(d.random.Uint32()))
	return d.Store.Put(ctx, path, body, size)
}

func TestExactlyOneOfTheFoundersThatKeepTryingGetsARoot(t *testing.T) {
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			store := memstore.New()
			store.SetObject("tamp-other/1/1-0.sst", []byte("x"))
			var winners atomic.Int32
			var racing sync.WaitGroup
			for id := range uint64(3) {
				f := chain.Founder{Store: dawdling{store, rand.New(rand.NewPCG(seed, id))}, Root: "tamp", Cluster: id}
				racing.Go(func() {
					for range 30 {
						err := f.Reserve(t.Context())
						if err == nil {
							winners.Add(1)
							return
						}
						if !errors.Is(err, chain.ErrRootInUse) || f.Withdraw(t.Context()) != nil {
							t.Error(err)
						}
					}
				})
			}
			racing.Wait()
			if winners.Load() != 1 {
				t.Fatalf("seed %d: %d founders got the root", seed, winners.Load())
			}
			if ids, err := chain.IDs(t.Context(), store, "tamp"); len(ids) > 0 || err != nil {
				t.Fatalf("the mark passes for a chain: %v, %v", ids, err)
			}
		})
	}
}

func TestARootWithAnyClustersObjectsCannotBeReserved(t *testing.T) {
	for _, path := range []string{"tamp/1/1-0.sst", "tamp/backups/b", "tamp/chain/0000000000000002/ballast/0"} {
		store := memstore.New()
		store.SetObject(path, []byte("x"))
		if err := (chain.Founder{Store: store, Root: "tamp", Cluster: 1}).Reserve(t.Context()); !errors.Is(err, chain.ErrRootInUse) {
			t.Errorf("beside %s: %v", path, err)
		}
	}
}
