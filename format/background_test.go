package format_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

var errFull = errors.New("the store is full")

// slowStore holds every upload until open is closed, and then refuses the one named.
type slowStore struct {
	worker.Store
	open    chan struct{}
	refused string
}

func (s slowStore) Put(_ context.Context, path string, _ io.ReadSeeker, _ int64) error {
	<-s.open
	if strings.HasPrefix(path, s.refused) {
		return errFull
	}
	return nil
}

func TestUploadsInTheBackgroundOverlapAndKeepTheirErrors(t *testing.T) {
	for refused, want := range map[string]error{"none": nil, "2.": errFull} {
		store := slowStore{open: make(chan struct{}), refused: refused}
		lease := &tampv1.Lease{Table: &tampv1.TableSpec{Format: sstable.Format.Name()}}
		writer, err := format.NewRunWriter(t.Context(), worker.NewTask(lease, store, nil), sstable.Format)
		if err != nil {
			t.Fatal(err)
		}
		wait := writer.UploadInBackground(4)
		var files []*tampv1.File
		for range 4 {
			run, err := writer.WriteRun([]format.Row{{Key: []byte("k")}})
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, run...)
		}
		close(store.open)
		if err := wait(); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		for _, file := range files {
			if want == nil && (file.Path == "" || file.Bytes == 0 || file.Checksum == nil) {
				t.Errorf("a file is not complete: %v", file)
			}
		}
		writer.Close()
	}
}
