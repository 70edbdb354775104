package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// An offer tells doors that a format has jobs, and they answer with claims for their idle slots. If every door heard of each
// job, all but one would claim it in vain, and most claims would be such. So while a shard is busy and the door of its
// own node is claiming, the others hear only of jobs that it leaves waiting.

const (
	// Doors steer by an offer's rate, so it must span a few of the turns that they give to each shard.
	rateMemory = 100 * time.Millisecond
	// Grants flow if there have been this many within that time.
	flowingGrants = 8
	// A format is prompt once no job that was next in turn has waited this long, for as long again.
	promptWait = 250 * time.Millisecond

	// A shard is busy from this many grants within rateMemory, which is 200 a second. Below that, the vain claims cost less than the smaller batches
	// that doors would send without them: see journal/where-claims-go.md.
	busyGrants = 20
	// The own door has this long to claim a job, which covers its pacing and the leader's.
	ownDoorsStart = 15 * time.Millisecond
	// It counts as claiming for this long after each claim.
	ownDoorMemory = time.Second
	// More jobs than this are offered to every door at once.
	maxJobsForOwnDoor = 64
)

// offering is what a format's offers go by.
type offering struct {
	offered bool    // The last offer had a job for any worker.
	recent  float64 // Grants, each fading over rateMemory.
	// The format is not prompt until the first of these, and is offered to every door until the second.
	behindUntil, sharedUntil time.Duration
	ownDoorClaimsUntil       time.Duration
}

// noteWait takes the time at which the job that is next in turn became ready.
func (o *offering) noteWait(now, since time.Duration) {
	if now-since > ownDoorsStart {
		o.sharedUntil = now + ownDoorsStart
	}
	if now-since > promptWait {
		o.behindUntil = now + promptWait
	}
}

// Offers returns the formats that have a job ready. It also reports whether it has more looking to do, in
// which case it should be asked again after SetTime.
func (d *Dispatcher) Offers() (offers []*wire.Offer, more bool) {
	for _, f := range d.formats {
		t := d.tableOnOffer(f)
		f.offered = t != nil
		if t != nil {
			offers = append(offers, &wire.Offer{
				Format: f.name, Jobs: uint32(min(max(1, f.ready.chances()+f.tentative), 1<<30)),
				Rate: uint32(f.recent / rateMemory.Seconds()), Prompt: d.now >= f.behindUntil,
				Clock: int64(f.queue.clock + f.offset), Finish: int64(t.finish + f.offset),
				UsualJob: int64(f.queue.usualTime),
				Step:     int64(t.weighed(t.expect(t.usualBytes))) / int64(f.queue.Len()),
			})
		} else {
			offers = d.appendLimitedOffers(offers, f)
		}
	}
	return offers, d.judgeSome() || d.looking()
}

// appendLimitedOffers adds those of a format's jobs that only some workers may have.
func (d *Dispatcher) appendLimitedOffers(offers []*wire.Offer, f *format) []*wire.Offer {
	add := func(o *wire.Offer) {
		clock := int64(f.queue.clock + f.offset)
		o.Format, o.Clock, o.Finish = cmp.Or(o.Format, f.name), clock, clock
		offers = append(offers, o)
	}
	if n := len(f.forCutters) + f.aside.Len(); n > 0 {
		add(&wire.Offer{Jobs: uint32(n), NeedsCuts: true})
	}
	for _, aside := range f.forRewriters {
		add(&wire.Offer{Format: aside.capability, Jobs: uint32(len(aside.tables))})
	}
	if w := d.leastChoosy(f, f.needRoom); w != nil {
		add(&wire.Offer{Jobs: uint32(f.needRoom.Len()), NeedsMemoryBytes: w.needsMemory})
	}
	// No door can tell whom these are for, so they ask for one worker at a time.
	if d.seeksWitness(f) || d.hasStraggler(f) {
		add(&wire.Offer{Jobs: 1})
	}
	return offers
}

// tableOnOffer returns the table whose job would start next, or nil. While grants flow and blocks wait, there is no
// need to look: that would be done again for the claim, and an offer that proves empty costs only that claim.
func (d *Dispatcher) tableOnOffer(f *format) *table {
	if t := f.queue.next(""); t != nil && t.ready.blocks > 0 && t.coldCells == 0 && f.recent >= flowingGrants {
		f.noteWait(d.now, t.turns.front.since)
		return t
	}
	if c, ok := d.nextInQueue(f, taker{cuts: true}); ok {
		return c.table
	}
	return nil
}

// NoteOwnDoorsClaim tells of a claim from the door of the leader's own node.
func (d *Dispatcher) NoteOwnDoorsClaim(claim *wire.Claim) {
	for _, name := range claim.GetPoll().GetFormats() {
		if i, found := d.findFormat(name); found {
			d.formats[i].ownDoorClaimsUntil = d.now + ownDoorMemory
		}
	}
}

// ForOtherDoors returns those of the latest offers that the doors of other nodes should hear.
func (d *Dispatcher) ForOtherDoors(offers []*wire.Offer) []*wire.Offer {
	kept := func(o *wire.Offer) bool {
		i, found := d.findFormat(o.GetFormat())
		if !found {
			return false
		}
		f := d.formats[i]
		ownDoorKeepsUp := d.now < f.ownDoorClaimsUntil && d.now >= f.sharedUntil && f.ready.chances() <= maxJobsForOwnDoor
		return f.recent >= busyGrants && ownDoorKeepsUp && !o.GetNeedsCuts()
	}
	if !slices.ContainsFunc(offers, kept) {
		return offers
	}
	return slices.DeleteFunc(slices.Clone(offers), kept)
}
