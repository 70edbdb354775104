package catalog

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A listed file is whole, so a slice's outputs cannot be listed while its inputs are. They are staged in the merge's record. The
// pack's last result swaps all the inputs for all the outputs, in one version, if they add up as one job's would have to.
//
// Until then, a staged slice counts as an attempt that is still running:
//
//   - Its token is among the open ones. So no sweep takes its files for orphans, and no backup names them.
//   - Whatever ends a running attempt discards it: the end of its merge, a move or a loss of the store, a new capability, and the
//     blocking of its build. Its files are then orphans, as a dead worker's are.
//   - Its rows are all still in the listed inputs, whose runs the merge holds. So no deletion of those rows can end before it has gone.
//
// For example, a file has 1,000 rows, and two slices read it. The first reports 400 of them. The second skips a block by mistake, and
// reports 590. Each result adds up by itself, but the swap finds 990, and lists nothing. The merge goes on without slices, so a job
// soon reads all of that file, and can tell whether the file or the worker was at fault.

// commitSlice is the rest of commitAttempt for a slice. It is given what the whole inputs, and the outputs, hold.
func (ap *applier) commitSlice(l *lease, req *wire.Result, in, out contents, from Origin) *wire.Outcome {
	j := l.job
	if j.Divides() {
		return ap.commitDivision(j, req)
	}
	if fault := judgeSlice(j, req, in, &out); fault != nil {
		return fault
	}
	if ap.Fenced() {
		return ap.endLate(l, fencedReason) // Even a result with no outputs may list those of other slices.
	}
	m, pack := j.merge, j.merge.packOf(j)
	staged := &wire.StagedSlice{Counter: from.Counter, Build: j.build}
	if files := ap.outputsOf(j, req, &in, from); len(files) > 0 {
		staged.Outputs = runstore.AppendPartial(nil, Place{}, files)
	}
	if pack.Staged, pack.Drops = append(pack.Staged, staged), addDrops(pack.GetDrops(), req.Drops); stagedBytes(pack) > maxRunPackedBytes {
		return ap.refuseSwap(l, tooManyStaged)
	}
	if pack.GetJobs() > 1 {
		ap.leases.acceptAttempt(j)
		ap.endJob(j)
		pack.Jobs--
		return nil
	}

	whole := m.newPart(0, wholeOf(pack), ap.drafts(m))
	leaving, files, sum := ap.leavingRuns.read(whole.inputs, ap.holds.backups.InForce(), whole), stagedFiles(pack), sumStaged(pack)
	if slices.ContainsFunc(pack.GetStaged(), func(s *wire.StagedSlice) bool { return Blocked(ap.Settings(), s.GetBuild()) }) {
		ap.giveUp(m)
		return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, "an operator has blocked the build that merged another slice of these files")
	}
	if len(files) > maxRunFiles {
		return ap.refuseSwap(l, tooManyStaged)
	}
	if fault := checkConservation(whole, &leaving.contents, &sum, dropsOf(pack.GetDrops())); fault != nil {
		return ap.refuseSwap(l, "the slices of these files are discarded, since together they fail a check: "+fault.GetVerdict().GetReason())
	}
	ap.leases.acceptAttempt(j)
	ap.endJob(j)
	m.forgetPack(pack)
	t, backlog, output := j.Table, j.Table.Backlog(), whole.output(len(files))
	ap.discardMerged(t, leaving, files, ap.makingOf(whole, dropsOf(pack.GetDrops())), successorOf(pack, from, output))
	ap.commitPart(whole, output, files)
	ap.countMerged(t, backlog, &leaving.contents, &sum)
	return nil
}

// judgeSlice checks one slice's result by itself.
func judgeSlice(j *Job, req *wire.Result, in contents, out *contents) *wire.Outcome {
	s, shares := j.Slice().GetSlice(), req.Rare.GetSlice().GetShares()
	switch {
	case len(req.Rare.GetSlice().GetDividingKeys()) > 0:
		return invalid("the job asks for no dividing keys")
	case out.Files > 0 && (s.IsBelow([]byte(out.minKey)) || s.IsAbove([]byte(out.maxKey))):
		return invalid("the outputs have keys outside the job's slice")
	case lostDigests(&in, out):
		return invalid(lostDigestsReason)
	}
	shared := 0
	for run := range runstore.Each(j.inputs) {
		for f := range run.EachFile() {
			if !s.IsBelow([]byte(f.MinKey)) && !s.IsAbove([]byte(f.MaxKey)) {
				continue
			}
			if shared++; shared <= len(shares) {
				if fault := in.takeShare(f, shares[shared-1]); fault != nil {
					return fault
				}
			}
		}
	}
	if shared != len(shares) {
		return invalid("the job has %d shared inputs, and the result has %d shares", shared, len(shares))
	}
	return checkConservation(j, &in, out, req.Drops)
}

// takeShare makes a sum that has all of a file count only its share.
func (sum *contents) takeShare(f *File, share *tampv1.Share) *wire.Outcome {
	const digests = runstore.HasDigest | runstore.HasColumnDigest
	given := runstore.FlagIf(share.Digest != nil, runstore.HasDigest) | runstore.FlagIf(share.ColumnDigest != nil, runstore.HasColumnDigest)
	switch {
	case share.GetRows() > f.Rows:
		return invalid("a share has %d rows, and its whole file has %d", share.GetRows(), f.Rows)
	case share.GetRows() == 0:
		given = digests // Those of no rows are 0.
	case f.Flags&digests != 0 && f.Flags&given == 0:
		return invalid("a share lacks the digest that its file has")
	}
	sum.Rows -= f.Rows - share.GetRows()
	sum.digest -= f.Digest - share.GetDigest()
	sum.columnDigest -= f.ColumnDigest - share.GetColumnDigest()
	sum.lacking |= digests &^ given
	return nil
}

// refuseSwap discards the pack of a lease's slice, and leaves its files to the merge's next round.
func (ap *applier) refuseSwap(l *lease, reason string) *wire.Outcome {
	m := l.job.merge
	ap.endPart(l.job)
	ap.planAgain(m)
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, reason)
}

// successorOf names the tokens that wrote a pack's outputs. If there are none, it names that of the last slice.
func successorOf(pack *wire.SlicedPack, last Origin, at Place) Successor {
	var counters []uint64
	for _, s := range pack.GetStaged() {
		if len(s.GetOutputs()) > 0 {
			counters = append(counters, s.GetCounter())
		}
	}
	if slices.Sort(counters); len(counters) == 0 {
		return Successor{From: last, At: at}
	}
	return runstore.SuccessorOfSlices(last.Incarnation, counters, at)
}

// stagedFiles returns a pack's outputs in key order.
func stagedFiles(pack *wire.SlicedPack) (files []File) {
	for _, s := range pack.GetStaged() {
		for run := range runstore.Each(string(s.GetOutputs())) {
			files = run.AppendFiles(files)
		}
	}
	slices.SortStableFunc(files, func(a, b File) int { return strings.Compare(a.MinKey, b.MinKey) })
	return files
}

const tooManyStaged = "the slices of these files are discarded, since their outputs are too many for one run"

// stagedBytes returns the size of the metadata of a pack's outputs.
func stagedBytes(pack *wire.SlicedPack) (n int) {
	for _, s := range pack.GetStaged() {
		n += len(s.GetOutputs())
	}
	return n
}

func sumStaged(pack *wire.SlicedPack) (sum contents) {
	for _, s := range pack.GetStaged() {
		for run := range runstore.Each(string(s.GetOutputs())) {
			sum.count(run, nil)
		}
	}
	return sum
}

// A slice has no rewrite, so its drops are of these kinds only.
func addDrops(sum *tampv1.Drops, d wire.Drops) *tampv1.Drops {
	sum = cmp.Or(sum, &tampv1.Drops{})
	sum.Overwritten, sum.Tombstones = sum.Overwritten+d.Overwritten, sum.Tombstones+d.Tombstones
	sum.Digest, sum.ColumnDigest = sum.Digest+d.Digest, sum.ColumnDigest+d.ColumnDigest
	return sum
}

func dropsOf(d *tampv1.Drops) wire.Drops {
	return wire.Drops{Overwritten: d.GetOverwritten(), Tombstones: d.GetTombstones(), Digest: d.GetDigest(), ColumnDigest: d.GetColumnDigest()}
}

func (m *Merge) hasStaged() bool {
	return slices.ContainsFunc(m.saved.GetSliced(), func(pack *wire.SlicedPack) bool { return len(pack.GetStaged()) > 0 })
}

// stagedTokens yields the counter of each slice that waits for its swap.
func (jb *jobBoard) stagedTokens(yield func(uint64) bool) {
	for _, m := range jb.Merges() {
		for _, pack := range m.saved.GetSliced() {
			for _, s := range pack.GetStaged() {
				if !yield(s.GetCounter()) {
					return
				}
			}
		}
	}
}

// discardStaged gives up those of some merges that have staged slices. Call it wherever their running attempts must end.
func (ap *applier) discardStaged(merges []*Merge) {
	for _, m := range slices.Clone(merges) {
		if m.hasStaged() {
			ap.giveUp(m)
		}
	}
}

// The store may lose a staged file while its pack waits, which can be for days. So the slice that begins last is told of the files
// that are staged by then, and its worker looks for them before it commits. Any that are staged later are as new as one job's outputs.

// sliceForLease returns nil unless the job is a slice.
func (j *Job) sliceForLease() *tampv1.Slice {
	if j.Slice() == nil || j.Divides() {
		return j.Slice().GetSlice()
	}
	pack := j.merge.packOf(j)
	isToBegin := func(other *Job) bool { return (other.lease == nil || other.Divides()) && j.merge.packOf(other) == pack }
	if slices.ContainsFunc(j.merge.jobs, isToBegin) {
		return j.Slice().GetSlice()
	}
	return j.sliceWithStaged()
}

func (j *Job) sliceWithStaged() *tampv1.Slice {
	s := table.CloneMessage(j.Slice().GetSlice())
	for _, f := range stagedFiles(j.merge.packOf(j)) {
		s.Staged = append(s.Staged, &tampv1.StagedFile{Path: j.Table.state.Path(f.Origin, f.Name), Bytes: f.Bytes})
	}
	return s
}

// lostStaged reports whether a release says that the store lacks a staged file of the job's pack. The job may be nil.
func (j *Job) lostStaged(why *tampv1.ReleaseRequest) bool {
	return j != nil && j.Slice() != nil && why.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT &&
		slices.ContainsFunc(j.sliceWithStaged().GetStaged(), func(f *tampv1.StagedFile) bool { return f.GetPath() == why.GetBadPath() })
}

// onePerStagedPack leaves one job of each pack that has staged slices.
func onePerStagedPack(jobs iter.Seq[*Job]) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		seen := map[*wire.SlicedPack]bool{}
		for j := range jobs {
			if j.Slice() == nil {
				continue
			}
			if pack := j.merge.packOf(j); len(pack.GetStaged()) > 0 && !seen[pack] {
				if seen[pack] = true; !yield(j) {
					return
				}
			}
		}
	}
}

// stagedStatus is status for a listing of staged files.
func (j *Job) stagedStatus() func() *tampv1.JobStatus {
	s := &tampv1.JobStatus{Table: j.Table.state.Spec.GetName(), Job: &tampv1.Job{Id: uint64(j.ID), Merge: uint64(j.merge.ID()), Slice: j.sliceWithStaged()}}
	return func() *tampv1.JobStatus { return s }
}
