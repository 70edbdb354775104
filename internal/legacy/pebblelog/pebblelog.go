// Package pebblelog reads the logs of level 0, which were Pebble stores.
package pebblelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// At level 0 each shard had a Pebble store as its log, with these records. Numbers are big-endian.
//
//	index uint64, 0  ->  term uint64, data
//	index uint64, 1  ->  format version uint32, DiskState
//
// Each write put its state right after the last entry, and the last state counts.
const (
	entryRecord = 0
	stateRecord = 1
	keyBytes    = 9
)

// ErrDamaged marks a fault of what is stored, and not of the way to it.
var ErrDamaged = errors.New("its old log is damaged")

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// Read changes nothing, so that the release which wrote the log can still open it.
func Read(fs vfs.FS, dir string) (replica.Boot, error) {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return replica.Boot{}, nil
	}
	if len(names) == 0 {
		return replica.Boot{}, err
	}
	if err := checkNewestWAL(fs, dir, names); err != nil {
		return replica.Boot{}, err
	}
	db, err := pebble.Open(dir, &pebble.Options{
		FS: fs, ReadOnly: true, Logger: QuietLogger{},
		// By default damage ends the process. Here the read that meets it fails.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return replica.Boot{}, fmt.Errorf("open %s: %w", dir, classify(err))
	}
	defer db.Close()
	boot, err := readRecords(db)
	if err != nil {
		return replica.Boot{}, fmt.Errorf("read %s: %w", dir, err)
	}
	return boot, nil
}

func readRecords(db *pebble.DB) (boot replica.Boot, err error) {
	records, err := db.NewIter(nil)
	if err != nil {
		return boot, classify(err)
	}
	defer records.Close()
	var stateAfter uint64
	for records.First(); records.Valid(); records.Next() {
		key := records.Key()
		value, err := records.ValueAndErr()
		switch {
		case err != nil:
			return boot, classify(err)
		case len(key) == keyBytes && key[8] == entryRecord && len(value) >= 8:
			boot.Entries = append(boot.Entries, &wire.LogEntry{
				Index: binary.BigEndian.Uint64(key),
				Term:  binary.BigEndian.Uint64(value),
				Data:  append([]byte(nil), value[8:]...),
			})
		case len(key) == keyBytes && key[8] == stateRecord && len(value) >= 4:
			stateAfter, boot.State = binary.BigEndian.Uint64(key), &wire.DiskState{}
			if err := boot.State.UnmarshalVT(value[4:]); err != nil {
				return boot, corrupt("decode the state: %w", err)
			}
		default:
			return boot, corrupt("record %x is of no known kind", key)
		}
	}
	if err := records.Error(); err != nil {
		return boot, classify(err)
	}
	last := boot.State.GetSnapshot().GetIndex()
	for _, e := range boot.Entries {
		last++
		if e.Index != last {
			return boot, corrupt("found entry %d where %d belongs", e.Index, last)
		}
	}
	if len(boot.Entries) > 0 && last != stateAfter || last < boot.State.GetCommit() {
		return boot, corrupt("the entries end at %d, but the state was written after %d", last, stateAfter)
	}
	return boot, nil
}

// classify sorts a failure to read a Pebble store. Pebble does not mark every kind of damage as
// corruption, so whatever the operating system did not refuse counts as such.
func classify(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return corrupt("%w", err)
}

// QuietLogger drops Pebble's messages, since what matters reaches the caller as an error.
type QuietLogger struct{}

func (QuietLogger) Infof(string, ...any)  {}
func (QuietLogger) Errorf(string, ...any) {}

// Fatalf must not return.
func (QuietLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
