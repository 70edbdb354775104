package api

import (
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	// A listing waits this long to learn whether its files are there, and is then sent all the same.
	robbedTimeout = 2 * time.Second
	// It waits only this long for the store's first answer, since a Python client leaves a node that is silent for a second.
	robbedFirstAnswer = 700 * time.Millisecond
)

// sharedStore returns the shard's store if a copy of the cluster has stamped it, or else nil.
func sharedStore(c *catalog.Catalog) *tampv1.Store {
	if stamp.FoundCopy(c) {
		return c.Settings().GetStore()
	}
	return nil
}

// refuseIfRobbed refuses a listing whose files a copy of the cluster has deleted from a shared store, which may be nil.
func (s *Service) refuseIfRobbed(ctx context.Context, shared *tampv1.Store, update catalog.Update, req *tampv1.ListFilesRequest) error {
	if shared == nil || req.Unfinished {
		return nil
	}
	sizes := map[string]uint64{}
	update.List(req, func(run *tampv1.Run) bool {
		for _, f := range run.GetFiles() {
			sizes[f.GetPath()] = f.GetBytes()
		}
		return true
	})
	ctx, cancel := context.WithTimeout(ctx, robbedTimeout)
	defer cancel()
	var missing []string
	if store, err := s.OpenStore(shared); err == nil && answersSoon(ctx, store, sizes) {
		missing, _ = collector.Missing(ctx, chores.Machine{}, store, sizes)
	}
	if len(missing) == 0 {
		return nil
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, fmt.Sprintf(`a copy of this cluster has used its store, which now lacks %d of the files of table %q, such as %s. `+
		`If the copy merged them, it has their rows: keep its disks, and see "The store is not the cluster's own" in the runbook`, len(missing), req.Table, missing[0]))
}

// answersSoon asks the store for any one of the files.
func answersSoon(ctx context.Context, store *s3store.Store, sizes map[string]uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, robbedFirstAnswer)
	defer cancel()
	for path := range sizes {
		_, err := store.Stat(ctx, path)
		return err == nil || ctx.Err() == nil
	}
	return false
}
