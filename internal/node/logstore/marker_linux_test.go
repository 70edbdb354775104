package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

func testMarkers(t testing.TB) *Markers {
	t.Helper()
	parent, err := os.MkdirTemp("/dev/shm", "tamp-test") //nolint:usetesting // It must be memory-backed.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { must(t, os.RemoveAll(parent)) })
	markers, err := FindMarkers(parent)
	if err != nil {
		t.Skip(err)
	}
	return markers
}

func TestMarkerCountsOnlyForItsOwnReplicaAndKernelBoot(t *testing.T) {
	markers := testMarkers(t)
	expect := func(what string, m *Marker, syncs uint64) {
		t.Helper()
		if got, err := m.Read(); err != nil || got.GetSyncs() != syncs {
			t.Errorf("%s: read %v, %v; want sync %d", what, got, err, syncs)
		}
	}
	marker := markers.Marker(7, 1, 0)
	expect("before any write", marker, 0)
	must(t, errors.Join(marker.Set(&wire.SyncMarker{Boot: 3, Syncs: 1}), marker.Set(&wire.SyncMarker{Boot: 3, Syncs: 2}), marker.Close()))
	expect("after a restart", markers.Marker(7, 1, 0), 2)
	expect("after a reboot", (&Markers{dir: markers.dir, bootID: []byte("another")}).Marker(7, 1, 0), 0)
	for _, other := range []*Marker{markers.Marker(8, 1, 0), markers.Marker(7, 2, 0), markers.Marker(7, 1, 1)} {
		must(t, os.Link(marker.path, other.path))
		expect("copied to "+other.path, other, 0)
	}
	must(t, marker.Set(nil))
	expect("after removal", marker, 0)
	must(t, os.RemoveAll(markers.dir))
	must(t, errors.Join(marker.Set(&wire.SyncMarker{Boot: 3, Syncs: 5}), marker.Close()))
	expect("after its folder was cleaned away", marker, 5)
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
	marker := testMarkers(f).Marker(7, 1, 0)
	whole := marker.encode(&wire.SyncMarker{Boot: 3, Syncs: 2})
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Add(marker.binding)
	f.Fuzz(func(t *testing.T, data []byte) {
		must(t, os.WriteFile(marker.path, data, 0o600))
		if got, err := marker.Read(); err != nil || got != nil && string(marker.encode(got)) != string(data) {
			t.Errorf("read %v, %v", got, err)
		}
	})
}

func BenchmarkMarker(b *testing.B) {
	marker := testMarkers(b).Marker(7, 1, 0)
	defer marker.Close()
	for b.Loop() {
		if err := marker.Set(&wire.SyncMarker{Boot: 3, Syncs: 2}); err != nil {
			b.Fatal(err)
		}
	}
}
