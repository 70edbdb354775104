package remote

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ParallelAlters is enough calls at once to share log entries.
const ParallelAlters = 256

// AlterationOf begins a request that is refused if the table has been altered since.
func AlterationOf(t *tampv1.Table) *tampv1.AlterTableRequest {
	return &tampv1.AlterTableRequest{Table: t.Spec.Name, Id: t.Id, Revision: t.Revision}
}

// Switches are changes to a table. Nil leaves one as it is.
type Switches struct {
	MergingPaused, DeletingPaused, Exported *bool
}

// SetAll counts the tables that still exist, and those of them whose deleting is then paused.
func (s Switches) SetAll(ctx context.Context, conn *Cluster, tables []*tampv1.Table) (int64, int64, error) {
	var done, notDeleting atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ParallelAlters)
	for _, t := range tables {
		group.Go(func() error {
			t, err := s.Set(ctx, conn, t)
			if t != nil {
				done.Add(1)
			}
			if t.GetDeletingPaused() {
				notDeleting.Add(1)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, 0, fmt.Errorf("%s of %s are done, and repeating this is safe: %w", words.Count(done.Load()), words.Plural(len(tables), "table"), err)
	}
	return done.Load(), notDeleting.Load(), nil
}

// Set returns nil for a table that is gone. Retention raises revisions as it goes, so a conflict is
// tried again, unless it was the switches that somebody changed.
func (s Switches) Set(ctx context.Context, conn *Cluster, t *tampv1.Table) (*tampv1.Table, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	for {
		after, err := conn.AlterTable(ctx, &tampv1.AlterTableRequest{
			Table: t.Spec.Name, Id: t.Id, Revision: t.Revision,
			MergingPaused: s.MergingPaused, DeletingPaused: s.DeletingPaused, Exported: s.Exported,
		})
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return nil, nil
		}
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			return after, err
		}
		now, _ := conn.GetTable(ctx, t.Spec.Name) // If this fails, the conflict stands.
		if now.GetId() != t.Id || now.Revision == t.Revision || now.MergingPaused != t.MergingPaused || now.DeletingPaused != t.DeletingPaused || now.Exported != t.Exported {
			return nil, err
		}
		t = now
	}
}
