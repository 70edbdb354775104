package smalldb

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const defaultSegmentBytes = 32 << 20

// Open opens the database in a folder, which must exist. It needs no room on the disk.
func Open(dir string, o Options) (*DB, error) {
	o.Logger, o.segmentBytes = cmp.Or(o.Logger, slog.Default()), cmp.Or(o.segmentBytes, defaultSegmentBytes)
	if o.fs == nil {
		o.fs = vfs.Default
	}
	d := &DB{Options: o, dir: dir, segments: map[uint32]*segment{}}
	if err := d.load(); err != nil {
		for _, s := range d.segments {
			_ = s.file.Close()
		}
		return nil, err
	}
	if !d.ReadOnly {
		d.reserve = openReserve(o.fs, filepath.Join(dir, "reserve"), o.Logger)
		d.earned.Store(firstEarnings)
		if !d.HasRoom() {
			d.resumeLastSegment()
		}
		d.startWriter()
	}
	return d, nil
}

// resumeLastSegment goes on writing to a segment that came from the reserve. On a full disk each start would otherwise
// take another piece, and the unused room of the last would go to whichever program fills the disk.
// If the segment ends in part of a frame, or has no room set aside, it stays sealed.
func (d *DB) resumeLastSegment() {
	s := d.segments[d.lastNumber]
	if s == nil || s.size >= pieceBytes || runtime.GOOS != "linux" {
		return
	}
	heads, _, err := d.headsOf(s)
	tables := slices.Concat(heads...)
	if _, whole := parseTables(tables, s.marker, s.size); err != nil || !whole {
		return
	}
	f, err := d.fs.OpenReadWrite(d.pathOf(s, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	// After the sync, no power cut can bring back a part of a frame that was cut off.
	if f.Preallocate(0, pieceBytes) != nil || d.sync(f) != nil {
		_ = f.Close()
		return
	}
	_ = s.file.Close()
	s.file, s.sealed, s.wasPiece = f, false, true
	d.active, d.tables = s, tables
}

// Copy copies the segments of a database that is not changing to a new folder. It syncs nothing.
func Copy(from, to string) error {
	names, err := vfs.Default.List(from)
	if err == nil {
		err = vfs.Default.MkdirAll(to, 0o750)
	}
	if _, absent := os.Stat(filepath.Join(to, censusName)); err == nil && absent != nil {
		err = os.WriteFile(filepath.Join(to, censusName), nil, 0o600)
	}
	for _, name := range names {
		if err != nil || !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		var content []byte
		if content, err = os.ReadFile(filepath.Join(from, name)); err == nil {
			err = os.WriteFile(filepath.Join(to, name), content, 0o600)
		}
	}
	return err
}

// HasSegments reports whether a folder has any.
func HasSegments(dir string) bool {
	names, _ := vfs.Default.List(dir)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) })
}

func (d *DB) pathOf(s *segment, suffix string) string {
	return filepath.Join(d.dir, fmt.Sprintf(nameFormat, s.number, s.marker)+suffix)
}

// load reads the segments from the newest to the oldest, and so meets each tombstone before its record.
func (d *DB) load() error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	c, err := d.readCensus()
	if err != nil {
		return err
	}
	dead := map[place]bool{}
	for _, name := range slices.Backward(names) {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		s := &segment{tombstones: map[uint32]int64{}, sealed: true}
		_, err := fmt.Sscanf(name, nameFormat, &s.number, &s.marker)
		if path := filepath.Join(d.dir, name); err != nil || path != d.pathOf(s, segmentSuffix) || d.segments[s.number] != nil {
			return fmt.Errorf("%s is no segment of this store; a folder must not be copied over another store's", path)
		}
		s.synced = c.syncedOf(s.number)
		if err := d.loadSegment(s, dead); err != nil {
			return fmt.Errorf("reading %s: %w", d.pathOf(s, segmentSuffix), err)
		}
		d.lastNumber = max(d.lastNumber, s.number)
	}
	d.objects.Store(int64(d.index.Len()))
	if err := d.checkCensus(c); err != nil || d.ReadOnly {
		return err
	}
	if !slices.Contains(names, censusName) {
		if err := d.writeCensus(nil); err != nil {
			return err
		}
	}
	for _, name := range names {
		if base, ok := strings.CutSuffix(name, tablesSuffix); ok {
			if _, found := slices.BinarySearch(names, base+segmentSuffix); !found {
				_ = d.fs.Remove(filepath.Join(d.dir, name)) // Nothing reads it.
			}
		}
	}
	// A process that crashed may have made or removed a segment, and not synced that.
	return d.syncDir()
}

func (d *DB) loadSegment(s *segment, dead map[place]bool) (err error) {
	if s.file, err = d.fs.Open(d.pathOf(s, segmentSuffix)); err != nil {
		return err
	}
	d.segments[s.number] = s
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.size = info.Size()
	d.held.Add(s.size)
	heads, scanned, err := d.headsOf(s)
	if err != nil {
		return err
	}
	if len(heads) > 0 {
		last := heads[len(heads)-1]
		if scanned && !d.ReadOnly && last.end() > s.synced {
			if err := d.secure(s, last); err != nil {
				return err
			}
		}
		s.synced = last.end()
	}
	if scanned && !d.ReadOnly {
		var tables []byte
		for _, h := range heads {
			tables = append(tables, h...)
		}
		d.saveTables(s, tables)
	}
	for _, h := range slices.Backward(heads) {
		h.each(s.number, func(key []byte, e entry) {
			if dead[e.place] {
				delete(dead, e.place)
				// The time of its death is not stored. Counting from now would let restarts keep its bytes for ever.
				if s.firstDeath.IsZero() || e.Modified().Before(s.firstDeath) {
					s.firstDeath = e.Modified()
				}
			} else if later, replaced := d.index.Set(string(key), e); replaced {
				// Damage has taken its tombstone. The segment must go soon, or the record would return once the later one was deleted.
				d.index.Set(string(key), later)
				s.firstDeath = time.Unix(0, 0)
			} else {
				s.live += roomOf(string(key), e.Header)
			}
		}, func(of place) {
			dead[of] = true
			s.tombstones[of.segment]++
		})
	}
	return nil
}

// secure puts on disk a segment's last frame, which is about to be served and may never have been synced. The frame is written
// again first, because after a sync has failed, Linux keeps the bytes in its cache and takes them for saved.
func (d *DB) secure(s *segment, last head) error {
	frame := make([]byte, last.end()-last.offset())
	if n, err := s.file.ReadAt(frame, last.offset()); n < len(frame) {
		return err
	}
	f, err := d.fs.OpenReadWrite(d.pathOf(s, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(frame, last.offset()); err == nil || IsFull(err) { // Some file systems need room to overwrite.
		err = d.sync(f)
	}
	return errors.Join(err, f.Close())
}

// headsOf returns the heads of a sealed segment's frames, and whether it had to read the segment for them.
func (d *DB) headsOf(s *segment) (heads []head, scanned bool, err error) {
	if f, err := d.fs.Open(d.pathOf(s, tablesSuffix)); err == nil {
		content, err := io.ReadAll(f)
		if heads, ok := parseTables(content, s.marker, s.size); errors.Join(err, f.Close()) == nil && ok && len(heads) > 0 {
			return heads, false, nil
		}
	}
	content := make([]byte, s.size)
	if n, err := s.file.ReadAt(content, 0); n < len(content) {
		return nil, true, err
	}
	heads, damaged := parseSegment(content, s.marker, min(s.synced, s.size))
	if damaged > 0 {
		d.Logger.Error(`a file of small objects is damaged, and the objects in that part of it are lost; "tamp verify" names those that matter`,
			"file", d.pathOf(s, segmentSuffix), "bytes", damaged)
	}
	return heads, true, nil
}

// saveTables may fail, since it only saves time.
func (d *DB) saveTables(s *segment, tables []byte) {
	if len(tables) == 0 {
		return
	}
	if f, err := d.fs.Create(d.pathOf(s, tablesSuffix), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.Write(tables)
		_ = f.Close()
	}
}

func (d *DB) sync(f vfs.File) error {
	if d.NoSync {
		return nil
	}
	return f.SyncData()
}

func (d *DB) syncDir() error {
	if d.NoSync {
		return nil
	}
	dir, err := d.fs.OpenDir(d.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
