package catalog

import (
	"fmt"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// One release step visits tables until it has looked at about this many of them and of their records.
const releaseStepItems = 8192

// keptRuns have left their table, but backups name them. They become garbage only once those backups are
// gone, so the collector never sees them, and what else was replaced goes on time.
type keptRuns struct {
	// A run is named by every backup from the first after its commit to the last before its removal.
	first, last uint64
	// Their successor, then the runs, without keys or blobs.
	record string
	// Their digest when they were added.
	sum uint64
}

func (k keptRuns) check() {
	intact.Check("a table's records of files that backups keep", k.digest(), k.sum)
}

func (k keptRuns) parse() (by Successor, packed string) {
	k.check()
	r := runstore.NewReader(k.record)
	by = r.Successor()
	return by, r.Rest()
}

func (k keptRuns) files(yield func(Origin, string) bool) {
	_, packed := k.parse()
	for run := range runstore.Each(packed) {
		for f := range run.EachFile() {
			if !yield(f.Origin, f.Name) {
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

func (k keptRuns) bytes() (bytes uint64) {
	_, packed := k.parse()
	for run := range runstore.Each(packed) {
		bytes += run.Bytes
	}
	return bytes
}

func (k keptRuns) namedBy(holds []*wire.BackupHold) bool {
	i, _ := findHold(holds, k.first)
	return i < len(holds) && holds[i].Number <= k.last
}

func (t *tableState) keptFiles(yield func(Origin, string) bool) {
	for _, k := range t.kept {
		for from, name := range k.files {
			if !yield(from, name) {
				return
			}
		}
	}
}

// newestKeepingBackup returns the number of the newest backup that names a file which has left the table, or 0.
func (t *tableState) newestKeepingBackup() uint64 {
	if len(t.kept) == 0 {
		return 0
	}
	return t.kept[len(t.kept)-1].last
}

// Known yields the path of every file that is live, kept for a backup or waiting as garbage.
func (t *tableState) Known(yield func(string) bool) {
	for from, name := range t.known {
		if !yield(t.path(from, name)) {
			return
		}
	}
}

// committedBefore reports whether a token that did commit had done so when a hold was taken.
// An import has no token, so it counts as older than every hold.
func committedBefore(h *wire.BackupHold, counter uint64) bool {
	return counter <= h.LastCounter && !openTokens{h.Open, h.Unspent}.has(counter)
}

// inBackup reports whether one of the holds names a live file. The newest names all that the others do.
func inBackup(holds []*wire.BackupHold, from Origin) bool {
	return len(holds) > 0 && committedBefore(holds[len(holds)-1], from.Counter)
}

// keepForBackups keeps the files that a backup names, of those leaving a table.
func (c *Catalog) keepForBackups(t *Table, runs *leavingRuns, by Successor) {
	packed, holds := runs.packed, runs.holds
	k, record := keptRuns{last: holds[len(holds)-1].Number}, c.buf[:0]
	for run := range runstore.Each(packed) {
		for f := range run.EachFile() {
			if !inBackup(holds, f.Origin) {
				continue
			}
			oldest := sort.Search(len(holds), func(i int) bool { return inBackup(holds[:i+1], f.Origin) })
			if first := holds[oldest].Number; first != k.first {
				c.addKept(t, k, record)
				k.first, record = first, runstore.AppendSuccessor(record[:0], by)
			}
			// Each is kept as a run of its own, with only its origin, name and size.
			slim := File{Name: f.Name, Bytes: f.Bytes, Optional: runstore.Optional{Maker: runstore.Maker{Origin: f.Origin}}}
			record = runstore.AppendPartial(record, Place{}, []File{slim})
		}
	}
	c.addKept(t, k, record)
	c.buf = record
}

func (k keptRuns) digest() uint64 { return mix(k.first, k.last, xxhash.Sum64String(k.record)) }

func (c *Catalog) addKept(t *Table, k keptRuns, record []byte) {
	if len(record) > 0 {
		c.touch(t)
		k.record = string(record)
		k.sum = k.digest()
		t.kept, t.keptBytes = append(t.kept, k), t.keptBytes+k.bytes()
		t.keptSum += k.sum
		c.gauges.kept += k.count()
	}
}

func (c *Catalog) loadKept(t *Table, r *snapshotReader) error {
	saved := &wire.KeptRuns{}
	r.message(saved)
	c.addKept(t, keptRuns{first: saved.GetFirst(), last: saved.GetLast()}, saved.GetRecord())
	return nil
}

// releaseKept makes garbage of some runs whose backups are gone. Their delete delay starts now, which
// also covers a reader that had just opened the backup.
func (c *Catalog) releaseKept() {
	b, budget := c.backups.Backups, releaseStepItems
	if b.ReleaseFrom == 0 {
		return
	}
	for t := range c.TablesAfter(TableID(b.ReleaseFrom - rules.MaxShards)) {
		b.ReleaseFrom = uint64(t.table)
		if budget <= 0 {
			return
		}
		if len(t.kept) > 0 {
			t = c.wakeBriefly(t.table)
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
		by, packed := k.parse()
		c.discard(t, c.leavingRuns.read(packed, nil), by)
		files += int(k.count())
		c.touch(t)
		t.keptBytes -= k.bytes()
		t.keptSum -= k.sum
	}
	done = i == len(t.kept)
	if files > 0 {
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

func (c *Catalog) checkKept(t *Table) error {
	if from := c.backups.ReleaseFrom; from != 0 && TableID(from) <= t.table {
		return nil
	}
	for _, k := range t.kept {
		if !k.namedBy(c.backups.Holds) {
			return fmt.Errorf("it keeps files for backups %d to %d, which are gone", k.first, k.last)
		}
	}
	return nil
}
