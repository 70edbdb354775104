package smalldb

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk is a file system in memory, with a limit. Its reserve takes room, and no memory.
type disk struct {
	vfs.FS
	mu    sync.Mutex
	free  int64
	sizes map[string]int64
	// If greedy is set, another program takes all room as soon as it is freed.
	greedy bool
}

func newDisk(fs vfs.FS, free int64) *disk {
	return &disk{FS: fs, free: free, sizes: map[string]int64{}}
}

// take gives a file room up to a size, and returns how much of that it has.
func (d *disk) take(name string, size int64) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	more := min(max(0, size-d.sizes[name]), d.free)
	d.free, d.sizes[name] = d.free-more, d.sizes[name]+more
	return min(size, d.sizes[name])
}

func (d *disk) shrink(name string, size int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if freed := d.sizes[name] - size; freed > 0 {
		if d.sizes[name] = size; !d.greedy {
			d.free += freed
		}
	}
}

func (d *disk) move(from, to string) {
	d.shrink(to, 0)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sizes[to], d.sizes[from] = d.sizes[from], 0
}

func (d *disk) Remove(name string) error     { d.shrink(name, 0); return d.FS.Remove(name) }
func (d *disk) RemoveAll(name string) error  { d.shrink(name, 0); return d.FS.RemoveAll(name) }
func (d *disk) Rename(from, to string) error { d.move(from, to); return d.FS.Rename(from, to) }

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.shrink(name, 0)
	f, err := d.FS.Create(name, category)
	return limitedFile{f, d, name}, err
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return limitedFile{f, d, name}, err
}

// The file system in memory would give a file that cannot be read.
func (d *disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(to, category)
}

type limitedFile struct {
	vfs.File
	disk *disk
	name string
}

// Write is called once for each file.
func (f limitedFile) Write(p []byte) (int, error) { return f.WriteAt(p, 0) }

func (f limitedFile) WriteAt(p []byte, at int64) (int, error) {
	n, err := f.File.WriteAt(p[:max(0, f.disk.take(f.name, at+int64(len(p)))-at)], at)
	if err == nil && n < len(p) {
		err = syscall.ENOSPC
	}
	return n, err
}

// Truncate frees only the room, as if a power cut had undone the rest.
func (f limitedFile) Truncate(size int64) error { f.disk.shrink(f.name, size); return nil }

func (f limitedFile) Preallocate(_, bytes int64) error {
	if f.disk.take(f.name, bytes) < bytes {
		return syscall.ENOSPC
	}
	return nil
}

// filled returns a database with objects of 20,000 bytes on a disk that has no free byte.
func filled(t *testing.T, objects int) (d *DB, limited *disk, keys []string) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux sets room aside for an empty file")
	}
	limited = newDisk(vfs.NewMem(), int64(objects)*20_000+30<<20)
	d = open(t, "/", Options{fs: limited, segmentBytes: 2 << 20})
	for len(keys) < objects {
		keys = append(keys, fmt.Sprint(len(keys)))
		check(t, d.put(keys[len(keys)-1], strings.Repeat("x", 20_000)))
	}
	if !d.HasRoom() {
		t.Fatal("the reserve is short")
	}
	limited.take("filler", 1<<40)
	return d, limited, keys
}

func (d *DB) admitAndPut(key string, bytes int) error {
	if !d.Admit(int64(bytes)) {
		return syscall.ENOSPC
	}
	return d.put(key, strings.Repeat("y", bytes))
}

func TestEveryDeleteWorksBesideAProgramThatTakesAllFreeRoom(t *testing.T) {
	d, limited, keys := filled(t, 1500)
	limited.greedy = true
	for i, n := range rand.New(rand.NewPCG(1, 1)).Perm(len(keys)) {
		check(t, d.Remove(keys[n]))
		if i%50 == 0 {
			_, _ = d.admitAndPut(fmt.Sprint("new", i), 200_000), d.reclaim(t.Context(), time.Now())
		}
		if i == 20 {
			check(t, d.Close())
			d = open(t, "/", d.Options)
		}
	}
	check(t, d.Close())
}

// A shard deletes its ballast so that it can write the link without which it may delete nothing else.
func TestOnAFullDiskADeleteMakesRoomForAsManyBytes(t *testing.T) {
	d, _, keys := filled(t, 10_080)
	defer d.Close()
	for i := 0; d.admitAndPut(fmt.Sprint("last", i), 100) == nil; i++ {
	}
	// Each round deletes too little of any segment for that to be worth emptying. Together they use more than the reserve's top layer.
	for round := range 480 {
		check(t, d.Remove(keys[round*len(keys)/480]))
		if err := d.admitAndPut("too large", 40_000); !IsFull(err) {
			t.Fatalf("in round %d, more bytes than were deleted gave %v", round, err)
		}
		if !d.Admit(20_000) {
			t.Fatalf("in round %d, as many bytes as were deleted are refused", round)
		}
		for tries := 0; d.put(fmt.Sprint("link", round), strings.Repeat("y", 20_000)) != nil; tries++ {
			if check(t, d.reclaim(t.Context(), time.Now())); tries == 100 {
				t.Fatalf("in round %d, no room is made", round)
			}
		}
		if d.HasRoom() { // Emptying segments has freed more than is needed.
			for i := 0; d.admitAndPut(fmt.Sprint("more", round, "-", i), 20_000) == nil; i++ {
			}
		}
	}
}

func TestRestartsOnAFullDiskDoNotGiveTheReserveAway(t *testing.T) {
	d, limited, keys := filled(t, 1500)
	limited.greedy = true
	var pieces int64
	// These deletes are too few for any segment to be emptied, which would use the reserve even with no restart.
	for restarts := range 40 {
		check(t, errors.Join(d.Remove(keys[restarts*len(keys)/40]), d.reclaim(t.Context(), time.Now())))
		if restarts == 0 {
			pieces = d.reserve.pieces.Load()
		} else if left := d.reserve.pieces.Load(); left < pieces {
			t.Fatalf("after %d restarts, %d of %d pieces are left", restarts, left, pieces)
		}
		check(t, d.Close())
		d = open(t, "/", d.Options)
	}
	if left := len(contents(t, d)); left != len(keys)-40 {
		t.Errorf("%d of %d objects are left after 40 deletes", left, len(keys))
	}
	check(t, d.Close())
}

// A tombstone names a place, so an empty object must not share its place with the object after it.
func TestEmptyObjectsAreDeletedAndMovedOneByOne(t *testing.T) {
	o, want := Options{fs: vfs.NewMem()}, map[string]string{}
	d := open(t, "/", o)
	var together []change
	for i, text := range []string{"", "", "a", "", "b", "c", "", "d", "", ""} {
		together = append(together, change{kind: put, key: fmt.Sprint(i), header: Describe([]byte(text)), data: []byte(text)})
		want[fmt.Sprint(i)] = text
	}
	check(t, d.submit(together...))
	for i, key := range []string{"1", "4", "9", "7", "0"} {
		check(t, d.Remove(key))
		if delete(want, key); i%2 == 1 {
			check(t, d.reclaim(t.Context(), muchLater))
		}
		check(t, d.Close())
		if d = open(t, "/", o); !maps.Equal(contents(t, d), want) {
			t.Fatalf("after the delete of %s, it has %q, and not %q", key, contents(t, d), want)
		}
	}
	check(t, d.Close())
}
