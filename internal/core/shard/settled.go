package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A request to settle is refused after this long, so that its caller hears why.
	settlePatience = 20 * time.Second
	// A leader withholds answers to this many requests at most, of about this size together. Beyond that the door hears of a loss, and asks again.
	maxWithheld, maxWithheldBytes = 1 << 16, 8 << 20
)

// A withheld answer waits for a link to be settled, or for the store lease.
type withheld struct {
	request
	reply        wire.Reply
	link, tenure uint64
	since        time.Duration
	// It has had to wait for the store lease.
	unleased bool
	// The size of the requests that its list has had, through this one.
	bytes int
}

// withhold reports whether a reply must wait, and if so takes it over.
func (l *leader) withhold(r *request, reply wire.Reply) bool {
	link := l.catalog.Reader().AwaitedLink(r.Request, reply)
	if r.attempt { // A job's rows are in its inputs too.
		link = 0
	}
	// The lease may have ended since the request was taken. A request to try again tells nothing.
	unleased := l.awaitsStoreLease(r) && reply.Outcome.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED
	if !unleased && l.catalog.Reader().Chain().IsSettled(link) {
		return false
	}
	l.withheld = l.hold(l.withheld, withheld{request: *r, reply: reply, link: link, tenure: l.catalog.Reader().Chain().GetTenure(), since: l.now, unleased: unleased})
	return true
}

// hold adds to a list, unless that is full.
func (*leader) hold(list []withheld, w withheld) []withheld {
	var first, last int
	if len(list) > 0 {
		first, last = list[0].bytes, list[len(list)-1].bytes
	}
	if w.bytes = last + w.Size(); len(list) < maxWithheld && last-first < maxWithheldBytes {
		return append(list, w)
	}
	if w.door == w.request.link.door {
		w.request.link.pending.Remove(w.id)
		w.request.link.reports++
	}
	return list
}

// releaseWithheld is called at each tick, and after each step of the chain.
func (l *leader) releaseWithheld() {
	waiting, chain := l.withheld, l.catalog.Reader().Chain()
	l.withheld = nil
	var again []request
	waiting = slices.DeleteFunc(waiting, func(w withheld) bool {
		settling := w.Command.GetChain() != nil
		switch {
		case w.tenure != chain.GetTenure(), w.unleased && chain.HasLost():
			// The log that it waited in may have been replaced.
			again = append(again, w.request)
		case l.awaitsStoreLease(&w.request):
			return false
		case chain.IsSettled(w.link):
			l.deliver(&w.request, w.reply)
		case settling && chain.Phase() == chainstate.Lost:
			l.deliver(&w.request, l.catalog.Reader().RefuseWrite().Reply(w.id))
		case settling && l.now-w.since >= settlePatience:
			l.deliver(&w.request, wire.Throttle(shortageRetryMs, "the change is not yet saved to the store: %s", cmp.Or(l.outbox.Trouble, `see "tamp status"`)).Reply(w.id))
		default:
			return false
		}
		return true
	})
	l.withheld = waiting
	for _, r := range again {
		r.unsaved = false
		l.take(r)
	}
}
