package segstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/segment"
)

func TestSegmentsInMemoryTakeAFixedPartOfASmallNode(t *testing.T) {
	const memory, replicas = 768 << 20, 24
	pool, disk := NewPool(0), make(chan struct{})
	pool.Fit(memory, replicas)
	d := pool.Dir(Config{FS: vfs.NewMem(), Path: "/", MakeDir: func() error { <-disk; return nil }})
	defer d.Close()
	defer close(disk)
	_, size := d.Next()
	if all := replicas * segmentsPerReplica * size; all > memory/8 {
		t.Errorf("the replicas' own segments may take %d MiB", all>>20)
	}
	waiting := 0
	for data := make([]byte, size); !d.Congested(); waiting += size {
		id, _ := d.Next()
		d.Create(segment.Info{ID: id, Bytes: uint32(size)}, data)
	}
	if waiting > memory/16+size {
		t.Errorf("%d MiB wait for the disk", waiting>>20)
	}
	pool.Fit(4<<30, replicas)
	if _, size := d.Next(); size != segment.DefaultBytes || d.Congested() {
		t.Errorf("a node of 4 GiB has segments of %d bytes, or is congested as soon", size)
	}
}
