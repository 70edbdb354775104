package parquet

import (
	"math/rand/v2"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Digests are taken of the values that are given to a column's writer, so they cannot show its bugs. Reading an output
// back can, and costs about a third of a merge. So a process does it for its first job of each schema, and then for
// one in auditOneIn.
const (
	auditOneIn = 32
	// With more schemas than this, each is audited again.
	maxAudited = 1 << 16
)

var audits auditLog

type auditLog struct {
	mu      sync.Mutex
	schemas map[uint64]bool
}

func (s *schema) fingerprint() uint64 { return xxhash.Sum64String(s.root.text()) }

func (l *auditLog) isDue(s *schema) bool {
	fingerprint := s.fingerprint()
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.schemas[fingerprint] || rand.N(auditOneIn) == 0
}

func (l *auditLog) passed(s *schema) {
	fingerprint := s.fingerprint()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.schemas == nil || len(l.schemas) >= maxAudited {
		l.schemas = map[uint64]bool{}
	}
	l.schemas[fingerprint] = true
}
