package logstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.uber.org/goleak"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testShards = 4

var smallLog = LogConfig{Shards: testShards, SegmentBytes: 16 << 10}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// folderOn skips the lock, which a crashed copy of a file system would not hold either.
func folderOn(fs vfs.FS) *Folder { return &Folder{fs: fs, dir: "/data"} }

func mustOpen(t testing.TB, f *Folder) *Log {
	t.Helper()
	log, _, err := f.OpenLog(smallLog)
	must(t, err)
	return log
}

func readLog(f *Folder) ([]replica.Boot, error) {
	log, boots, err := f.OpenLog(smallLog)
	if err != nil {
		return nil, err
	}
	return boots, log.Close()
}

// model makes random writes that keep the replica's contract, and tracks what the disk should hold.
type model struct {
	random *rand.Rand
	// boots is replaced by each write, so that earlier values can be kept.
	boots []replica.Boot
}

func newModel(seed uint64) *model {
	return &model{random: rand.New(rand.NewPCG(seed, 0)), boots: make([]replica.Boot, testShards)}
}

// next writes to some shards. Each is much quieter than the one before, so that the last holds on to old segments.
func (m *model) next() (writes []Write) {
	m.boots = slices.Clone(m.boots)
	for shard := range uint32(testShards) {
		if m.random.IntN(1<<(2*shard)) == 0 {
			writes = append(writes, Write{shard, m.nextFor(&m.boots[shard])})
		}
	}
	return writes
}

func (m *model) nextFor(boot *replica.Boot) *replica.Write {
	entries, base := slices.Clone(boot.Entries), boot.State.GetSnapshot().GetIndex()
	w := &replica.Write{}
	switch held := uint64(len(entries)); m.random.IntN(10) {
	case 0: // A new leader overwrites a tail.
		keep := m.random.Uint64N(held + 1)
		w.TruncateFrom, entries = base+keep+1, entries[:keep]
	case 1: // A snapshot is saved.
		drop := m.random.Uint64N(held + 1)
		base, entries = base+drop, entries[drop:]
		w.DropThrough = base
	case 2: // A snapshot replaces the log. After an override it may be an older one.
		base = m.random.Uint64N(base + held + 20)
		w.DropThrough, entries = base, nil
		if held > 0 {
			w.TruncateFrom = 1
		}
	}
	term := boot.State.GetTerm() + 1
	for range m.random.IntN(4) {
		e := &wire.LogEntry{Index: base + uint64(len(entries)) + 1, Term: term, Data: bytes.Repeat([]byte{byte(term)}, m.random.IntN(3000))}
		entries, w.Entries = append(entries, e), append(w.Entries, e)
	}
	w.State = &wire.DiskState{Term: term, Snapshot: &wire.Snapshot{File: 1, Index: base}}
	*boot = replica.Boot{State: w.State, Entries: entries}
	return w
}

func sameBoots(a, b []replica.Boot) bool {
	sameEntry := func(x, y *wire.LogEntry) bool {
		return x.Index == y.Index && x.Term == y.Term && bytes.Equal(x.Data, y.Data)
	}
	return slices.EqualFunc(a, b, func(x, y replica.Boot) bool {
		return x.State.GetTerm() == y.State.GetTerm() && slices.EqualFunc(x.Entries, y.Entries, sameEntry)
	})
}

// appendWrite adds one entry to a shard, and commits it.
func appendWrite(shard uint32, index uint64, data []byte) Write {
	return Write{shard, &replica.Write{
		Entries: []*wire.LogEntry{{Index: index, Term: 1, Data: data}},
		State:   &wire.DiskState{Term: index, Commit: index, Marker: &wire.SyncMarker{Boot: 1, Syncs: index}},
	}}
}

func failing(fs vfs.FS, on *atomic.Bool, kind errorfs.OpKind, suffix string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if on.Load() && op.Kind == kind && bytes.HasSuffix([]byte(op.Path), []byte(suffix)) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// beforeEachChange calls visit before each step that changes or syncs the file system.
func beforeEachChange(fs vfs.FS, visit func()) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			visit()
		}
		return nil
	}))
}

// powerCut returns the disk with some of what was not yet synced.
func powerCut(disk *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * random.IntN(5), RNG: random})
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	must(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	must(t, err)
	return data
}

func writeFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	t.Helper()
	must(t, writeSynced(fs, path, func(w io.Writer) error {
		_, err := w.Write(slices.Clone(data))
		return err
	}))
	must(t, syncDir(fs, fs.PathDir(path)))
}
