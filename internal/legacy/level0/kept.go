package level0

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// One release step visits tables until it has looked at about this many of them and of their records.
const releaseStepItems = 8192

// keptRuns have left their table, but backups name them. They become garbage only once those backups are
// gone, so the collector never sees them, and what else was replaced goes on time.
type keptRuns struct {
	// A run is named by every backup from the first after its commit to the last before its removal.
	first, last uint64
	// The output's place and origin, as discard was given them, then the runs, without keys or blobs.
	record string
}

func (k keptRuns) parse() (output Place, from origin, packed string) {
	r := reader{s: k.record}
	output, from = r.place(), r.origin()
	return output, from, r.rest()
}

func (k keptRuns) files(yield func(origin, string) bool) {
	_, _, packed := k.parse()
	for run := range eachRun(packed) {
		for f := range run.files() {
			if !yield(run.origin(), f.name) {
				return
			}
		}
	}
}

func (k keptRuns) count() (n int64) {
	for range k.files {
		n++
	}
	return n
}

func (k keptRuns) namedBy(holds []*wire.BackupHold) bool {
	i, _ := findHold(holds, k.first)
	return i < len(holds) && holds[i].Number <= k.last
}

// committedBefore reports whether a token that did commit had done so when a hold was taken.
// An import has no token, so it counts as older than every hold.
func committedBefore(h *wire.BackupHold, counter uint64) bool {
	if counter > h.LastCounter {
		return false
	}
	_, open := slices.BinarySearch(h.Open, counter)
	return !open
}

// inBackup reports whether one of the holds names a live run. The newest names all that the others do.
func inBackup(holds []*wire.BackupHold, run *Run) bool {
	return len(holds) > 0 && committedBefore(holds[len(holds)-1], run.origin().counter)
}

// keepForBackups keeps the runs that a backup names, of those leaving a table.
func (c *Catalog) keepForBackups(t *Table, packed string, output Place, from origin) {
	holds := c.backups.inForce()
	k, record := keptRuns{last: holds[len(holds)-1].Number}, c.buf[:0]
	for run := range eachRun(packed) {
		if !inBackup(holds, run) {
			continue
		}
		oldest := sort.Search(len(holds), func(i int) bool { return inBackup(holds[:i+1], run) })
		if first := holds[oldest].Number; first != k.first {
			c.addKept(t, k, record)
			k.first, record = first, appendOrigin(appendPlace(record[:0], output), from)
		}
		record = appendSlimRun(record, run, &c.gauges.kept)
	}
	c.addKept(t, k, record)
	c.buf = record
}

// appendSlimRun packs a run again with only its origin and its files' names and sizes, and counts the files.
func appendSlimRun(b []byte, run *Run, files *int64) []byte {
	start := len(b)
	b = append(appendOrigin(binary.AppendUvarint(appendPlace(b, Place{}), run.Bytes), run.origin()), noBuild)
	for f := range run.files() {
		b = binary.AppendUvarint(appendString(b, f.name), f.bytes)
		b = append(b, 0, 0, 0, 0, 0) // No rows, keys, digest or blob.
		*files++
	}
	return frame(b, start)
}

func (c *Catalog) addKept(t *Table, k keptRuns, record []byte) {
	if len(record) > 0 {
		k.record = string(record)
		t.kept = append(t.kept, k)
	}
}

func (c *Catalog) loadKept(t *Table, r *snapshotReader) error {
	saved := &wire.KeptRuns{}
	r.message(saved)
	c.addKept(t, keptRuns{first: saved.GetFirst(), last: saved.GetLast()}, saved.GetRecord())
	c.gauges.kept += keptRuns{record: string(saved.GetRecord())}.count()
	return nil
}

// releaseKept makes garbage of some runs whose backups are gone. Their delete delay starts now, which
// also covers a reader that had just opened the backup.
func (c *Catalog) releaseKept() {
	b, budget := c.backups.Backups, releaseStepItems
	if b.ReleaseFrom == 0 {
		return
	}
	for t := range c.TablesAfter(b.ReleaseFrom - MaxShards) {
		if b.ReleaseFrom = t.table; budget <= 0 {
			return
		}
		released, done := c.releaseOf(t, budget)
		if !done {
			return
		}
		// Looking at a record costs far less than releasing it.
		budget -= 1 + released + len(t.kept)/32
	}
	b.ReleaseFrom = 0
}

// releaseOf releases up to about limit files of a table, and reports whether that was all.
func (c *Catalog) releaseOf(t *Table, limit int) (files int, done bool) {
	holds := c.backups.Holds
	var stay []keptRuns
	i := 0
	for ; i < len(t.kept) && files < limit; i++ {
		k := t.kept[i]
		if k.namedBy(holds) {
			stay = append(stay, k)
			continue
		}
		output, from, packed := k.parse()
		c.discard(t, c.leavingRuns.read(packed, nil), output, from)
		files += int(k.count())
	}
	if done = i == len(t.kept); files > 0 {
		c.gauges.kept -= int64(files)
		// Backups mostly end oldest first, so the released records are mostly at the front.
		if done || len(stay) > 0 {
			t.kept = append(stay, t.kept[i:]...)
		} else {
			t.kept = t.kept[i:]
		}
	}
	return files, done
}
