package sim

import (
	"time"

	"github.com/quarrystone/tamp/internal/chores/checks"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An offer is a worker's stream of checks from one boot of a node.
type offer struct {
	*client
	to      *server
	checker *checks.Checker
	closed  bool
	// lingers says that the node will never find out if the worker dies.
	lingers bool
}

// startChecking keeps an offer open at every node, as package client does.
func (c *client) startChecking() {
	offers := map[*server]*offer{}
	var renew func()
	renew = func() {
		for _, n := range c.nodes {
			if o := offers[n.server]; n.server != nil && (o == nil || o.closed) {
				offers[n.server] = c.offerTo(n.server)
			}
		}
		c.after(300*ms, renew)
	}
	renew()
}

func (c *client) offerTo(s *server) *offer {
	o := &offer{client: c, to: s, lingers: c.oneIn(3)}
	s.after(c.between(0, 2*ms), func() {
		tables := pick(c.world, "", "", "", c.anyTable().GetName())
		o.checker = s.desk.Offer(tables, pick(c.world, 1, 2, 16), o.grant)
		o.watch()
	})
	return o
}

// watch ends the stream, by chance or some time after its worker has died.
func (o *offer) watch() {
	if o.closed = o.dead && !o.lingers && o.oneIn(4) || o.misbehaves() && o.oneIn(10); o.closed {
		o.checker.Leave()
	} else {
		o.to.after(500*ms, o.watch)
	}
}

// grant runs on the node.
func (o *offer) grant(check *tampv1.Check) {
	granted, store := o.now, o.storeAt(check.GetStore())
	term := time.Duration(check.GetLeaseMs()) * ms / time.Duration(o.plan.choreSpeed)
	var readings []*reading
	for _, h := range o.to.hosts {
		if h != nil {
			readings = append(readings, h.beginReading(store, check.GetPath()))
		}
	}
	o.after(o.delay(term), func() {
		result, flaw := o.read(store, check)
		o.to.after(o.delay(term), func() {
			if o.now-granted > term+ms || o.closed {
				flaw = "ended after its lease"
				o.reach("a check ends after its lease")
			}
			for _, r := range readings {
				r.flaw, r.byWorker = flaw, true
			}
			o.checker.Report(result)
		})
	})
}

func (o *offer) delay(term time.Duration) time.Duration {
	if (o.plan.slowChecks && !o.weather.healed || o.misbehaves()) && o.oneIn(3) {
		return o.between(0, pick(o.world, term/10, 2*term))
	}
	return o.between(0, pick(o.world, 2*ms, 50*ms))
}

// read goes by the size and by whether an object is damaged, since these objects have no bytes. Every sound one has the checksum 0.
func (o *offer) read(s *store, check *tampv1.Check) (_ *tampv1.CheckResult, flaw string) {
	size, found := bucket{store: s}.sizeOf(check.GetPath())
	result := &tampv1.CheckResult{Id: check.GetId(), Bytes: min(uint64(size), check.GetMaxBytes())}
	switch {
	case !found || s.outages > 0 || o.misbehaves() && o.oneIn(4):
		result.Failed = true
		return result, "failed"
	case s.objects[check.GetPath()].damaged:
		o.reach("a worker finds an output damaged")
		if o.oneIn(2) {
			result.Checksum++
		} else {
			result.Bytes = min(result.Bytes+1, check.GetMaxBytes())
		}
		return result, "did not find it sound"
	}
	return result, ""
}
