package logstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrystone/tamp/internal/wire"
)

// The power is cut before every step of writing, starting a segment, tidying and closing. Each boot goes on from one such cut.
func TestPowerCutKeepsEveryFinishedWriteAndNoPartOfAnother(t *testing.T) {
	for seed := range uint64(4) {
		m, disk := newModel(seed), vfs.NewCrashableMem()
		cuts := rand.New(rand.NewPCG(seed, 1))
		for range 12 {
			before, running := m.boots, disk
			chosen, seen := before, 0
			log := mustOpen(t, folderOn(beforeEachChange(running, func() {
				cut := powerCut(running, cuts)
				got, err := readLog(folderOn(cut))
				if err != nil || !sameBoots(got, before) && !sameBoots(got, m.boots) {
					t.Fatalf("seed %d: during write %d, read another state; error %v", seed, m.boots[0].State.GetTerm(), err)
				}
				seen++
				if cuts.IntN(seen) == 0 {
					disk, chosen = cut, got
				}
			})))
			for i := range m.random.IntN(60) {
				must(t, log.Write(m.next()...))
				before = m.boots
				if i%7 == 0 {
					_, err := log.Tidy(i%3 == 0)
					must(t, errors.Join(err, log.Prepare()))
				}
			}
			must(t, log.Close())
			m.boots = chosen
		}
	}
}

// What a killed process had written but not synced is read at the next boot, and replicas then rely on it.
func TestARecordThatABootFoundUnsyncedSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var killed atomic.Bool
	log := mustOpen(t, folderOn(failing(disk, &killed, errorfs.OpFileSyncData, segmentSuffix)))
	must(t, log.Write(appendWrite(0, 1, nil)))
	killed.Store(true)
	if log.Write(appendWrite(0, 2, nil)) == nil {
		t.Fatal("the write was synced")
	}
	must(t, mustOpen(t, folderOn(disk)).Write(appendWrite(0, 3, nil)))
	if got, err := readLog(folderOn(disk.CrashClone(vfs.CrashCloneCfg{}))); err != nil || len(got[0].Entries) != 3 {
		t.Errorf("read %v, %v", got, err)
	}
}

func TestFailedWriteOrSyncIsNeverReportedDone(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var full atomic.Bool
		log := mustOpen(t, folderOn(failing(vfs.NewMem(), &full, kind, segmentSuffix)))
		must(t, log.Write(appendWrite(0, 1, nil)))
		full.Store(true)
		if err := log.Write(appendWrite(0, 2, nil)); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("a write to a full disk gave %v", err)
		}
		full.Store(false)
		if err := log.Write(appendWrite(0, 3, nil)); err == nil {
			t.Error("a write after a failed one succeeded, over a hole")
		}
		must(t, log.Close())
	}
}

func TestUnreadableDiskIsNotTakenForCorruption(t *testing.T) {
	disk := vfs.NewMem()
	log := mustOpen(t, folderOn(disk))
	must(t, errors.Join(log.Write(appendWrite(0, 1, nil)), log.Close()))
	var broken atomic.Bool
	broken.Store(true)
	for _, suffix := range []string{segmentSuffix, indexName} {
		if _, err := readLog(folderOn(failing(disk, &broken, errorfs.OpOpen, suffix))); err == nil || errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", suffix, err)
		}
	}
}

func TestAForgottenShardStaysEmpty(t *testing.T) {
	f := folderOn(vfs.NewMem())
	log := mustOpen(t, f)
	must(t, errors.Join(log.Write(appendWrite(0, 1, nil), appendWrite(1, 1, nil)), log.Forget(0), log.Close()))
	if got, err := readLog(f); err != nil || got[0].State != nil || len(got[0].Entries) != 0 || len(got[1].Entries) != 1 {
		t.Errorf("read %v, %v", got, err)
	}
}

// Shard 0 is busy. Shard 1 is quiet, shard 2 has no quorum, and shard 3 is slow and saves a snapshot only when it is asked to.
func TestDiskUseLevelsOffWhateverTheOtherShardsDo(t *testing.T) {
	disk := vfs.NewMem()
	log := mustOpen(t, folderOn(disk))
	uncommitted := appendWrite(2, 1, make([]byte, smallLog.SegmentBytes))
	uncommitted.State.Commit, uncommitted.State.Vote = 0, 3
	must(t, log.Write(appendWrite(1, 1, nil), uncommitted))
	var last, base [testShards]uint64
	write := func(shard uint32, size int, snapshot bool) {
		last[shard]++
		w := appendWrite(shard, last[shard], make([]byte, size))
		if snapshot {
			base[shard] = last[shard] - 1
			w.DropThrough = base[shard]
		}
		w.State.Snapshot = &wire.Snapshot{File: 1, Index: base[shard]}
		must(t, log.Write(w))
	}
	asked := 0
	for round := range 500 {
		write(0, 8<<10, round%4 == 3)
		due, err := log.Tidy(false)
		must(t, err)
		write(3, 300, slices.Contains(due, 3))
		asked += len(due)
	}
	must(t, log.Close())
	names, err := disk.List("/data/log")
	must(t, err)
	if len(names) > 20 || asked == 0 || log.lastFile > 60 {
		t.Errorf("after 250 segments' worth, %d files are left of %d made, and %d snapshots were asked for", len(names), log.lastFile, asked)
	}
	got, err := readLog(folderOn(disk))
	must(t, err)
	if len(got[1].Entries) != 1 || len(got[2].Entries) != 1 || got[2].State.GetVote() != 3 {
		t.Errorf("the idle shards hold %v and %v", got[1].State, got[2].State)
	}
}

func TestALogOnAFullDiskGivesRoomBack(t *testing.T) {
	disk := vfs.NewMem()
	log := mustOpen(t, folderOn(disk))
	defer log.Close()
	const entries = tailSegments - 1
	for index := range uint64(entries) {
		must(t, log.Write(appendWrite(0, index+1, make([]byte, smallLog.SegmentBytes))))
	}
	if due, err := log.Tidy(false); err != nil || len(due) > 0 {
		t.Fatalf("with room: %v, %v", due, err)
	}
	if due, err := log.Tidy(true); err != nil || !slices.Equal(due, []uint32{0}) {
		t.Fatalf("without room: %v, %v", due, err)
	}
	w := appendWrite(0, entries+1, nil)
	w.DropThrough, w.State.Snapshot = entries, &wire.Snapshot{File: 1, Index: entries}
	must(t, log.Write(w))
	_, err := log.Tidy(true)
	must(t, err)
	if names, err := disk.List("/data/log"); err != nil || len(names) != 2 {
		t.Errorf("the log has the files %v; error %v", names, err)
	}
}

func TestSyncDelayFollowsItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "delay")
	log := mustOpen(t, folderOn(WithSyncDelay(vfs.NewMem(), path)))
	must(t, os.WriteFile(path, []byte("1h\n"), 0o600))
	time.Sleep(delayRereadEvery)
	done := make(chan error)
	go func() { done <- log.Write(appendWrite(0, 1, nil)) }()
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
	const entryBytes, every, entriesPerSnapshot = 100_000, 2 * time.Millisecond, 640
	log, _, err := (&Folder{fs: vfs.Default, dir: b.TempDir()}).OpenLog(LogConfig{Shards: 1})
	must(b, err)
	data := make([]byte, entryBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var took []time.Duration
	start := time.Now()
	for index := uint64(1); b.Loop(); index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * every)))
		w := appendWrite(0, index, data)
		if index%entriesPerSnapshot == 0 {
			w.DropThrough = index - 1
		}
		begun := time.Now()
		must(b, log.Write(w))
		took = append(took, time.Since(begun))
	}
	slices.Sort(took)
	for unit, rank := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999, "max-ms": 1000} {
		b.ReportMetric(took[(len(took)-1)*rank/1000].Seconds()*1000, unit)
	}
	must(b, log.Close())
}

func TestTheShardsWithTheLongestTailsSaveSnapshotsOnceTheNodeIsOverItsBudget(t *testing.T) {
	log := mustOpen(t, folderOn(vfs.NewMem()))
	defer log.Close()
	for shard, segments := range []uint64{2, 5, 3} {
		if due, err := log.Tidy(false); err != nil || len(due) > 0 {
			t.Fatalf("within the budget: %v, %v", due, err)
		}
		must(t, log.Write(appendWrite(uint32(shard), 1, make([]byte, segments*smallLog.SegmentBytes))))
	}
	if due, err := log.Tidy(false); err != nil || !slices.Equal(due, []uint32{1}) {
		t.Errorf("over the budget: %v, %v", due, err)
	}
	log.cfg.TailBytes = 3 * smallLog.SegmentBytes
	if due, err := log.Tidy(false); err != nil || !slices.Equal(due, []uint32{1, 2}) {
		t.Errorf("with little memory: %v, %v", due, err)
	}
	if got := log.LargestShard(); got != 5*smallLog.SegmentBytes+entryOverhead {
		t.Errorf("the largest shard has %d bytes", got)
	}
}
