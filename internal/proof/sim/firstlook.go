package sim

import (
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
)

// noteWaitsForTheStore is called as a fault ends. A shard that has had a cold start, and cannot read its store, is promised to serve nothing.
func (w *world) noteWaitsForTheStore(since time.Duration) {
	if w.cutOffs+w.store.outages == 0 && w.store.loss == nil {
		return
	}
	for _, g := range w.groups {
		for _, h := range w.hostsOf(g) {
			if h.leads() && h.shard.Catalog().Reader().AwaitsLook() {
				w.recordFault(&check.Fault{Kind: "no store after a cold start", Effect: check.Effect_EFFECT_OUTAGE, Shard: &g.id}, max(since, g.lastOutageAt), aftermath)
			}
		}
	}
}
