package sim

import (
	"context"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// resumeDropped resumes deleting in the dropped tables that a recovery has paused, as "tamp resume --all --deleting" does.
func (o *operator) resumeDropped() {
	for _, g := range o.groups {
		h := o.leaderOf(g)
		if o.resuming.underWay() || h == nil || len(h.shard.Catalog().Incarnations()) < 2 || h.shard.Catalog().RefuseWrite() != nil {
			continue
		}
		var resumes []*wire.Command
		for t := range h.shard.Catalog().TablesAfter(0) {
			if t.DroppedAndPaused() {
				req := &tampv1.AlterTableRequest{Table: t.Spec().GetName(), Id: uint64(t.ID()), Revision: t.Info().GetRevision(), DeletingPaused: new(false)}
				resumes = append(resumes, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}})
			}
		}
		if len(resumes) == 0 {
			continue
		}
		o.reach("deleting resumed in a dropped table")
		o.resuming = o.operate("resuming dropped tables", func(ctx context.Context, a agent) error {
			_, err := a.Log(ctx, g.id, resumes...)
			return err
		})
	}
}
