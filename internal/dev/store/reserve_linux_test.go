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
