package api

import (
	"sync"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// At this many encoded bytes the memo starts again. It also keeps the pages that they came from, which are mostly smaller.
const maxMemoBytes = 16 << 20

// A pieceMemo is the catalog.Memo of all of a node's listings.
type pieceMemo struct {
	mu      sync.RWMutex
	encoded map[catalog.Piece][]byte
	bytes   int
}

func (m *pieceMemo) Recall(piece catalog.Piece) []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.encoded[piece]
}

func (m *pieceMemo) Remember(piece catalog.Piece, encoded []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.encoded == nil || m.bytes >= maxMemoBytes {
		m.encoded, m.bytes = map[catalog.Piece][]byte{}, 0
	}
	m.encoded[piece] = encoded
	m.bytes += len(encoded)
}
