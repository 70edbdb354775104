package stamp

import (
	"context"
	"slices"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// oneRecord is a store with one object, which notes what it is asked to delete.
type oneRecord struct {
	Store
	path    string
	deleted []string
}

func (s *oneRecord) List(_ context.Context, prefix, after string) ([]s3store.Entry, error) {
	if strings.HasPrefix(s.path, prefix) && s.path > after {
		return []s3store.Entry{{Path: s.path}}, nil
	}
	return nil, nil
}

func (s *oneRecord) Walk(ctx context.Context, prefix string, visit func(s3store.Entry)) error {
	entries, err := s.List(ctx, prefix, "")
	for _, entry := range entries {
		visit(entry)
	}
	return err
}

func (s *oneRecord) Delete(_ context.Context, paths []string) map[string]error {
	s.deleted = append(s.deleted, paths...)
	return nil
}

func TestEndingAnExportKeepsTheRecordOfAClusterOfUnknownOrigin(t *testing.T) {
	store := &oneRecord{path: Records{Root: "tamp", Cluster: 2}.exports(0) + exportName(64, "t")}
	err := Records{Store: store, Root: "tamp", Cluster: 1}.NoteExport(t.Context(), &tampv1.Table{Id: 64, Spec: &tampv1.TableSpec{Name: "t"}})
	if err != nil || len(store.deleted) == 0 || slices.Contains(store.deleted, store.path) {
		t.Errorf("deleted %q: %v", store.deleted, err)
	}
}
