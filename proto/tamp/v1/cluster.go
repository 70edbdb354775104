package tampv1

import (
	"fmt"
	"strings"
)

// ClusterHeader is the gRPC or HTTP header in which a client names its cluster, with [FormatClusterID].
// A node of another cluster refuses the call.
const ClusterHeader = "tamp-cluster"

// FormatClusterID returns a cluster's id as 16 hex digits.
func FormatClusterID(id uint64) string { return fmt.Sprintf("%016x", id) }

// Succeeds reports whether this cluster was restored from a backup of the one with this id.
func (x *Genesis) Succeeds(id uint64) bool {
	return strings.HasPrefix(x.GetRestoredFrom(), FormatClusterID(id)+"-")
}

// SameObjects reports whether two stores name the same bucket on the same server.
func (x *Store) SameObjects(other *Store) bool {
	return x.GetEndpoint() == other.GetEndpoint() && x.GetBucket() == other.GetBucket()
}
