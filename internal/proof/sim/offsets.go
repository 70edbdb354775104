package sim

import (
	"cmp"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// planOffsets has several writers read one log, so each is often the zombie of another.
func (w *world) planOffsets() {
	p := w.plan
	p.offsets, p.writers, p.ingestGap = true, max(p.writers, 3), min(p.ingestGap, 300*ms)
}

// stepFrom gives a producer's commit its sequence or its offsets. The writer believes that the table has stored a number.
func (w *writer) stepFrom(stored uint64, request *tampv1.CommitRequest) {
	if !w.plan.offsets {
		request.Sequence = stored + 1
		return
	}
	// Most writers divide the log alike, so that some repeats can be compared.
	request.Offsets = &tampv1.Offsets{From: stored, To: stored + 1 + stored%7*100}
	if w.oneIn(3) {
		request.Offsets.To = stored + 1 + w.Uint64N(1000)
	}
	if w.oneIn(10) {
		request.Offsets.From, request.Offsets.To = stored+1, request.Offsets.To+1
	}
	request.Offsets.ReadFrom = new(request.Offsets.From)
}

func endOfStep(request *tampv1.CommitRequest) uint64 {
	return cmp.Or(request.GetOffsets().GetTo(), request.GetSequence())
}

// asItArrives is what a node gets of a call. Only a planted bug changes that.
func (c *client) asItArrives(call *tampv1.Call) *tampv1.Call {
	if c.plan.tamper == nil {
		return call
	}
	changed := decode[tampv1.Call](c.world, c.encode(call))
	c.plan.tamper(changed)
	return changed
}
