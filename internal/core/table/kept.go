package table

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/queue"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// KeptRuns have left their table, but backups name them. They become garbage only once those backups are
// gone, so the collector never sees them, and what else was replaced goes on time.
type KeptRuns struct {
	// A run is named by every backup from the first after its commit to the last before its removal.
	First, Last uint64
	// Their successor, then the runs, without keys or blobs.
	Record string
}

// KeptFiles are all of a table's KeptRuns. Backups mostly end oldest first, so catalog/release.go need look only at the front
// of recent, which is in the order of their last backups. It looks at all that linger: those that came out of
// that order, or have outlived their last backup.
type KeptFiles struct {
	Lingering, Recent KeptQueue
	Files, Bytes      uint64
}

type KeptQueue struct {
	queue.Queue
	// That of its last record, or 0.
	LastBackup uint64
}

func ParseKept(packed string) KeptRuns {
	r := runstore.NewReader(packed)
	return KeptRuns{r.Uvarint(), r.Uvarint(), r.Rest()}
}

func (q *KeptQueue) EachRuns(yield func(KeptRuns) bool) {
	q.All(func(_ uint64, packed string) bool { return yield(ParseKept(packed)) })
}

// Records counts them, with the bridges, which have no files. See catalog/bridges.go.
func (f *KeptFiles) Records() uint64 { return f.Lingering.Len() + f.Recent.Len() }

func (f *KeptFiles) All(yield func(KeptRuns) bool) {
	for k := range f.Lingering.EachRuns {
		if !yield(k) {
			return
		}
	}
	f.Recent.EachRuns(yield)
}

// NamedIn yields the records that one backup names. It does not read those of Recent that only older backups name.
func (f *KeptFiles) NamedIn(backup uint64) iter.Seq[KeptRuns] {
	return func(yield func(KeptRuns) bool) {
		older := sort.Search(int(f.Recent.Len()), func(i int) bool {
			for _, packed := range f.Recent.After(f.Recent.Dropped() + uint64(i)) {
				return ParseKept(packed).Last >= backup
			}
			return true
		})
		for _, records := range []iter.Seq2[uint64, string]{f.Lingering.All, f.Recent.After(f.Recent.Dropped() + uint64(older))} {
			for _, packed := range records {
				if k := ParseKept(packed); k.First <= backup && backup <= k.Last && !yield(k) {
					return
				}
			}
		}
	}
}

func (f *KeptFiles) Add(q *KeptQueue, k KeptRuns) {
	var buf [256]byte
	q.Append(append(binary.AppendUvarint(binary.AppendUvarint(buf[:0], k.First), k.Last), k.Record...))
	q.LastBackup, f.Files, f.Bytes = k.Last, f.Files+k.Count(), f.Bytes+k.Bytes()
}

func (f *KeptFiles) appendRoot(b []byte) []byte {
	for _, n := range [...]uint64{f.Files, f.Bytes, f.Lingering.LastBackup, f.Recent.LastBackup} {
		b = binary.AppendUvarint(b, n)
	}
	return f.Recent.AppendRoot(f.Lingering.AppendRoot(b))
}

func (f *KeptFiles) open(root *runstore.Reader) {
	f.Files, f.Bytes, f.Lingering.LastBackup, f.Recent.LastBackup = root.Uvarint(), root.Uvarint(), root.Uvarint(), root.Uvarint()
	f.Lingering.Open(root)
	f.Recent.Open(root)
}

func (k KeptRuns) Parse() (by runstore.Successor, packed string) {
	r := runstore.NewReader(k.Record)
	by = r.Successor()
	return by, r.Rest()
}

func (k KeptRuns) Files(yield func(runstore.Origin, string) bool) {
	_, packed := k.Parse()
	for run := range runstore.Each(packed) {
		for f := range run.EachFile() {
			if !yield(f.Origin, f.Name) {
				return
			}
		}
	}
}

func (k KeptRuns) Count() (n uint64) {
	for range k.Files {
		n++
	}
	return n
}

func (k KeptRuns) Bytes() (bytes uint64) {
	_, packed := k.Parse()
	for run := range runstore.Each(packed) {
		bytes += run.Bytes
	}
	return bytes
}

func (k KeptRuns) NamedBy(holds []*wire.BackupHold) bool {
	i, _ := FindHold(holds, k.First)
	return i < len(holds) && holds[i].Number <= k.Last
}

func (t *State) EachKeptFile(yield func(runstore.Origin, string) bool) {
	for k := range t.Kept.All {
		for from, name := range k.Files {
			if !yield(from, name) {
				return
			}
		}
	}
}

// NewestKeepingBackup returns the number of the newest backup that names a file which has left the table, or 0.
func (t *State) NewestKeepingBackup() uint64 {
	return max(t.Kept.Recent.LastBackup, t.Kept.Lingering.LastBackup)
}

// Known yields the path of every file that is live, kept for a backup or waiting as garbage.
func (t *State) Known(yield func(string) bool) {
	for from, name := range t.KnownFiles {
		if !yield(t.Path(from, name)) {
			return
		}
	}
}

// CommittedBefore reports whether a token that did commit had done so when a hold was taken.
// An import has no token, so it counts as older than every hold.
func CommittedBefore(h *wire.BackupHold, counter uint64) bool {
	return counter <= h.LastCounter && !OpenTokens{h.Open, h.Unspent}.Has(counter)
}

// InBackup reports whether one of the holds names a live file. The newest names all that the others do.
func InBackup(holds []*wire.BackupHold, from runstore.Origin) bool {
	return len(holds) > 0 && CommittedBefore(holds[len(holds)-1], from.Counter)
}

type BackupHolds struct {
	*wire.Backups // Replaced, never changed.
	// The last entry that moved the pass of catalog/release.go.
	PassMovedIn uint64
}

// Change returns a copy of the tags, which has taken their place.
func (b *BackupHolds) Change() *wire.Backups {
	b.Backups = CloneMessage(b.Backups)
	return b.Backups
}

func FindHold(holds []*wire.BackupHold, number uint64) (int, bool) {
	return slices.BinarySearchFunc(holds, number, func(h *wire.BackupHold, n uint64) int { return cmp.Compare(h.Number, n) })
}

// InForce returns the holds that have their counters. A later one names every live file that an earlier one does.
func (b *BackupHolds) InForce() []*wire.BackupHold {
	if b.WaitingFrom == 0 {
		return b.Holds
	}
	n, _ := FindHold(b.Holds, b.WaitingFrom)
	return b.Holds[:n]
}

// KeptSizes yields the path and the size of each file that has left the table, and that a backup names.
func (im *Image) KeptSizes(yield func(string, uint64) bool) {
	for k := range im.state.Kept.All {
		for path, bytes := range im.sizesOf(k) {
			if !yield(path, bytes) {
				return
			}
		}
	}
}

func (im *Image) sizesOf(k KeptRuns) func(func(string, uint64) bool) {
	return func(yield func(string, uint64) bool) {
		_, packed := k.Parse()
		for run := range runstore.Each(packed) {
			for f := range run.EachFile() {
				if !yield(im.state.Path(f.Origin, f.Name), f.Bytes) {
					return
				}
			}
		}
	}
}

// TagsNaming returns the numbers of the tags that name any of the chosen files of a table. The tags must be of the same moment as the image.
func (im *Image) TagsNaming(tags *wire.Backups, chosen func(path string, bytes uint64) bool) (numbers []uint64) {
	holds := (&BackupHolds{Backups: tags}).InForce()
	// A later tag names every live file that an earlier one does, so it is enough to find the first that names any.
	first := len(holds)
	for run := range im.Runs {
		for f := range run.EachFile() {
			if chosen(im.state.Path(f.Origin, f.Name), f.Bytes) {
				first = sort.Search(first, func(i int) bool { return InBackup(holds[:i+1], f.Origin) })
			}
		}
	}
	spans := map[[2]uint64]bool{}
	for k := range im.state.Kept.All {
		for path, bytes := range im.sizesOf(k) {
			if chosen(path, bytes) {
				spans[[2]uint64{k.First, k.Last}] = true
			}
		}
	}
	for i, h := range holds {
		names := i >= first
		for span := range spans {
			names = names || span[0] <= h.Number && h.Number <= span[1]
		}
		if names {
			numbers = append(numbers, h.Number)
		}
	}
	return numbers
}

// NeededFiles yields the path and the size of each file that is live, or that a backup names.
func (im *Image) NeededFiles(yield func(string, uint64) bool) {
	for path, bytes := range im.LiveSizes {
		if !yield(path, bytes) {
			return
		}
	}
	im.KeptSizes(yield)
}
