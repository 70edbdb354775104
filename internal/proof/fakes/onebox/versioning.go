package onebox

import "context"

// KeepsDeleted implements erasure.Store. This store has no versioning.
func (*Store) KeepsDeleted(context.Context) (string, error) { return "", nil }
