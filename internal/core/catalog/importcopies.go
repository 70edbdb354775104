package catalog

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each try at an import's copy of a file has its own path, and the table must take only one of them. So the ledger also
// gets the path that all the tries share. For example, a table imports try-1/a.parquet, the answer is lost, and a repeated
// import offers try-2/a.parquet. The ledger has a.parquet, with the same details, so that run is present.
//
// A clone, or a table that imports an export, lists copies that were made for another table. From level 6 the ledger gets the
// same shared path for those. So a repeated import of the originals finds them present, even after the copies were merged away.

// withoutTries returns a run as it would be with the paths that its copies' tries share, or the run itself if it has no copy.
func (ss *shardState) withoutTries(table TableID, run *tampv1.Run) *tampv1.Run {
	if ss.Level() < wire.Level5 {
		return run
	}
	return ss.withSharedPaths(table, run, rules.WithoutTry)
}

// asOwnCopies is withoutTries for inherited copies too.
func (ss *shardState) asOwnCopies(table TableID, run *tampv1.Run) *tampv1.Run {
	if ss.Level() < wire.Level6 {
		return ss.withoutTries(table, run)
	}
	return ss.withSharedPaths(table, run, rules.AsOwnCopy)
}

func (ss *shardState) withSharedPaths(table TableID, run *tampv1.Run, sharedPath func(copies, path string) string) *tampv1.Run {
	shared, folder := run, rules.ImportCopies(ss.Settings().GetRoot(), table)
	for i, f := range run.GetFiles() {
		if path := sharedPath(folder, f.GetPath()); path != f.GetPath() {
			if shared == run {
				shared = proto.CloneOf(run)
			}
			shared.Files[i].Path = path
		}
	}
	return shared
}

// pathsOfImport returns all that an import looks up in the ledger.
func (la *lookahead) pathsOfImport(req *tampv1.ImportRequest) *wire.ReservePaths {
	paths := Reservation(req)
	for _, run := range req.GetRuns() {
		if shared := la.asOwnCopies(TableID(req.GetId()), run); shared != run {
			for _, f := range shared.GetFiles() {
				paths.Paths = append(paths.Paths, f.GetPath())
			}
		}
	}
	return paths
}

// enterInLedger notes that a table has imported a run.
func (ap *applier) enterInLedger(t *Table, run *tampv1.Run) {
	for path, e := range ap.ledgerEntriesOf(t, run) {
		ap.tables.ledger.set(path, e)
		undoing.of(ap.parts).noteImport(path)
	}
}

// ledgerEntriesOf yields each file's own path, and after a copy's the shared one.
func (ss *shardState) ledgerEntriesOf(t *Table, run *tampv1.Run) iter.Seq2[string, ledgerEntry] {
	return func(yield func(string, ledgerEntry) bool) {
		shared, e := ss.asOwnCopies(t.state.TableID, run), ss.entryOf(t, ss.withoutTries(t.state.TableID, run))
		ofShared := e
		if shared != run {
			ofShared = ss.entryOf(t, shared)
		}
		for i, f := range run.GetFiles() {
			if path := shared.GetFiles()[i].GetPath(); !yield(f.GetPath(), e) || path != f.GetPath() && !yield(path, ofShared) {
				return
			}
		}
	}
}
