package home

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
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

// onDisk makes a folder's device the one in the folder "disk/top" of these files. A text that starts with ".." is a link.
func onDisk(t *testing.T, dir string, files map[string]string) {
	var stat unix.Stat_t
	must(t, unix.Stat(dir, &stat))
	devices, disks, before := t.TempDir(), t.TempDir(), blockDevices
	for name, text := range files {
		path := filepath.Join(disks, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		if strings.HasPrefix(text, "..") {
			must(t, os.Symlink(text, path))
		} else {
			must(t, os.WriteFile(path, []byte(text+"\n"), 0o600))
		}
	}
	device := uint64(stat.Dev) //nolint:unconvert,nolintlint // Its type depends on the system.
	must(t, os.Symlink(filepath.Join(disks, "disk/top"), fmt.Sprintf("%s/%d:%d", devices, unix.Major(device), unix.Minor(device))))
	blockDevices = devices
	t.Cleanup(func() { blockDevices = before })
}

// In each kind of disk, VOLUME stands for what differs in a snapshot.
var disks = map[string]map[string]string{
	"a partition":         {"disk/top/partition": "1", "disk/device/serial": "VOLUME"},
	"a shared controller": {"disk/top/device/serial": "nvme_card-pd", "disk/top/wwid": "VOLUME"},
	"a logical volume": {
		"disk/top/dm/uuid": "CRYPT-1", "disk/top/slaves/dm-0": "../../../lvm",
		"lvm/dm/uuid": "LVM-1", "lvm/slaves/sda1": "../../sda/sda1", "sda/sda1/partition": "1", "sda/device/wwid": "VOLUME",
	},
}

func ofVolume(files map[string]string, volume string) map[string]string {
	named := map[string]string{}
	for name, text := range files {
		named[name] = strings.ReplaceAll(text, "VOLUME", volume)
	}
	return named
}

func TestAnImageOnAnotherDiskIsACopy(t *testing.T) {
	for kind, files := range disks {
		dir := t.TempDir()
		onDisk(t, dir, ofVolume(files, "vol1"))
		must(t, Settle(dir))
		for volume, want := range map[string]bool{"vol1": false, "vol2": true} {
			if onDisk(t, dir, ofVolume(files, volume)); IsCopy(dir) != want {
				t.Errorf("%s: the disk %q gives %t", kind, volume, !want)
			}
		}
		if onDisk(t, dir, nil); IsCopy(dir) {
			t.Errorf("%s: a disk whose name is hidden is a copy", kind)
		}
	}
}

func TestAFolderThatKnowsOnlyItsControllerIsNoCopy(t *testing.T) {
	dir := t.TempDir()
	onDisk(t, dir, map[string]string{"disk/top/device/serial": "nvme_card-pd"})
	must(t, Settle(dir))
	if onDisk(t, dir, disks["a shared controller"]); IsCopy(dir) {
		t.Error("a folder that the third release settled is a copy")
	}
}
