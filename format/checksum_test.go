package format_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// summingStore remembers a checksum of each object as it was at one moment.
type summingStore struct {
	worker.Store
	sums map[string][]byte
}

func (s summingStore) Checksum(_ context.Context, path string) (hash.Hash, []byte, error) {
	if s.sums[path] == nil {
		return nil, nil, nil
	}
	return sha256.New(), s.sums[path], nil
}

func TestEveryByteOfAnInputIsComparedWithItsChecksum(t *testing.T) {
	for _, rows := range []int{10, 5000} { // One request, and many.
		for _, source := range []string{"its writer declared", "the store recorded"} {
			tb := newTable(newestWins, 0)
			tb.ingest(t, numbered(0, 1, rows, 1000))
			file := tb.runs[0].Files[0]
			sum := sha256.Sum256(tb.memory.Object(file.Path))
			if source == "the store recorded" {
				file.Checksum, tb.store = nil, summingStore{tb.memory, map[string][]byte{file.Path: sum[:]}}
			}
			if _, err := tb.merge(t.Context(), 0, 1); err != nil {
				t.Fatal(err)
			}
			// The format's own checks pass, as they do for a byte that none of them covers.
			if sum[0]++; file.Checksum != nil {
				*file.Checksum++
			}
			_, mergeErr := tb.merge(t.Context(), 0, 1)
			body, streamErr := tb.task(nil).Open(t.Context(), file)
			if streamErr == nil {
				_, streamErr = io.ReadFull(body, make([]byte, file.Bytes))
			}
			for _, err := range []error{mergeErr, streamErr} {
				if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != file.Path || !strings.Contains(err.Error(), source) {
					t.Errorf("%d rows, with a checksum that %s: %v", rows, source, err)
				}
			}
		}
	}
}

func TestAScanThatEndsEarlyChecksTheFilesThatItBegan(t *testing.T) {
	for damaged := range 2 { // The run that gave the row, and one that might have hidden it.
		tb := newTable(newestWins, 0)
		tb.ingest(t, numbered(0, 2, 5000, 1000))
		tb.ingest(t, numbered(1, 2, 5000, 1000))
		scanOne := func() error {
			return format.Scan(t.Context(), tb.store, sstable.Format, tb.spec, tb.runs, func(*tampv1.Run, *format.Row) error { return format.ErrEnough })
		}
		if err := scanOne(); !errors.Is(err, format.ErrEnough) {
			t.Fatalf("of sound files: %v", err)
		}
		file := tb.runs[damaged].Files[0]
		*file.Checksum++
		err := scanOne()
		if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != file.Path || errors.Is(err, format.ErrEnough) {
			t.Errorf("with damage to run %d: %v", damaged, err)
		}
	}
}

func TestAFileWithNoChecksumAnywhereStillMerges(t *testing.T) {
	tb := smallJob(t)
	tb.runs[0].Files[0].Checksum, tb.store = nil, summingStore{Store: tb.memory}
	if _, err := tb.merge(t.Context(), 0, 10); err != nil {
		t.Fatal(err)
	}
}
