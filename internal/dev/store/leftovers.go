package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
)

// removeLeftovers removes what a crash left of writes that were never acknowledged, and that no listing would show:
// the new copy of an object that was being overwritten or moved to a file, and parts that belong to no upload. It also removes empty folders.
func removeLeftovers() error {
	own, err := filepath.Glob(filepath.Join("*", posix.MetaTmpDir))
	for _, folder := range own {
		bucket := filepath.Dir(folder)
		err = errors.Join(err, tidyObjects(bucket), removeStrayParts(bucket))
		entries, _ := os.ReadDir(folder)
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), stagedPrefix) {
				err = errors.Join(err, os.RemoveAll(filepath.Join(folder, entry.Name())))
			}
		}
	}
	return err
}

func tidyObjects(bucket string) error {
	var folders []string
	// With the slash, the walk also enters a bucket that is a link to a folder.
	err := filepath.WalkDir(bucket+"/", func(path string, entry fs.DirEntry, err error) error {
		key := strings.TrimPrefix(path, bucket+"/")
		switch {
		case err != nil:
			return nil //nolint:nilerr // A folder that cannot be read, such as lost+found, is no reason to serve nothing.
		case !entry.IsDir() && isOverwriting(entry.Name()):
			return unlink(path)
		case entry.IsDir() && key != "" && key != "lost+found" && !isOwnPath(key):
			folders = append(folders, path)
		}
		return nil
	})
	for _, folder := range slices.Backward(folders) {
		_ = syscall.Rmdir(folder) // It fails unless the folder is empty.
	}
	return err
}

func removeStrayParts(bucket string) error {
	keys, _ := os.ReadDir(filepath.Join(bucket, posix.MetaTmpMultipartDir)) // It is absent before the first upload.
	var failed error
	for _, key := range keys {
		folder := filepath.Join(posix.MetaTmpMultipartDir, key.Name())
		if _, err := (meta.XattrMeta{}).RetrieveAttribute(nil, bucket, folder, keyAttribute); errors.Is(err, meta.ErrNoSuchKey) {
			failed = errors.Join(failed, os.RemoveAll(filepath.Join(bucket, folder)))
		}
	}
	return failed
}
