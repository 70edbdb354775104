//go:build !linux

package store

import (
	"errors"
	"os"
	"time"
)

// Only Linux has files with no name, and a sync of one file system. Elsewhere the front passes every request on.

type plainFile struct {
	size     int64
	modified time.Time
	etag     string
}

func openPlain(string) (*plainFile, error)          { return nil, errors.ErrUnsupported }
func stage(string, smallObject) (*plainFile, error) { return nil, errors.ErrUnsupported }
func (*plainFile) readAt([]byte, int64) error       { return errors.ErrUnsupported }
func (*plainFile) link(string) error                { return errors.ErrUnsupported }
func (*plainFile) close()                           {}
func syncFileSystem(uintptr) error                  { return errors.ErrUnsupported }
func growFile(string, int64) error                  { return errors.ErrUnsupported }
func dropFromCache(*os.File)                        {}
func spreadChildren(string)                         {}
