package level0

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// An ingest's result can be invalid for a reason that passes: a cutoff falls, a gap in a sequence fills, a run
// is quarantined. A delayed copy must not commit then, since its writer has heard "invalid" and may have
// ingested the rows again. So the lease remembers such results.

// refuseForGood returns the answer to a result that is invalid for such a reason.
func (c *Catalog) refuseForGood(l *lease, req *wire.Result, answer *refusal) *refusal {
	if l.checkRefused(req) != nil {
		return answer
	}
	if len(l.refused) >= maxRefusedResults {
		c.abandon(l, nil)
		return answer
	}
	l.refused = append(l.refused, identityOf(req))
	return answer
}

// checkRefused comes after every other check, so that a copy hears the first reason while that lasts.
func (l *lease) checkRefused(req *wire.Result) *refusal {
	if len(l.refused) == 0 || !slices.Contains(l.refused, identityOf(req)) {
		return nil
	}
	return refuse("this result was invalid earlier, and stays so under this lease: begin another ingest")
}

// identityOf is stored, so how it is made must never change.
func identityOf(req *wire.Result) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%d %d %d %s%s", req.GetFingerprint(), req.GetSequence(), len(req.GetProducer()), req.GetProducer(), req.GetReplaces()))
}
