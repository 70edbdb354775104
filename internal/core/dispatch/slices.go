package dispatch

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An island that is too large for one job is divided into slices, if its workers take those. See catalog/slices.go.
// The catalog knows only the first and last key of each file, so the first slices begin where files do. A slice that
// is still too large starts as a job that reads its files' indexes, and divides it further.

const (
	// A job is divided only if it is over this many times the size that is wanted.
	tolerance = 2
	// The slices of one island have at most about this many inputs in all, since each job holds its own list of them.
	maxSlicedInputs = 1 << 15
	// A slice is divided again at most this often.
	maxNarrowings = 4
	// Slices that all run at once end with the largest, and those that begin where files do may be half as large again as
	// is wanted. So for idle slots, the first slices are this many times as large, and their indexes divide them evenly.
	evenPieces = 16
)

// sliceCount returns into how many slices an island should be divided, or 0 if it should not be.
func (p *partPlanner) sliceCount(island *coretable.Island) int {
	if !p.maySlice || p.rewrites || len(island.Files) == 1 || p.splitsKeys && island.MinKey == island.MaxKey || island.PackedBytes > maxRunPackedBytes {
		return 0
	}
	jobs, target := float64(island.Bytes)/float64(p.jobBytes()), p.policy.GetTargetFileBytes()
	if jobs <= tolerance && (p.evenBytes == 0 || island.Bytes < idleJobs*p.idleJobBytes) {
		return 0
	}
	// More slices keep more slots busy, but each ends with a short file. If files average under half the target size,
	// they are rewritten again. A newest-wins merge leaves at least its largest run's bytes.
	runs, outputBytes := runsOf(island), island.Bytes
	if p.newestWins {
		outputBytes = min(outputBytes, max(2*runs[0].bytes, uint64(p.keptShare*float64(island.Bytes))))
	}
	var wanted uint64
	if p.evenBytes > 0 {
		wanted = min(outputBytes/target, island.Bytes/max(p.evenBytes, p.idleJobBytes))
	}
	if jobs > tolerance {
		wanted = max(wanted, uint64(math.Ceil(jobs)))
	}
	// One swap lists all the outputs, in one run.
	outputs := min(maxRunFiles, uint64(maxRunPackedBytes*len(island.Files)/island.PackedBytes))
	most := min(catalog.MaxSlices/2, uint64(maxSlicedInputs/len(runs)), outputs-min(outputs, island.Bytes/target))
	if float64(most*tolerance) < jobs || min(wanted, most) < 2 {
		return 0
	}
	return int(min(wanted, most))
}

// slicesOf divides an island into about so many slices.
func (p *partPlanner) slicesOf(island *coretable.Island, count int) []*wire.PartSlice {
	wanted := max(1, island.Bytes/uint64(count))
	stretch := wanted
	if p.evenBytes > 0 && p.evenBytes <= p.jobBytes() {
		stretch *= evenPieces
	}
	keys := startsOfSlices(island, stretch)
	planned := make([]*wire.PartSlice, len(keys)+1)
	for i := range planned {
		if planned[i] = (&wire.PartSlice{Slice: &tampv1.Slice{}}); i > 0 {
			planned[i].Slice.FromKey = keys[i-1]
		}
	}
	for _, f := range island.Files {
		first, end := keysWithin(&f, keys)
		for _, s := range planned[first : end+1] {
			s.Bytes += f.Bytes / uint64(end+1-first)
		}
	}
	for _, s := range planned {
		if pieces := (s.Bytes + wanted/2) / wanted; pieces > 1 {
			s.Slice.DivideInto = uint32(min(pieces, rules.MaxDividedInto))
		}
	}
	return planned
}

// startsOfSlices returns some of the keys at which an island's files begin. It ends a slice once files of enough bytes have ended in it.
// The files of several runs often end close together, so a slice must also have whole files, or it might have next to no rows.
func startsOfSlices(island *coretable.Island, wanted uint64) (keys [][]byte) {
	byEnd := slices.SortedFunc(slices.Values(island.Files), func(a, b coretable.FileOutline) int { return cmp.Compare(a.MaxKey, b.MaxKey) })
	enoughWhole := min(wanted/2, island.Bytes/uint64(2*len(island.Files)))
	from, left := "", island.Bytes
	var ended, whole uint64
	for _, f := range island.Files {
		for ; byEnd[0].MaxKey < f.MinKey; byEnd = byEnd[1:] {
			if ended, left = ended+byEnd[0].Bytes, left-byEnd[0].Bytes; byEnd[0].MinKey >= from {
				whole += byEnd[0].Bytes
			}
		}
		if ended >= wanted && whole >= enoughWhole && left >= wanted/2 {
			keys, from, ended, whole = append(keys, []byte(f.MinKey)), f.MinKey, 0, 0
		}
	}
	return keys
}

// keysWithin returns the range of those rising keys that divide a file.
func keysWithin(f *coretable.FileOutline, keys [][]byte) (first, end int) {
	first = sort.Search(len(keys), func(i int) bool { return string(keys[i]) > f.MinKey })
	return first, sort.Search(len(keys), func(i int) bool { return string(keys[i]) > f.MaxKey })
}

// An islandRun is what one run has of an island.
type islandRun struct {
	position catalog.Position
	bytes    uint64
	files    int
}

// runsOf returns an island's runs, the largest first.
func runsOf(island *coretable.Island) (runs []islandRun) {
	for _, f := range island.Files {
		i := slices.IndexFunc(runs, func(r islandRun) bool { return r.position == f.Position })
		if i < 0 {
			i, runs = len(runs), append(runs, islandRun{position: f.Position})
		}
		runs[i].bytes, runs[i].files = runs[i].bytes+f.Bytes, runs[i].files+1
	}
	slices.SortStableFunc(runs, func(a, b islandRun) int { return cmp.Compare(b.bytes, a.bytes) })
	return runs
}

// dividing returns how a slice is divided into pieces of some size, or nil if it cannot be.
func dividing(j *catalog.Job, pieceBytes uint64) *wire.Narrow {
	pieces := min((j.Bytes()+pieceBytes-1)/pieceBytes, rules.MaxDividedInto, uint64(max(0, j.RoomForSlices())))
	if s := j.Slice(); pieces < 2 || s.GetUndividable() || s.GetNarrowings() >= maxNarrowings {
		return nil
	}
	return &wire.Narrow{Job: uint64(j.ID), DivideInto: uint32(pieces)}
}

// smallerSlice is smaller for a slice. A worker that has no room for its pieces either may need all of each input, so the
// pack is then cut instead, which makes smaller files.
func smallerSlice(j *catalog.Job) *wire.Narrow {
	pieceBytes := j.Bytes()/partsOfNarrowed + 1
	n := dividing(j, pieceBytes)
	if j.Trouble.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM && (n == nil || j.Slice().GetNarrowings() >= maxNarrowings/2) {
		var inputBytes uint64
		for _, run := range j.Inputs() {
			inputBytes += run.Bytes
		}
		return &wire.Narrow{Job: uint64(j.ID), PartBytes: inputBytes/partsOfNarrowed + 1}
	}
	return n
}

// declaresSlices reports whether a worker would take a table's slices, and the shard can make them.
func (d *Dispatcher) declaresSlices(by taker, t *catalog.Table) bool {
	return d.catalog.Level() >= wire.Level5 && (by.declared == nil || slices.Contains(by.declared, t.SliceCapability()))
}

// giveUpWithoutSlicers ends the merges whose slices no worker has asked for in a long time. They are then planned again, with cuts.
func (d *Dispatcher) giveUpWithoutSlicers() {
	for _, f := range d.formats {
		for _, aside := range f.forRewriters {
			// No worker can ask while the leader is paused, so that time does not count.
			aside.unasked, aside.countedAt = aside.unasked+min(d.now-aside.countedAt, time.Second), d.now
			if aside.unasked < cutterPatience {
				continue
			}
			aside.unasked = cutterPatience - time.Second
			for _, t := range aside.tables {
				if w := cmp.Or(d.firstDue(t, isSlice), d.firstDue(t, isSlice|isFailing)); w != nil && aside.capability == t.SliceCapability() && !w.Merge().HasRunningPart() {
					d.cancel(t, w)
				}
			}
		}
	}
}
