package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/legacy/pebblelog"
	"github.com/quarrystone/tamp/internal/wire"
)

const oldEntries = 200

// writeOldLog logs one entry and a state in each synced batch, as level 0 did, and returns the path of Pebble's log.
// A store's first log has chunks with the short head, and those after a restart have the long one.
func writeOldLog(t *testing.T, disk *vfs.MemFS, restarts int) (wal string) {
	const dir = "/data/shard-0/log"
	must(t, makeDir(disk, dir))
	options := &pebble.Options{FS: disk, Logger: pebblelog.QuietLogger{}, FormatMajorVersion: pebble.FormatWALSyncChunks}
	db, err := pebble.Open(dir, options)
	for range restarts {
		must(t, errors.Join(err, db.Close()))
		db, err = pebble.Open(dir, options)
	}
	must(t, err)
	state, err := (&wire.DiskState{Term: 1}).MarshalVT()
	must(t, err)
	for index := uint64(1); index <= oldEntries; index++ {
		key := func(kind byte) []byte { return append(binary.BigEndian.AppendUint64(nil, index), kind) }
		batch := db.NewBatch()
		must(t, errors.Join(batch.Set(key(oldEntryRecord), bytes.Repeat([]byte{1}, 200+int(index)%31), nil),
			batch.Set(key(oldStateRecord), append([]byte{0, 0, 0, 1}, state...), nil), batch.Commit(pebble.Sync)))
	}
	must(t, db.Close())
	names, err := disk.List(dir)
	must(t, err)
	for _, name := range names {
		if bytes.HasSuffix([]byte(name), []byte(".log")) {
			wal = max(wal, dir+"/"+name)
		}
	}
	return wal
}

func TestDamageToAnOldLogIsNeverTakenForATornWrite(t *testing.T) {
	for restarts := range 2 {
		disk := vfs.NewMem()
		wal := writeOldLog(t, disk, restarts)
		stopped := readFile(t, disk, wal)
		crashed := stopped[:len(stopped)-11] // It has no trailer.
		read := func(data []byte) (int, error) {
			writeFile(t, disk, wal, data)
			boot, err := folderOn(disk).readOldLog(0)
			return len(boot.Entries), err
		}
		for data, want := range map[string]int{string(stopped): oldEntries, string(crashed): oldEntries, string(crashed[:len(crashed)-50]): oldEntries - 1} {
			if got, err := read([]byte(data)); got != want || err != nil {
				t.Errorf("%d sound bytes gave %d entries, want %d: %v", len(data), got, want, err)
			}
		}
		// After a crash, nothing can tell the last record from a torn one.
		for data, evident := range map[string]int{string(stopped): len(crashed), string(crashed): len(crashed) - 300} {
			for offset := evident - 1; offset >= 0; offset -= 997 {
				damaged := []byte(data)
				damaged[offset] ^= 1
				if got, err := read(damaged); !errors.Is(err, ErrCorrupt) && got != oldEntries {
					t.Errorf("a flip at byte %d of %d gave %d entries: %v", offset, len(data), got, err)
				}
			}
		}
	}
}
