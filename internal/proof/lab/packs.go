package lab

import (
	"context"
	"flag"
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *config) bindPacks(f *flag.FlagSet) {
	f.BoolVar(&c.store.packs, "packs", false, "give the tables packs, so that small files of concurrent ingests share objects")
}

func (c *config) packs() tampv1.Packs {
	if c.store.packs {
		return tampv1.Packs_PACKS_ON
	}
	return tampv1.Packs_PACKS_OFF
}

// ReadsPacks implements worker.PackReader. Only the real merger reads any file.
func (*timedWorker) ReadsPacks() {}

// awaitPacks follows awaitCollector, since a pack goes only after its last file has been collected.
// After a crash it waits only for the packs that have a record, and the check of the store finds any other.
func (f *burstRun) awaitPacks(ctx context.Context) error {
	if !f.bench.store.packs || f.cluster.local == nil {
		return nil
	}
	err := await(ctx, func() (bool, error) {
		statuses, err := f.cluster.statuses(ctx)
		return total(statuses, (*tampv1.ShardStatus).GetPacks) == 0, err
	})
	if err != nil {
		return fmt.Errorf("wait for the packs to go: %w", err)
	}
	return nil
}
