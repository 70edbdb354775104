package check

import (
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A history has only what clients heard. If a job's last attempt went to a worker that had just died, it held its runs
// for a whole lease of which the history shows nothing. The simulator sees what leaders send, and so can tell.

type jobKey struct {
	incarnation uint32
	table, job  uint64
}

type grant struct {
	token        token
	at, duration time.Duration
}

// NoteGrant takes a job's lease as its leader sends it.
func (c *Checker) NoteGrant(at time.Duration, table uint64, granted *tampv1.Lease) {
	t := granted.GetToken()
	key := jobKey{t.GetIncarnation(), table, granted.GetJob().GetId()}
	if c.lastGrants == nil {
		c.lastGrants = map[jobKey]grant{}
	}
	if t.GetCounter() > c.lastGrants[key].token.counter {
		c.lastGrants[key] = grant{token{t.GetIncarnation(), t.GetShard(), t.GetCounter()}, at, millis(granted.GetDurationMs())}
	}
}

// unheardEndOf returns the last grant of an attempt's job, if no client heard of it, and a fault explains that.
func (c *Checker) unheardEndOf(l *lease) (last grant, found bool) {
	last, found = c.lastGrants[jobKey{l.token.incarnation, l.table.id, l.job}]
	return last, found && c.leases[last.token] == nil &&
		c.during(l, last.at-silence, last.at+last.duration, Effect_EFFECT_CLIENT, Effect_EFFECT_FAILOVER, Effect_EFFECT_OUTAGE)
}
