package twins

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Losing every disk may lose this much of a history that had its store.
const lossBound = 10 * time.Second

// A ledger has every row that any history has acknowledged. It is safe for concurrent use.
type ledger struct {
	mu   sync.Mutex
	keys int
	owed map[string]owedRow
}

type owedRow struct {
	by     *history
	at     time.Time
	upload string
	store  *tampv1.Store
}

func (l *ledger) newKey() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keys++
	return fmt.Sprintf("%08d", l.keys)
}

func (l *ledger) acknowledge(key string, row owedRow) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owed[key] = row
}

// An excuse says that a row may be in no table, and whether its upload must then still be in the store.
type excuse func(owedRow) (excused, uploadStays bool)

// unsettledIn excuses the last rows of a history that had its store until its disks went.
func unsettledIn(h *history) excuse {
	return func(row owedRow) (bool, bool) {
		return row.by == h && row.at.After(h.savedAt) && h.endedAt.Sub(row.at) <= lossBound, true
	}
}

// anyOf excuses the rows of a history that may never have had the store.
func anyOf(h *history) excuse { return func(row owedRow) (bool, bool) { return row.by == h, true } }

// after excuses the rows that a rollback of the store has taken.
func after(saved time.Time) excuse {
	return func(row owedRow) (bool, bool) { return row.at.After(saved), false }
}

func none(owedRow) (bool, bool) { return false, true }

// verify reads every row of every table. None may be there twice, and only those with an excuse may be absent.
func (h *history) verify(ctx context.Context, excuse excuse) error {
	h.writing.Lock()
	defer h.writing.Unlock()
	var counts map[string]int
	err := await(ctx, "tables unreadable", func(ctx context.Context) (err error) {
		counts = map[string]int{}
		for _, table := range h.tables {
			err = errors.Join(err, h.scan(ctx, table, counts))
		}
		return err
	})
	if err != nil {
		return err
	}
	for key, n := range counts {
		if h.count("rows"); n > 1 {
			return violation(fmt.Sprintf("%v has row %s %d times", h, key, n))
		}
	}
	h.ledger.mu.Lock()
	defer h.ledger.mu.Unlock()
	for key, row := range h.ledger.owed {
		if counts[key] > 0 {
			continue
		}
		excused, uploadStays := excuse(row)
		if !excused {
			return violation(fmt.Sprintf("%v lacks row %s, which %v acknowledged %v ago in %s", h, key, row.by, time.Since(row.at), row.upload))
		}
		if uploadStays {
			if _, err := h.read(ctx, row.store, row.upload); err != nil {
				return violation(fmt.Sprintf("row %s of %v is in no table, and its upload is not there either: %v", key, row.by, err))
			}
			h.count("uploads of lost rows")
		}
		delete(h.ledger.owed, key)
	}
	return nil
}

func (h *history) scan(ctx context.Context, table string, counts map[string]int) error {
	pinned, err := h.client.Snapshot(ctx, &tampv1.ListFilesRequest{Table: table})
	if err != nil {
		return err
	}
	defer pinned.Close()
	listing, err := h.client.List(ctx, &tampv1.ListFilesRequest{Table: table})
	if err != nil {
		return err
	}
	codec, err := sstable.Format.Codec(listing.GetTable().GetSpec())
	if err != nil {
		return err
	}
	for _, run := range listing.GetRuns() {
		for _, file := range run.GetFiles() {
			data, err := h.read(ctx, h.inUse.location(), file.GetPath())
			if err != nil {
				return violation(fmt.Sprintf("%v lists %s: %v", h, file.GetPath(), err))
			}
			if err := countRows(codec, data, counts); err != nil {
				return violation(fmt.Sprintf("%s cannot be read: %v", file.GetPath(), err))
			}
		}
	}
	return nil
}

func (r *run) open(location *tampv1.Store) (*s3store.Store, error) {
	return s3store.Open(location, s3store.WithKeys(r.keys.AccessKey, r.keys.SecretKey))
}

func (r *run) read(ctx context.Context, location *tampv1.Store, path string) ([]byte, error) {
	store, err := r.open(location)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	size, err := store.Stat(ctx, path)
	if err != nil {
		return nil, err
	}
	body, err := store.Get(ctx, path, 0, size)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func countRows(codec format.Codec, data []byte, counts map[string]int) error {
	file, err := codec.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	defer file.Close()
	for row := new(format.Row); ; counts[string(row.Key)]++ {
		if err := file.Next(row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
