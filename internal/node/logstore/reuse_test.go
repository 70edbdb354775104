// These copy gigabytes, which takes minutes under the race detector.
//go:build !race

package logstore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// A reused write-ahead file has sound old records after its tail, and a write of half a memtable or
// more takes another path through Pebble. The cuts come at any sync, those of a boot included.
func TestPowerCutsSpareReusedFilesAndWritesLargerThanAMemtable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	noise := make([]byte, 2*memTableBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	disk, stored, reused := vfs.NewCrashableMem(), replica.Boot{}, 0
	for life := range 150 {
		var mu sync.Mutex
		var cut *vfs.MemFS
		before, after, syncs := stored, stored, random.IntN([]int{10, 120}[life%2])
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
		log := openLog(t, folderOn(inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			switch {
			case cut != nil || life == 0 && before.State == nil:
			case op.Kind == errorfs.OpReuseForWrite && strings.HasSuffix(op.Path, ".log"):
				reused++
			case op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData:
				if syncs--; syncs < 0 {
					cut = disk.CrashClone(config)
				}
			}
			return nil
		}))))
		for {
			mu.Lock()
			if cut != nil {
				mu.Unlock()
				break
			}
			size := random.IntN([]int{100, 300 << 10, 300 << 10, 300 << 10, len(noise)}[random.IntN(5)])
			before = after
			var w *replica.Write
			w, after = appendOne(before, noise[len(noise)-size:])
			mu.Unlock()
			must(t, log.Write(w))
		}
		must(t, log.Close())
		var err error
		disk = cut
		// A copy is read, so that the next life's boot meets the torn tail itself.
		stored, err = readLog(folderOn(cut.CrashClone(vfs.CrashCloneCfg{})))
		if err != nil || !sameBoot(stored, before) && !sameBoot(stored, after) {
			t.Fatalf("life %d: read write %d, want %d or %d: %v", life, stored.State.GetTerm(), before.State.GetTerm(), after.State.GetTerm(), err)
		}
	}
	if reused == 0 {
		t.Error("no write-ahead file was reused")
	}
}

// appendOne adds an entry, and keeps the last four.
func appendOne(boot replica.Boot, data []byte) (*replica.Write, replica.Boot) {
	index := boot.State.GetTerm() + 1
	w := &replica.Write{Entries: []*wire.LogEntry{{Index: index, Term: index, Data: data}}, DropThrough: index - min(index, 4)}
	w.State = &wire.DiskState{Term: index, Snapshot: &wire.Snapshot{File: 1, Index: w.DropThrough}}
	return w, replica.Boot{State: w.State, Entries: slices.Concat(boot.Entries[max(0, len(boot.Entries)-3):], w.Entries)}
}

// Each boot switches to a new manifest, and a folder may keep any of its unsynced changes.
func TestPowerCutDuringABootLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openLog(t, folderOn(disk))
	w, want := appendOne(replica.Boot{}, []byte("kept"))
	must(t, errors.Join(log.Write(w), log.Close()))

	var mu sync.Mutex
	var cuts []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 0))
	_, err := readLog(folderOn(inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < 16 && op.Kind == errorfs.OpFileSync; i++ {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))))
	must(t, err)
	for i, cut := range cuts {
		if got, err := readLog(folderOn(cut)); err != nil || !sameBoot(got, want) {
			t.Fatalf("cut %d of %d: %v", i, len(cuts), err)
		}
	}
}

func TestInjectedFaultsReachAReusedFile(t *testing.T) {
	fs := inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))
	f, err := fs.Create("old", vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, f.Close())
	f, err = fs.ReuseForWrite("old", "new", vfs.WriteCategoryUnspecified)
	must(t, err)
	if err := errors.Join(f.SyncData(), f.Close()); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("the sync gave %v", err)
	}
}
