// Package freshname gives each try at an upload a name of its own. See journal/one-write-for-each-name.md.
//
// Two writes to one name can destroy each other. For example, a worker gets no answer to its upload of 0.sst, sends it
// again, and commits it. The first request then reaches an erasure-coded MinIO, which replaces the object drive by drive,
// and stops halfway because nobody is listening. Neither version is left on enough drives to be read.
//
// So a name whose write is in doubt is never written again, and never committed. The collector sweeps it as an orphan.
package freshname

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

// ErrInDoubt matches the failure of a write that the store may still be carrying out.
var ErrInDoubt = errors.New("the store may still carry out the write")

const (
	// Tries is how many names an upload may use up.
	Tries = 8
	// An upload ends once this many of its tries have run into the store's time limit.
	maxHangs = 2
	// For this long, a try does not count if the store asked for fewer requests.
	patience = 2 * time.Minute
	// The pause between tries doubles so many times.
	firstPause, maxDoublings = 40 * time.Millisecond, 6

	// The catalog takes no longer name after a lease's prefix.
	maxNameBytes = 64
	// A Recent remembers this many paths.
	maxRecent = 4096
)

// Other returns a new path under the same lease's prefix, with the same extension: for t/a7-0.sst, t/a7-r1c9f03be-0.sst.
func Other(path string) string {
	start := strings.LastIndexByte(path, '/') + 1
	start += strings.IndexByte(path[start:], '-') + 1
	tag := fmt.Sprintf("r%08x-", rand.Uint32())
	return path[:start] + tag + path[max(start, len(path)+len(tag)-maxNameBytes):]
}

// Write calls write with path, and then with another path after each failure that matches ErrInDoubt.
// It returns the path whose write succeeded.
func Write(ctx context.Context, path string, write func(ctx context.Context, path string) error) (string, error) {
	return Repeat(ctx, path, func(ctx context.Context, path string) (string, error) { return path, write(ctx, path) })
}

// Repeat is Write for a try that may itself choose another path.
func Repeat(ctx context.Context, path string, try func(ctx context.Context, path string) (string, error)) (written string, err error) {
	err = Retry(ctx, math.MaxInt, func(ctx context.Context, tries int) error {
		next := path
		if tries > 0 || spoiled.Has(path) {
			next = Other(path)
		}
		if written, err = try(ctx, next); errors.Is(err, ErrInDoubt) {
			spoiled.Add(path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	return written, nil
}

// Retry is Write for a caller that makes each name from the number of its try, which is from 0 to below names.
func Retry(ctx context.Context, names int, write func(ctx context.Context, try int) error) error {
	ctx, began := Renaming(ctx), time.Now()
	for try, failures, hangs := 0, 0, 0; ; try++ {
		err := write(ctx, try)
		if !errors.Is(err, ErrInDoubt) {
			return err
		}
		cause, told := errors.AsType[causeError](err)
		if told && cause.Timeout() {
			hangs++
		}
		if !told || !cause.Throttled() || time.Since(began) > patience {
			failures++
		}
		if failures == Tries || hangs == maxHangs || try+1 == names {
			return err
		}
		pause := firstPause << min(try, maxDoublings)
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
			return err
		}
	}
}

// A causeError tells more of why a write is in doubt.
type causeError interface {
	error
	Timeout() bool
	Throttled() bool
}

type renamingKey struct{}

// Renaming returns a context for a caller that answers ErrInDoubt with another name. A store then reports its server's
// internal errors as doubt too, since a server of several machines may answer while some of them still write.
func Renaming(ctx context.Context) context.Context {
	return context.WithValue(ctx, renamingKey{}, true)
}

// IsRenaming reports whether ctx comes from Renaming.
func IsRenaming(ctx context.Context) bool { return ctx.Value(renamingKey{}) == true }

// spoiled has the paths that were in doubt lately. It protects a program that repeats a failed upload by itself.
var spoiled Recent

// Recent is a set of the latest few thousand paths that were added. The zero value is ready for concurrent use.
type Recent struct {
	mu    sync.RWMutex
	paths map[string]bool
	order []string
}

// Has reports whether the set has a path.
func (r *Recent) Has(path string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.paths[path]
}

// Add forgets the oldest path if the set is full.
func (r *Recent) Add(path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.paths[path] {
		return
	}
	if r.paths == nil {
		r.paths = map[string]bool{}
	}
	if len(r.order) == maxRecent {
		delete(r.paths, r.order[0])
		r.order = r.order[1:]
	}
	r.paths[path], r.order = true, append(r.order, path)
}
