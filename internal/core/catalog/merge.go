package catalog

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Merge holds adjacent runs of a cell while rounds of jobs, its parts, turn them into one. It is for runs that
// are too large for one job, or that have files which need no rewriting.
//
// There are two kinds of part, and neither changes what a reader sees:
//
//   - A part in place rewrites one file within its own run, and drops no tombstone. Its outputs lie in the file's
//     key range, so the run stays in key order.
//   - A pack takes every file of the merge in a key range that none of them straddles. It so holds all of the
//     merge's rows for those keys, and its outputs may join any of the merge's runs: the oldest, unless that
//     has no room. If the merge has the cell's oldest run, nothing is left for a tombstone to hide.
//
// A large pack may be done as several jobs, its slices: see slices.go. A third kind of part keeps late rows apart: see lift.go.
// Where one key has several files of a run, a part may take only some of them: see equalkeys.go.
//
// A round's parts share no file, and one round ends before the next begins. At the end, each run that overlaps
// nothing in the one before it joins that one, which changes the order of no key's rows. Every step leaves
// a valid listing, so a merge can be given up at any time.
type Merge struct {
	Table  *Table
	saved  *wire.SavedMerge
	jobs   []*Job     // The parts of this round that have not committed, by rising id.
	judged *judgement // No part of the replicated state.
}

func init() {
	register[*wire.Command_MergeStep]((*wire.Command).GetMergeStep, command[*wire.MergeStep]{
		needs: (*lookahead).needsOfMergeStep, work: (*lookahead).workOfMergeStep, apply: (*applier).mergeStep,
	})
}

// ID returns the merge's id, which is from the same series as those of jobs. It is 0 for nil.
func (m *Merge) ID() JobID {
	if m == nil {
		return 0
	}
	return JobID(m.saved.GetId())
}

// State returns the merge's record. It must not be changed.
func (m *Merge) State() *wire.SavedMerge { return m.saved }

// Span returns the positions that the merge holds.
func (m *Merge) Span() Span {
	positions := m.saved.GetPositions()
	return Span{Cell: Cell{Partition: m.saved.GetPartition(), Window: m.saved.GetWindow()}, First: Position(positions[0]), Last: Position(positions[len(positions)-1])}
}

// Runs returns the merge's runs as they are now.
func (m *Merge) Runs() []Run { return m.Table.state.RunList.Around(m.Span(), 0, nil) }

// BetweenRounds reports whether the merge waits for its next step.
func (m *Merge) BetweenRounds() bool { return len(m.jobs) == 0 }

// HasRunningPart reports whether a worker has a lease on one of the merge's jobs.
func (m *Merge) HasRunningPart() bool {
	return slices.ContainsFunc(m.jobs, func(j *Job) bool { return j.lease != nil })
}

// onlyJoinsFiles reports whether the merge is of one run, to make fewer files of it. One that isolates a bad file has had no round.
func (m *Merge) onlyJoinsFiles() bool {
	return len(m.saved.GetPositions()) == 1 && !m.saved.GetPurge() && m.rewrite() == nil && m.saved.GetRounds() > 0
}

// placeOfPack returns the run that a pack's outputs join: the oldest that has room for them, or else the smallest.
// No row sinks below a fence.
func (m *Merge) placeOfPack(j *Job, outputs int) Place {
	fence := m.Table.state.FenceBelow(m.Span().Cell, j.spans[0].Last)
	runs := slices.DeleteFunc(m.Runs(), func(run Run) bool { return run.Position <= fence })
	if first := m.Span().First; runs[0].Position != first && first > fence {
		return m.Span().FirstPlace() // Earlier parts emptied it.
	}
	for i := range runs {
		if fitOneRun(int(runs[i].Facts().Files)+outputs, runs[i].PackedBytes()+len(j.inputs)) {
			return runs[i].Place
		}
	}
	return slices.MinFunc(runs, func(a, b Run) int { return a.PackedBytes() - b.PackedBytes() }).Place
}

// Merges returns the merges in parts, oldest first.
func (jb *jobBoard) Merges() []*Merge { return jb.merges.Values() }

// Merge returns the merge with this id, or nil.
func (jb *jobBoard) Merge(id JobID) *Merge {
	m, _ := jb.merges.Get(id)
	return m
}

// startMerge returns nil unless the runs at the positions are live, unreserved and adjacent.
func (jb *jobBoard) startMerge(t *Table, cell Cell, positions []Position, first *wire.MergeRound) *Merge {
	if len(positions) == 0 {
		return nil
	}
	s := Span{Cell: cell, First: positions[0], Last: positions[len(positions)-1]}
	if first.GetRewrite() != wire.RewriteKind_REWRITE_KIND_DELETE && t.Fenced(s) {
		return nil
	}
	t.state.RunList.Check(s)
	runs := t.state.RunList.Around(s, 1, nil)
	holdsOldest := len(runs) > 0 && runs[0].Position == s.First
	runs = slices.DeleteFunc(runs, func(run Run) bool { return !s.Holds(run.Position) })
	if !slices.EqualFunc(runs, positions, func(run Run, position Position) bool { return run.Position == position && !t.reserved.Has(position) }) {
		return nil
	}
	jb.lastJob++
	saved := &wire.SavedMerge{
		Id: uint64(jb.lastJob), Table: uint64(t.state.TableID), Partition: cell.Partition, Window: cell.Window, Positions: wire.Convert[uint64](positions),
		FirstNumber: runs[0].Facts().First, MayDropTombstones: holdsOldest && t.NewestWins(),
		Purge: first.GetPurge(), MayCut: first.GetMayCut(), Rewrite: first.GetRewrite(),
		MaySlice: first.GetMaySlice() && jb.Level() >= wire.Level5,
	}
	var probe runstore.Probe
	for i := range runs {
		saved.Bytes += runs[i].Bytes
		probe.See(&runs[i], new(runs[i].Facts()))
	}
	saved.Probes = saved.MayDropTombstones && probe.Probed()
	return jb.addMerge(t, saved)
}

func (jb *jobBoard) addMerge(t *Table, saved *wire.SavedMerge) *Merge {
	m := &Merge{Table: t, saved: saved}
	jb.merges.Set(m.ID(), m)
	t.merges = append(t.merges, m)
	jb.hold(t, wire.Convert[Position](saved.GetPositions()))
	return m
}

// grantFirstPart starts a merge, and returns the part that the grant is for. The others wait.
func (ap *applier) grantFirstPart(t *Table, cell Cell, g *wire.Grant) *Job {
	m := ap.jobs.startMerge(t, cell, wire.Convert[Position](g.GetPositions()), g.GetRound())
	if m == nil || !ap.startRound(m, g.GetRound()) {
		return nil
	}
	for _, j := range m.jobs[1:] {
		ap.jobs.wait(j)
	}
	return m.jobs[0]
}

func (ap *applier) mergeStep(step *wire.MergeStep) *wire.Outcome {
	m, t := ap.jobs.Merge(JobID(step.GetMerge())), ap.tables.table(TableID(step.GetTable()))
	if step.GetMerge() == 0 && t != nil && t.Merging() && !t.state.Spec.GetPolicy().GetOwnPlanner() {
		m = ap.jobs.startMerge(t, Cell{Partition: step.GetPartition(), Window: step.GetWindow()}, wire.Convert[Position](step.GetPositions()), step.GetRound())
	}
	if m == nil || !m.BetweenRounds() || (step.GetMerge() != 0 && step.GetRound().GetNumber() != m.saved.GetRounds()) {
		return NoJob()
	}
	if ap.startRound(m, step.GetRound()) {
		for _, j := range m.jobs {
			ap.jobs.wait(j)
		}
	}
	return &wire.Outcome{}
}

// startRound makes a round's jobs, and reports whether the merge goes on. A round without parts finishes it, and one
// whose parts are not sound gives it up.
func (ap *applier) startRound(m *Merge, round *wire.MergeRound) bool {
	parts := round.GetParts()
	if len(parts) == 0 {
		ap.finishMerge(m)
		return false
	}
	drafts := ap.drafts(m)
	for i, part := range parts {
		if (i > 0 && !inOrder(parts[i-1], part, drafts)) || !ap.addJobsOf(m, part, drafts) {
			ap.giveUp(m)
			return false
		}
	}
	m.saved.Rounds++
	m.saved.Ending = parts[0].GetPosition() == 0
	return true
}

// inOrder reports whether two parts are of one kind, and the second lies wholly after the first.
func inOrder(a, b *wire.Part, drafts []draft) bool {
	if a.GetPosition() != b.GetPosition() {
		return a.GetPosition() != 0 && a.GetPosition() < b.GetPosition()
	}
	return string(a.GetMaxKey()) < string(b.GetMinKey()) || followsInKey(a, b, drafts)
}

// addJobsOf makes the job or the slices of a round's part, and reports whether the part is sound.
func (ap *applier) addJobsOf(m *Merge, part *wire.Part, drafts []draft) bool {
	if len(part.GetLifts()) > 0 && (ap.Level() < wire.Level5 || !m.mayLift(part)) || len(m.jobs) > 0 && m.jobs[0].lifts() {
		return false
	}
	if namesFiles(part) && !ap.mayNameFiles(m, part) {
		return false
	}
	if ap.isSliced(part) {
		return ap.addSlicedPack(m, part, drafts)
	}
	return part.GetSlice() == nil && ap.addPart(m, ap.jobs.lastJob+1, part, drafts) != nil
}

// addPart makes the job of a part, or returns nil if the part is not sound.
func (ap *applier) addPart(m *Merge, id JobID, part *wire.Part, drafts []draft) *Job {
	j := m.newPart(id, part, drafts)
	if j != nil {
		m.jobs = append(m.jobs, j)
		ap.addJob(j)
	}
	return j
}

// newPart is addPart without entering the job anywhere.
func (m *Merge) newPart(id JobID, part *wire.Part, drafts []draft) *Job {
	j := &Job{
		ID: id, Table: m.Table, merge: m, part: part,
		mayDropTombstones: m.saved.GetMayDropTombstones() && part.GetPosition() == 0 && len(part.GetLifts()) == 0,
	}
	j.setInputs(filesOfPart(part, drafts))
	for run := range runstore.Each(j.inputs) {
		j.positions, j.bytes = append(j.positions, run.Position), j.bytes+run.Bytes
	}
	if len(j.positions) == 0 {
		return nil
	}
	j.spans = []Span{{Cell: m.Span().Cell, First: j.positions[0], Last: j.positions[len(j.positions)-1]}}
	if part.GetSlice() != nil {
		j.bytes = bytesOfSlice(part.GetSlice(), j.bytes)
	}
	return j
}

// filesOfPart packs the files that a part takes. It returns "" if a file straddles an end of the part's range.
func filesOfPart(part *wire.Part, drafts []draft) string {
	if len(part.GetLifts()) > 0 {
		return filesOfLift(part.GetLifts(), drafts)
	}
	if namesFiles(part) {
		return namedFiles(part, drafts)
	}
	var packed []byte
	minKey, maxKey := string(part.GetMinKey()), string(part.GetMaxKey())
	for i := range drafts {
		d := &drafts[i]
		if part.GetPosition() != 0 && Position(part.GetPosition()) != d.Position {
			continue
		}
		first, end := d.overlapping(minKey, maxKey)
		if first == end {
			continue
		}
		if d.files[first].MinKey < minKey || d.files[end-1].MaxKey > maxKey {
			return ""
		}
		if files := filesReaching(part.GetSlice().GetSlice(), d.files[first:end]); len(files) > 0 {
			packed = runstore.AppendPartial(packed, d.Place, files)
		}
	}
	return string(packed)
}

// spanChangedBy returns the runs that a part's commit packs again.
func (ss *shardState) spanChangedBy(j *Job) Span {
	if j.part.GetPosition() != 0 {
		return j.spans[0]
	}
	return j.merge.Span()
}

// dropPart takes a part out of the merge's list. That is quick for the first, so all of them go in linear time.
func (m *Merge) dropPart(j *Job) {
	if i, _ := slices.BinarySearchFunc(m.jobs, j, byJobID); i > 0 {
		m.jobs = slices.Delete(m.jobs, i, i+1)
	} else {
		m.jobs[0], m.jobs = nil, m.jobs[1:]
	}
}

// commitPart takes an ended part's inputs out of their runs, and puts its outputs in.
func (ap *applier) commitPart(j *Job, output Place, outputs []File) {
	m, changed := j.merge, ap.spanChangedBy(j)
	edits := ap.editsIn(j.Table, changed)
	at := func(position Position) int {
		return slices.IndexFunc(edits, func(e edit) bool { return e.Position == position })
	}
	if at(output.Position) < 0 {
		// Earlier parts emptied the merge's oldest run.
		first := m.saved.GetFirstNumber()
		edits = slices.Insert(edits, 0, edit{Place: output, facts: Facts{First: first, Last: first, TombstoneMs: runstore.Never}})
	}
	target := &edits[at(output.Position)]
	for run := range runstore.Each(j.inputs) {
		source, taken := &edits[at(run.Position)], sumRuns(run.Record)
		source.Edit = j.removalOf(run)
		target.facts.TakeRows(source.facts)
		source.facts.Probed, target.facts.Probed = m.saved.GetProbes(), m.saved.GetProbes()
		if !m.onlyJoinsFiles() {
			source.facts.MadeInParts, target.facts.MadeInParts = true, true
		} else if uint64(len(outputs)) >= taken.Files && !j.Trouble.GetNarrowed() {
			target.facts.MadeInParts = false // This merger makes no fewer files, so another try would never end.
		}
	}
	target.Inserts = outputs
	ap.noteFolded(j, &target.facts)
	ap.saveEdits(m.Table, changed, edits)
	if m.BetweenRounds() {
		ap.observer.RoundEnded(m)
	}
}

// finishMerge moves each run into the one before it, where no files of theirs overlap, and ends the merge.
func (ap *applier) finishMerge(m *Merge) {
	drafts, moved := ap.drafts(m), false
	for target, i := 0, 1; i < len(drafts); i++ {
		if !m.Table.Fenced(Span{Cell: drafts[i].Cell, First: drafts[target].Position, Last: drafts[i].Position}) && drafts[target].absorb(&drafts[i], m.Table.state.Spec.SplitsKeys()) {
			moved = true
		} else {
			target = i
		}
	}
	if moved {
		edits := make([]edit, len(drafts))
		for i, d := range drafts {
			edits[i] = edit{Place: d.Place, Edit: runstore.Edit{Inserts: d.files}, facts: d.facts}
		}
		ap.saveEdits(m.Table, m.Span(), edits)
	}
	ap.giveUp(m)
}

// giveUp ends a merge, and keeps what its parts have listed. The outputs of slices that wait for a swap become orphans.
func (ap *applier) giveUp(m *Merge) {
	if m.hasStaged() {
		ap.tables.suspects.Insert(m.Table.state.TableID)
	}
	for _, j := range slices.Clone(m.jobs) {
		ap.closeAttempt(j)
		ap.endJob(j)
	}
	t := m.Table
	for _, position := range m.saved.GetPositions() {
		t.reserved.Set(Position(position), false)
	}
	ap.jobs.merges.Delete(m.ID())
	t.merges = slices.DeleteFunc(t.merges, func(other *Merge) bool { return other == m })
	ap.reportFreed(t, m.Span())
}

func (st *Storage) saveMerges() (saved []*wire.SavedMerge) {
	for _, m := range st.jobs.Merges() {
		saved = append(saved, table.CloneMessage(m.saved))
	}
	return saved
}

func (ld *loader) loadMerges(merges []*wire.SavedMerge) error {
	for _, saved := range merges {
		t := ld.tables.table(TableID(saved.GetTable()))
		if t == nil || len(saved.GetPositions()) == 0 || slices.ContainsFunc(wire.Convert[Position](saved.GetPositions()), t.reserved.Has) {
			return fmt.Errorf("merge %d holds runs that it cannot", saved.GetId())
		}
		ld.jobs.addMerge(t, saved)
	}
	return nil
}
