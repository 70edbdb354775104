package logstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Syncing a file that has grown also commits the file system's journal, which takes two or three times as long. So while
// the log has no file to reuse, it fills the next one with zeros beforehand, off the path of its writes.

const (
	// Larger writes would make the page cache hold the file in large pages, and write each back whole at every sync.
	fillWriteBytes = pageBytes
	// A sync of the log never queues behind more than this.
	fillSyncBytes = 1 << 20
	// A log that has written less than this part of a segment is too quiet to need the next one yet.
	busyShare = 16
)

// Prepare makes a spare file, if the log will soon need one. It does not hold up writes. One call may run at a time, and none during Close.
func (l *Log) Prepare() error {
	l.mu.Lock()
	needed := l.head != nil && len(l.spares) == 0 && l.lastSegment().Bytes >= l.cfg.SegmentBytes/busyShare
	if needed {
		l.lastFile++
	}
	file := l.lastFile
	l.mu.Unlock()
	if !needed {
		return nil
	}
	if err := fillWithZeros(l.fs, l.segmentPath(file), l.cfg.SegmentBytes); err != nil {
		return errors.Join(err, unlessMissing(l.fs.Remove(l.segmentPath(file))))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, file)
	return nil
}

func fillWithZeros(fs vfs.FS, path string, size uint64) error {
	if patient, is := fs.(patientFS); is {
		fs = patient.FS // A spare would take the room that the log waits for.
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, fillWriteBytes)
	for done := uint64(fillWriteBytes); err == nil && done <= size; done += fillWriteBytes {
		clear(zeros) // A vfs.File may change what it is given to write.
		if _, err = file.Write(zeros); err == nil && (done%fillSyncBytes == 0 || done+fillWriteBytes > size) {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}
