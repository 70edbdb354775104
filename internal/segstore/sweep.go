package segstore

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/internal/core/segment"
)

// Sweep deletes the files that nothing could reach at Go's last collection.
func (d *Dir) Sweep() error {
	err := d.removeStrays()
	unreachable := func(f *file) bool { return !d.closed && f.users == 0 && f.unwritten.Load() == nil }
	for _, f := range d.list(unreachable) {
		d.removing.Lock()
		d.mu.Lock()
		goes := unreachable(f)
		if goes {
			delete(d.files, f.ID)
		}
		d.mu.Unlock()
		if goes {
			f.closeDescriptor(true)
			err = errors.Join(err, unlessMissing(d.cfg.FS.Remove(d.path(f.ID))))
		}
		d.removing.Unlock()
	}
	return err
}

// CloseIdle gives back the descriptors that were not used since the last call.
func (d *Dir) CloseIdle() {
	for _, f := range d.list(func(f *file) bool { return !f.read.Swap(false) }) {
		f.closeDescriptor(false)
	}
}

func (d *Dir) removeStrays() error {
	if d.straysOf.Load() != 0 {
		return nil
	}
	return d.removeStraysOnce()
}

func (d *Dir) removeUnknownFiles() error {
	d.removing.Lock()
	defer d.removing.Unlock()
	fs := d.cfg.FS
	names, err := fs.List(d.cfg.Path)
	err = unlessMissing(err)
	for _, name := range names {
		digits, rest, ours := strings.Cut(name, Suffix)
		id, _ := strconv.ParseUint(digits, 16, 64) // No segment has the ID 0.
		d.mu.Lock()
		stray := ours && !d.closed && (rest != "" || d.files[segment.ID(id)] == nil)
		d.mu.Unlock()
		if stray {
			err = errors.Join(err, fs.Remove(fs.PathJoin(d.cfg.Path, name)))
		}
	}
	return err
}

func unlessMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
