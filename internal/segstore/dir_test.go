package segstore

import (
	"bufio"
	"bytes"
	"cmp"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/segment"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func dirOn(t *testing.T, fs vfs.FS) *Dir {
	d := NewPool(0).Dir(Config{FS: fs, Path: "/", MakeDir: func() error { return nil }, WriteFailed: func(error) bool { return false }, SegmentBytes: 1})
	t.Cleanup(d.Close)
	return d
}

// save returns a durable checkpoint.
func save(t *testing.T, d *Dir, w *segment.Writer) *bufio.Reader {
	t.Helper()
	c, file := w.Checkpoint(strings.NewReader("")), &bytes.Buffer{}
	if err := d.Sync(t.Context(), c.Set); err != nil {
		t.Fatal(err)
	}
	must(c.WriteTo(file))
	return bufio.NewReader(file)
}

func sweepUntil(t *testing.T, d *Dir, files int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); len(must(d.cfg.FS.List("/"))) != files; time.Sleep(time.Millisecond) {
		if runtime.GC(); d.Sweep() != nil || time.Now().After(deadline) {
			t.Fatalf("the folder has %v, not %d files", must(d.cfg.FS.List("/")), files)
		}
	}
}

func TestAPowerCutKeepsWhatWasSyncedAndABootRemovesTheRest(t *testing.T) {
	for seed := range uint64(20) {
		fs := vfs.NewCrashableMem()
		d := dirOn(t, fs)
		w := segment.NewWriter(d)
		ref := w.Put(segment.Pages, 0, "kept")
		checkpoint := save(t, d, w)
		for range 5 {
			w.Put(segment.Pages, 0, "named by no checkpoint")
		}
		after := dirOn(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed) * 5, RNG: rand.New(rand.NewPCG(seed, 0))}))
		set := must(segment.Open(checkpoint, after)).Set()
		if sweepUntil(t, after, 1); must(set.Read(ref)) != "kept" {
			t.Fatal("the item has changed")
		}
	}
}

func TestAFileGoesOnlyWhenNoStateReaderOrSnapshotHasIt(t *testing.T) {
	d := dirOn(t, vfs.NewMem())
	w := segment.NewWriter(d)
	putAndFree := func(item string) (segment.Ref, *segment.Set) {
		ref := w.Put(segment.Pages, 0, item)
		defer w.Free(ref)
		save(t, d, w)
		return ref, w.Set()
	}
	putAndFree("nobody's")
	read, reader := putAndFree("a reader's")
	_, named := putAndFree("a snapshot's")
	d.Hold(1, named)
	live := w.Put(segment.Pages, 0, "live")
	save(t, d, w)

	sweepUntil(t, d, 3)
	must(reader.Read(read))
	sweepUntil(t, d, 2)
	d.Release(1)
	sweepUntil(t, d, 1)
	must(w.Set().Read(live))

	d.Close()
	for range 3 {
		runtime.GC()
		if d.Sweep() != nil || len(must(d.cfg.FS.List("/"))) != 1 {
			t.Fatal("a closed folder lost a file")
		}
	}
}

func TestTheScrubberFindsDamageAndACopyMendsIt(t *testing.T) {
	for name, content := range map[string]func([]byte) []byte{
		"flipped": func(b []byte) []byte { b[0] ^= 1; return b },
		"short":   func(b []byte) []byte { return b[:3] },
		"long":    func(b []byte) []byte { return append(b, 0) },
	} {
		fs := vfs.NewMem()
		first := dirOn(t, fs)
		w := segment.NewWriter(first)
		bad, good := w.Put(segment.Pages, 0, "bad"), w.Put(segment.Pages, 0, "good")
		checkpoint := save(t, first, w)

		d := dirOn(t, fs)
		set := must(segment.Open(checkpoint, d)).Set()
		var sent bytes.Buffer
		if err := cmp.Or(set.Send(&sent, []uint64{uint64(good.Segment)}), replace(fs, d.path(bad.Segment), content(must(set.ReadSegment(bad.Segment, nil))))); err != nil {
			t.Fatal(err)
		}
		if d.Scrub(1 << 20); len(d.Damaged()) != 1 || d.Sound()[bad.Segment] != nil || d.Sound()[good.Segment] == nil {
			t.Fatalf("%s: the damage is %v", name, d.Damaged())
		}
		err := segment.Receive(&sent, func(info segment.Info, data []byte) error { _, err := d.Receive(info, data); return err })
		if must(set.ReadSegment(bad.Segment, nil)); err != nil || len(d.Damaged()) != 0 {
			t.Fatalf("%s: after a copy: %v, %v", name, err, d.Damaged())
		}
	}
}

func TestASegmentThatCannotBeWrittenStaysReadableAndFailsTheSync(t *testing.T) {
	failed := make(chan error, 1)
	d := NewPool(0).Dir(Config{FS: vfs.NewMem(), Path: "/absent", MakeDir: func() error { return nil }, WriteFailed: func(err error) bool { failed <- err; return false }})
	w := segment.NewWriter(d)
	ref := w.Put(segment.Pages, 0, "item")
	set := w.Checkpoint(nil).Set
	if d.Sync(t.Context(), set) == nil || <-failed == nil || must(set.Read(ref)) != "item" {
		t.Error("the failure was not reported")
	}
}

func TestReadsGoOnWithoutSpareDescriptors(t *testing.T) {
	d := dirOn(t, vfs.NewMem())
	d.pool.freeDescriptors.Store(1)
	w := segment.NewWriter(d)
	refs := []segment.Ref{w.Put(segment.Pages, 0, "a"), w.Put(segment.Pages, 0, "b"), w.Put(segment.Pages, 0, "c")}
	save(t, d, w)
	set := w.Set()
	var readers sync.WaitGroup
	for i := range 30 {
		readers.Go(func() { must(set.Read(refs[i%3])) })
	}
	readers.Wait()
	inUse := d.pool.freeDescriptors.Load()
	d.CloseIdle()
	if d.CloseIdle(); inUse != 0 || d.pool.freeDescriptors.Load() != 1 {
		t.Errorf("%d descriptors were free, and then %d", inUse, d.pool.freeDescriptors.Load())
	}
}

func TestTheCacheKeepsWhatIsUsedWithinItsBudget(t *testing.T) {
	const budget = 1 << 20
	c, hot, item := NewCache(budget), segment.Ref{Segment: 1}, strings.Repeat("x", 1000)
	c.Remember(hot, "hot")
	for i := range uint32(10_000) {
		if got, _ := c.Recall(hot); got != "hot" || c.Bytes() > budget {
			t.Fatalf("after %d items it has %d bytes, and %q", i, c.Bytes(), got)
		}
		c.Remember(segment.Ref{Segment: 2, Offset: i}, item)
	}
}

func TestAScratchSpillsToAFileThatHasNoName(t *testing.T) {
	item := strings.Repeat("x", segment.DefaultBytes)
	for _, exists := range []bool{true, false} {
		dir := t.TempDir()
		s := NewScratch(map[bool]string{true: dir, false: dir + "/absent"}[exists], rand.NewPCG(0, 0))
		w := segment.NewWriter(s)
		var last segment.Ref
		for range scratchMemoryBytes/len(item) + 2 {
			last = w.Put(segment.Pages, 0, item)
		}
		if must(w.Checkpoint(nil).Read(last)) != item || (s.Err() == nil) != exists || (s.inMemory <= scratchMemoryBytes) != exists || len(must(os.ReadDir(dir))) != 0 {
			t.Errorf("with a folder: %v; it has %d bytes in memory: %v", exists, s.inMemory, s.Err())
		}
	}
}

func TestAReadAtOnceGivesTheRightItemOrNone(t *testing.T) {
	d := NewPool(0).Dir(Config{FS: vfs.Default, Path: t.TempDir(), MakeDir: func() error { return nil }, WriteFailed: func(error) bool { return false }})
	defer d.Close()
	w := segment.NewWriter(d)
	ref := w.Put(segment.Pages, 0, "item")
	save(t, d, w)
	if _, found := w.ReadAtOnce(ref); found {
		t.Error("it opened the file")
	}
	must(w.Set().Read(ref))
	item, found := w.ReadAtOnce(ref)
	if !found {
		t.Skip("this file system cannot read without waiting")
	}
	path := d.path(ref.Segment)
	if err := os.WriteFile(path, bytes.ToUpper(must(os.ReadFile(path))), 0o600); err != nil || item != "item" {
		t.Fatal(item, err)
	}
	if item, found = w.ReadAtOnce(ref); found {
		t.Errorf("it gave %q from a damaged file", item)
	}
}

func TestAfterDamageNoSegmentIsReusedUnread(t *testing.T) {
	d := dirOn(t, vfs.NewMem())
	w := segment.NewWriter(d)
	read, unread, good := w.Put(segment.Pages, 0, "a"), w.Put(segment.Pages, 0, "b"), w.Put(segment.Pages, 0, "c")
	save(t, d, w)
	if err := cmp.Or(replace(d.cfg.FS, d.path(read.Segment), nil), replace(d.cfg.FS, d.path(unread.Segment), nil)); err != nil {
		t.Fatal(err)
	}
	_, err := w.Set().ReadSegment(read.Segment, nil)
	if sound := d.Sound(); err == nil || len(sound) != 1 || sound[good.Segment] == nil {
		t.Errorf("after the error %v, a copy would reuse %v", err, sound)
	}
	runtime.KeepAlive(w)
}
