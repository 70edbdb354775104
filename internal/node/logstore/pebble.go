package logstore

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble reuses a write-ahead file once its memtable is flushed. Syncing a reused file writes no
// metadata and is quicker, so memtables are small, and many may wait for a slow flush.
const (
	memTableBytes    = 2 << 20
	waitingMemTables = 32
	tableBytes       = 32 << 20
)

// pebbleOptions suit a log: written in key order, deleted from the front, and read only at boot.
func pebbleOptions(fs vfs.FS, faults chan<- error) *pebble.Options {
	report := func(err error) {
		select {
		case faults <- err:
		default:
		}
	}
	o := &pebble.Options{
		FS:                 orderedMarkers{fs},
		FormatMajorVersion: pebble.FormatWALSyncChunks, // The first that tells damage from a torn tail.
		Logger:             pebbleLogger{},
		EventListener: &pebble.EventListener{
			BackgroundError: report,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { report(info.Details) },
		},
		CacheSize:                   1 << 20,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: waitingMemTables,
		// Stalling writes to keep reads fast would buy nothing.
		L0StopWritesThreshold: 1000,
		// One level holds everything, so a table is moved once and then dropped whole.
		LBaseMaxBytes: 1 << 40,
	}
	for level := range o.Levels {
		o.TargetFileSizes[level] = tableBytes
		// Pebble tries 327,680 single bit flips on a damaged block before it gives up: 14 s for one of 256 KiB.
		o.Levels[level].BlockSize = 16 << 10
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}

// Pebble switches manifests by making the new one, making a marker file that names it and removing the old
// marker, and syncs the folder only then. orderedMarkers keeps a power cut from saving a later step without an earlier.
type orderedMarkers struct{ vfs.FS }

func (fs orderedMarkers) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.syncBeforeMarker(name); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func (fs orderedMarkers) Remove(name string) error {
	if err := fs.syncBeforeMarker(name); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs orderedMarkers) syncBeforeMarker(name string) error {
	if !strings.HasPrefix(fs.PathBase(name), "marker.") {
		return nil
	}
	return syncDir(fs.FS, fs.PathDir(name))
}

// classify sorts a failure to read a Pebble store. Pebble does not mark every kind of damage as
// corruption, so whatever the operating system did not refuse counts as such.
func classify(err error) error {
	var errno syscall.Errno
	switch {
	case errors.As(err, &errno) && errno != syscall.ENOENT:
		return err
	case strings.Contains(err.Error(), "unknown format major version"): // It has no sentinel.
		return fmt.Errorf("%w: %w", err, ErrNewerFormat)
	}
	return corrupt("%w", err)
}

// pebbleLogger is quiet, since what matters reaches the event listener or the caller.
type pebbleLogger struct{}

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return.
func (pebbleLogger) Fatalf(format string, args ...any) {
	panic("the log cannot be written; check that the disk is healthy and has room, then restart: " + fmt.Sprintf(format, args...))
}
