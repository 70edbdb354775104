package home

import (
	"os"
	"path/filepath"
	"testing"
	"time"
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
