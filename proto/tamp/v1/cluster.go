package tampv1

import (
	"fmt"
	"strconv"
	"strings"
)

// ClusterHeader is the gRPC or HTTP header in which a client names its cluster, with [FormatClusterID].
// A node of another cluster refuses the call.
const ClusterHeader = "tamp-cluster"

// ClientHeader is an optional gRPC or HTTP header with any text that is unique to one client. A cluster without
// credentials divides its limit on leases between clients, and tells them apart by this, or else by their addresses.
const ClientHeader = "tamp-client"

// WrittenOnceHeader is an optional HTTP header. With the value "true", it stands for WrittenOnce in each of the request's commits.
// Unlike that field, it can be sent to the sixth release too.
const WrittenOnceHeader = "tamp-written-once"

// MoveHeader is an optional gRPC header with any text that is unique to one call that moves the store.
// A try that repeats it is spared the checks that its node has made for the others.
const MoveHeader = "tamp-move"

// MembersHeader is on every HTTP answer of the API. It changes whenever the members do, which tells a client to ask for their addresses.
const MembersHeader = "tamp-members"

// LocalCluster is the addresses of the nodes that "tamp up" starts, and the default of every command.
const LocalCluster = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"

// FormatClusterID returns a cluster's id as 16 hex digits.
func FormatClusterID(id uint64) string { return fmt.Sprintf("%016x", id) }

// Succeeds reports whether this cluster was restored from a backup of the one with this id.
func (x *Genesis) Succeeds(id uint64) bool {
	return id != 0 && x.Source() == id
}

// Source returns the id of the cluster from whose backup this one was restored, or 0.
func (x *Genesis) Source() uint64 {
	text, _, _ := strings.Cut(x.GetRestoredFrom(), "-")
	id, _ := strconv.ParseUint(text, 16, 64)
	return id
}

// SameObjects reports whether two stores name the same bucket on the same server.
func (x *Store) SameObjects(other *Store) bool {
	return x.GetEndpoint() == other.GetEndpoint() && x.GetBucket() == other.GetBucket()
}
