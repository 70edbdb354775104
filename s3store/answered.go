package s3store

import (
	"context"

	"github.com/quarrystone/tamp/internal/freshname"
)

// Settle is for an object that a program has uploaded by its own means, perhaps with retries under the same path.
// It returns the path to commit: that of a copy, which no late write can reach.
//
// It returns path itself if this Store wrote the object and every try was answered, or if the server is Amazon's, which
// replaces an object atomically.
func (s *Store) Settle(ctx context.Context, path string, size int64) (string, error) {
	if s.traits.isAmazon.Load() || s.answered.Has(path) && !s.doubted.Has(path) {
		return path, nil
	}
	return s.CopyFresh(ctx, path, freshname.Other(path), size)
}

// ReplacesAtomically reports whether the server is one in which a late write is known to leave an object whole.
// That is known only once it has answered some request with success.
func (s *Store) ReplacesAtomically() (atomic, known bool) {
	return s.traits.isAtomic.Load(), s.traits.hasAnswered.Load()
}

// noteWrite takes the outcome of one try at writing an object.
func (s *Store) noteWrite(ctx context.Context, path string, err error) {
	if err == nil {
		s.answered.Add(path)
		freshname.NoteWrite(path, true)
	} else if s.leavesDoubt(freshname.Renaming(ctx), err) {
		s.doubted.Add(path)
		freshname.NoteWrite(path, false)
	}
}
