package shard

import "github.com/quarrystone/tamp/internal/core/catalog"

// A LaterRead is a Read that has its confirmation, and waits for a quiet moment. The catalog only moves on meanwhile,
// so it still has everything that was acknowledged before the read, unless the replica has replaced it.
type LaterRead struct{ state *State }

// ReadLater must be called from the function that Read was given.
func (s *Shard) ReadLater() LaterRead { return LaterRead{s.State} }

// Resume returns the catalog for a LaterRead, or nil if the read must begin again.
func (s *Shard) Resume(r LaterRead) *catalog.Reader {
	if r.state != s.State || s.outvoted() {
		return nil
	}
	return s.Readable().Reader()
}
