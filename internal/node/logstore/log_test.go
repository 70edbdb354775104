package logstore

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.uber.org/goleak"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// folderOn skips the lock, which a crashed copy of a file system would not hold either.
func folderOn(fs vfs.FS) *Folder { return &Folder{fs: fs, dir: "/data"} }

func openLog(t testing.TB, f *Folder) *Log {
	t.Helper()
	log, _, err := f.OpenLog(0)
	must(t, err)
	return log
}

func readLog(f *Folder) (replica.Boot, error) {
	log, boot, err := f.OpenLog(0)
	if err != nil {
		return boot, err
	}
	return boot, log.Close()
}

// model makes random writes that keep the replica's contract, and tracks what the disk should hold.
type model struct {
	random *rand.Rand
	boot   replica.Boot
}

func (m *model) next() *replica.Write {
	entries, base := slices.Clone(m.boot.Entries), m.boot.State.GetSnapshot().GetIndex()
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
		if w.DropThrough = base; held > 0 {
			w.TruncateFrom = 1
		}
		entries = nil
	}
	term := m.boot.State.GetTerm() + 1
	for range m.random.IntN(4) {
		e := &wire.LogEntry{Index: base + uint64(len(entries)) + 1, Term: term, Data: bytes.Repeat([]byte{byte(term)}, m.random.IntN(3000))}
		entries, w.Entries = append(entries, e), append(w.Entries, e)
	}
	w.State = &wire.DiskState{Term: term, Snapshot: &wire.Snapshot{File: 1, Index: base}}
	m.boot = replica.Boot{State: w.State, Entries: entries}
	return w
}

func sameBoot(a, b replica.Boot) bool {
	return a.State.GetTerm() == b.State.GetTerm() && slices.EqualFunc(a.Entries, b.Entries, func(x, y *wire.LogEntry) bool {
		return x.Index == y.Index && x.Term == y.Term && bytes.Equal(x.Data, y.Data)
	})
}

func TestPowerCutKeepsEveryFinishedWriteAndNoPartOfAnother(t *testing.T) {
	for seed := range uint64(10) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0))}
		disk := vfs.NewCrashableMem()
		for range 15 {
			var armed atomic.Bool
			var midWrite *vfs.MemFS
			cut := vfs.CrashCloneCfg{UnsyncedDataPercent: m.random.IntN(101), RNG: rand.New(rand.NewPCG(seed, 1))}
			running := disk
			log := openLog(t, folderOn(inject(running, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && armed.CompareAndSwap(true, false) {
					midWrite = running.CrashClone(cut)
				}
				return nil
			}))))
			for range m.random.IntN(12) {
				must(t, log.Write(m.next()))
			}
			before := m.boot
			armed.Store(true)
			must(t, log.Write(m.next()))
			disk = running.CrashClone(vfs.CrashCloneCfg{})
			must(t, log.Close())

			if got, err := readLog(folderOn(disk)); err != nil || !sameBoot(got, m.boot) {
				t.Fatalf("seed %d: after write %d, read state %v and %d entries, error %v", seed, m.boot.State.Term, got.State, len(got.Entries), err)
			}
			if got, err := readLog(folderOn(midWrite)); err != nil || !sameBoot(got, before) && !sameBoot(got, m.boot) {
				t.Fatalf("seed %d: during write %d, read state %v and %d entries, error %v", seed, m.boot.State.Term, got.State, len(got.Entries), err)
			}
		}
	}
}

func appendWrite(index uint64, data []byte) *replica.Write {
	return &replica.Write{Entries: []*wire.LogEntry{{Index: index, Term: 1, Data: data}}, State: &wire.DiskState{Term: index}}
}

func failing(fs vfs.FS, on *atomic.Bool, kind errorfs.OpKind, suffix string) vfs.FS {
	return inject(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if on.Load() && op.Kind == kind && strings.HasSuffix(op.Path, suffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestFailedWriteOrSyncIsNeverReportedDone(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		var full atomic.Bool
		log := openLog(t, folderOn(failing(vfs.NewMem(), &full, kind, ".log")))
		must(t, log.Write(appendWrite(1, nil)))
		full.Store(true)
		if err := log.Write(appendWrite(2, nil)); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("a write to a full disk gave %v", err)
		}
		full.Store(false)
		if err := log.Write(appendWrite(3, nil)); err == nil {
			t.Error("a write after a failed one succeeded, over a hole")
		}
		_ = log.Close() // It repeats the failure.
	}
}

func TestFailedBackgroundWorkIsReported(t *testing.T) {
	var full atomic.Bool
	log := openLog(t, folderOn(failing(vfs.NewMem(), &full, errorfs.OpCreate, ".sst")))
	must(t, log.Write(appendWrite(1, nil)))
	full.Store(true)
	_, err := log.db.AsyncFlush()
	must(t, err)
	if err := <-log.Faults(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the fault is %v", err)
	}
	full.Store(false)
	must(t, log.Close())
}

func TestUnreadableDiskIsNotTakenForCorruption(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, folderOn(disk))
	must(t, errors.Join(log.Write(appendWrite(1, nil)), log.Close()))
	var broken atomic.Bool
	broken.Store(true)
	if _, err := readLog(folderOn(failing(disk, &broken, errorfs.OpOpen, ".log"))); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

// Damage to the very end of the log looks like a torn write. It then reads as an older disk,
// which the sync marker or the boot protocol catches.
func TestDamagedLogReadsAsCorruptOrAsAnEarlierState(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openLog(t, folderOn(disk))
	m := &model{random: rand.New(rand.NewPCG(1, 0))}
	history := []replica.Boot{{}}
	for i := range 120 {
		must(t, log.Write(m.next()))
		if history = append(history, m.boot); i == 40 {
			must(t, log.db.Flush())
		}
	}
	must(t, log.Close())

	const dir = "/data/shard-0/log"
	names, err := disk.List(dir)
	must(t, err)
	slices.Sort(names)
	detected := 0
	for _, name := range names {
		path := filepath.Join(dir, name)
		whole := readFile(t, disk, path)
		for trial := range 20 {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: m.random})
			switch data := slices.Clone(whole); {
			case trial == 0 || len(data) == 0:
				must(t, damaged.Remove(path))
			case trial < 4:
				writeFile(t, damaged, path, data[:m.random.IntN(len(data))])
			default:
				data[m.random.IntN(len(data))] ^= 1 << m.random.IntN(8)
				writeFile(t, damaged, path, data)
			}
			got, err := readLog(folderOn(damaged))
			if errors.Is(err, ErrCorrupt) {
				detected++
			} else if err != nil || !slices.ContainsFunc(history, func(b replica.Boot) bool { return sameBoot(b, got) }) {
				t.Errorf("%s, trial %d: read state %v and %d entries, error %v", name, trial, got.State, len(got.Entries), err)
			}
		}
	}
	if detected == 0 {
		t.Error("no damage was detected")
	}
}

func TestNewerLogIsRefusedAndNotCalledCorrupt(t *testing.T) {
	for name, upgrade := range map[string]func(*Log, vfs.FS){
		"ours": func(log *Log, _ vfs.FS) {
			must(t, log.db.Set(key(1, stateRecord), []byte{0, 0, 0, formatVersion + 1}, pebble.Sync))
		},
		"Pebble's": func(_ *Log, fs vfs.FS) { writeFile(t, fs, "/data/shard-0/log/marker.format-version.000099.999", nil) },
	} {
		disk := vfs.NewMem()
		log := openLog(t, folderOn(disk))
		upgrade(log, disk)
		must(t, log.Close())
		if _, err := readLog(folderOn(disk)); !errors.Is(err, ErrNewerFormat) || errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestSyncDelayFollowsItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "delay")
	log := openLog(t, folderOn(WithSyncDelay(vfs.NewMem(), path)))
	must(t, os.WriteFile(path, []byte("1h\n"), 0o600))
	time.Sleep(delayRereadEvery)
	done := make(chan error)
	go func() { done <- log.Write(appendWrite(1, nil)) }()
	select {
	case err := <-done:
		t.Fatalf("the sync was not delayed; its error is %v", err)
	case <-time.After(2 * delayRereadEvery):
	}
	must(t, os.Remove(path))
	must(t, errors.Join(<-done, log.Close()))
}

// BenchmarkLogAt50MBPerSecond writes 100 kB entries on a schedule, dropping the front as snapshots would.
func BenchmarkLogAt50MBPerSecond(b *testing.B) {
	const entryBytes, every, entriesPerSnapshot = 100_000, 2 * time.Millisecond, 2500
	log := openLog(b, &Folder{fs: vfs.Default, dir: b.TempDir()})
	data := make([]byte, entryBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var took []time.Duration
	start := time.Now()
	for index := uint64(1); b.Loop(); index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * every)))
		w := appendWrite(index, data)
		if index%entriesPerSnapshot == 0 {
			w.DropThrough = index - 100
		}
		begun := time.Now()
		must(b, log.Write(w))
		took = append(took, time.Since(begun))
	}
	slices.Sort(took)
	for unit, rank := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999, "max-ms": 1000} {
		b.ReportMetric(took[(len(took)-1)*rank/1000].Seconds()*1000, unit)
	}
	total := log.db.Metrics().Total()
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(len(took)*entryBytes), "disk-bytes/byte")
	must(b, log.Close())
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
}

func TestDiskUseLevelsOffAsTheLogIsTrimmed(t *testing.T) {
	const entryBytes, kept = 64 << 10, 64
	log := openLog(t, folderOn(vfs.NewMem()))
	defer log.Close()
	data, base := make([]byte, entryBytes), uint64(0)
	for index := uint64(1); index <= 64*kept; index++ {
		w := &replica.Write{Entries: []*wire.LogEntry{{Index: index, Term: 1, Data: data}}}
		if index%kept == 0 {
			base = index - 1
			w.DropThrough = base
		}
		w.State = &wire.DiskState{Snapshot: &wire.Snapshot{File: 1, Index: base}}
		must(t, log.Write(w))
	}
	// Of 256 MiB written, no more may stay than the write-ahead files that are kept for reuse, and a table.
	const limit = (waitingMemTables+2)*memTableBytes + tableBytes
	for deadline := time.Now().Add(time.Minute); log.db.Metrics().DiskSpaceUsage() > limit; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the log takes %d MiB", log.db.Metrics().DiskSpaceUsage()>>20)
		}
	}
}
