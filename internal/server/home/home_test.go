package home

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestACopyCountsAsOneUntilItIsSettled(t *testing.T) {
	original, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	if IsCopy(original) || IsCopy(moved) {
		t.Error("an empty folder is a copy")
	}
	must(t, Settle(original))
	time.Sleep(50 * time.Millisecond) // The file system's clock moves in ticks.
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(original)))
	must(t, os.Rename(original, moved))
	if IsCopy(moved) || !IsCopy(copied) {
		t.Fatalf("the original gives %t, and the copy %t", IsCopy(moved), IsCopy(copied))
	}
	if must(t, Remember(copied)); !IsCopy(copied) {
		t.Error("the copy is forgotten")
	}
	if must(t, Settle(copied)); IsCopy(copied) {
		t.Error("the copy did not settle")
	}
}

func TestACopyOfAnEarlierReleasesFolderIsKnownByItsTimes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "member")
	must(t, os.WriteFile(path, nil, 0o600))
	if IsCopy(filepath.Dir(path)) {
		t.Error("the original is a copy")
	}
	must(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	if _, made := describe(path); IsCopy(filepath.Dir(path)) == made.IsZero() {
		t.Errorf("a file that was made at %v gives the wrong answer", made)
	}
}

func TestACopyThatKeepsNoTimesIsKnownByThat(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	for name, after := range map[string]time.Duration{"LOCK": 0, "member": 0, "log": time.Hour} {
		must(t, os.WriteFile(filepath.Join(original, name), []byte(name), 0o600))
		must(t, os.Chtimes(filepath.Join(original, name), time.Time{}, time.Now().Add(after)))
	}
	must(t, os.CopyFS(copied, os.DirFS(original)))
	// However busy this machine is, the copy took a moment for each file.
	start := time.Now()
	for i, name := range []string{"log", "LOCK", "member"} {
		must(t, os.Chtimes(filepath.Join(copied, name), time.Time{}, start.Add(time.Duration(i)*900*time.Millisecond)))
	}
	if IsCopy(original) || !IsCopy(copied) {
		t.Errorf("the original gives %t, and the copy %t", IsCopy(original), IsCopy(copied))
	}
}

// onDisk makes a folder's device a partition of a disk that has this serial number.
func onDisk(t *testing.T, dir, serial string) {
	var stat unix.Stat_t
	must(t, unix.Stat(dir, &stat))
	devices, disk, before := t.TempDir(), t.TempDir(), blockDevices
	must(t, os.CopyFS(disk, fstest.MapFS{"p1/partition": {}, "device/serial": {Data: []byte(serial + "\n")}}))
	device := uint64(stat.Dev) //nolint:unconvert,nolintlint // Its type depends on the system.
	must(t, os.Symlink(filepath.Join(disk, "p1"), fmt.Sprintf("%s/%d:%d", devices, unix.Major(device), unix.Minor(device))))
	blockDevices = devices
	t.Cleanup(func() { blockDevices = before })
}

func TestAnImageOnAnotherDiskIsACopy(t *testing.T) {
	dir := t.TempDir()
	onDisk(t, dir, "vol1")
	must(t, Settle(dir))
	for serial, want := range map[string]bool{"vol1": false, "": false, "vol2": true} {
		if onDisk(t, dir, serial); IsCopy(dir) != want {
			t.Errorf("the disk %q gives %t", serial, !want)
		}
	}
}
