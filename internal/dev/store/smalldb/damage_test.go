package smalldb

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// flipFromTheEnd changes one bit of a database's only segment, and removes the copy of its tables.
func flipFromTheEnd(t *testing.T, d *DB, back int) {
	path := d.pathOf(d.segments[1], segmentSuffix)
	content, err := os.ReadFile(path)
	check(t, err)
	content[len(content)-back] ^= 1
	check(t, errors.Join(os.WriteFile(path, content, 0o600), os.RemoveAll(d.pathOf(d.segments[1], tablesSuffix))))
}

func TestDamageInALastFrameThatWasSyncedUndoesNothingInSilence(t *testing.T) {
	for back := 1; back <= frameHeaderBytes+recordBytes+tombstoneBytes+len("a")+len("new"); back++ {
		dir, log := t.TempDir(), &bytes.Buffer{}
		d := open(t, dir, Options{NoSync: true})
		check(t, errors.Join(d.put("a", "old"), d.put("a", "new"), d.saveCensus(), d.Close()))
		flipFromTheEnd(t, d, back)
		d = open(t, dir, Options{NoSync: true, Logger: slog.New(slog.NewTextHandler(log, nil))})
		h, _ := d.Head("a")
		// A rotten object keeps its checksum, which shows the damage to its reader.
		if inObject := back <= len("new"); inObject && h.MD5 != Describe([]byte("new")).MD5 || !inObject && !strings.Contains(log.String(), "is damaged") {
			t.Fatalf("a flipped bit %d bytes from the end left %v, and logged %q", back, h, log)
		}
		check(t, d.Close())
	}
}

func TestATornFrameIsNotTakenForSyncedAtALaterStart(t *testing.T) {
	dir, log := t.TempDir(), &bytes.Buffer{}
	d := open(t, dir, Options{NoSync: true})
	check(t, errors.Join(d.put("a", "old"), d.saveCensus(), d.put("a", "new"), d.Close()))
	flipFromTheEnd(t, d, 1)
	for range 2 {
		d = open(t, dir, Options{NoSync: true, Logger: slog.New(slog.NewTextHandler(log, nil))})
		if got := contents(t, d); got["a"] != "old" || log.Len() > 0 {
			t.Errorf("the database has %q, and logged %q", got, log)
		}
		check(t, errors.Join(d.saveCensus(), d.Close()))
	}
}

func TestRestartsDoNotKeepADeletedObjectsBytes(t *testing.T) {
	dir := t.TempDir()
	d := open(t, dir, Options{NoSync: true})
	h := Describe([]byte("personal"))
	h.UnixNano -= int64(longestDeath)
	check(t, errors.Join(d.Put("a", h, []byte("personal")), d.put("b", strings.Repeat("x", 10_000)), d.Remove("a"), d.Close()))
	d = open(t, dir, Options{NoSync: true})
	check(t, errors.Join(d.reclaim(t.Context(), time.Now()), d.Close()))
	if bytes.Contains(segmentsIn(t, dir), []byte("personal")) {
		t.Error("the hour has begun again")
	}
}

// A forgetfulDisk fails one sync as Linux does: the bytes can still be read, and no later sync saves them unless they are written again.
type forgetfulDisk struct {
	vfs.FS
	fail           bool
	dirty, dropped []int64 // The offsets of writes to segments.
}

type forgetfulFile struct {
	vfs.File
	*forgetfulDisk
}

func (d *forgetfulDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return forgetfulFile{f, d}, err
}

func (d *forgetfulDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return forgetfulFile{f, d}, err
}

func (f forgetfulFile) Stat() (vfs.FileInfo, error) { return f.File.Stat() }

func (f forgetfulFile) WriteAt(p []byte, at int64) (int, error) {
	f.dirty = append(f.dirty, at)
	return f.File.WriteAt(p, at)
}

func (f forgetfulFile) SyncData() error {
	dirty := f.dirty
	if f.dirty = nil; f.fail {
		f.fail, f.dropped = false, dirty
		return syscall.EIO
	}
	f.dropped = slices.DeleteFunc(f.dropped, func(at int64) bool { return slices.Contains(dirty, at) })
	return nil
}

func TestAStartAfterAFailedSyncServesOnlyWhatTheDiskHas(t *testing.T) {
	disk := &forgetfulDisk{FS: vfs.NewMem()}
	d := open(t, "/", Options{fs: disk})
	check(t, d.put("a", "old"))
	if disk.fail = true; d.put("a", "new") == nil {
		t.Fatal("the sync did not fail")
	}
	check(t, d.Close())
	d = open(t, "/", Options{fs: disk})
	defer d.Close()
	if contents(t, d)["a"] == "new" && len(disk.dropped) > 0 {
		t.Error("an object is served that is only in the cache")
	}
}
