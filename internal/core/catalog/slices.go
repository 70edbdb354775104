package catalog

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A pack that is too large for one job is done as slices. Each is a job for one range of keys, and reads only that range of
// the pack's files. So no file is rewritten merely to cut it. This file makes and divides slices, and staged.go commits them.
//
// Invariant: every key is in exactly one slice of the pack, whether that slice waits, runs or has committed. It holds because the
// first slices are made from rising keys with both ends open, and a slice is only ever replaced by its own pieces.

// MaxSlices is the most slices that a pack may have. It bounds the files that one swap lists.
const MaxSlices = 2048

// SliceCapability returns what a worker declares to get the table's slices.
func (t *Table) SliceCapability() string { return t.state.Spec.GetFormat() + tampv1.SlicesCapability }

// NeededForFirstJob returns the capability that the grant of a new job must name. The round may be nil.
func (sh *shared) NeededForFirstJob(t *Table, round *wire.MergeRound) string {
	if parts := round.GetParts(); len(parts) > 0 && sh.isSliced(parts[0]) {
		return t.SliceCapability()
	}
	return t.NeededOfWorkers()
}

// isSliced takes a part of a round.
func (sh *shared) isSliced(part *wire.Part) bool {
	return len(part.GetSlices()) > 0 && sh.Level() >= wire.Level5
}

// Slice returns nil unless the job is a slice. The result must not be changed.
func (j *Job) Slice() *wire.PartSlice { return j.part.GetSlice() }

// Divides reports whether the job only looks for keys at which to divide its slice.
func (j *Job) Divides() bool { return j.Slice().GetSlice().GetDivideInto() != 0 }

// RoomForSlices returns how many more slices the pack of a slice may get.
func (j *Job) RoomForSlices() int {
	pack := j.merge.packOf(j)
	return MaxSlices - int(pack.GetJobs()) - len(pack.GetStaged())
}

// bytesOfSlice returns the size of a slice's job, given that of the files which reach it.
func bytesOfSlice(s *wire.PartSlice, ofFiles uint64) uint64 {
	if s.GetSlice().GetDivideInto() != 0 {
		return 0 // It reads only indexes.
	}
	return min(s.GetBytes(), ofFiles)
}

// filesReaching returns those of a run's files that may have a key in a slice. A nil slice has every key.
func filesReaching(s *tampv1.Slice, files []File) []File {
	if s == nil {
		return files
	}
	first := sort.Search(len(files), func(i int) bool { return !s.IsBelow([]byte(files[i].MaxKey)) })
	end := sort.Search(len(files), func(i int) bool { return s.IsAbove([]byte(files[i].MinKey)) })
	return files[first:max(first, end)]
}

// packOf returns the record of a job's pack, or nil if the job is no slice.
func (m *Merge) packOf(j *Job) *wire.SlicedPack {
	if i, found := m.findPack(j.part.GetMinKey()); found && j.Slice() != nil {
		return m.saved.Sliced[i]
	}
	return nil
}

func (m *Merge) findPack(minKey []byte) (int, bool) {
	return slices.BinarySearchFunc(m.saved.GetSliced(), minKey, func(p *wire.SlicedPack, key []byte) int { return bytes.Compare(p.GetMinKey(), key) })
}

// addSlicedPack makes the slices of a round's part, and reports whether the part is sound.
func (ap *applier) addSlicedPack(m *Merge, part *wire.Part, drafts []draft) bool {
	planned := part.GetSlices()
	keys := make([][]byte, 0, len(planned))
	for _, s := range planned[1:] {
		keys = append(keys, s.GetSlice().GetFromKey())
	}
	pack := &wire.SlicedPack{MinKey: part.GetMinKey(), MaxKey: part.GetMaxKey()}
	if part.GetPosition() != 0 || !m.saved.GetMaySlice() || m.rewrite() != nil || len(planned) > MaxSlices || !divide(nil, keys) || filesOfPart(wholeOf(pack), drafts) == "" {
		return false
	}
	m.saved.Sliced = append(m.saved.Sliced, pack)
	for i, s := range piecesOf(nil, keys) {
		s.DivideInto = min(planned[i].GetSlice().GetDivideInto(), rules.MaxDividedInto)
		ap.addSlice(m, pack, &wire.PartSlice{Slice: s, Bytes: planned[i].GetBytes()}, drafts)
	}
	return true
}

// wholeOf returns the part that one job of all a pack's files would be.
func wholeOf(pack *wire.SlicedPack) *wire.Part {
	return &wire.Part{MinKey: pack.GetMinKey(), MaxKey: pack.GetMaxKey()}
}

// addSlice returns nil if no file reaches the slice, which then needs no job.
func (ap *applier) addSlice(m *Merge, pack *wire.SlicedPack, s *wire.PartSlice, drafts []draft) *Job {
	part := wholeOf(pack)
	part.Slice = s
	j := ap.addPart(m, ap.jobs.lastJob+1, part, drafts)
	if j != nil {
		pack.Jobs++
	}
	return j
}

// divide reports whether some keys rise, and each leaves some of a slice on either side of it.
func divide(s *tampv1.Slice, keys [][]byte) bool {
	previous := s.GetFromKey()
	for _, key := range keys {
		if bytes.Compare(key, previous) <= 0 || s.IsAbove(key) {
			return false
		}
		previous = key
	}
	return true
}

// piecesOf returns the slices into which some keys divide one.
func piecesOf(s *tampv1.Slice, keys [][]byte) []*tampv1.Slice {
	pieces := []*tampv1.Slice{{FromKey: s.GetFromKey()}}
	for i, key := range keys {
		pieces[i].BeforeKey = key
		pieces = append(pieces, &tampv1.Slice{FromKey: key})
	}
	pieces[len(keys)].BeforeKey = s.GetBeforeKey()
	return pieces
}

// replaceSlice ends a slice's job, and has its pieces wait.
func (ap *applier) replaceSlice(j *Job, pieces ...*wire.PartSlice) {
	m := j.merge
	pack, drafts := m.packOf(j), ap.drafts(m)
	ap.endJob(j)
	pack.Jobs--
	var jobs []*Job
	for _, s := range pieces {
		if piece := ap.addSlice(m, pack, s, drafts); piece != nil {
			jobs = append(jobs, piece)
		}
	}
	for _, piece := range jobs {
		ap.jobs.wait(piece)
	}
}

// commitDivision judges the result of a job that looked for dividing keys.
func (ap *applier) commitDivision(j *Job, req *wire.Result) *wire.Outcome {
	whole, found := j.Slice(), req.Rare.GetSlice()
	keys := found.GetDividingKeys()
	switch {
	case req.Runs != "" || req.Drops != wire.Drops{} || len(found.GetShares()) > 0:
		return invalid("the job only looks for dividing keys, so its result has no outputs, drops or shares")
	case len(keys) >= int(whole.GetSlice().GetDivideInto()):
		return invalid("%d keys make more parts than the %d that were asked for", len(keys), whole.GetSlice().GetDivideInto())
	case !divide(whole.GetSlice(), keys):
		return invalid("the dividing keys must rise, and lie between the slice's own")
	}
	if len(keys) > j.RoomForSlices() {
		keys = nil
	}
	var pieces []*wire.PartSlice
	for _, s := range piecesOf(whole.GetSlice(), keys) {
		pieces = append(pieces, &wire.PartSlice{Slice: s, Bytes: whole.GetBytes() / uint64(len(keys)+1), Narrowings: whole.GetNarrowings(), Undividable: len(keys) == 0})
	}
	ap.leases.acceptAttempt(j)
	ap.replaceSlice(j, pieces...)
	return nil
}

// narrowSlice replaces a slice that is too large by a job that divides it. The pack's other slices go on.
func (ap *applier) narrowSlice(j *Job, into uint32) *wire.Outcome {
	s := piecesOf(j.Slice().GetSlice(), nil)[0]
	s.DivideInto = min(into, rules.MaxDividedInto)
	ap.replaceSlice(j, &wire.PartSlice{Slice: s, Bytes: j.Slice().GetBytes(), Narrowings: j.Slice().GetNarrowings() + 1})
	return &wire.Outcome{}
}

// endPart ends a part that will not commit. A slice takes its whole pack with it, since that could never be swapped,
// and the merge makes no more slices.
func (ap *applier) endPart(j *Job) {
	m, pack := j.merge, j.merge.packOf(j)
	if pack == nil {
		ap.endJob(j)
		return
	}
	for _, other := range slices.Clone(m.jobs) {
		if m.packOf(other) == pack {
			ap.closeAttempt(other)
			ap.endJob(other)
		}
	}
	m.forgetPack(pack)
	m.saved.MaySlice = false
	ap.tables.suspects.Insert(m.Table.state.TableID)
}

func (m *Merge) forgetPack(pack *wire.SlicedPack) {
	i, _ := m.findPack(pack.GetMinKey())
	m.saved.Sliced = slices.Delete(m.saved.Sliced, i, i+1)
}

// workOfSlice estimates what the commit of a slice costs.
func (j *Job) workOfSlice() int {
	if j.Divides() || j.merge.packOf(j).GetJobs() == 1 {
		return 2*workToUnpack(j.merge.Runs()) + int(j.Slice().GetSlice().GetDivideInto())
	}
	return 0
}

// checkSlices verifies that each pack counts its jobs, and that no two of those have a key in common.
func (m *Merge) checkSlices() error {
	open := map[*wire.SlicedPack][]*tampv1.Slice{}
	for _, j := range m.jobs {
		if j.Slice() != nil {
			open[m.packOf(j)] = append(open[m.packOf(j)], j.Slice().GetSlice())
		}
	}
	if len(open) != len(m.saved.GetSliced()) {
		return errors.New("a slice has no pack, or a pack has no slice left")
	}
	for pack, ranges := range open {
		if len(ranges) != int(pack.GetJobs()) {
			return errors.New("a pack miscounts its slices")
		}
		slices.SortFunc(ranges, func(a, b *tampv1.Slice) int { return bytes.Compare(a.GetFromKey(), b.GetFromKey()) })
		for i := 1; i < len(ranges); i++ {
			if !ranges[i-1].IsAbove(ranges[i].GetFromKey()) {
				return errors.New("two slices of a pack overlap")
			}
		}
	}
	return nil
}
