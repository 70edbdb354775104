package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// UnknownImport names an unfinished import that began at level 1, which kept nothing by which to know the rest of it.
const UnknownImport = "begun by an earlier release"

// CheckAgain ends the refusal of an import that another has overtaken.
const CheckAgain = "since this one was checked: check it again"

func init() {
	register[*wire.Command_Import]((*wire.Command).GetImport, command[*tampv1.ImportRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckImport, table: (*tampv1.ImportRequest).GetTable, grows: true,
		needs: (*lookahead).needsOfJudgedImport, apply: (*applier).importRuns,
		level: func(req *tampv1.ImportRequest) uint32 {
			if req.GetOffsetsInDoubt() {
				return wire.Level6
			}
			if len(req.GetDeclare()) > 0 || rules.SplitKey(req.GetRuns()...) != nil {
				return wire.Level5
			}
			return 0
		},
	})
}

// JudgeImport returns the refusal that an import would get, or else which of its runs are present.
func (ss *shardState) JudgeImport(req *tampv1.ImportRequest) *wire.Outcome {
	if refusal := ss.refuseOutdated(req); refusal != nil {
		return refusal
	}
	if req.GetUndo() {
		return ss.tables.judgeUndo(req)
	}
	if len(req.GetRuns()) > 0 && ss.Fenced() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, fencedReason)
	}
	outcome := &wire.Outcome{Present: make([]bool, len(req.GetRuns()))}
	t := ss.tables.Table(req.GetTable())
	switch {
	case req.GetId() == 0 && req.GetDryRun():
		t = &Table{}
	case t == nil || t.state.TableID != TableID(req.GetId()):
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table %q with id %d", req.GetTable(), req.GetId())
	default:
		if refusal := cmp.Or(t.judgeImportDuringRestore(req), ss.judgeSequences(t, req.GetSequences())); refusal != nil {
			return refusal
		}
		outcome.Table = t.Info()
		if req.GetDryRun() {
			outcome.Table.ImportedRuns, outcome.Table.Borrowed = t.state.ImportedRuns, t.state.Borrowed || t.state.ImportedRuns > 0 && ss.holds.mayHaveBorrowed(t)
		}
	}
	joining, borrows := t.state.JoiningAfterImport(req), rules.Borrows(req)
	if refusal := table.JudgeFit(t.state.Spec, joining); refusal != nil {
		return refusal
	}
	for i, run := range req.GetRuns() {
		if err := rules.CheckOutsideRoot(ss.Settings().GetRoot(), run); err != nil {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "%v", err)
		}
		if err := rules.SplitKey(run); err != nil && (ss.Level() < wire.Level5 || t.state.Spec != nil && t.NewestWins()) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "%v, unless the table is append only and the cluster is at level 5", err)
		}
		if refusal := ss.refusePackedImport(t, run, borrows); refusal != nil {
			return refusal
		}
		shared := ss.withoutTries(t.state.TableID, run)
		for j, f := range run.GetFiles() {
			e, ok := ss.tables.ledger.get(f.GetPath())
			if !ok && shared != run {
				e, ok = ss.tables.ledger.get(shared.GetFiles()[j].GetPath())
			}
			if !ok || outcome.Present[i] || req.GetDryRun() && ss.tables.onlyReserves(e) {
				continue
			}
			if e.table != t.state.TableID {
				return ss.tables.importedElsewhere(f.GetPath(), e.table)
			}
			outcome.Present[i] = e == ss.entryOf(t, shared)
			if !outcome.Present[i] {
				return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS,
					"%q was already imported into this table, with other details or in another run, and a path is imported only once", f.GetPath())
			}
		}
		closed := ss.closedCell(t, rules.CellOf(run), entrance{imported: run, dryRun: req.GetDryRun()})
		if reason := cmp.Or(closed, unjoinedWindows(joining, run)); reason != "" && !outcome.Present[i] {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%s", reason)
		}
		if !outcome.Present[i] && t.state.Spec.GetIceberg() != nil {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				`table %q is published, and engines may misread imported files: import into one that is not, and then run "tamp table alter --iceberg"`, req.GetTable())
		}
		if !outcome.Present[i] && t.state.Exported {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q was exported, so it takes no more rows: import into a new table", req.GetTable())
		}
		if !outcome.Present[i] && t.state.ChangedElsewhere && !t.state.Importing && !madeByTamp(run) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"table %q was written to or merged in another cluster, so it may have the rows of %q already: import into a new table", req.GetTable(), run.GetFiles()[0].GetPath())
		}
		if !outcome.Present[i] && !t.state.TakesImports() {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"table %q has been written to, and imported rows would hide those writes: import into a new table", req.GetTable())
		}
	}
	if refusal := ss.judgeImportName(t, req, outcome.Present); refusal != nil {
		return refusal
	}
	return outcome
}

// refuseOutdated refuses a request whose caller has looked at another history of the table, or at another store.
func (ss *shardState) refuseOutdated(req *tampv1.ImportRequest) *wire.Outcome {
	switch store := ss.Settings().GetStore().GetEndpoint(); {
	case !req.GetDryRun() && ss.Level() < wire.Level4:
	case req.GetIncarnation() != 0 && req.GetIncarnation() != ss.Incarnation():
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"the cluster was restored, overridden or taken over during the import into table %q, and may have lost part of it: repeat it from its start", req.GetTable())
	case len(req.GetRuns()) > 0 && req.GetCheckedStore() != "" && req.GetCheckedStore() != store:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the store has moved to %s since the objects were checked: copy them there, and repeat the import", store)
	}
	return nil
}

func madeByTamp(run *tampv1.Run) bool {
	return slices.ContainsFunc(run.GetFiles(), func(f *tampv1.File) bool { return rules.NamedByTamp(f.GetPath()) })
}

// importsBeforeIngest is as in a wire.Ingest.
func (hist *shardHistory) importsBeforeIngest(t *Table) uint64 {
	if hist.Level() < wire.Level4 {
		return 0
	}
	return t.state.ImportedRuns
}

// Releasable yields the unneeded objects that a table has now, until one may be another cluster's. The release of a later part would cover that.
func (rd *Reader) Releasable(t *Table, partBytes int) iter.Seq[*tampv1.Unneeded] {
	image, inDoubt := t.Image(), t.state.Borrowed || rd.holds.mayHaveBorrowed(t)
	return func(yield func(*tampv1.Unneeded) bool) {
		for part := range image.Unneeded(partBytes) {
			if inDoubt && slices.ContainsFunc(part.Paths, rules.NamedByTamp) || !yield(part) {
				return
			}
		}
	}
}

// mayHaveBorrowed reports whether a table may have imported another cluster's files with nothing to say so.
func (hs *holdSet) mayHaveBorrowed(t *Table) bool {
	return !t.state.BorrowingKnown && hs.Backups().GetLast() >= OldHoldsFrom
}

// needsOfJudgedImport adds what overwritesFolded reads.
func (la *lookahead) needsOfJudgedImport(req *tampv1.ImportRequest) {
	la.needsOfImport(req)
	if t := la.tables.Table(req.GetTable()); t != nil && t.state.Spec.GetDownsampling() != nil && t.NewestWins() {
		for _, run := range req.GetRuns() {
			la.pager.Try(func() { t.state.RunList.Touch(t.beforeImport(rules.CellOf(run))) })
		}
	}
}

// mayEndImport reports whether a request is part of the table's unfinished import, if there is one.
func (t *Table) mayEndImport(req *tampv1.ImportRequest, present []bool) bool {
	if t.state.ImportName == LostImport && slices.Contains(present, false) {
		return true
	}
	return t.state.ImportName == "" || t.state.ImportName == req.GetName() || req.TakeOverVersion != nil && Version(req.GetTakeOverVersion()) == t.state.Version
}

// overtook reports whether the table has imported runs since a request's caller looked at it.
func (t *Table) overtook(req *tampv1.ImportRequest) bool {
	return req.CheckedRuns != nil && req.GetCheckedRuns() != t.state.ImportedRuns
}

// judgeImportDuringRestore allows only what a restore itself sends: a joining and the sequences of other producers, with no name.
func (t *Table) judgeImportDuringRestore(req *tampv1.ImportRequest) *wire.Outcome {
	isRestorer := func(s *tampv1.Sequence) bool { return s.GetProducer() == t.state.Spec.GetRestoring() }
	if t.Phase() == table.PhaseRestoring && (len(req.GetRuns()) > 0 || req.GetName() != "" || slices.ContainsFunc(req.GetSequences(), isRestorer)) {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q is still being restored, so it takes no import: import into a new table", req.GetTable())
	}
	return nil
}

// judgeImportName keeps imports apart, so that the end of one never passes off a part of another as all of it.
func (ss *shardState) judgeImportName(t *Table, req *tampv1.ImportRequest, present []bool) *wire.Outcome {
	adds := slices.Contains(present, false) || slices.ContainsFunc(req.GetSequences(), func(s *tampv1.Sequence) bool {
		return t.state.TableID == 0 || s.GetLast() > t.Sequence(s.GetProducer())
	})
	onlyEnds := len(present)+len(req.GetSequences()) == 0 && !req.GetDryRun()
	switch {
	case !t.mayEndImport(req, present) && (adds || onlyEnds):
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"table %q has an unfinished import of another name, %q: wait for its end, or repeat it if it was interrupted", req.GetTable(), t.state.ImportName)
	case adds && t.overtook(req) && (t.state.ImportName == "" || t.state.ImportName != req.GetName()):
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "another import has added to table %q %s", req.GetTable(), CheckAgain)
	case adds && req.GetMore() && req.GetName() == "":
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
			`an import of several requests needs a "name", which tells them from another import's: give one, or use a newer "tamp import"`)
	}
	return nil
}

func (ss *shardState) entryOf(t *Table, run *tampv1.Run) ledgerEntry {
	return ledgerEntry{t.state.TableID, xxhash.Sum64String(rules.PackImported(run))}
}

// importRuns neither pauses nor blocks a table unless it adds something, so a delayed retry undoes no resume.
func (ap *applier) importRuns(req *tampv1.ImportRequest) *wire.Outcome {
	outcome := ap.JudgeImport(req)
	if outcome.GetRefusal() != nil || req.GetDryRun() {
		return outcome
	}
	if req.GetUndo() {
		return ap.undoImport(outcome.GetTable())
	}
	t := ap.tables.table(TableID(req.GetId()))
	if !t.mayEndImport(req, outcome.GetPresent()) { // A repeat, during another import.
		return outcome
	}
	if columns := rules.NewColumnsOf(req.GetDeclare()); columns != nil && slices.Contains(outcome.GetPresent(), false) {
		if reason := ap.addColumns(t, columns); reason != "" {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "nothing was imported, since %s: repeat the import", reason)
		}
	}
	ap.touch(t)
	ap.tables.setJoining(t, t.state.JoiningAfterImport(req))
	var fresh []*tampv1.Run
	for i, run := range req.GetRuns() {
		if !outcome.GetPresent()[i] {
			fresh = append(fresh, run)
			ap.enterInLedger(t, run)
		}
	}
	if len(fresh) > 0 && !t.state.MergingPaused {
		t.state.MergingPaused = true
		t.state.Revision++
		ap.tableChanged(t)
	}
	raised := ap.raiseSequences(t, req.GetSequences())
	// A table that was handed over has all that its writers wrote, unless its export says otherwise. A backup's files are only lent.
	if (rules.Borrows(req) || req.GetOffsetsInDoubt()) && (len(fresh) > 0 || raised || t.state.LastPosition == 0) {
		ap.history.doubtOffsetsOf(t)
	}
	if !t.state.Importing && ap.Level() >= wire.Level4 {
		t.state.ImportBegan = t.state.LastPosition
	}
	if t.state.Importing = req.GetMore() && (t.state.Importing || len(fresh) > 0 || raised); t.state.Importing {
		ap.leases.cacheVersion++
		t.state.ImportName = req.GetName()
	} else {
		t.state.ImportName, t.state.ImportBegan = "", 0
	}
	if t.state.ImportedRuns == 0 && ap.Level() >= wire.Level4 && ap.holds.mayHaveBorrowed(t) {
		t.state.BorrowingKnown = true
	}
	ap.noteImportedFolder(t, fresh)
	t.state.ImportedRuns += uint64(len(fresh))
	t.state.ChangedElsewhere = t.state.ChangedElsewhere || ap.Level() >= wire.Level4 && slices.ContainsFunc(fresh, madeByTamp)
	nowLent := req.GetBorrowed() && t.state.ImportedRuns > 0 && ap.Level() >= wire.Level4
	t.state.Borrowed = t.state.Borrowed || nowLent || len(fresh) > 0 && (ap.history.isClone() || rules.Borrows(req))
	ap.addRuns(t, rules.PackImported(fresh...), table.ImportedOrigin)
	outcome.Table = t.Info()
	return outcome
}

// checkImports is given the paths that are live or garbage.
func (ts *tableSet) checkImports(t *Table, known map[string]bool) error {
	if files := t.state.UnneededLog.Measure().Files; files != t.state.UnneededLog.Totals().Files {
		return fmt.Errorf("it has %d unneeded files, but counts %d", files, t.state.UnneededLog.Totals().Files)
	}
	if ts.withUnneeded.Contains(t.state.TableID) != (t.state.UnneededLog.Totals().Files > 0) {
		return errors.New("the index of tables with unneeded files is wrong about it")
	}
	for _, body := range t.state.UnneededLog.Packed {
		for _, path := range garbage.Parse(body).Files {
			if known[path] {
				return fmt.Errorf("%s is unneeded, and also live or garbage", path)
			}
		}
	}
	for from, path := range t.state.KnownFiles {
		if from.Counter == 0 {
			if e, _ := ts.ledger.get(path); e.table != t.state.TableID {
				return fmt.Errorf("%s is imported, but the ledger gives it to table %d", path, e.table)
			}
		}
	}
	return nil
}
