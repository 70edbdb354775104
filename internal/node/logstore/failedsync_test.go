package logstore

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A forgetfulDisk treats a failed sync as Linux does. The written bytes can still be read, but no later sync stores them,
// unless they are written again. It models only writes in place, which are those of the log's segments.
type forgetfulDisk struct {
	vfs.FS
	syncsFail bool
	// dirty has the bytes that the next sync will store, and lost those that are only in memory.
	dirty, lost map[place]bool
}

type place struct {
	path   string
	offset int64
}

type forgetfulFile struct {
	vfs.File
	disk *forgetfulDisk
	path string
}

func (d *forgetfulDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return forgetfulFile{file, d, path}, err
}

func (f forgetfulFile) WriteAt(b []byte, offset int64) (int, error) {
	for i := range b {
		f.disk.dirty[place{f.path, offset + int64(i)}] = true
	}
	return f.File.WriteAt(b, offset)
}

func (f forgetfulFile) SyncData() error {
	for at := range f.disk.dirty {
		f.disk.lost[at] = f.disk.syncsFail
	}
	if clear(f.disk.dirty); f.disk.syncsFail {
		return syscall.EIO
	}
	return nil
}

// reboot forgets what was only in memory.
func (d *forgetfulDisk) reboot(t *testing.T) {
	for at, lost := range d.lost {
		if lost {
			file, err := d.FS.OpenReadWrite(at.path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte{0}, at.offset)
			must(t, errors.Join(err, file.Close()))
		}
	}
}

func TestARecordWhoseSyncFailedIsOnTheDiskBeforeARestartReliesOnIt(t *testing.T) {
	for name, restart := range map[string]struct {
		run     func(*Log) error
		entries int
	}{
		"it only answers": {(*Log).SyncFound, 2},
		"it writes":       {func(l *Log) error { return l.Write(appendWrite(0, 3, nil)) }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			disk := &forgetfulDisk{FS: vfs.NewMem(), dirty: map[place]bool{}, lost: map[place]bool{}}
			log := mustOpen(t, folderOn(disk))
			must(t, log.Write(appendWrite(0, 1, nil)))
			disk.syncsFail = true
			if log.Write(appendWrite(0, 2, slices.Repeat([]byte("x"), 2*pageBytes))) == nil {
				t.Fatal("the write was synced")
			}
			must(t, log.Close())
			if mustOpen(t, folderOn(disk)).SyncFound() == nil {
				t.Fatal("a restart went on while the disk still failed")
			}

			disk.syncsFail = false
			log = mustOpen(t, folderOn(disk))
			must(t, errors.Join(restart.run(log), log.Close()))
			disk.reboot(t)
			if got, err := readLog(folderOn(disk)); err != nil || len(got[0].Entries) != restart.entries {
				t.Errorf("after a reboot, the log does not have its %d entries; error %v", restart.entries, err)
			}
		})
	}
}
