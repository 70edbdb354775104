package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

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

// Marker names the last synced write of one replica. It is for one goroutine at a time.
//
// Its file holds the file's own name, the kernel's boot id, the SyncMarker's two numbers and a CRC-32C.
type Marker struct {
	path    string
	binding []byte
	file    *os.File
}

// Marker returns a replica's marker, which need not exist.
func (m *Markers) Marker(cluster, member uint64, shard uint32) *Marker {
	name := fmt.Sprintf("v%d-%016x-%d-%d", formatVersion, cluster, member, shard)
	return &Marker{path: filepath.Join(m.dir, name), binding: append([]byte(name), m.bootID...)}
}

func (m *Marker) encode(value *wire.SyncMarker) []byte {
	b := append(make([]byte, 0, len(m.binding)+20), m.binding...)
	b = binary.BigEndian.AppendUint64(b, value.Boot)
	b = binary.BigEndian.AppendUint64(b, value.Syncs)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// Read returns the marker, or nil if there is no intact one of this kernel's boot.
func (m *Marker) Read() (*wire.SyncMarker, error) {
	data, err := os.ReadFile(m.path)
	if err != nil {
		return nil, unlessMissing(err)
	}
	if numbers, ok := bytes.CutPrefix(data, m.binding); ok && len(numbers) >= 16 {
		value := &wire.SyncMarker{Boot: binary.BigEndian.Uint64(numbers), Syncs: binary.BigEndian.Uint64(numbers[8:])}
		if bytes.Equal(data, m.encode(value)) {
			return value, nil
		}
	}
	return nil, nil
}

// Set replaces the marker, in one system call that a killed process either made or did not.
// A nil value removes it.
func (m *Marker) Set(value *wire.SyncMarker) (err error) {
	if value == nil {
		return errors.Join(m.Close(), unlessMissing(os.Remove(m.path)))
	}
	data := m.encode(value)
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

// Close leaves the marker in place for the next boot.
func (m *Marker) Close() error {
	file := m.file
	if m.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func unlessMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
