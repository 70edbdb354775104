package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAReplayOnAFullDiskUsesTheJournalsReserve(t *testing.T) {
	j, err := openJournal(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	reserve := filepath.Join(j.folder.Name(), reserveName)
	if _, err := os.Stat(reserve); err != nil {
		t.Fatal(err)
	}
	err = withRoom(j.folder, func() error {
		if _, err := os.Stat(reserve); err == nil {
			return syscall.ENOSPC
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAJournalWithNoReserveVouchesForNothing(t *testing.T) {
	folder := t.TempDir()
	if err := os.Mkdir(filepath.Join(folder, reserveName), 0o700); err != nil {
		t.Fatal(err)
	}
	j, err := openJournal(folder)
	if err != nil {
		t.Fatal(err)
	}
	if err := j.put("bucket/a", nil, func() error { return nil }); !errors.Is(err, errUnusual) {
		t.Errorf("the put gave %v", err)
	}
}

func TestTheReserveHasRoomForAllThatTheJournalVouchesFor(t *testing.T) {
	j, err := openJournal(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	reserved := func() int64 {
		var stat syscall.Stat_t
		_ = syscall.Stat(filepath.Join(j.folder.Name(), reserveName), &stat)
		return stat.Blocks * 512
	}
	var vouched int64
	for data := make([]byte, 200<<10); vouched < 3*reserveBytes && j.put("bucket/a", data, func() error { return nil }) == nil; {
		vouched += int64(len(data))
	}
	if vouched == 0 || reserved() < vouched {
		t.Errorf("it has %d bytes for objects of %d", reserved(), vouched)
	}
	j.segments = []*segment{newSegment(2)} // A real checkpoint would sync the whole file system.
	if j.fitReserve(); reserved() >= 2*reserveBytes {
		t.Errorf("it keeps %d bytes for an empty journal", reserved())
	}
}
