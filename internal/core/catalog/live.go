package catalog

import (
	"sort"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// A run of more files than this counts as full, whatever their size.
const fullRunFiles = 4000

// appendLive packs a live run of some files, or nothing if there are none. The facts give its history, and
// the rest of them are worked out here.
func (t *tableState) appendLive(b []byte, at Place, facts Facts, files []File) []byte {
	if len(files) == 0 {
		return b
	}
	var sum fileSum
	for i := range files {
		sum.add(&files[i])
	}
	t.summarize(&facts, &sum)
	return runstore.AppendRecord(b, at, sum.bytes, &facts, files)
}

// A fileSum is what a run's facts need of its files.
type fileSum struct {
	files, bytes, rows uint64
	packedBytes        int
	tombstones         Tombstones
}

func (s *fileSum) add(f *File) {
	const fileOverheadBytes = 20
	s.files++
	s.bytes += f.Bytes
	s.rows += f.Rows
	s.packedBytes += len(f.Name) + len(f.MinKey) + len(f.MaxKey) + len(f.Blob) + len(f.Bounds) + fileOverheadBytes
	s.tombstones = max(s.tombstones, f.TombstoneKind())
}

// summarize fills in the facts that follow from a run's files.
func (t *tableState) summarize(facts *Facts, sum *fileSum) {
	facts.Rows, facts.Files = sum.rows, sum.files
	facts.Full = t.TooLarge(sum.bytes, sum.packedBytes) || sum.files > fullRunFiles
	if t.NewestWins() && sum.tombstones != runstore.NoTombstones {
		facts.Tombstones, facts.TombstoneMs = sum.tombstones, min(facts.TombstoneMs, facts.ArrivedMs)
	} else {
		facts.Tombstones, facts.TombstoneMs = runstore.NoTombstones, runstore.Never
	}
}

// newFiles unpacks the files of a result's run, and marks them with their maker and some flags.
// They last until it is next called.
func (c *Catalog) newFiles(run *Run, by runstore.Maker, flags runstore.FileFlags) []File {
	c.files = run.AppendFiles(c.files[:0])
	for i := range c.files {
		c.files[i].Maker = by
		c.files[i].Flags |= flags
	}
	return c.files
}

// NewestWins reports whether the table's rows can hide others.
func (t *tableState) NewestWins() bool { return !t.cached.appendOnly }

// TooLarge reports whether a run is too large for an ordinary job, in bytes or in metadata.
func (t *tableState) TooLarge(bytes uint64, packedBytes int) bool {
	return bytes >= t.cached.fullRunBytes || packedBytes*int(t.cached.fanIn) > rules.MaxJobPackedBytes
}

// Outweighs reports whether an old run is over some times the size of newer ones, by the table's merge rule.
func (t *tableState) Outweighs(old, newer Weight, times uint64) bool {
	return old.Outweighs(newer, times, t.NewestWins())
}

// markHidingDeleted keeps a purge due for the outputs of a job that could not drop tombstones. A newer row may have
// overwritten one there, and the row that it deleted is then still in an older run, though no tombstone is left.
func markHidingDeleted(inputs string, outputs []File, overwrote bool) {
	for run := range runstore.Each(inputs) {
		for in := range run.EachFile() {
			if in.TombstoneKind() == runstore.NoTombstones || !overwrote && !in.Has(runstore.HidesDeleted) {
				continue
			}
			first := sort.Search(len(outputs), func(i int) bool { return outputs[i].MaxKey >= in.MinKey })
			for i := first; i < len(outputs) && outputs[i].MinKey <= in.MaxKey; i++ {
				outputs[i].Flags |= runstore.HidesDeleted
			}
		}
	}
}
