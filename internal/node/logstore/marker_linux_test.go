package logstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

func testMarkers(t testing.TB) *Markers {
	t.Helper()
	parent, err := os.MkdirTemp("/dev/shm", "tamp-test") //nolint:usetesting // It must be memory-backed.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { must(t, os.RemoveAll(parent)) })
	markers, err := FindMarkers(parent)
	if err != nil {
		t.Fatal(err)
	}
	return markers
}

// runWith makes some writes to a log, and returns what the marker said of shard 0 at the start.
func runWith(t *testing.T, f *Folder, marker *Marker, writes int) (intact bool, origin wire.Origin) {
	t.Helper()
	log, boots, err := f.OpenLog(LogConfig{Shards: testShards, Marker: marker})
	must(t, err)
	boot := boots[0]
	for i := range writes {
		must(t, log.Write(appendWrite(0, uint64(len(boot.Entries)+i+1), nil)))
	}
	must(t, log.Close())
	return recovery.Intact(boot.State, boot.Marker), recovery.Origin(boot.State, boot.Marker)
}

func TestMarkerCountsOnlyForItsOwnFolderAndKernelBoot(t *testing.T) {
	markers, f := testMarkers(t), folderOn(vfs.NewMem())
	own := markers.Marker(identityOf(7, 1), f)
	runWith(t, f, own, 2)
	if intact, _ := runWith(t, f, markers.Marker(identityOf(7, 1), f), 0); !intact {
		t.Error("the marker did not outlast a restart")
	}
	for name, other := range map[string]*Marker{
		"another cluster": markers.Marker(identityOf(8, 1), f),
		"another member":  markers.Marker(identityOf(7, 2), f),
		"a copy":          markers.Marker(identityOf(7, 1), &Folder{dir: "/copy"}),
		"a reboot":        (&Markers{dir: markers.dir, bootID: []byte("another")}).Marker(identityOf(7, 1), f),
	} {
		if other.path != own.path {
			must(t, os.Link(own.path, other.path))
		}
		if intact, _ := runWith(t, f, other, 0); intact {
			t.Errorf("the marker counts for %s", name)
		}
	}
	must(t, os.RemoveAll(markers.dir))
	runWith(t, f, own, 1)
	if intact, _ := runWith(t, f, own, 0); !intact {
		t.Error("there is no marker after its folder was cleaned away")
	}
}

func TestADiskThatWasOnAnotherMachineIsNoOldCopy(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f := folderOn(disk)
	here, there := testMarkers(t).Marker(identityOf(7, 1), f), testMarkers(t).Marker(identityOf(7, 1), f)
	runWith(t, f, here, 2)
	old := folderOn(disk.CrashClone(vfs.CrashCloneCfg{}))
	runWith(t, f, here, 2)
	runWith(t, f, there, 2)
	if intact, origin := runWith(t, f, here, 0); intact || origin == wire.Origin_ORIGIN_OLD {
		t.Errorf("back again, the disk is intact: %v, and of %v", intact, origin)
	}
	runWith(t, old, there, 10)
	if _, origin := runWith(t, old, here, 0); origin != wire.Origin_ORIGIN_OLD {
		t.Errorf("an old copy that has run elsewhere is of %v", origin)
	}
}

func TestMigrationCarriesTheOldMarkersOverOnce(t *testing.T) {
	markers, disk, identity := testMarkers(t), vfs.NewCrashableMem(), identityOf(7, 1)
	w := appendWrite(0, 1, nil)
	writeOldFolder(t, disk, identity, []replica.Boot{{State: w.State, Entries: w.Entries}})
	backup := folderOn(disk.CrashClone(vfs.CrashCloneCfg{}))
	const name = "v1-0000000000000007-1-0"
	data := append(append([]byte(name), markers.bootID...), 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1)
	must(t, os.WriteFile(filepath.Join(markers.dir, name), binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), 0o600))
	for i, f := range []*Folder{folderOn(disk), backup} {
		_, err := f.Migrate(identity, markers)
		must(t, err)
		if intact, _ := runWith(t, f, markers.Marker(identity, f), 2); intact != (i == 0) {
			t.Errorf("folder %d is intact: %v", i, intact)
		}
	}
}

func TestMarkersNeedPrivateMemoryBackedStorage(t *testing.T) {
	if _, err := FindMarkers("/proc"); err == nil {
		t.Error("accepted a file system that is not tmpfs")
	}
	dir := testMarkers(t).dir
	must(t, os.Chmod(dir, 0o777))
	if _, err := FindMarkers(filepath.Dir(dir)); err == nil {
		t.Error("accepted a folder that others can write to")
	}
	must(t, errors.Join(os.Remove(dir), os.Symlink(t.TempDir(), dir)))
	if _, err := FindMarkers(filepath.Dir(dir)); err == nil {
		t.Error("accepted a link to other storage")
	}
}

func FuzzMarker(f *testing.F) {
	marker := testMarkers(f).named("marker")
	must(f, errors.Join(marker.set(&wire.LogWriter{Id: 1}, []*wire.SyncMarker{{Boot: 3, Syncs: 2}}), marker.close()))
	whole := marker.buffer
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Add(marker.binding)
	f.Fuzz(func(t *testing.T, data []byte) {
		must(t, os.WriteFile(marker.path, data, 0o600))
		if writer, _, err := marker.read(1); err != nil || writer != nil && len(data) != len(whole) {
			t.Errorf("read %v, %v", writer, err)
		}
	})
}

func BenchmarkMarker(b *testing.B) {
	marker, syncs := testMarkers(b).named("marker"), make([]*wire.SyncMarker, 24)
	for b.Loop() {
		must(b, marker.set(&wire.LogWriter{}, syncs))
	}
	must(b, marker.close())
}
