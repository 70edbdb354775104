package logstore

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble forgives a torn write only at the end of the newest file, so a boot must retire that file before it makes another.
func TestPowerCutsDuringABootLeaveNoDamage(t *testing.T) {
	for seed := range uint64(6) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0))}
		disk := vfs.NewCrashableMem()
		log := openLog(t, folderOn(disk))
		for range 1 + 20*seed {
			must(t, log.Write(m.next()))
		}
		killed := disk.CrashClone(vfs.CrashCloneCfg{})
		must(t, log.Close())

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
