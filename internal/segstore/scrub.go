package segstore

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	// A sound file is read again no sooner than this, and a damaged one this often, in case it has been put back.
	checkSoundEvery, checkDamagedEvery = 10 * time.Minute, 10 * time.Second
	// Opening a file costs about as much as reading this much of it.
	leastCheckBytes = 64 << 10
)

var neverChecked time.Time

// Scrub reads whole files and verifies them: each of which a read has failed, and then, up to about so many bytes, those
// that were checked longest ago. It returns how many bytes that took.
func (d *Dir) Scrub(bytes int) (used int) {
	doubtful := func(f *file) bool {
		return f.damage == nil && f.suspect || f.damage != nil && time.Since(f.checkedAt) > checkDamagedEvery
	}
	for _, f := range d.list(doubtful) {
		d.check(f)
	}
	for used < bytes {
		var stalest *file
		before := time.Now().Add(-checkSoundEvery)
		d.list(func(f *file) bool {
			if f.checkedAt.Before(before) {
				stalest, before = f, f.checkedAt
			}
			return false
		})
		if stalest == nil {
			break
		}
		d.check(stalest)
		used += max(int(stalest.Bytes), leastCheckBytes)
	}
	return used
}

func (d *Dir) check(f *file) {
	d.mu.Lock()
	write, began := f.write, time.Now()
	f.checkedAt = began
	d.mu.Unlock()
	if f.unwritten.Load() != nil {
		return
	}
	err := f.verify()
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.write == write { // Otherwise a copy has replaced it meanwhile.
		if err != nil && f.damage == nil {
			d.damagedAt = began
		}
		f.suspect, f.damage, f.verifiedAt = false, err, began
	}
}

func (f *file) verify() error {
	path := f.dir.path(f.ID)
	in, err := f.dir.cfg.FS.Open(path)
	if err != nil {
		return err
	}
	defer in.Close()
	dropFromPageCache(in.Fd())
	data := make([]byte, f.Bytes+1) // One more, to find a file that has grown.
	n, err := io.ReadFull(in, data)
	if err == nil || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		err = f.Verify(data[:n])
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Damaged returns why the last check of each such segment failed.
func (d *Dir) Damaged() map[segment.ID]error {
	damaged := map[segment.ID]error{}
	d.list(func(f *file) bool {
		if f.damage != nil && f.users > 0 {
			damaged[f.ID] = f.damage
		}
		return false
	})
	return damaged
}
