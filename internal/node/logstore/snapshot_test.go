package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func decodeBytes(r io.Reader) (any, error) { return io.ReadAll(r) }

func snapshotsOn(t testing.TB, fs vfs.FS) Snapshots {
	t.Helper()
	s := folderOn(fs).Snapshots(0)
	must(t, makeDir(fs, s.dir))
	return s
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func framed(t testing.TB, content []byte) []byte {
	t.Helper()
	var file bytes.Buffer
	must(t, WriteFramed(&file, snapshotMagic, bytes.NewReader(content)))
	return file.Bytes()
}

func TestSnapshotSurvivesAPowerCutAndACopy(t *testing.T) {
	for _, size := range []int{0, 1, maxBlockBytes - 1, maxBlockBytes, 5*maxBlockBytes + 1} {
		content, donor, receiver := randomBytes(size), vfs.NewCrashableMem(), vfs.NewCrashableMem()
		saved, err := snapshotsOn(t, donor).Save(1, bytes.NewReader(content))
		must(t, err)
		kept, err := snapshotsOn(t, donor.CrashClone(vfs.CrashCloneCfg{})).Load(1, decodeBytes)
		must(t, err)
		var sent bytes.Buffer
		must(t, SendSnapshot(&sent, bytes.NewReader(kept.([]byte))))
		received, stored, err := snapshotsOn(t, receiver).Receive(2, &sent, decodeBytes)
		must(t, err)
		if stored != saved {
			t.Errorf("saved %d bytes and received %d", saved, stored)
		}
		loaded, err := snapshotsOn(t, receiver.CrashClone(vfs.CrashCloneCfg{})).Load(2, decodeBytes)
		must(t, err)
		if !bytes.Equal(received.([]byte), content) || !bytes.Equal(loaded.([]byte), content) {
			t.Errorf("%d bytes came back changed", size)
		}
	}
}

func TestAnyDamageToASnapshotIsCorruption(t *testing.T) {
	whole := framed(t, []byte("a small state"))
	var damaged [][]byte
	for i := range whole {
		damaged = append(damaged, whole[:i])
		for bit := range 8 {
			flipped := slices.Clone(whole)
			flipped[i] ^= 1 << bit
			damaged = append(damaged, flipped)
		}
	}
	long := framed(t, randomBytes(2*maxBlockBytes))
	const block = blockHeadBytes + maxBlockBytes
	damaged = append(damaged, slices.Delete(long, headerBytes, headerBytes+block))

	// A decoder that stops early must not hide damage further on.
	lazy := func(io.Reader) (any, error) { return "state", nil }
	for i, file := range damaged {
		disk := vfs.NewMem()
		s := snapshotsOn(t, disk)
		writeFile(t, disk, s.path(1), file)
		_, loadErr := s.Load(1, lazy)
		_, _, receiveErr := s.Receive(2, bytes.NewReader(file), lazy)
		if !errors.Is(loadErr, ErrCorrupt) || !errors.Is(receiveErr, ErrBadSource) {
			t.Fatalf("damage %d: load %v, receive %v", i, loadErr, receiveErr)
		}
		if names, _ := disk.List(s.dir); len(names) != 1 {
			t.Fatalf("damage %d: a failed copy left %v", i, names)
		}
	}
}

func TestNewerSnapshotIsRefusedAndNotCalledCorrupt(t *testing.T) {
	file := framed(t, nil)
	binary.BigEndian.PutUint32(file[magicBytes:], formatVersion+1)
	binary.BigEndian.PutUint32(file[headerBytes-4:], crc32.Checksum(file[:headerBytes-4], castagnoli))
	if _, err := DecodeSnapshot(bytes.NewReader(file), decodeBytes); !errors.Is(err, ErrNewerFormat) || errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestFullDiskFailsASnapshotAndIsNotBlamedOnTheDonor(t *testing.T) {
	var full atomic.Bool
	full.Store(true)
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync} {
		s := snapshotsOn(t, failing(vfs.NewMem(), &full, kind, partialSuffix))
		_, saveErr := s.Save(1, bytes.NewReader([]byte("state")))
		_, _, receiveErr := s.Receive(2, bytes.NewReader(framed(t, []byte("state"))), decodeBytes)
		if !errors.Is(saveErr, syscall.ENOSPC) || !errors.Is(receiveErr, syscall.ENOSPC) || errors.Is(receiveErr, ErrBadSource) {
			t.Errorf("operation %v: save %v, receive %v", kind, saveErr, receiveErr)
		}
	}
}

func TestBootKeepsOnlyTheNamedSnapshot(t *testing.T) {
	disk := vfs.NewMem()
	s := snapshotsOn(t, disk)
	for _, path := range []string{s.path(1), s.path(2), s.path(2) + partialSuffix, s.dir + "/log"} {
		writeFile(t, disk, path, nil)
	}
	must(t, s.KeepOnly(2))
	names, err := disk.List(s.dir)
	must(t, err)
	if slices.Sort(names); !slices.Equal(names, []string{"0000000000000002.snapshot", "log"}) {
		t.Errorf("kept %v", names)
	}
	if _, err := s.Load(1, decodeBytes); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a missing snapshot gave %v", err)
	}
}

func FuzzFramedFile(f *testing.F) {
	f.Add(framed(f, nil))
	f.Add(framed(f, []byte("state")))
	f.Fuzz(func(t *testing.T, file []byte) {
		content, err := DecodeSnapshot(bytes.NewReader(file), decodeBytes)
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrNewerFormat) {
			t.Errorf("unclassified error %v", err)
		}
		if err == nil && len(content.([]byte)) >= len(file) {
			t.Error("the content is larger than its file")
		}
	})
}

func BenchmarkSnapshot(b *testing.B) {
	content, s := randomBytes(256<<20), Snapshots{fs: vfs.Default, dir: b.TempDir()}
	save := func() error {
		_, err := s.Save(1, bytes.NewReader(content))
		return err
	}
	must(b, save())
	load := func() error {
		_, err := s.Load(1, func(r io.Reader) (any, error) { return io.Copy(io.Discard, r) })
		return err
	}
	for name, step := range map[string]func() error{"save": save, "load": load} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				must(b, step())
			}
		})
	}
}
