// Package home tells a data folder from a copy of it. The folder has a file that describes itself: when the file system
// made it, or else its inode. No tool that copies files keeps those.
package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const fileName = "home"

// IsCopy reports whether a folder has been copied since it was last settled. Call it before anything in the folder is written.
func IsCopy(dir string) bool {
	path := filepath.Join(dir, fileName)
	if said, err := os.ReadFile(path); err == nil {
		now, _ := describe(path)
		return string(said) != now
	}
	// An earlier release left no such file. But if a copy keeps the files' times, they were changed before they were made.
	copied := false
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			info, err := entry.Info()
			_, made := describe(path)
			copied = copied || err == nil && made.Sub(info.ModTime()) > time.Second
		}
		return nil
	})
	return copied
}

// Remember makes a copy count as one in later starts too, until it is settled.
func Remember(dir string) error { return write(dir, func(string) string { return "a copy" }) }

// Settle makes a folder count as an original.
func Settle(dir string) error {
	return write(dir, func(path string) string {
		text, _ := describe(path)
		return text
	})
}

func write(dir string, textOf func(path string) string) error {
	file, err := os.OpenFile(filepath.Join(dir, fileName+".new"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(textOf(file.Name()))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(dir, fileName))
}

func inodeOf(path string) string {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // The file was just read or written.
	return fmt.Sprint("inode ", stat.Ino)
}
