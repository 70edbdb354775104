// Package memstore is an object store in memory, for tests and examples.
package memstore

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"sync"
)

// Store implements worker.Store.
type Store struct{ objects sync.Map }

// New returns an empty store.
func New() *Store { return &Store{} }

// Get implements worker.Store.
func (s *Store) Get(_ context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	data := s.Object(path)
	if data == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, length)), nil
}

// Put implements worker.Store.
func (s *Store) Put(_ context.Context, path string, body io.ReadSeeker, size int64) error {
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	s.SetObject(path, data)
	return nil
}

// Object returns the stored bytes themselves, or nil if there is no such object.
func (s *Store) Object(path string) []byte {
	data, _ := s.objects.Load(path)
	stored, _ := data.([]byte)
	return stored
}

// SetObject stores data. Nil removes the object.
func (s *Store) SetObject(path string, data []byte) { s.objects.Store(path, data) }
