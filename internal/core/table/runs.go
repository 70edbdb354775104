package table

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A run of more files than this counts as full, whatever their size.
const fullRunFiles = 4000

// AppendLive packs a live run of some files, or nothing if there are none. The facts give its history, and
// the rest of them are worked out here.
func (t *State) AppendLive(b []byte, at runstore.Place, facts runstore.Facts, files []runstore.File) []byte {
	if len(files) == 0 {
		return b
	}
	var sum FileSum
	for i := range files {
		sum.Add(&files[i])
	}
	t.SumFiles(&facts, &sum)
	return runstore.AppendRecord(b, at, sum.Bytes, &facts, files)
}

// A FileSum is what a run's facts need of its files.
type FileSum struct {
	Files, Bytes, rows uint64
	packedBytes        int
	tombstones         runstore.Tombstones
}

func (s *FileSum) Add(f *runstore.File) {
	const fileOverheadBytes = 20
	s.Files++
	s.Bytes += f.Bytes
	s.rows += f.Rows
	s.packedBytes += len(f.Name) + len(f.MinKey) + len(f.MaxKey) + len(f.Blob) + len(f.Bounds) + fileOverheadBytes
	s.tombstones = max(s.tombstones, f.TombstoneKind())
}

// SumFiles fills in the facts that follow from a run's files.
func (t *State) SumFiles(facts *runstore.Facts, sum *FileSum) {
	facts.Rows, facts.Files = sum.rows, sum.Files
	facts.Full = t.TooLarge(sum.Bytes, sum.packedBytes) || sum.Files > fullRunFiles
	if t.NewestWins() && sum.tombstones != runstore.NoTombstones {
		facts.Tombstones, facts.TombstoneMs = sum.tombstones, min(facts.TombstoneMs, facts.ArrivedMs)
	} else {
		facts.Tombstones, facts.TombstoneMs = runstore.NoTombstones, runstore.Never
	}
}

// NewestWins reports whether the table's rows can hide others.
func (t *State) NewestWins() bool { return !t.CachedSpec.AppendOnly }

// TooLarge reports whether a run is too large for an ordinary job, in bytes or in metadata.
func (t *State) TooLarge(bytes uint64, packedBytes int) bool {
	return bytes >= t.CachedSpec.fullRunBytes || packedBytes*int(t.CachedSpec.fanIn) > rules.MaxJobPackedBytes
}

// Outweighs reports whether an old run is over some times the size of newer ones, by the table's merge rule.
func (t *State) Outweighs(old, newer runstore.Weight, times uint64) bool {
	return old.Outweighs(newer, times, t.NewestWins())
}

// Finding the next stretch of marked runs costs as much as tidying this many.
const TidySeekCost = 16

// TidyCost is how many runs one with so many files counts as.
func TidyCost(files uint64) int { return 1 + int(files/8) }

// Tidying reports whether the table has dropped runs that are not garbage yet.
func (t *State) Tidying() bool { return len(t.RunList.Marks) > 0 }

func saveMarks(marks []runstore.Mark) (saved []*wire.SavedMark) {
	for _, m := range marks {
		places := runstore.AppendSuccessor(runstore.AppendPlace(nil, m.Next), m.Successor)
		saved = append(saved, &wire.SavedMark{Cells: m.Cells, Through: uint64(m.Through), LastHold: m.LastHold, Places: places})
	}
	return saved
}

type EmptiedCells struct {
	Latest    []*wire.EmptiedCell // Oldest first. Images share it, so it is only appended to or cut at the front.
	Forgotten runstore.Version
	Level1    runstore.Version // The table's last version at that level, which notes no emptied cell.
	Sum       uint64           // See digest.go.
}

func (e *EmptiedCells) Add(cell *wire.EmptiedCell) {
	e.Latest = append(e.Latest, cell)
	e.Sum += DigestOfEmptied(cell)
}

func DigestOfEmptied(cell *wire.EmptiedCell) uint64 {
	return Mix(xxhash.Sum64String(cell.Partition), uint64(cell.Window), cell.Written, FlagBits(cell.Merged), cell.Version, uint64(cell.AgeMs))
}

// Finding the next partition costs as much as reading this many runs.
const RunsPerSeek = 25
