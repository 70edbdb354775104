package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// From level 5, a new file can take the place of a live file that the store has lost. It comes from a rebuild, which merges
// the lost file's ancestors again, or from a producer that replays the lost ingest.
//
// The new file takes the lost one's position, so it hides no later write, and open deletions still cover it.
// The ancestors themselves are never listed again. Say that a merge of a and b wrote x and y, that x is lost, and that y has
// since been merged onward. Listing a and b would show the rows of y twice.

// A status names at most this many unreadable tables of each shard.
const namedUnreadable = 100

// isRebuild is false below level 5, where members of the earlier release ignore the field.
func (ss *shardState) isRebuild(req *wire.Result) bool {
	return req.Rare.GetRebuild() != tampv1.Rebuild_REBUILD_UNSPECIFIED && ss.Level() >= wire.Level5
}

// differenceFrom says why a file is not shown to have the rows of a lost one, or returns "".
// Python's files have no digest, so in Parquet the same size and checksum will do, as they do for a duplicate. In another format,
// blocks may end in CRC32Cs of their own, and other values then have the same checksum.
func (t *Table) differenceFrom(lost, f *File) string {
	both := lost.Flags & f.Flags
	hasDigests := both&(runstore.HasDigest|runstore.HasColumnDigest) != 0
	switch {
	case !hasDigests && (t.state.Spec.GetFormat() != table.ParquetFormat || both&runstore.HasChecksum == 0):
		return "there is no digest to compare"
	case !hasDigests && (f.Bytes != lost.Bytes || f.Checksum != lost.Checksum):
		return "there is no digest to compare, and the bytes differ"
	case f.Rows != lost.Rows:
		return "the row count differs"
	case f.MinKey != lost.MinKey || f.MaxKey != lost.MaxKey:
		return "the key range differs"
	case both&runstore.HasDigest != 0 && f.Digest != lost.Digest, both&runstore.HasColumnDigest != 0 && f.ColumnDigest != lost.ColumnDigest:
		return "the digest differs"
	}
	return ""
}

// A lostFile is a live file, with the run that has it. It is valid until that run changes.
type lostFile struct {
	path  string
	run   Run
	files []File
	index int
}

func (l lostFile) file() *File { return &l.files[l.index] }

func (t *Table) findLost(path string, cell Cell) (lost lostFile, found bool) {
	lost = lostFile{path: path, run: t.state.LiveRunWith(path, t.state.CellsAround(cell))}
	if lost.run.Record == "" {
		return lost, false
	}
	lost.files = lost.run.AppendFiles(nil)
	lost.index = slices.IndexFunc(lost.files, func(f File) bool { return t.state.Path(f.Origin, f.Name) == path })
	return lost, true
}

// commitRebuild returns nil if the result's file has taken the place of the one that it names, and otherwise the answer.
func (ap *applier) commitRebuild(l *lease, req *wire.Result, from Origin) *wire.Outcome {
	t, out, path := l.table, sumRuns(req.Runs), req.Rare.GetReplaces()
	if out.Runs != 1 || out.Files != 1 || req.Producer != "" || req.Drops != (wire.Drops{}) {
		return invalid("a rebuild is one run of one file, with no producer and no drops")
	}
	run := runstore.First(req.Runs)
	lost, found := t.findLost(path, run.Cell)
	if !found {
		return ap.refuseForGood(l, req, invalid("%q is no live file of %s", path, run.Describe()))
	}
	old, f := lost.file(), run.AppendFiles(nil)[0]
	exact := req.Rare.GetRebuild() != tampv1.Rebuild_REBUILD_INEXACT
	switch difference := t.differenceFrom(old, &f); {
	case from.Counter <= old.Origin.Counter:
		// The collector keeps ancestors until it has checked the files with later tokens.
		return ap.refuseForGood(l, req, invalid("the lease is older than %q, so begin another", path))
	case exact && difference != "":
		return ap.refuseForGood(l, req, invalid("the file is not shown to have the rows of %q: %s", path, difference))
	case f.MinKey < old.MinKey || f.MaxKey > old.MaxKey:
		return ap.refuseForGood(l, req, invalid("the file has keys outside the range of %q", path))
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	if reason := t.state.NoWrites(); reason != "" {
		return ap.endLate(l, reason)
	}
	ap.standIn(t, lost, f, from, exact)
	return nil
}

// standIn puts a file in the place of a lost one. One with other rows counts as a write to the cell.
func (ap *applier) standIn(t *Table, lost lostFile, f File, from Origin, sameRows bool) {
	run, old := lost.run, lost.file()
	ap.cancelIn(t, func(s Span) bool { return s.Cell == run.Cell && s.Holds(run.Position) })
	ap.discardMerged(t, ap.holds.leaving(string(runstore.AppendPartial(nil, run.Place, []File{*old}))), nil, runstore.Making{}, Successor{From: from, At: run.Place})
	ap.raiseVersion(t)
	f.Maker, f.Flags = runstore.Maker{Origin: from}, f.Flags|old.Flags&runstore.HidesDeleted
	if sameRows {
		// What the catalog knows of the rows still holds. Only a deletion must look again, since it also judges a file's bytes.
		f.Flags, f.Folded, f.Offsets = f.Flags|old.Flags&(runstore.Purged|runstore.HasFolded), old.Folded, old.Offsets
	}
	*old = f
	ap.observer.Freed(t, run.Span(), ap.replaceRuns(t, run.Span(), t.state.AppendLive(nil, run.Place, run.Facts(), lost.files)))
	if !sameRows {
		ap.noteWritten(t, run.Cell)
		ap.forgetCommits(t)
	}
	if !sameRows && ap.Level() >= wire.Level6 {
		ap.noteRemovedRows(t)
	}
	ap.history.noteNoLongerListed(t, lost.path)
}

// needsOfRebuild reads the cells in which a rebuild or a replay may find a lost file.
func (la *lookahead) needsOfRebuild(t *Table, req *wire.Result) {
	if !la.isRebuild(req) && (!la.mayBeReplayOfLost(req) || !la.mayListLost(t) || req.Sequence > t.Sequence(req.Producer)) {
		return
	}
	for run := range runstore.Each(req.Runs) {
		var spans []Span
		for live := range t.state.LiveRunsIn(t.state.CellsAround(run.Cell)) {
			spans = append(spans, live.Span())
		}
		for _, s := range spans {
			t.state.RunList.Touch(s)
		}
	}
}

// replayLost is for a result whose sequence is used. It puts the result's files in the places of lost files with the
// same rows, and reports whether there were any. The result's other files are not listed, so it must be known that
// the table has their rows already: the result must be just like the commit that it replays.
func (ap *applier) replayLost(l *lease, req *wire.Result, from Origin) bool {
	t := l.table
	if !ap.history.listsLost(t) || req.Rare.GetColumns() != nil || t.state.NoWrites() != "" || l.checkRefused(req) != nil {
		return false
	}
	matches, files := ap.matchGivenUp(t, req, from, func(lost, f *File) bool { return t.differenceFrom(lost, f) == "" })
	difference, alike := t.state.FindProducer(req.Producer).Compare(req.Stride(), ap.summaryOf(t, req))
	if difference != "" {
		matches = ap.matchBeforeDrop(t, req, from)
	} else if !alike && len(matches) < files {
		return false
	}
	for _, m := range matches {
		lost, _ := t.findLost(m.path, m.cell)
		ap.standIn(t, lost, m.file, from, true)
	}
	return len(matches) > 0
}

// A replayMatch is a file of a replay, and the given-up file whose place it takes.
type replayMatch struct {
	path string
	cell Cell
	file File
}

// matchGivenUp pairs a result's files with given-up ones, and counts all the result's files.
func (ap *applier) matchGivenUp(t *Table, req *wire.Result, from Origin, isLike func(lost, f *File) bool) (matches []replayMatch, files int) {
	taken := map[string]bool{}
	for run := range runstore.Each(req.Runs) {
		for _, f := range run.AppendFiles(nil) {
			files++
			if path := ap.givenUpLike(t, run.Cell, from, taken, func(lost *File) bool { return isLike(lost, &f) }); path != "" {
				matches, taken[path] = append(matches, replayMatch{path, run.Cell, f}), true
			}
		}
	}
	return matches, files
}

// matchBeforeDrop is for a replay that must leave out a column which its original had, and so has other digests.
// The digests that the table remembers of that sequence still show which token's files the original was. The replay must have as
// many rows in each cell, and a file with the row count and the key range of each that is lost.
func (ap *applier) matchBeforeDrop(t *Table, req *wire.Result, from Origin) []replayMatch {
	producer, replay := t.state.FindProducer(req.Producer), ap.summaryOf(t, req)
	digests := replay.Has & (table.SummaryDigest | table.SummaryColumnDigest)
	replay.Has &^= digests
	if difference, _ := producer.Compare(req.Stride(), replay); difference != "" || !table.HasDroppedColumns(t.state.Spec) {
		return nil
	}
	hasShapeOf := func(lost, f *File) bool {
		return lost.Rows == f.Rows && lost.MinKey == f.MinKey && lost.MaxKey == f.MaxKey
	}
	var candidates []Origin
	ap.matchGivenUp(t, req, from, func(lost, f *File) bool {
		if hasShapeOf(lost, f) && ap.history.isLost(t, lost) && !slices.Contains(candidates, lost.Origin) {
			candidates = append(candidates, lost.Origin)
		}
		return false
	})
	for _, original := range candidates {
		live, givenUp := ap.liveFilesOf(t, req, original)
		if difference, _ := producer.Compare(req.Stride(), live); difference != "" || live.Has&digests != digests {
			continue
		}
		if matches, _ := ap.matchGivenUp(t, req, from, func(lost, f *File) bool { return lost.Origin == original && hasShapeOf(lost, f) }); len(matches) == givenUp {
			return matches
		}
	}
	return nil
}

// liveFilesOf sums a token's live files in the cells of a result, and counts those of them that were given up.
func (ap *applier) liveFilesOf(t *Table, req *wire.Result, token Origin) (_ table.IngestSummary, givenUp int) {
	var packed []byte
	seen := map[Position]bool{}
	for run := range runstore.Each(req.Runs) {
		for live := range t.state.LiveRunsIn(t.state.CellsAround(run.Cell)) {
			if !seen[live.Position] {
				packed, seen[live.Position] = appendFilesOf(packed, live, token), true
			}
		}
	}
	for run := range runstore.Each(string(packed)) {
		for f := range run.EachFile() {
			if ap.history.isLost(t, f) {
				givenUp++
			}
		}
	}
	return summaryOfRows(packed), givenUp
}

// givenUpLike returns the path of a live file from before a token that was given up, is not taken, and passes a test. It may be "".
func (ap *applier) givenUpLike(t *Table, cell Cell, from Origin, taken map[string]bool, isLike func(*File) bool) string {
	for run := range t.state.LiveRunsIn(t.state.CellsAround(cell)) {
		for f := range run.EachFile() {
			if f.Origin.Counter >= from.Counter || !isLike(f) {
				continue
			}
			if path := t.state.Path(f.Origin, f.Name); !taken[path] && ap.history.isLost(t, f) {
				return path
			}
		}
	}
	return ""
}

// mayHaveLostRowsOf reports whether the rows of a replay may be only in a file that is known to be lost. The replay must then not
// be called a duplicate, which would tell its writer that they are saved.
func (ap *applier) mayHaveLostRowsOf(t *Table, req *wire.Result) bool {
	if !ap.mayListLost(t) {
		return false
	}
	for run := range runstore.Each(req.Runs) {
		for _, replayed := range run.AppendFiles(nil) {
			overlapsLost, isThere := false, false
			for live := range t.state.LiveRunsIn(t.state.CellsAround(run.Cell)) {
				for f := range live.EachFile() {
					if f.MinKey > replayed.MaxKey || f.MaxKey < replayed.MinKey {
						continue
					}
					lost := ap.mayBeLost(t, live, f)
					overlapsLost, isThere = overlapsLost || lost, isThere || !lost && t.differenceFrom(f, &replayed) == ""
				}
			}
			if overlapsLost && !isThere {
				return true
			}
		}
	}
	return false
}

func (hist *shardHistory) unreadableIndex(t *Table) int {
	return slices.IndexFunc(hist.GivenUpFiles().GetUnreadable(), func(u *wire.Unreadable) bool { return u.Table == uint64(t.state.TableID) })
}

// noteNoLongerListed follows the replacement or the removal of a live file, so that status need not wait for the next look at the store.
func (hist *shardHistory) noteNoLongerListed(t *Table, path string) {
	hist.forgetReported(t, path)
	i := hist.unreadableIndex(t)
	if i < 0 || !IsGivenUp(hist.GivenUpFiles(), path) {
		return
	}
	g := table.CloneMessage(hist.GivenUpFiles())
	if g.Unreadable[i].Files--; g.Unreadable[i].Files == 0 {
		g.Unreadable = slices.Delete(g.Unreadable, i, i+1)
	}
	g.Revision++ // A look that began before this must not undo it.
	givenUpFiles.set(hist.parts, g)
}

func (rd *Reader) describeUnreadable(s *tampv1.ShardStatus) {
	s.UnreadableTables = nil
	for _, u := range rd.history.GivenUpFiles().GetUnreadable() {
		if t := rd.tables.peek(TableID(u.Table)); t != nil && !t.state.Dropped {
			s.UnreadableTables = append(s.UnreadableTables, &tampv1.UnreadableTable{Name: t.state.Spec.GetName(), MissingFiles: u.Files})
		}
		if len(s.UnreadableTables) == namedUnreadable {
			return
		}
	}
}
