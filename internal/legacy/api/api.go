// Package api holds the frozen messages of the API that old logs and snapshots contain.
package api

// SameObjects reports whether two stores name the same bucket on the same server.
func (x *Store) SameObjects(other *Store) bool {
	return x.GetEndpoint() == other.GetEndpoint() && x.GetBucket() == other.GetBucket()
}
