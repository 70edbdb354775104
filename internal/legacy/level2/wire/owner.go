package wire

// A command's owner says who sent it. A credential is an odd number, and only it may use the leases that it takes.
//
// In a cluster without credentials anyone may use any lease. A request for one still names its client, so that a client
// which leaks leases is the one refused. Such an owner is even, with its top bit set. Other commands have the owner 0.

const anonymousBit = 1 << 63

// AnonymousOwner returns the owner for a client without a credential, from a hash of what identifies it.
func AnonymousOwner(hash uint64) uint64 { return hash&^1 | anonymousBit }

// CredentialOf returns the credential that an owner stands for, or 0 if it has none.
func CredentialOf(owner uint64) uint64 {
	if owner == AnonymousOwner(owner) {
		return 0
	}
	return owner
}
