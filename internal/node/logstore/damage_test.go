package logstore

import (
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/wire"
)

// Such damage once passed the boot, and stopped the node when Pebble came to rewrite the table.
func TestDamageAmongDroppedEntriesIsFoundAtBoot(t *testing.T) {
	const dir, entries, dropped = "/data/shard-0/log", 40, 30
	disk := vfs.NewCrashableMem()
	log := openLog(t, folderOn(disk))
	for index := uint64(1); index <= entries; index++ {
		must(t, log.Write(appendWrite(index, make([]byte, 2000))))
	}
	must(t, log.db.Flush())
	last := appendWrite(entries+1, nil)
	last.DropThrough, last.State.Snapshot = dropped, &wire.Snapshot{File: 1, Index: dropped}
	must(t, errors.Join(log.Write(last), log.Close()))

	names, err := disk.List(dir)
	must(t, err)
	found := 0
	for _, name := range names {
		if filepath.Ext(name) != ".sst" {
			continue
		}
		path := filepath.Join(dir, name)
		// The steps shorten towards the end, where a table's small blocks are.
		for back := 1; back <= len(readFile(t, disk, path)); back += 1 + back/4 {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))})
			data := readFile(t, damaged, path)
			data[len(data)-back] ^= 1
			writeFile(t, damaged, path, data)
			log, _, err := folderOn(damaged).OpenLog(0)
			if errors.Is(err, ErrCorrupt) {
				found++
				continue
			}
			must(t, err)
			rewritten := make(chan error, 1)
			go func() {
				rewritten <- log.db.Compact(t.Context(), key(0, entryRecord), key(math.MaxUint64, stateRecord), false)
			}()
			select {
			case err = <-rewritten:
			case err = <-log.Faults():
			}
			if err != nil {
				t.Fatalf("damage %d bytes before the end of %s passed the boot, and then: %v", back, name, err)
			}
			must(t, log.Close())
		}
	}
	if found == 0 {
		t.Error("no damage was found")
	}
}
