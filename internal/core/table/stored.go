package table

import (
	"encoding/binary"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/queue"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// Header leaves out the producers.
func (t *State) Header() *wire.TableHeader {
	return &wire.TableHeader{
		Spec: t.Spec, Version: uint64(t.Version), LastPosition: uint64(t.LastPosition),
		Dropped: t.Dropped, MergingPaused: t.MergingPaused, DeletingPaused: t.DeletingPaused, Exported: t.Exported, Revision: t.Revision,
		Deletions: t.Deletions, DeletedRows: t.DeletedRows,
		Collected: t.Garbage.Collected(), Held: t.Garbage.SavedHeld(), Condemned: t.Condemned,
		ChangedElsewhere: t.ChangedElsewhere, WasHandedOver: t.WasHandedOver, GuardedVersion: uint64(t.GuardedVersion),
		ImportedRuns: t.ImportedRuns, Importing: t.Importing, ImportName: t.ImportName, Borrowed: t.Borrowed, BorrowingKnown: t.BorrowingKnown, Released: t.UnneededLog.Collected(),
		ReadAgainIn: t.ReadAgainIn, KeptRowsThrough: uint64(t.KeptRowsThrough), LastRemovedCounter: t.LastRemovedCounter,
		ImportedUnder: t.ImportedUnder, PacksEndedAt: t.PacksEndedAt, AddColumnsBefore: t.AddColumnsBefore,
		Kept: t.Kept.Lingering.Len(), KeptRecently: t.Kept.Recent.Len(),
		Retention: t.Retention, Joining: t.Joining, DownsamplingLeft: t.DownsamplingLeft, Forced: t.ForcedMerges, RecentAlters: t.RecentAlters,
		Id: uint64(t.TableID), ForgetMs: t.ForgetMs, OptionsRevision: t.OptionsRevision, LowestWindow: t.LowestWindow, Marks: saveMarks(t.RunList.Marks),
		WritesSum: t.WritesSum, IngestedBytes: t.IngestedBytes, MergedBytes: t.MergedBytes, Emptied: t.Emptied.Latest, ForgottenWritten: uint64(t.Emptied.Forgotten),
		Level1Version: uint64(t.Emptied.Level1), ImportBegan: uint64(t.ImportBegan), WindowSeconds: t.UnretainedWindowSeconds,
	}
}

func (t *State) WholeHeader() *wire.TableHeader {
	header := t.Header()
	for name, p := range t.Producers.All {
		header.Producers = append(header.Producers, p.save(name))
	}
	return header
}

// StoredHeader is Header with this replica's own part, for a table that is saved.
func (t *State) StoredHeader() *wire.TableHeader {
	h, s := t.Header(), t.Size
	t.Producers.store(h)
	h.Stored = make([]byte, 0, 160)
	for _, n := range [...]uint64{s.Runs, s.Files, s.Bytes, s.Rows, s.UntimedRuns, s.OverlaidRows, uint64(t.Pairs)} {
		h.Stored = binary.AppendUvarint(h.Stored, n)
	}
	h.Stored, h.StoredQueues = t.RunList.AppendRoot(h.Stored), t.storedQueues()
	return h
}

// LoadStored returns the root of the table's runs.
func (t *State) LoadStored(h *wire.TableHeader) string {
	r := runstore.NewReader(string(h.GetStored()))
	t.Size, t.Pairs = Size{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()}, int64(r.Uvarint())
	return r.Rest()
}

// ShardContext is what every table has a copy of.
type ShardContext struct {
	Root        string
	Incarnation uint32
	Builds      []string
	Pager       *pager.Pager
}

// Load fills an empty table from a whole header.
func (t *State) Load(h *wire.TableHeader, of ShardContext) {
	t.Folder, t.Incarnation, t.Producers = Folder{of.Root, wire.TableID(h.GetId())}, of.Incarnation, loadProducers(h, of.Pager)
	t.SetSpec(h.GetSpec())
	t.openQueues(h, of.Pager)
	t.Condemned, t.Retention, t.Joining = h.GetCondemned(), h.GetRetention(), h.GetJoining()
	t.DownsamplingLeft = h.GetDownsamplingLeft()
	t.Version, t.LastPosition = runstore.Version(h.GetVersion()), runstore.Position(h.GetLastPosition())
	t.Dropped, t.MergingPaused, t.DeletingPaused, t.Exported = h.GetDropped(), h.GetMergingPaused(), h.GetDeletingPaused(), h.GetExported()
	t.Revision, t.Builds = h.GetRevision(), of.Builds
	t.ForcedMerges, t.RecentAlters, t.OptionsRevision = h.GetForced(), h.GetRecentAlters(), h.GetOptionsRevision()
	t.ForgetMs, t.Emptied.Forgotten, t.Emptied.Level1 = h.GetForgetMs(), runstore.Version(h.GetForgottenWritten()), runstore.Version(h.GetLevel1Version())
	for _, cell := range h.GetEmptied() {
		t.Emptied.Add(cell)
	}
	t.WritesSum, t.Deletions, t.DeletedRows = h.GetWritesSum(), h.GetDeletions(), h.GetDeletedRows()
	t.LowestWindow, t.IngestedBytes, t.MergedBytes = h.GetLowestWindow(), h.GetIngestedBytes(), h.GetMergedBytes()
	t.ImportedRuns, t.Importing, t.ImportName, t.Borrowed = h.GetImportedRuns(), h.GetImporting(), h.GetImportName(), h.GetBorrowed()
	t.ImportedUnder, t.PacksEndedAt, t.AddColumnsBefore = h.GetImportedUnder(), h.GetPacksEndedAt(), h.GetAddColumnsBefore()
	t.BorrowingKnown, t.ChangedElsewhere, t.WasHandedOver = h.GetBorrowingKnown(), h.GetChangedElsewhere(), h.GetWasHandedOver()
	t.ImportBegan, t.UnretainedWindowSeconds = runstore.Position(h.GetImportBegan()), h.GetWindowSeconds()
	t.GuardedVersion, t.ReadAgainIn = runstore.Version(h.GetGuardedVersion()), h.GetReadAgainIn()
	t.KeptRowsThrough, t.LastRemovedCounter = runstore.Position(h.GetKeptRowsThrough()), h.GetLastRemovedCounter()
}

func (t *State) Queues() [4]*queue.Queue {
	return [...]*queue.Queue{t.Garbage.Queue(), t.UnneededLog.Queue(), &t.Kept.Lingering.Queue, &t.Kept.Recent.Queue}
}

// openQueues leaves them empty unless the header is a stored one.
func (t *State) openQueues(h *wire.TableHeader, p *pager.Pager) {
	t.Garbage, t.UnneededLog = garbage.Resume(p, h.GetCollected(), h.GetHeld()), garbage.Resume(p, h.GetReleased(), nil)
	t.Kept = KeptFiles{Lingering: KeptQueue{Queue: queue.New(p, 0)}, Recent: KeptQueue{Queue: queue.New(p, 0)}}
	if r := runstore.NewReader(string(h.GetStoredQueues())); r.More() {
		t.Garbage.Open(&r)
		t.UnneededLog.Open(&r)
		t.Kept.open(&r)
	}
}

func (t *State) storedQueues() []byte {
	for _, q := range t.Queues() {
		if q.Len() > 0 {
			return t.Kept.appendRoot(t.UnneededLog.AppendRoot(t.Garbage.AppendRoot(make([]byte, 0, 256))))
		}
	}
	return nil
}

// freezeRest is for all that is on disk, other than the runs.
func (im *Image) freezeRest(view pager.View) {
	im.state.Producers = im.state.Producers.frozen(view)
	for _, q := range im.state.Queues() {
		q.Freeze(view)
	}
}

// QueuesSaved reports whether the table's stored header leads to all that has left it.
func (t *State) QueuesSaved() bool {
	for _, q := range t.Queues() {
		if !q.Saved() {
			return false
		}
	}
	return true
}
