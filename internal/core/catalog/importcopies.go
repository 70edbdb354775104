package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each try at an import's copy of a file has its own path, and the table must take only one of them. So the ledger also
// gets the path that all the tries share. For example, a table imports try-1/a.parquet, the answer is lost, and a repeated
// import offers try-2/a.parquet. The ledger has a.parquet, with the same details, so that run is present.

// withoutTries returns a run as it would be with the paths that its copies' tries share, or the run itself if it has no copy.
func (ss *shardState) withoutTries(table TableID, run *tampv1.Run) *tampv1.Run {
	if ss.Level() < wire.Level5 {
		return run
	}
	shared, folder := run, rules.ImportCopies(ss.Settings().GetRoot(), table)
	for i, f := range run.GetFiles() {
		if path := rules.WithoutTry(folder, f.GetPath()); path != f.GetPath() {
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
		if shared := la.withoutTries(TableID(req.GetId()), run); shared != run {
			for _, f := range shared.GetFiles() {
				paths.Paths = append(paths.Paths, f.GetPath())
			}
		}
	}
	return paths
}

// enterInLedger notes that a table has imported a run.
func (ap *applier) enterInLedger(t *Table, run *tampv1.Run) {
	shared := ap.withoutTries(t.state.TableID, run)
	e := ap.entryOf(t, shared)
	for i, f := range run.GetFiles() {
		ap.tables.ledger.set(f.GetPath(), e)
		undoing.of(ap.parts).noteImport(f.GetPath())
		if path := shared.GetFiles()[i].GetPath(); path != f.GetPath() {
			ap.tables.ledger.set(path, e)
			undoing.of(ap.parts).noteImport(path)
		}
	}
}
