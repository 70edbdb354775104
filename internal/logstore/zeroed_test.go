package logstore

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFewWritesGrowAWriteAheadFile(t *testing.T) {
	const dir, writes = "/data/shard-0/log", 5000
	disk := vfs.NewMem()
	log := openLog(t, folderOn(disk))
	sizes, growths := map[string]int64{}, 0
	for i := range uint64(writes) {
		must(t, log.Write(appendWrite(i+1, make([]byte, 300))))
		names, err := disk.List(dir)
		must(t, err)
		for _, name := range names {
			if info, err := disk.Stat(filepath.Join(dir, name)); err == nil && filepath.Ext(name) == ".log" && info.Size() > sizes[name] {
				sizes[name] = info.Size()
				growths++
			}
		}
	}
	must(t, log.Close())
	if len(sizes) < 3 || growths > writes/100 {
		t.Errorf("%d writes grew %d files %d times", writes, len(sizes), growths)
	}
}

// Pebble forgives zeros only at the end of the newest file, so a boot must retire that file before it makes another.
func TestPowerCutsDuringABootFindNoDamageInTheZeros(t *testing.T) {
	for seed := range uint64(6) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0))}
		disk := vfs.NewCrashableMem()
		log := openLog(t, folderOn(disk))
		for range 1 + 20*seed {
			must(t, log.Write(m.next()))
		}
		killed := disk.CrashClone(vfs.CrashCloneCfg{})
		must(t, log.Close())

		// The boot's first write may be lost while its zeros are kept.
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		random := rand.New(rand.NewPCG(seed, 1))
		log = openLog(t, folderOn(inject(killed, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, killed.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}))
			}
			return nil
		}))))
		before := m.boot
		must(t, errors.Join(log.Write(m.next()), log.Close()))
		for i, cut := range cuts {
			for range 2 {
				if got, err := readLog(folderOn(cut)); err != nil || !sameBoot(got, before) && !sameBoot(got, m.boot) {
					t.Fatalf("seed %d, cut %d: read state %v and %d entries, error %v", seed, i, got.State, len(got.Entries), err)
				}
			}
		}
	}
}
