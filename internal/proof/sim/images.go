package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An image is every disk of a history at one moment, as a power cut of all would leave them.
type image struct {
	of    *world
	at    time.Duration
	disks [][]*disk
	// waiting says that it was taken while its history waited for an override.
	waiting bool
	// restoring says that its history had yet to get all its state from the store.
	restoring bool
	// afterTakeover says that one had been asked for in its history, or before that was imaged.
	afterTakeover bool
	// events are those of the history until then, with the calls that were in flight. They are nil if it is not judged.
	events []*check.Event
}

func (w *world) takeImage() *image {
	im := &image{of: w, at: w.now, waiting: w.overriding, restoring: !w.opened && w.plan.genesis.GetRestoredFrom() != ""}
	im.afterTakeover = w.takenOver || w.afterTakeover
	for _, n := range w.nodes {
		im.disks = append(im.disks, cloneDisks(n.disks))
	}
	if w.checker != nil {
		im.events = slices.Concat(w.events, w.callsInFlight())
	}
	return im
}

func cloneDisks(disks []*disk) []*disk {
	clones := make([]*disk, len(disks))
	for i, d := range disks {
		if d != nil {
			clones[i] = d.clone()
			clones[i].forgetful = d.forgetful
		}
	}
	return clones
}

func (w *world) callsInFlight() (events []*check.Event) {
	for _, c := range w.clients {
		for _, call := range c.calls {
			events = append(events, c.eventOf(call, nil))
		}
	}
	return events
}

// branch returns a history of the same cluster on new machines, which have no disks yet.
func (w *world) branch(genesis *tampv1.Genesis) *world {
	b, plan := w.addWorld(), *w.plan
	plan.genesis = genesis
	b.plan, b.store, b.dropped, b.checker, b.weather.healed = &plan, w.store, maps.Clone(w.dropped), nil, w.weather.healed
	b.layOutNodes()
	// An image from before a restore was done goes back again.
	if i := slices.IndexFunc(w.rewinds, func(r rewind) bool { return r.by == w }); i >= 0 && genesis == w.plan.genesis {
		w.rewinds = append(w.rewinds, rewind{w.rewinds[i].to, b})
	}
	return b
}

// start boots an image on new machines. Its history goes on from the original's, and is judged like any other.
func (im *image) start() *world {
	w := im.of.branch(im.of.plan.genesis)
	w.afterTakeover = im.afterTakeover
	w.logf("history %d starts from an image of history %d at %v", w.id, im.of.id, im.at)
	for i, n := range w.nodes {
		n.disks, n.forgotAt = cloneDisks(im.disks[i]), w.now
	}
	if im.events != nil {
		w.checker = check.New()
		for _, e := range im.events {
			w.record(e)
		}
		w.excuseDelays()
	}
	if im.waiting {
		w.overrideAll()
	}
	return w
}

// startSurvivor boots one member's disks, which may lag, beside empty members.
func (im *image) startSurvivor(survivor int) *world {
	w := im.of.branch(im.of.plan.genesis)
	w.logf("history %d starts from node %d of history %d at %v", w.id, survivor+1, im.of.id, im.at)
	for i, n := range w.nodes {
		n.disks, n.forgotAt = cloneDisks(im.disks[i]), w.now
		for shard, d := range n.disks {
			if d != nil && i != survivor && im.disks[survivor][shard] != nil {
				n.disks[shard] = newDisk()
				n.disks[shard].forgetful = true
			}
		}
	}
	return w
}

// excuseDelays lifts the time bounds from a whole history, since a twin may take its store or its files.
func (w *world) excuseDelays() {
	w.recordFault(&check.Fault{Kind: "twins", Effect: check.Effect_EFFECT_OUTAGE}, 1, time.Hour)
}

// judge has the checker judge the history so far, and records no more of it.
func (w *world) judge() {
	if w.checker == nil {
		return
	}
	for _, e := range w.callsInFlight() {
		w.record(e)
	}
	for _, g := range w.groups {
		w.endOverload(g)
	}
	report := w.checker.Finish()
	w.checker = nil
	if err := report.Err(); err != nil {
		w.verdicts = append(w.verdicts, err)
	}
	for kind, n := range report.Verified {
		w.reached["checked: "+kind] += n
	}
}

// end destroys a history's machines, and its clients with them. Requests that it has sent may still land.
func (w *world) end() {
	w.logf("history %d ends", w.id)
	w.heal()
	w.judge()
	w.takeAllDown(true)
	for _, c := range w.clients {
		c.kill()
	}
	w.ended = true
}
