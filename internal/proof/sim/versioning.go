package sim

import "context"

// KeepsDeleted implements erasure.Store. A simulated bucket has no versioning.
func (bucket) KeepsDeleted(context.Context) (string, error) { return "", nil }
