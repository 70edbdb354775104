package shard

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// adviseWriter sends the holder of a block back to BeginIngest if that would now tell it something: that the table
// was altered, or that its writers must wait. Otherwise blocks would let a writer pass admission.
func (l *leader) adviseWriter(cmd *wire.Command, outcome *wire.Outcome) {
	if lease := outcome.GetLease(); lease != nil && cmd.GetBeginIngest() != nil {
		lease.AskAgain = l.dispatcher.Crowded(wire.TableID(outcome.GetTableId()))
	}
	token, _ := cmd.Token()
	if token.Table == 0 || cmd.GetResult() == "" || outcome.GetVerdict() == nil {
		return
	}
	t := l.catalog.TableByID(token.Table)
	outcome.Verdict.AskAgain = t == nil || t.Revision() != token.Revision || l.dispatcher.HoldsBack(t) || l.shortage(t.Files()) != ""
}

// adviseWorker tells a straggler, as it renews, that an idle worker would take over.
func (l *leader) adviseWorker(cmd *wire.Command, outcome *wire.Outcome) {
	if verdict := outcome.GetVerdict(); verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_RENEWED {
		verdict.HandBack = l.dispatcher.Renewed(cmd.GetRenew().GetToken().GetCounter())
	}
}

// epoch changes whenever writers must forget what they know of the shard's tables.
func (l *leader) epoch() uint64 {
	// The count of crowdings starts again with each leader. Scattered, it cannot cancel a change of the catalog's.
	const scatter = 0x9e3779b97f4a7c15
	return uint64(l.catalog.Incarnation())<<32 + l.catalog.Epoch() + 1 + scatter*l.crowdings
}
