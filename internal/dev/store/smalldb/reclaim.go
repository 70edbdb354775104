package smalldb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

const (
	reclaimEvery = time.Second
	// A segment is emptied once half of it is dead and its deaths have had this long to go on, since objects that were
	// written together mostly die together. On a full disk nothing waits.
	settleTime = 10 * time.Second
	// No deleted object's bytes stay much longer than this.
	longestDeath = time.Hour
)

// Tend gives the room of deleted objects back to the disk, until ctx ends.
func (d *DB) Tend(ctx context.Context) {
	tick := time.NewTicker(reclaimEvery)
	defer tick.Stop()
	for failing := false; ; {
		select {
		case <-ctx.Done():
			d.reclaiming.Lock()
			defer d.reclaiming.Unlock()
			_ = d.saveCensus() // The last one is still true.
			return
		case <-tick.C:
		}
		err := d.reclaim(ctx, time.Now())
		if err != nil && !failing {
			d.Logger.Warn("cannot free the room of deleted small objects", "error", err)
		}
		failing = err != nil
	}
}

// reclaim removes the segments that are due, those with the least to copy first.
func (d *DB) reclaim(ctx context.Context, now time.Time) (err error) {
	d.reclaiming.Lock()
	defer d.reclaiming.Unlock()
	type candidate struct {
		*segment
		needed int64
		active bool
	}
	var due []candidate
	full := !d.HasRoom()
	// Many segments may each have too few deaths to be due, while the puts that those earned have used up their layer of the reserve.
	starved := d.starved.Swap(false) && full
	var best candidate
	d.mu.RLock()
	for _, s := range d.segments {
		if needed := d.neededOf(s); s.isDue(needed, now, full) {
			due = append(due, candidate{s, needed, !s.sealed})
		} else if starved && !s.firstDeath.IsZero() && (best.segment == nil || s.size-needed > best.size-best.needed) {
			best = candidate{s, needed, !s.sealed}
		}
	}
	if len(due) == 0 && best.segment != nil {
		due = append(due, best)
	}
	d.mu.RUnlock()
	slices.SortFunc(due, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.needed, b.needed), cmp.Compare(a.number, b.number))
	})
	// It is sealed first, or it would take the others' objects and then be emptied of them.
	if slices.ContainsFunc(due, func(c candidate) bool { return c.active }) {
		if err := d.submit(change{kind: seal}); err != nil {
			return err
		}
	}
	for _, c := range due {
		if ctx.Err() != nil {
			break
		}
		// One that cannot be read must not keep the others.
		if failed := d.retire(c.segment); failed != nil && err == nil {
			err = fmt.Errorf("emptying %s: %w", d.pathOf(c.segment, segmentSuffix), failed)
		}
	}
	d.reserve.trim(d.piecesNeeded())
	return errors.Join(err, d.saveCensus())
}

// neededOf returns how many of a segment's bytes must outlast it. The caller holds the lock.
func (d *DB) neededOf(s *segment) int64 {
	needed := s.live
	for number, count := range s.tombstones {
		if number != s.number && d.segments[number] != nil {
			needed += count * tombstoneBytes
		}
	}
	return needed
}

func (s *segment) isDue(needed int64, now time.Time, full bool) bool {
	if s.firstDeath.IsZero() {
		// It may have only tombstones that are no longer needed, or nothing.
		return s.sealed && needed <= s.size/2
	}
	switch since := now.Sub(s.firstDeath); {
	case s.sealed && needed <= s.size/8, since >= longestDeath:
		return true
	case full:
		return needed <= s.size-s.size/16
	default:
		return needed <= s.size/2 && since >= settleTime
	}
}

// retire appends again what is needed of a sealed segment, and removes it.
func (d *DB) retire(s *segment) error {
	d.mu.RLock()
	needed := d.neededOf(s)
	d.mu.RUnlock()
	if needed > 0 {
		if err := d.copyNeeded(s); err != nil {
			return err
		}
	}
	d.mu.Lock()
	s.leaving = true
	d.mu.Unlock()
	if err := errors.Join(d.saveCensus(), d.syncDir()); err != nil {
		return err
	}
	_ = d.fs.Remove(d.pathOf(s, tablesSuffix)) // Otherwise the next start does.
	if err := d.fs.Remove(d.pathOf(s, segmentSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The tombstones of its records are needed until no power cut can bring it back.
	if err := d.syncDir(); err != nil {
		return err
	}
	d.mu.Lock()
	delete(d.segments, s.number)
	d.mu.Unlock()
	d.held.Add(-s.size)
	err := s.file.Close()
	d.reserve.refill(d.piecesNeeded()) // The next segment needs the room that this one has used.
	return err
}

func (d *DB) copyNeeded(s *segment) error {
	heads, _, err := d.headsOf(s)
	if err != nil {
		return err
	}
	var changes []change
	d.mu.RLock()
	for _, h := range heads {
		h.each(s.number, func(key []byte, e entry) {
			if now, _ := d.index.Get(string(key)); now.place == e.place {
				changes = append(changes, change{kind: move, key: string(key), header: e.Header, from: e.place})
			}
		}, func(of place) {
			if of.segment != s.number && d.segments[of.segment] != nil {
				changes = append(changes, change{kind: carry, from: of})
			}
		})
	}
	d.mu.RUnlock()
	// A little is sent at a time, so that no client's write waits behind a whole segment.
	for len(changes) > 0 {
		n := 0
		for bytes := int64(0); n < len(changes) && bytes < maxFrameBytes/2; n++ {
			c := &changes[n]
			if bytes += roomOf(c.key, c.header); c.kind == move && c.header.Size > 0 {
				c.data = make([]byte, c.header.Size)
				if _, err := s.file.ReadAt(c.data, int64(c.from.offset)); err != nil {
					return err
				}
			}
		}
		if err := d.submit(changes[:n]...); err != nil {
			return err
		}
		clear(changes[:n])
		changes = changes[n:]
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	if s.live != 0 {
		return errors.New("its tables are damaged, and do not name all of its objects")
	}
	return nil
}
