package replica

import "github.com/quarrystone/tamp/internal/wire"

// TellDigest sends the leader a digest of the machine's state. It may be lost.
func (r *Replica) TellDigest(digest *wire.LinkDigest) {
	for _, p := range r.peers {
		if p.member == r.Status().Leader {
			r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Digest{Digest: digest}})
		}
	}
}

// Digests returns the last digest that each other seat has sent.
func (r *Replica) Digests() (digests []*wire.LinkDigest) {
	for _, p := range r.peers {
		if p.digest != nil {
			digests = append(digests, p.digest)
		}
	}
	return digests
}
