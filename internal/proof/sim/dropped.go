package sim

import (
	"context"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// resumeDropped resumes deleting in the dropped tables that a recovery has paused, as "tamp resume --all --deleting" does.
// It waits for its last call, and returns the latest.
func (w *world) resumeDropped(last *task) *task {
	for _, g := range w.groups {
		h := w.leaderOf(g)
		if last.underWay() || h == nil || len(h.shard.Catalog().Reader().Incarnations()) < 2 || h.shard.Catalog().Reader().RefuseWrite() != nil {
			continue
		}
		var resumes []*wire.Command
		for t := range h.shard.Catalog().Reader().TablesAfter(0) {
			if t.DroppedAndPaused() {
				req := &tampv1.AlterTableRequest{Table: t.Spec().GetName(), Id: uint64(t.ID()), Revision: t.Info().GetRevision(), DeletingPaused: new(false)}
				resumes = append(resumes, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}})
			}
		}
		if len(resumes) == 0 {
			continue
		}
		w.reach("deleting resumed in a dropped table")
		last = w.operate("resuming dropped tables", func(ctx context.Context, a agent) error {
			_, err := a.Log(ctx, g.id, resumes...)
			return err
		})
	}
	return last
}
