package local

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// removalsAtOnce is high because each may wait for the disk, as when ext4 discards the freed blocks.
const removalsAtOnce = 64

// removeAll is os.RemoveAll for a folder that may hold a store's hundreds of thousands of files.
func removeAll(dir string) error {
	var removals errgroup.Group
	removals.SetLimit(removalsAtOnce)
	// Whatever fails here, RemoveAll meets again and reports.
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			removals.Go(func() error { return os.Remove(path) })
		}
		return nil
	})
	_ = removals.Wait()
	return os.RemoveAll(dir)
}
