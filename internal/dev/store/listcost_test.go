package store

import (
	"fmt"
	"io/fs"
	"testing"
	"testing/fstest"

	gateway "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// countedFolders counts the names that are read from its folders.
type countedFolders struct {
	fstest.MapFS
	names *int
}

func (f countedFolders) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := f.MapFS.ReadDir(name)
	*f.names += len(entries)
	return entries, err
}

func TestAListingReadsAFolderOnceHoweverManyPagesItHas(t *testing.T) {
	const objects, pageSize = 1000, 100
	folders := countedFolders{fstest.MapFS{}, new(int)}
	for i := range objects {
		folders.MapFS[fmt.Sprintf("a/%04d", i)] = &fstest.MapFile{}
	}
	describe := func(key string, entry fs.DirEntry) (s3response.Object, error) {
		if entry.IsDir() {
			return s3response.Object{}, gateway.ErrSkipObj
		}
		return s3response.Object{Key: &key}, nil
	}
	listed := 0
	for page := (gateway.WalkResults{Truncated: true}); page.Truncated; listed += len(page.Objects) {
		var err error
		if page, err = gateway.Walk(t.Context(), lastingFolders{folders}, "a/", "", page.NextMarker, pageSize, describe, nil); err != nil {
			t.Fatal(err)
		}
	}
	if listed != objects {
		t.Fatalf("listed %d of %d objects", listed, objects)
	}
	var wrong error
	if *folders.names > 2*objects {
		wrong = fmt.Errorf("listing %d objects read %d names", objects, *folders.names)
	}
	known.Bug(t, wrong)
}
