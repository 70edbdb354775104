package logstore

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
