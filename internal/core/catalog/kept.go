package catalog

import (
	"encoding/binary"
	"sort"

	"github.com/quarrystone/tamp/internal/core/queue"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// keptRuns have left their table, but backups name them. They become garbage only once those backups are
// gone, so the collector never sees them, and what else was replaced goes on time.
type keptRuns struct {
	// A run is named by every backup from the first after its commit to the last before its removal.
	first, last uint64
	// Their successor, then the runs, without keys or blobs.
	record string
}

// keptFiles are all of a table's keptRuns. Backups mostly end oldest first, so release.go need look only at the front
// of recent, which is in the order of their last backups. It looks at all that linger: those that came out of
// that order, or have outlived their last backup.
type keptFiles struct {
	lingering, recent keptQueue
	files, bytes      uint64
}

type keptQueue struct {
	queue.Queue
	// That of its last record, or 0.
	lastBackup uint64
}

func parseKept(packed string) keptRuns {
	r := runstore.NewReader(packed)
	return keptRuns{r.Uvarint(), r.Uvarint(), r.Rest()}
}

func (q *keptQueue) all(yield func(keptRuns) bool) {
	q.All(func(_ uint64, packed string) bool { return yield(parseKept(packed)) })
}

func (f *keptFiles) all(yield func(keptRuns) bool) {
	for k := range f.lingering.all {
		if !yield(k) {
			return
		}
	}
	f.recent.all(yield)
}

func (f *keptFiles) add(q *keptQueue, k keptRuns) {
	var buf [256]byte
	q.Append(append(binary.AppendUvarint(binary.AppendUvarint(buf[:0], k.first), k.last), k.record...))
	q.lastBackup, f.files, f.bytes = k.last, f.files+k.count(), f.bytes+k.bytes()
}

func (f *keptFiles) appendRoot(b []byte) []byte {
	for _, n := range [...]uint64{f.files, f.bytes, f.lingering.lastBackup, f.recent.lastBackup} {
		b = binary.AppendUvarint(b, n)
	}
	return f.recent.AppendRoot(f.lingering.AppendRoot(b))
}

func (f *keptFiles) open(root *runstore.Reader) {
	f.files, f.bytes, f.lingering.lastBackup, f.recent.lastBackup = root.Uvarint(), root.Uvarint(), root.Uvarint(), root.Uvarint()
	f.lingering.Open(root)
	f.recent.Open(root)
}

func (k keptRuns) parse() (by Successor, packed string) {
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

func (k keptRuns) count() (n uint64) {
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
	for k := range t.kept.all {
		for from, name := range k.files {
			if !yield(from, name) {
				return
			}
		}
	}
}

// newestKeepingBackup returns the number of the newest backup that names a file which has left the table, or 0.
func (t *tableState) newestKeepingBackup() uint64 {
	return max(t.kept.recent.lastBackup, t.kept.lingering.lastBackup)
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
				c.keep(t, k, record)
				k.first, record = first, runstore.AppendSuccessor(record[:0], by)
			}
			// Each is kept as a run of its own, with only its origin, name and size.
			slim := File{Name: f.Name, Bytes: f.Bytes, Optional: runstore.Optional{Maker: runstore.Maker{Origin: f.Origin}}}
			record = runstore.AppendPartial(record, Place{}, []File{slim})
		}
	}
	c.keep(t, k, record)
	c.buf = record
}

func (c *Catalog) keep(t *Table, k keptRuns, record []byte) {
	switch k.record = string(record); {
	case k.record == "":
	case k.last >= t.kept.recent.lastBackup:
		c.addKept(t, &t.kept.recent, k)
	default:
		c.addKept(t, &t.kept.lingering, k)
	}
}

func (c *Catalog) addKept(t *Table, q *keptQueue, k keptRuns) {
	c.touch(t)
	before := t.kept.files
	if t.kept.add(q, k); before == 0 {
		c.keeping.Insert(t.table)
	}
	c.gauges.kept += int64(t.kept.files - before)
}

// takeKept takes records off the front of a queue, and shows each to a function that may add more.
func (c *Catalog) takeKept(t *Table, q *keptQueue, records uint64, taken func(keptRuns)) {
	if records == 0 {
		return
	}
	c.touch(t)
	q.Drop(q.Dropped()+records, func(_ uint64, packed string) {
		k := parseKept(packed)
		files := k.count()
		t.kept.files, t.kept.bytes, c.gauges.kept = t.kept.files-files, t.kept.bytes-k.bytes(), c.gauges.kept-int64(files)
		taken(k)
	})
	if q.Len() == 0 {
		q.lastBackup = 0
	}
	if t.kept.files == 0 {
		c.keeping.Delete(t.table)
	}
}
