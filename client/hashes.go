package client

import (
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// NoteHash gives the XXH64 of an uploaded file's bytes. Outside Parquet, a replay of files that have no Digest is known
// for a duplicate only by this and their Checksum. A worker.Task that was made with the ingest calls it by itself.
// It is safe for concurrent use.
func (in *Ingest) NoteHash(path string, hash uint64) {
	in.hashes.mu.Lock()
	defer in.hashes.mu.Unlock()
	if in.hashes.byPath == nil {
		in.hashes.byPath = map[string]uint64{}
	}
	in.hashes.byPath[path] = hash
}

// alias gives a file's hash, if it has one, to the file's new path.
func (h *fileHashes) alias(old, path string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if hash, noted := h.byPath[old]; noted {
		h.byPath[path] = hash
	}
}

type fileHashes struct {
	mu     sync.Mutex
	byPath map[string]uint64
}

// of returns a commit's InputsHash, or 0 if a file has no hash. The order of cells does not count, and that within one does.
// Tamp stores it, so how it is made must never change.
func (h *fileHashes) of(producer string, runs []*tampv1.Run) (sum uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if producer == "" || h.byPath == nil {
		return 0
	}
	cells := map[string]uint64{}
	for _, run := range runs {
		cell := fmt.Sprintf("%d %s", run.GetWindow(), run.GetPartition())
		for _, f := range run.GetFiles() {
			hash, noted := h.byPath[f.GetPath()]
			if !noted {
				return 0
			}
			cells[cell] = xxhash.Sum64(fmt.Appendf(nil, "%x %x %s", cells[cell], hash, cell))
		}
	}
	for _, hash := range cells {
		sum += hash
	}
	return sum
}
