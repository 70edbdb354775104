package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// The log's records, with big-endian numbers:
//
//	index uint64, 0  ->  term uint64, data
//	index uint64, 1  ->  format version uint32, DiskState
//
// Each write puts its state right after the last entry, and the last state counts. So keys only rise,
// and Pebble's tables do not overlap. A fixed key would be in every table, and have them all rewritten.
const (
	entryRecord = 0
	stateRecord = 1
	keyBytes    = 9
)

func key(index uint64, record byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, keyBytes), index), record)
}

// Log is one shard's entries and state. One goroutine at a time may write to it.
type Log struct {
	db     *pebble.DB
	faults chan error
	// The index under which the last state is stored. No entry lies past it.
	end uint64
	// After a failed sync nothing is known of the disk, so every later write fails too.
	failed error
}

// OpenLog opens a shard's log, making an empty one if there is none, and returns its state and entries.
func (f *Folder) OpenLog(shard uint32) (*Log, replica.Boot, error) {
	dir := f.fs.PathJoin(f.shardDir(shard), "log")
	if err := makeDir(f.fs, dir); err != nil {
		return nil, replica.Boot{}, err
	}
	names, err := f.fs.List(dir)
	if err != nil {
		return nil, replica.Boot{}, err
	}
	l := &Log{faults: make(chan error, 1)}
	options := pebbleOptions(f.fs, l.faults)
	// If its manifest is lost, Pebble would start afresh and delete the tables as garbage.
	options.ErrorIfNotExists = len(names) > 0
	if l.db, err = pebble.Open(dir, options); err != nil {
		return nil, replica.Boot{}, fmt.Errorf("open %s: %w", dir, classify(err))
	}
	boot, err := l.read()
	if err != nil {
		_ = l.db.Close() // The first error is the cause.
		return nil, replica.Boot{}, fmt.Errorf("read %s: %w", dir, err)
	}
	return l, boot, nil
}

func (l *Log) read() (boot replica.Boot, err error) {
	// An iterator skips dropped entries. Damage among them would stop the node later, when their table is rewritten.
	if err := l.db.CheckLevels(nil); err != nil {
		return boot, classify(err)
	}
	records, err := l.db.NewIter(nil)
	if err != nil {
		return boot, classify(err)
	}
	defer records.Close()
	var state []byte
	for records.First(); records.Valid(); records.Next() {
		k := records.Key()
		value, err := records.ValueAndErr()
		switch {
		case err != nil:
			return boot, classify(err)
		case len(k) == keyBytes && k[8] == entryRecord && len(value) >= 8:
			boot.Entries = append(boot.Entries, &wire.LogEntry{
				Index: binary.BigEndian.Uint64(k),
				Term:  binary.BigEndian.Uint64(value),
				Data:  append([]byte(nil), value[8:]...),
			})
		case len(k) == keyBytes && k[8] == stateRecord && len(value) >= 4:
			if err := checkVersion(binary.BigEndian.Uint32(value)); err != nil {
				return boot, err
			}
			l.end, state = binary.BigEndian.Uint64(k), append(state[:0], value...)
		default:
			return boot, corrupt("record %x is of no known kind", k)
		}
	}
	if err := records.Error(); err != nil {
		return boot, classify(err)
	}
	if state != nil {
		boot.State = &wire.DiskState{}
		if err := boot.State.UnmarshalVT(state[4:]); err != nil {
			return boot, corrupt("decode the state: %w", err)
		}
	}
	return boot, l.checkEntries(boot)
}

func (l *Log) checkEntries(boot replica.Boot) error {
	last := boot.State.GetSnapshot().GetIndex()
	for _, e := range boot.Entries {
		if last++; e.Index != last {
			return corrupt("found entry %d where %d belongs", e.Index, last)
		}
	}
	if len(boot.Entries) > 0 && last != l.end {
		return corrupt("the entries end at %d, but the state was written after %d", last, l.end)
	}
	return nil
}

// Write makes one atomic change and syncs it.
func (l *Log) Write(w *replica.Write) error {
	if l.failed == nil {
		l.failed = l.write(w)
	}
	return l.failed
}

func (l *Log) write(w *replica.Write) error {
	batch := l.db.NewBatch()
	truncateFrom := w.TruncateFrom
	if truncateFrom == 0 && len(w.Entries) > 0 && w.Entries[0].Index <= l.end {
		truncateFrom = w.Entries[0].Index // No entry is there, but a state is, and it would outrank the new one.
	}
	var err error
	if truncateFrom != 0 {
		err = batch.DeleteRange(key(truncateFrom, entryRecord), key(math.MaxUint64, stateRecord), nil)
		l.end = min(l.end, truncateFrom-1)
	}
	if w.DropThrough != 0 {
		err = errors.Join(err, batch.DeleteRange(key(0, entryRecord), key(w.DropThrough, stateRecord), nil))
		l.end = max(l.end, w.DropThrough)
	}
	for _, e := range w.Entries {
		op := batch.SetDeferred(keyBytes, 8+len(e.Data))
		copy(op.Key, key(e.Index, entryRecord))
		binary.BigEndian.PutUint64(op.Value, e.Term)
		copy(op.Value[8:], e.Data)
		err = errors.Join(err, op.Finish())
		l.end = e.Index
	}
	state := make([]byte, 4+w.State.SizeVT())
	binary.BigEndian.PutUint32(state, formatVersion)
	_, encodeErr := w.State.MarshalToSizedBufferVT(state[4:])
	if err = errors.Join(err, encodeErr, batch.Set(key(l.end, stateRecord), state, nil)); err != nil {
		return err
	}
	// Commit would hand a failed sync to the logger's Fatalf. These two return it.
	if err := l.db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	return errors.Join(batch.SyncWait(), batch.Close())
}

// Faults delivers the first failure of the log's background work. Writes may hang after one.
func (l *Log) Faults() <-chan error { return l.faults }

// Close closes the log. No Write may be running.
func (l *Log) Close() error { return l.db.Close() }
