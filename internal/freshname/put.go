package freshname

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/quarrystone/tamp/internal/hedge"
)

// A Store writes an object under exactly the path that it is given.
type Store interface {
	Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error
}

// A Hedger is a Store that knows how long its writes take.
type Hedger interface {
	// HedgeWrite calls send, and may call it once more beside that if it is late. It returns the first success.
	HedgeWrite(ctx context.Context, path string, size int64, send func(context.Context) (string, error)) (string, error)
}

// Put stores size bytes from where body stands, and returns the path that has them.
// Under hedge.AllowWrites, a late write also gets a second copy, which has another path too.
func Put(ctx context.Context, store Store, path string, body io.ReadSeeker, size int64) (string, error) {
	start, err := body.Seek(0, io.SeekCurrent)
	if err != nil {
		return "", fmt.Errorf("reading the body of %s: %w", path, err)
	}
	hedger, hedges := store.(Hedger)
	if copier, copies := store.(Copier); copies {
		store = &resuming{Copier: copier}
	}
	if source, shared := body.(io.ReaderAt); hedges && shared && hedge.AllowsWrites(ctx) {
		return Repeat(ctx, path, func(ctx context.Context, first string) (string, error) {
			r := &race{store: store, first: first, body: io.NewSectionReader(source, start, size)}
			defer r.end()
			return hedger.HedgeWrite(ctx, first, size, r.send)
		})
	}
	return Write(ctx, path, func(ctx context.Context, path string) error {
		if _, err := body.Seek(start, io.SeekStart); err != nil {
			return fmt.Errorf("reading the body of %s: %w", path, err)
		}
		return store.Put(ctx, path, body, size)
	})
}

// A Copier is a Store that can copy an object without sending its bytes.
type Copier interface {
	Store
	Copy(ctx context.Context, from, to string, size int64) error
}

// A landedError tells whether a write that is in doubt has left an object with the right bytes.
type landedError interface {
	error
	Landed() bool
}

// resuming is a store for the tries of one upload. If only the last answer to an upload in parts is lost, the object may be
// on too few drives to be committed. But the server can copy it, which costs far less than sending all the parts again.
type resuming struct {
	Copier
	landed atomic.Pointer[string]
}

func (r *resuming) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	if from := r.landed.Load(); from != nil {
		err := r.Copy(ctx, *from, path, size)
		if err == nil || errors.Is(err, ErrInDoubt) {
			return err
		}
		r.landed.Store(nil)
		return fmt.Errorf("%s, and %w", err.Error(), ErrInDoubt) // The next try sends the bytes, under a name that this copy has not used.
	}
	err := r.Copier.Put(ctx, path, body, size)
	if told, is := errors.AsType[landedError](err); is && told.Landed() {
		r.landed.Store(&path)
	}
	return err
}

// A race is one try at an upload, and its second copy if it gets one.
type race struct {
	store Store
	first string
	began atomic.Bool

	// Each copy holds mu for reading while it uses the body, which is nil once the race has ended.
	mu   sync.RWMutex
	body *io.SectionReader
}

func (r *race) send(ctx context.Context) (string, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.body == nil {
		return "", context.Canceled
	}
	path := r.first
	if r.began.Swap(true) {
		spoiled.Add(r.first)
		path = Other(r.first)
	}
	return path, r.store.Put(ctx, path, io.NewSectionReader(r.body, 0, r.body.Size()), r.body.Size())
}

// end waits for the losing copy, which has been called off, so that the caller may free the body.
func (r *race) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.body = nil
}
