package catalog

import (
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
	bytes := t.summarize(&facts, files)
	return runstore.AppendRecord(b, at, bytes, &facts, files)
}

// summarize fills in the facts that follow from a run's files, and returns their size.
func (t *tableState) summarize(facts *Facts, files []File) (bytes uint64) {
	const fileOverheadBytes = 20
	packedBytes, newestWins := 0, t.NewestWins()
	facts.Rows, facts.Files, facts.Tombstones = 0, uint64(len(files)), runstore.NoTombstones
	for i := range files {
		f := &files[i]
		bytes += f.Bytes
		facts.Rows += f.Rows
		packedBytes += len(f.Name) + len(f.MinKey) + len(f.MaxKey) + len(f.Blob) + fileOverheadBytes
		if newestWins {
			facts.Tombstones = max(facts.Tombstones, f.TombstoneKind())
		}
	}
	facts.TombstoneMs = min(facts.TombstoneMs, facts.ArrivedMs)
	facts.Full = t.TooLarge(bytes, packedBytes) || len(files) > fullRunFiles
	if facts.Tombstones == runstore.NoTombstones {
		facts.TombstoneMs = runstore.Never
	}
	return bytes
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
func (t *tableState) NewestWins() bool { return !t.rules.appendOnly }

// TooLarge reports whether a run is too large for an ordinary job, in bytes or in metadata.
func (t *tableState) TooLarge(bytes uint64, packedBytes int) bool {
	return bytes >= t.rules.fullRunBytes || packedBytes*int(t.rules.fanIn) > MaxJobPackedBytes
}

// Outweighs reports whether an old run is over some times the size of newer ones, by the table's merge rule.
func (t *tableState) Outweighs(old, newer Weight, times uint64) bool {
	return old.Outweighs(newer, times, t.NewestWins())
}
