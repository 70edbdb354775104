package catalog

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An ingest's result can be invalid for a reason that passes: a cutoff falls, a gap in a sequence fills, a run
// is quarantined. A delayed copy must not commit then, since its writer has heard "invalid" and may have
// ingested the rows again. So the lease remembers such results.

const (
	// One lease remembers at most this many.
	maxRefusedResults = 64
	// A conflict is remembered under another number, so that a copy hears the same kind of verdict: its writer reads
	// the cells again after a conflict, and gives up after "invalid".
	conflictOffset = 1
)

// refuseForGood returns the answer to a result that is invalid for such a reason.
func (ap *applier) refuseForGood(l *lease, req *wire.Result, answer *wire.Outcome) *wire.Outcome {
	if earlier := l.checkRefused(req); earlier != nil {
		if earlier.GetVerdict().GetKind() != answer.GetVerdict().GetKind() {
			return earlier
		}
		return answer
	}
	if len(l.refused) >= maxRefusedResults {
		ap.abandon(l, nil)
		return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0,
			fmt.Sprintf("the lease ended after %d invalid results, and this is another: %s", maxRefusedResults, answer.GetVerdict().GetReason()))
	}
	l = ap.keepOpen(l)
	identity := identityOf(req)
	if answer.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_CONFLICT {
		identity += conflictOffset
	}
	l.refused = append(l.refused, identity)
	return answer
}

// checkRefused comes after every other check, so that a copy hears the first reason while that lasts.
func (l *lease) checkRefused(req *wire.Result) *wire.Outcome {
	if len(l.refused) == 0 {
		return nil
	}
	switch identity := identityOf(req); {
	case slices.Contains(l.refused, identity):
		return invalid("this result was invalid earlier, and stays so under this lease: begin another ingest")
	case slices.Contains(l.refused, identity+conflictOffset) && req.FromOffset() != nil && req.Rare.GetReplace() == nil:
		return wrongOffset("the producer was at another offset when this result first came: read its offset again, and begin another ingest")
	case slices.Contains(l.refused, identity+conflictOffset):
		return conflict("the cells were not as they were read when this result first came: read them again")
	}
	return nil
}

// identityOf is stored, so how it is made must never change.
func identityOf(req *wire.Result) uint64 {
	guard, _ := req.Rare.GetReplace().MarshalVT() // It came out of an entry.
	text := fmt.Appendf(nil, "%d %d %d %s%s", req.Fingerprint, req.Sequence, len(req.Producer), req.Producer, req.Rare.GetReplaces())
	if from := req.FromOffset(); from != nil {
		text = fmt.Appendf(text, "\x00from %d", *from)
	}
	return xxhash.Sum64(append(text, guard...))
}
