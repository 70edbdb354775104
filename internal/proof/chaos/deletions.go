package chaos

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// writeAndErase mostly writes, and now and then deletes a range of keys, or looks at how far the deletions are.
func (t *sideTable) writeAndErase(ctx context.Context) error {
	switch n := t.random.IntN(10); {
	case n == 0:
		return t.deleteRows(ctx)
	case n < 3:
		return t.recordDeletions(ctx)
	case t.spec.GetFormat() == t.plan.parquetName():
		return t.writeParquet(ctx)
	}
	return t.writeSmall(ctx)
}

func (t *sideTable) deleteRows(ctx context.Context) error {
	table, err := t.operator.GetTable(ctx, t.spec.GetName())
	if err != nil {
		return err
	}
	isParquet, layout, first := t.spec.GetFormat() == t.plan.parquetName(), "%06d", t.random.IntN(keysPerCell)
	if isParquet {
		layout = "%03d"
	}
	keys := &tampv1.KeyRange{MinKey: fmt.Appendf(nil, layout, first), MaxKey: fmt.Appendf(nil, layout, first+t.random.IntN(20))}
	asked := &check.RowDeletion{TableId: table.GetId(), Request: t.random.Uint64() | 1, Keys: []*tampv1.KeyRange{keys}}
	if isParquet {
		encoded, err := parquet.KeyRange(asFormat(parquet.Format, t.spec), string(keys.MinKey), string(keys.MaxKey))
		if err != nil {
			return err
		}
		keys = &tampv1.KeyRange{MinKey: encoded.Min, MaxKey: encoded.Max}
	}
	sent := t.history.now()
	t.deletions[asked.Request] = asked
	t.history.add(&check.Event{SentNs: sent, What: &check.Event_Deletion{Deletion: asked}})
	deletion, err := t.operator.DeleteRows(ctx, &tampv1.DeleteRowsRequest{
		Table: t.spec.GetName(), Id: table.GetId(), LastDeletion: table.GetLastDeletion(), Request: asked.Request, Keys: []*tampv1.KeyRange{keys},
	})
	if err == nil {
		t.recordDeletion(sent, deletion)
	}
	return err
}

func (t *sideTable) recordDeletions(ctx context.Context) error {
	sent := t.history.now()
	list, err := t.operator.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: t.spec.GetName()})
	for _, deletion := range list.GetDeletions() {
		t.recordDeletion(sent, deletion)
	}
	return err
}

func (t *sideTable) recordDeletion(sent int64, seen *tampv1.Deletion) {
	answer := proto.CloneOf(t.deletions[seen.GetRequest()])
	if answer == nil {
		return
	}
	if answer.State = seen.GetState(); answer.State != tampv1.DeletionState_DELETION_STATE_OPEN {
		delete(t.deletions, seen.GetRequest())
	}
	t.history.answered(sent, &check.Event{What: &check.Event_Deletion{Deletion: answer}})
}

// finishDeletions fails until all are done, and then has the history say so.
func (t *sideTable) finishDeletions(ctx context.Context) error {
	table, err := t.operator.GetTable(ctx, t.spec.GetName())
	if err == nil && table.GetOpenDeletions() > 0 {
		err = fmt.Errorf("%s has %d open deletions", t.spec.GetName(), table.GetOpenDeletions())
	}
	if err != nil {
		return err
	}
	return t.recordDeletions(ctx)
}
