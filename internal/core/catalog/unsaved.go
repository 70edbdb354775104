package catalog

import (
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file tells a leader how much it may acknowledge that the store does not have yet. Nothing that applies an entry uses it.

// The record of an ingest takes at most this much more than its result does.
const ingestRecordOverhead = 160

// A change may take this long to reach a sound store, as after a cold start. So a shorter store lease does not shorten the bound.
const promisedSave = 10 * time.Second

// Unsaved measures what a salvage would have to know: the bytes of the records of ingests, and the number of other changes.
type Unsaved struct{ IngestBytes, Changes int }

// Plus returns the sum of two.
func (u Unsaved) Plus(more Unsaved) Unsaved {
	return Unsaved{u.IngestBytes + more.IngestBytes, u.Changes + more.Changes}
}

// Minus returns their difference.
func (u Unsaved) Minus(less Unsaved) Unsaved {
	return Unsaved{u.IngestBytes - less.IngestBytes, u.Changes - less.Changes}
}

// IsFull reports whether the shard could not remember one more ingest or change beside these.
func (u Unsaved) IsFull() bool { return u.IngestBytes >= maxUnsettledBytes || u.Changes >= maxChanges }

// IsHalfFull reports whether a link should leave early, so that nobody has to wait for it.
func (u Unsaved) IsHalfFull() bool { return u.Plus(u).IsFull() }

// Unsaved measures what no settled link has.
func (rd *Reader) Unsaved() Unsaved {
	return Unsaved{unsettled.of(rd.parts).ingests.bytes, len(changes.get(rd.parts).GetUnsettled())}
}

// HasUnsavedChanges reports whether the loss of every disk would lose an ingest or an operator's change.
func (rd *Reader) HasUnsavedChanges() bool { return rd.Unsaved() != Unsaved{} }

// UnsavedBound returns how old an unsaved change may be before new ones wait. It is 0 if they never do, as when the store lease is off.
func (rd *Reader) UnsavedBound() time.Duration {
	lease := rd.StoreLeaseLength()
	if lease == 0 {
		return 0
	}
	return 2 * max(lease, promisedSave, time.Duration(rd.Settings().GetShipEveryMs())*time.Millisecond)
}

// UnsavedByIngest returns the most that the commit of a packed result adds.
func UnsavedByIngest(result string) Unsaved {
	return Unsaved{IngestBytes: len(result) + ingestRecordOverhead}
}

// IsLastingChange reports whether a command changes a table in a way that only its caller could repeat. Pauses are left out,
// since they prevent harm even if they are lost later. So are settings and credentials, which an operator needs to mend the cause.
func (rd *Reader) IsLastingChange(cmd *wire.Command) bool {
	switch op := cmd.GetOp().(type) {
	case *wire.Command_CreateTable, *wire.Command_DropTable, *wire.Command_DeleteRows:
		return true
	case *wire.Command_Import:
		return !op.Import.GetDryRun()
	case *wire.Command_AlterTable:
		req, t := op.AlterTable, rd.tables.peek(rd.tables.TableOf(cmd))
		pause := &tampv1.AlterTableRequest{Table: req.GetTable(), Id: req.GetId(), Revision: req.GetRevision(), MergingPaused: req.MergingPaused, DeletingPaused: req.DeletingPaused, Merge: req.GetMerge()}
		return t != nil && req.SizeVT() != pause.SizeVT() && !req.GetRemove().GetDryRun() && !t.state.OnlyMovesCutoff(req)
	}
	return false
}

// FreesRoom reports whether a command can let files of the store be deleted.
func FreesRoom(cmd *wire.Command) bool {
	if req := cmd.GetAlterTable(); req != nil {
		return req.Drop != nil || req.Remove != nil || req.Retention != nil || req.Exported != nil || req.Iceberg != nil
	}
	return cmd.GetDropTable() != nil || cmd.GetDeleteRows() != nil
}

// ChainStatus is nil in a shard without a store.
func (rd *Reader) ChainStatus() *tampv1.ChainStatus { return rd.chainStatus() }
