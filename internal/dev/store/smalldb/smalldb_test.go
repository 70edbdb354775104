package smalldb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string, o Options) *DB {
	t.Helper()
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	d, err := Open(dir, o)
	check(t, err)
	return d
}

func (d *DB) put(key, text string) error { return d.Put(key, Describe([]byte(text)), []byte(text)) }

func contents(t testing.TB, d *DB) map[string]string {
	t.Helper()
	all := map[string]string{}
	for key, _, more := d.First(""); more; key, _, more = d.First(key + "\x00") {
		h, data, _, err := d.Get(key)
		if err != nil || h.MD5 != Describe(data).MD5 {
			t.Fatalf("%s is not what was written: %v", key, err)
		}
		all[key] = string(data)
	}
	return all
}

var muchLater = time.Now().Add(24 * time.Hour)

// A history has, for each key, what it may hold: the last change that was acknowledged, and any that is under way. "" is no object.
type history struct {
	mu      sync.Mutex
	allowed map[string][]string
}

func (h *history) change(d *DB, text string, keys ...string) (err error) {
	h.mu.Lock()
	for _, key := range keys {
		h.allowed[key] = append(slices.Clone(h.allowed[key]), text)
	}
	h.mu.Unlock()
	if text == "" {
		err = d.Remove(keys...)
	} else {
		err = d.put(keys[0], text)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, key := range keys {
		// A Remove that fails may have removed some of its keys. What it shows must then last.
		if _, there := d.Head(key); err == nil || text == "" && !there {
			h.allowed[key] = []string{text}
		} else {
			h.allowed[key] = h.allowed[key][:1]
		}
	}
	return err
}

// Each life starts from what a power cut left of the last. That comes at a random call to the file system, those of the start
// included, and keeps a random share of what was not synced. In every third life the disk fills too.
func TestPowerCutsLoseNothingAndBringNothingBack(t *testing.T) {
	t.Run("with no reserve", func(t *testing.T) { cutPower(t, func(int) int64 { return 0 }, false) })
	t.Run("with some of the reserve", func(t *testing.T) { cutPower(t, func(life int) int64 { return int64(life / 3 % 5) }, false) })
	t.Run("with starts on a full disk", func(t *testing.T) { cutPower(t, func(int) int64 { return 1 }, true) })
}

func cutPower(t *testing.T, piecesOnAFullDisk func(life int) int64, startsFull bool) {
	const writers, keysEach = 4, 12
	random, memory := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	h := &history{allowed: map[string][]string{}}
	for i := range writers * keysEach {
		h.allowed[fmt.Sprint(i)] = []string{""}
	}
	for life := range 600 {
		var left *vfs.MemFS
		var allowed map[string][]string
		calls, share, cutRandom := random.IntN(400), random.IntN(3)*50, rand.New(rand.NewPCG(2, uint64(life)))
		cut := func() {
			left, allowed = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: share, RNG: cutRandom}), maps.Clone(h.allowed)
		}
		limited := newDisk(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			h.mu.Lock()
			defer h.mu.Unlock()
			if calls--; calls == -1 {
				cut()
			}
			return nil
		})), 1<<40)
		if names, _ := memory.List("/"); startsFull && life%3 == 1 {
			for _, name := range names {
				limited.take("/"+name, pieceBytes) // So the last segment is resumed.
			}
			limited.take("filler", 1<<40)
		}
		d := open(t, "/", Options{fs: limited, segmentBytes: 20_000, HasCensus: life > 10})
		found := contents(t, d)
		for key, texts := range h.allowed {
			if !slices.Contains(texts, found[key]) {
				t.Fatalf("in life %d, %s has %.20q, and may have only %.20q", life, key, found[key], texts)
			}
			h.allowed[key] = []string{found[key]}
		}
		if life%3 == 0 {
			d.reserve.trim(piecesOnAFullDisk(life))
			limited.take("filler", 1<<40-random.Int64N(60_000))
		}
		var running sync.WaitGroup
		for w := range writers {
			running.Go(func() {
				random := rand.New(rand.NewPCG(uint64(life), uint64(w)))
				for step := range 25 {
					var err error
					key := w*keysEach + random.IntN(keysEach-1)
					switch n := random.IntN(10); {
					case n < 3:
						err = h.change(d, "", fmt.Sprint(key), fmt.Sprint(key+1))
					case n == 3 && w < 2:
						err = d.reclaim(t.Context(), []time.Time{time.Now().Add(settleTime), muchLater}[random.IntN(8)/7])
					default:
						err = h.change(d, fmt.Sprint(life, "-", step, strings.Repeat("x", random.IntN(5000))), fmt.Sprint(key))
					}
					if err != nil && !IsFull(err) {
						t.Error(err)
					}
				}
			})
		}
		running.Wait()
		if left == nil {
			cut()
		}
		check(t, d.Close())
		memory, h.allowed = left, allowed
	}
}

// A process that is killed leaves the kernel what it wrote. The next one serves that, so a power cut must no longer take it.
func TestAStartSyncsWhatItServesAndARemovedSegmentStaysRemoved(t *testing.T) {
	memory := vfs.NewCrashableMem()
	afterACut := func() *DB { return open(t, "/", Options{fs: memory.CrashClone(vfs.CrashCloneCfg{}), ReadOnly: true}) }
	d := open(t, "/", Options{fs: memory, NoSync: true})
	check(t, errors.Join(d.put("a", "rows"), d.Close()))
	d = open(t, "/", Options{fs: memory})
	if got := contents(t, afterACut()); got["a"] != "rows" {
		t.Errorf("a power cut left %q", got)
	}
	check(t, errors.Join(d.Remove("a"), d.reclaim(t.Context(), muchLater), d.Close()))
	if d.has(1) || afterACut().has(1) {
		t.Error("the first segment has stayed, or could come back without its tombstone")
	}
}

func TestOnAFullDiskDeletesGoOnAndMakeRoom(t *testing.T) {
	limited := newDisk(vfs.NewMem(), 40<<20)
	o := Options{fs: limited, segmentBytes: 1 << 20}
	d, want := open(t, "/", o), map[string]string{}
	for i := 0; d.HasRoom(); i++ {
		key, text := fmt.Sprint(i), fmt.Sprint(i, strings.Repeat("x", 20_000))
		check(t, d.put(key, text))
		want[key] = text
	}
	limited.take("filler", 1<<40)
	check(t, d.Close())

	d = open(t, "/", o)
	limited.take("filler", 1<<40)
	// Two thirds of every segment stay, so none can go before its objects have been copied.
	for i := range len(want) {
		if key := fmt.Sprint(i); i%3 == 0 {
			check(t, d.Remove(key))
			delete(want, key)
		}
	}
	check(t, d.reclaim(t.Context(), time.Now()))
	time.Sleep(roomPoll)
	if !d.HasRoom() {
		t.Error("deleting a third of the objects made no room")
	}
	check(t, d.Close())
	if got := contents(t, open(t, "/", o)); !maps.Equal(got, want) || len(want) < 500 {
		t.Errorf("%d objects are left of %d", len(got), len(want))
	}
}

func TestAFailedSyncEndsAllChanges(t *testing.T) {
	failing := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	})}
	d := open(t, "/", Options{fs: errorfs.Wrap(vfs.NewMem(), failing)})
	check(t, d.put("a", "first"))
	failing.On()
	second := d.put("a", "second")
	failing.Off()
	if second == nil || d.put("b", "x") == nil || d.Remove("a") == nil || d.Err() == nil || contents(t, d)["a"] != "first" {
		t.Errorf("the put gave %v, and the database has %q", second, contents(t, d))
	}
}

func segmentsIn(t *testing.T, dir string) (all []byte) {
	t.Helper()
	names, _ := filepath.Glob(filepath.Join(dir, "*"+segmentSuffix))
	for _, name := range names {
		content, err := os.ReadFile(name)
		check(t, err)
		all = append(all, content...)
	}
	return all
}

func TestTheRoomAndTheBytesOfDeletedObjectsGo(t *testing.T) {
	dir := t.TempDir()
	d := open(t, dir, Options{NoSync: true, segmentBytes: 100_000})
	var keys []string
	for i := range 1000 {
		keys = append(keys, fmt.Sprintf("%03d", i))
		check(t, d.put(keys[i], "object "+keys[i]+strings.Repeat(".", 1000)))
	}
	whole := len(segmentsIn(t, dir))

	check(t, d.Remove("123"))
	check(t, d.reclaim(t.Context(), time.Now().Add(settleTime)))
	if !bytes.Contains(segmentsIn(t, dir), []byte("object 123")) {
		t.Error("a segment was written again at once, for one object")
	}
	check(t, d.reclaim(t.Context(), time.Now().Add(longestDeath)))
	if bytes.Contains(segmentsIn(t, dir), []byte("object 123")) {
		t.Error("a deleted object's bytes have stayed")
	}

	check(t, d.Remove(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key[2] < '3' })...))
	check(t, d.Close())
	d = open(t, dir, Options{NoSync: true, segmentBytes: 100_000})
	check(t, d.reclaim(t.Context(), time.Now().Add(settleTime)))
	if left := len(segmentsIn(t, dir)); left > whole/3 || len(contents(t, d)) != 300 {
		t.Errorf("%d objects take %d bytes, where 1,000 took %d", len(contents(t, d)), left, whole)
	}

	check(t, d.Remove(keys...))
	for range 2 {
		check(t, d.reclaim(t.Context(), time.Now().Add(settleTime)))
	}
	if left := len(segmentsIn(t, dir)); left > 0 {
		t.Errorf("no objects take %d bytes", left)
	}
	check(t, d.Close())
}

func TestReadsFollowObjectsThatMove(t *testing.T) {
	d := open(t, t.TempDir(), Options{NoSync: true})
	defer d.Close()
	check(t, d.put("kept", "rows"))
	moved := false
	data := make([]byte, 3)
	_, found, err := d.Read("kept", func(Header) ([]byte, int64) {
		if !moved {
			moved = true
			check(t, errors.Join(d.put("gone", "x"), d.Remove("gone"), d.reclaim(context.Background(), muchLater)))
		}
		return data, 1
	})
	if !found || err != nil || string(data) != "ows" || d.has(1) {
		t.Errorf("got %q, %v", data, err)
	}
}

// threeFrames returns a segment with one object in each frame, its tables, its marker, and where each frame ends.
func threeFrames(t testing.TB) (content, tables []byte, marker uint64, ends []int) {
	d := open(t, "/", Options{fs: vfs.NewMem()})
	for _, key := range []string{"a", "b", "a"} {
		check(t, d.put(key, "rows"))
		ends = append(ends, int(d.active.size))
	}
	content, err := io.ReadAll(io.NewSectionReader(d.active.file, 0, d.active.size))
	check(t, errors.Join(err, d.Close()))
	return content, d.tables, d.active.marker, ends
}

func TestASegmentThatIsCutGivesItsWholeFrames(t *testing.T) {
	content, _, marker, ends := threeFrames(t)
	for size := range len(content) + 1 {
		heads, damaged := parseSegment(content[:size], marker, 0)
		if whole, _ := slices.BinarySearch(ends, size+1); len(heads) != whole || damaged != 0 {
			t.Fatalf("%d bytes gave %d frames, and %d bytes of damage", size, len(heads), damaged)
		}
	}
}

// A disk may write the sectors of a frame in any order.
func TestALastFrameCountsOnlyIfEveryByteIsRight(t *testing.T) {
	content, _, marker, ends := threeFrames(t)
	for at := ends[1]; at < ends[2]; at++ {
		torn := slices.Clone(content)
		torn[at] ^= 1
		if heads, damaged := parseSegment(torn, marker, 0); len(heads) != 2 || damaged != 0 {
			t.Fatalf("a wrong byte at %d gave %d frames, and %d bytes of damage", at, len(heads), damaged)
		}
	}
}

func TestDamageIsLoggedAndCostsOnlyItsFrame(t *testing.T) {
	content, _, marker, ends := threeFrames(t)
	for at := ends[0]; at < ends[1]-len("rows"); at++ {
		dir, damaged, log := t.TempDir(), slices.Clone(content), &bytes.Buffer{}
		damaged[at] ^= 1
		check(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf(nameFormat, 1, marker)+segmentSuffix), damaged, 0o600))
		d := open(t, dir, Options{ReadOnly: true, Logger: slog.New(slog.NewTextHandler(log, nil))})
		if got := contents(t, d); len(got) != 1 || got["a"] != "rows" || !strings.Contains(log.String(), "is damaged") {
			t.Fatalf("a flipped bit in byte %d left %q, and logged %q", at, got, log)
		}
		check(t, d.Close())
	}
}

func TestTheSegmentsOfTwoStoresAreNotMixed(t *testing.T) {
	dir := t.TempDir()
	for marker := range 2 {
		check(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf(nameFormat, 1, marker)+segmentSuffix), nil, 0o600))
	}
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), "another store's") {
		t.Error(err)
	}
}

func TestACopyThatIsIncompleteOrLiesOverAnOlderOneIsRefused(t *testing.T) {
	dir, older := t.TempDir(), t.TempDir()
	d := open(t, dir, Options{NoSync: true, segmentBytes: 1})
	check(t, errors.Join(d.put("a", "rows"), d.put("b", "rows"), d.put("c", "rows"), Copy(dir, older), d.Remove("a")))
	check(t, errors.Join(d.reclaim(t.Context(), muchLater), d.Close()))
	for want, spoil := range map[string]func(dir string) error{
		"is missing": func(dir string) error {
			return os.Remove(filepath.Join(dir, filepath.Base(d.pathOf(d.segments[2], segmentSuffix))))
		},
		"is shorter": func(dir string) error {
			return os.Truncate(filepath.Join(dir, filepath.Base(d.pathOf(d.segments[3], segmentSuffix))), 30)
		},
		"census is missing": func(dir string) error { return os.Remove(filepath.Join(dir, censusName)) },
		"is back":           func(dir string) error { return Copy(older, dir) },
	} {
		copied := t.TempDir()
		check(t, errors.Join(os.CopyFS(copied, os.DirFS(dir)), spoil(copied)))
		if _, err := Open(copied, Options{HasCensus: true}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q in it", err, want)
		}
		check(t, os.WriteFile(filepath.Join(copied, censusName), nil, 0o600))
		check(t, open(t, copied, Options{HasCensus: true}).Close())
	}
}

func FuzzSegment(f *testing.F) {
	content, tables, marker, _ := threeFrames(f)
	f.Add(content, marker)
	f.Add(tables, marker)
	f.Fuzz(func(t *testing.T, content []byte, marker uint64) {
		// A fuzzer cannot guess a checksum, so the first frame gets a right one.
		if len(content) >= frameHeaderBytes && int(le.Uint32(content[12:])) <= len(content)-frameHeaderBytes {
			content = slices.Clone(content)
			le.PutUint32(content[20:], head(content[:frameHeaderBytes+le.Uint32(content[12:])]).sum())
		}
		parseTables(content, marker, int64(len(content)))
		heads, _ := parseSegment(content, marker, int64(marker%uint64(len(content)+1)))
		for _, h := range heads {
			h.each(0, func(_ []byte, e entry) {
				if int(e.offset)+int(e.Size) > len(content) {
					t.Error("an object ends after its segment")
				}
			}, func(place) {})
		}
	})
}
