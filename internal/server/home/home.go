// Package home tells a data folder from a copy of it. The folder has a file that describes itself: when the file system
// made it, or else its inode, and which disks it is on. No tool that copies files keeps the first, and a volume that is
// made from an image is another disk.
package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const fileName = "home"

// IsCopy reports whether a folder has been copied since it was last settled. Call it before anything in the folder is written.
func IsCopy(dir string) bool {
	path := filepath.Join(dir, fileName)
	said, err := os.ReadFile(path)
	if err != nil {
		return timesShowCopy(dir)
	}
	lines := strings.Split(string(said), "\n")
	birthNow, _ := describe(path)
	// A container may hide the disk's name in one start and show it in another.
	_, names := disksOf(path)
	gone := func(disk string) bool { return disk != "" && !slices.Contains(names, disk) }
	return lines[0] != birthNow || len(names) > 0 && slices.ContainsFunc(lines[1:], gone)
}

// timesShowCopy judges a folder of an earlier release, which left no such file. If a copy keeps the files' times, they
// were changed before they were made. If it does not, they were all written in one go, whereas a node writes its log
// long after its first files.
func timesShowCopy(dir string) (copied bool) {
	var files []fs.FileInfo
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				_, made := describe(path)
				files, copied = append(files, info), copied || made.Sub(info.ModTime()) > time.Second
			}
		}
		return nil
	})
	return copied || writtenInOneGo(files)
}

// writtenInOneGo reports whether each file was finished as soon after the one before as a slow copy would finish it.
func writtenInOneGo(files []fs.FileInfo) bool {
	const perFile, perByte = time.Second, time.Microsecond
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for i := 1; i < len(files); i++ {
		if files[i].ModTime().Sub(files[i-1].ModTime()) > perFile+time.Duration(files[i].Size())*perByte {
			return false
		}
	}
	return len(files) > 1
}

// Remember makes a copy count as one in later starts too, until it is settled.
func Remember(dir string) error { return write(dir, func(string) string { return "a copy" }) }

// Settle makes a folder count as an original.
func Settle(dir string) error {
	return write(dir, func(path string) string {
		birth, _ := describe(path)
		disks, _ := disksOf(path)
		return birth + "\n" + strings.Join(disks, "\n")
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
	if err := os.Rename(file.Name(), filepath.Join(dir, fileName)); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func inodeOf(path string) string {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // The file was just read or written.
	return fmt.Sprint("inode ", stat.Ino)
}
