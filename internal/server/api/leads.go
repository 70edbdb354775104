package api

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/node"
)

const leadsHintAge = 50 * time.Millisecond

// leadsHint remembers for a moment which shards the node leads, since every response of every session says so.
type leadsHint struct{ latest atomic.Pointer[leadsReading] }

type leadsReading struct {
	mask uint64
	// Why some replica has no store lease, or takes no writes for now.
	trouble string
	at      time.Time
}

func (h *leadsHint) read(n *node.Node, shards uint32) *leadsReading {
	if r := h.latest.Load(); r != nil && time.Since(r.at) < leadsHintAge {
		return r
	}
	r := &leadsReading{at: time.Now()}
	for shard := range shards {
		r.trouble = cmp.Or(r.trouble, n.WhyCommitsWait(shard))
		if n.Leads(shard) {
			r.mask |= 1 << shard
		}
	}
	h.latest.Store(r)
	return r
}
