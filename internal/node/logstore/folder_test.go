package logstore

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestOneNodeAtATimeHoldsAFolder(t *testing.T) {
	dir := t.TempDir()
	first, err := Open(vfs.Default, dir)
	must(t, err)
	if _, err := Open(vfs.Default, dir); err == nil {
		t.Error("the folder was locked twice")
	}
	must(t, first.Close())
	second, err := Open(vfs.Default, dir)
	must(t, err)
	must(t, second.Close())
}

func birth(t *testing.T, f *Folder) error {
	log := mustOpen(t, f)
	return errors.Join(log.Write(Write{0, replica.Birth()}), log.Close())
}

func TestInitCutShortLeavesAnEmptyFolder(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f, err := Open(disk, "/data")
	must(t, err)
	var cut *vfs.MemFS
	must(t, f.Adopt(&wire.Identity{Id: 2}, func() error {
		err := birth(t, f)
		cut = disk.CrashClone(vfs.CrashCloneCfg{})
		return err
	}))
	if identity, err := folderOn(cut).Identity(); identity != nil || err != nil {
		t.Errorf("during init: %v, %v", identity, err)
	}
	if identity, err := folderOn(disk.CrashClone(vfs.CrashCloneCfg{})).Identity(); identity.GetId() != 2 {
		t.Errorf("after init: %v, %v", identity, err)
	}
}

func TestLostOrDamagedMemberFileIsCorruption(t *testing.T) {
	disk := vfs.NewMem()
	f, err := Open(disk, "/data")
	must(t, err)
	must(t, f.Adopt(&wire.Identity{Id: 2}, func() error { return birth(t, f) }))
	writeFile(t, disk, "/data/member", []byte("rubbish"))
	if _, err := f.Identity(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a damaged file gave %v", err)
	}
	must(t, disk.Remove("/data/member"))
	if _, err := f.Identity(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a lost file gave %v", err)
	}

	// Nothing says whose the old shards were, so the next member must not inherit them.
	if err := f.Adopt(&wire.Identity{Id: 3}, func() error { return io.ErrClosedPipe }); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("a failed preparation gave %v", err)
	}
	must(t, f.Adopt(&wire.Identity{Id: 3}, func() error { return nil }))
	if boots, err := readLog(f); err != nil || boots[0].State != nil {
		t.Errorf("inherited %v, %v", boots, err)
	}
	_, err = disk.Stat("/data/log.corrupt/index")
	must(t, err)
}

func TestAFolderOfAHigherLevelIsRefusedAndNotCalledCorrupt(t *testing.T) {
	disk := vfs.NewMem()
	writeMember(t, disk, &wire.Identity{Id: 1, Level: wire.Level + 1})
	if _, err := folderOn(disk).Identity(); !errors.Is(err, ErrNewerFormat) || errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
