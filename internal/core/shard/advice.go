package shard

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// advise adds what only the leader knows to the reply of a request that has been applied.
func (l *leader) advise(r *request, reply *wire.Reply) {
	switch outcome := reply.Outcome; {
	case outcome == nil:
		reply.AskAgain = l.mustAskAgain(r.Result)
	case outcome.GetVerdict() != nil && r.Result != "":
		outcome.Verdict.AskAgain = l.mustAskAgain(r.Result)
	case outcome.GetLease() != nil && r.Command.GetBeginIngest() != nil:
		outcome.Lease.AskAgain = l.dispatcher.Began(r.Command, wire.TableID(outcome.GetTableId()), outcome.Lease.GetToken().GetCounter())
	case r.packmates > 0 && outcome.GetLease().GetJob() != nil:
		outcome.Lease.Job.Packmates = r.packmates
	case outcome.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_RENEWED:
		// A straggler hears that an idle worker would take over.
		outcome.Verdict.HandBack = l.dispatcher.Renewed(r.Command.GetRenew().GetToken().GetCounter())
	}
}

// mustAskAgain sends the holder of a block back to BeginIngest if that would now tell it something: that the table
// was altered, or that its writers must wait. Otherwise blocks would let a writer pass admission.
func (l *leader) mustAskAgain(result string) bool {
	token, slowed := wire.TokenOfResult(result), l.dispatcher.Committed(result)
	if token.Table == 0 {
		return false
	}
	t := l.catalog.Reader().TableByID(token.Table)
	return slowed || t == nil || t.Revision() != token.Revision || l.dispatcher.HoldsBack(t) || l.shortage(t.Files()) != ""
}

// cacheVersion changes whenever writers must forget what they know of the shard's tables.
func (l *leader) cacheVersion() uint64 {
	// The count of crowdings starts again with each leader. Scattered, it cannot cancel a change of the catalog's.
	const scatter = 0x9e3779b97f4a7c15
	return uint64(l.catalog.Reader().Incarnation())<<32 + l.catalog.Reader().CacheVersion() + 1 + scatter*l.crowdings
}
