package merging

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/quarrystone/tamp/worker"
)

// Reading an output back costs about a third of a merge. So it is done until one job of each kind has passed, and then for a sample.
const (
	oneIn = 32
	// With more kinds than this, each is read back again.
	maxKinds = 1 << 16
)

// A Sample remembers the kinds of job, such as schemas, that have passed. The zero value is ready for concurrent use.
type Sample struct {
	mu     sync.Mutex
	passed map[uint64]bool
}

// IsDue reports whether a job that is starting should read its outputs back.
func (s *Sample) IsDue(kind uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.passed[kind] || rand.N(oneIn) == 0
}

// Passed notes that a job's outputs were read back, and were right.
func (s *Sample) Passed(kind uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passed == nil || len(s.passed) >= maxKinds {
		s.passed = map[uint64]bool{}
	}
	s.passed[kind] = true
}

// BlameWriter words the failure of an output to read back. The worker's own disk may be at fault instead.
func BlameWriter(err error) error {
	if _, own := errors.AsType[*worker.ScratchError](err); own || err == nil {
		return err
	}
	return fmt.Errorf("the merger is faulty: an output does not read back: %w", err)
}
