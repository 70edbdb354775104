package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/wire"
)

// Markers is a verified place for sync markers: it outlives processes, but not the kernel.
type Markers struct {
	dir    string
	bootID []byte
}

// FindMarkers makes a private folder for markers under parent, or says why there can be none.
func FindMarkers(parent string) (*Markers, error) {
	dir, bootID, err := findMarkerHome(parent)
	if err != nil {
		return nil, err
	}
	return &Markers{dir: dir, bootID: bootID}, nil
}

// Marker names the last synced write of a node's log, and of each replica in it.
//
// Its file holds the file's own name, the kernel's boot id, pairs of big-endian numbers and a CRC-32C. The first
// pair is a LogWriter. Then comes a SyncMarker for each shard, which is zeros if the shard has none.
type Marker struct {
	path    string
	binding []byte
	file    *os.File
	buffer  []byte
	// waiting is the file that names the shards which have not run from the marked writer. See waiting.go.
	waiting, waitingBefore *Marker
}

// ErrMarker marks a failure to set the sync marker, which is not the data disk's fault.
var ErrMarker = errors.New("the sync marker cannot be written; make room in --marker-dir")

// Marker returns the marker of a member's data folder, which need not exist. It is nil if m is.
// A copy of the folder at another path has a marker of its own, so it can neither use nor spoil the original's.
func (m *Markers) Marker(identity *wire.Identity, f *Folder) *Marker {
	if m == nil {
		return nil
	}
	name := fmt.Sprintf("v%d-%016x-%d-%016x", formatVersion, identity.Genesis.GetClusterId(), identity.Id, xxhash.Sum64String(f.realPath()))
	marker := m.named(name)
	marker.waiting, marker.waitingBefore = m.named(name+"-waiting"), m.named(name+"-waiting-before")
	return marker
}

func (m *Markers) named(name string) *Marker {
	return &Marker{path: filepath.Join(m.dir, name), binding: append([]byte(name), m.bootID...)}
}

// readPairs returns the file's pairs, or nil unless it has that many, is intact and is of this kernel's boot.
func (m *Marker) readPairs(count int) ([][2]uint64, error) {
	data, err := os.ReadFile(m.path)
	if err != nil {
		return nil, unlessMissing(err)
	}
	numbers, bound := bytes.CutPrefix(data, m.binding)
	if !bound || len(numbers) != 16*count+4 || crc32.Checksum(data[:len(data)-4], castagnoli) != binary.BigEndian.Uint32(data[len(data)-4:]) {
		return nil, nil
	}
	pairs := make([][2]uint64, count)
	for i := range pairs {
		pairs[i] = [2]uint64{binary.BigEndian.Uint64(numbers[16*i:]), binary.BigEndian.Uint64(numbers[16*i+8:])}
	}
	return pairs, nil
}

// read returns no writer if there is no marker.
func (m *Marker) read(shards uint32) (*wire.LogWriter, []*wire.SyncMarker, error) {
	if m == nil {
		return nil, nil, nil
	}
	pairs, err := m.readPairs(1 + int(shards))
	if pairs == nil {
		return nil, nil, err
	}
	syncs := make([]*wire.SyncMarker, shards)
	for shard, pair := range pairs[1:] {
		if pair[1] != 0 {
			syncs[shard] = &wire.SyncMarker{Boot: pair[0], Syncs: pair[1]}
		}
	}
	return &wire.LogWriter{Id: pairs[0][0], LastRecord: pairs[0][1]}, syncs, nil
}

// set replaces the marker. It is smaller than a page, so a killed process has either made the write or not.
func (m *Marker) set(writer *wire.LogWriter, syncs []*wire.SyncMarker) error {
	b := m.buffer[:0]
	b = append(b, m.binding...)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, writer.Id), writer.LastRecord)
	for _, s := range syncs {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.GetBoot()), s.GetSyncs())
	}
	return m.finish(b)
}

// finish adds the checksum, and writes the file.
func (m *Marker) finish(b []byte) error {
	m.buffer = binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	if err := m.write(m.buffer); err != nil {
		return fmt.Errorf("%w: %w", ErrMarker, err)
	}
	return nil
}

func (m *Marker) write(data []byte) (err error) {
	if m.file == nil {
		// The folder may have been cleaned away since the boot.
		if _, _, err := findMarkerHome(filepath.Dir(filepath.Dir(m.path))); err != nil {
			return err
		}
		if m.file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
		if err := m.file.Truncate(int64(len(data))); err != nil {
			return err
		}
	}
	_, err = m.file.WriteAt(data, 0)
	return err
}

// close leaves the marker in place for the next boot.
func (m *Marker) close() error {
	file := m.file
	if file == nil {
		return nil
	}
	m.file = nil
	return file.Close()
}

func unlessMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
