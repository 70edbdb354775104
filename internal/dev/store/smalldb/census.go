package smalldb

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A census says which segments there are, so that a start notices a copy of the folder that is incomplete, or was made over
// an older one. Without it, objects would silently be missing, and deleted ones would be back. The file has
//
//	the last segment's number (4 bytes); for each segment its number (4) and least size (4); and the CRC32C of all that (4)
//
// It is written every second, and before a segment is removed. An old one is still true. One that is torn or empty says nothing,
// but the file itself is never absent.
//
// If it lists the segment 0, which does not exist, each size is that of synced frames. The sixth release counted torn ones too.
type census struct {
	last uint32
	// A segment whose least size is 0 may be absent.
	sizes map[uint32]int64
}

const censusName = "census"

func (d *DB) readCensus() (c census, err error) {
	f, err := d.fs.Open(filepath.Join(d.dir, censusName))
	if errors.Is(err, fs.ErrNotExist) && d.HasCensus {
		return c, d.refuseIncomplete(censusName, "is missing")
	} else if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	if err != nil {
		return c, err
	}
	b, err := io.ReadAll(f)
	if err = errors.Join(err, f.Close()); err != nil || len(b) < 8 || len(b)%8 != 0 || crc32.Checksum(b[:len(b)-4], castagnoli) != le.Uint32(b[len(b)-4:]) {
		return c, err
	}
	c = census{le.Uint32(b), map[uint32]int64{}}
	for entry := range slices.Chunk(b[4:len(b)-4], 8) {
		c.sizes[le.Uint32(entry)] = int64(le.Uint32(entry[4:]))
	}
	return c, nil
}

func (c census) syncedOf(segment uint32) int64 {
	if _, exact := c.sizes[0]; !exact {
		return 0
	}
	return c.sizes[segment]
}

func (d *DB) refuseIncomplete(file, what string) error {
	return fmt.Errorf("the file %s %s. Copy the stopped store's folder again, to an empty one. To start with what is here, "+
		"make %s an empty file: objects may then be missing, and deleted ones back", file, what, filepath.Join(d.dir, censusName))
}

// checkCensus follows the loading of the segments.
func (d *DB) checkCensus(c census) error {
	refuse := func(number uint32, what string) error {
		return d.refuseIncomplete(fmt.Sprintf("%08x-*%s", number, segmentSuffix), what)
	}
	for _, number := range slices.Sorted(maps.Keys(c.sizes)) {
		if s := d.segments[number]; s == nil && c.sizes[number] > 0 {
			return refuse(number, "is missing")
		} else if s != nil && s.size < c.sizes[number] {
			return refuse(number, "is shorter than the store left it")
		}
	}
	for _, number := range slices.Sorted(maps.Keys(d.segments)) {
		s := d.segments[number]
		// One with no whole frame may be what a full disk left.
		if _, listed := c.sizes[number]; !listed && number <= c.last && (s.live > 0 || len(s.tombstones) > 0 || !s.firstDeath.IsZero()) {
			return refuse(number, "had been removed, and is back")
		}
	}
	d.lastNumber = max(d.lastNumber, c.last)
	return nil
}

// saveCensus replaces the census, or empties it if there is no room for that. The caller holds d.reclaiming.
func (d *DB) saveCensus() error {
	d.mu.RLock()
	b := le.AppendUint64(le.AppendUint32(nil, d.lastNumber), 0)
	for _, number := range slices.Sorted(maps.Keys(d.segments)) {
		size := d.segments[number].synced
		if d.segments[number].leaving {
			size = 0
		}
		b = le.AppendUint32(le.AppendUint32(b, number), uint32(size))
	}
	d.mu.RUnlock()
	if b = le.AppendUint32(b, crc32.Checksum(b, castagnoli)); bytes.Equal(b, d.savedCensus) {
		return nil
	}
	if d.savedCensus = b; d.writeCensus(slices.Clone(b)) == nil {
		return nil
	}
	d.savedCensus = nil
	if d.writeCensus(nil) == nil {
		return nil
	}
	// There is no room even for an empty file. A census with a wrong checksum says nothing either.
	f, err := d.fs.OpenReadWrite(filepath.Join(d.dir, censusName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if info, failed := f.Stat(); failed != nil || info.Size() > 0 {
		if _, err = f.WriteAt([]byte("spoilt"), 0); err == nil {
			err = d.sync(f)
		}
	}
	return errors.Join(err, f.Close())
}

func (d *DB) writeCensus(content []byte) error {
	path := filepath.Join(d.dir, censusName)
	f, err := d.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(content) > 0 {
		_, err = f.Write(content)
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return d.fs.Rename(path+".new", path)
}
