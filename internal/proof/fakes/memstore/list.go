package memstore

import (
	"context"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/s3store"
)

// List is that of s3store.Store.
func (s *Store) List(_ context.Context, prefix, after string) (page []s3store.Entry, _ error) {
	for key, value := range s.objects.Range {
		if path, data := key.(string), value.([]byte); data != nil && path > after && strings.HasPrefix(path, prefix) {
			page = append(page, s3store.Entry{Path: path, Bytes: int64(len(data))})
		}
	}
	slices.SortFunc(page, func(a, b s3store.Entry) int { return strings.Compare(a.Path, b.Path) })
	return page[:min(len(page), s3store.PageSize)], nil
}

// WalkAfter is that of s3store.Store, with pages of one object. So it sees what visit does to later ones.
func (s *Store) WalkAfter(ctx context.Context, prefix, after string, visit func(s3store.Entry)) error {
	for {
		page, err := s.List(ctx, prefix, after)
		if len(page) == 0 {
			return err
		}
		visit(page[0])
		after = page[0].Path
	}
}

// Delete is that of s3store.Store.
func (s *Store) Delete(_ context.Context, paths []string) (failed map[string]error) {
	for _, path := range paths {
		s.objects.Delete(path)
	}
	return nil
}
