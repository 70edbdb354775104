package door

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// A session's limits bound its commands only while it is open, and a leader that is slow keeps them for longer. So the door
// remembers a command whose session has closed for as long as the leader is known to have it. A repeat of such a result
// waits for that copy's outcome. And while there are too many, the shard's next large commands wait here, in their sessions.
const (
	maxAbandonedBytes = 64 << 20
	smallCommandBytes = 2 << 10
)

// leaderHas reports whether nothing says that an op or its outcome was lost.
func (l *link) leaderHas(o *op) bool { return o.sends > 0 && l.leader != 0 && o.gaps == l.gaps }

// abandon takes an op whose session has closed.
func (l *link) abandon(o *op) {
	if o.asksForLease || o.queued || !l.leaderHas(o) {
		l.remove(o)
		return
	}
	o.session, o.abandoned = nil, true
	l.abandonedBytes += o.Size()
	if o.Result != "" {
		l.abandoned[o.Request] = append(l.abandoned[o.Request], o)
	}
}

// reclaim undoes abandon, if that was done.
func (l *link) reclaim(o *op) {
	if !o.abandoned {
		return
	}
	o.abandoned = false
	l.abandonedBytes -= o.Size()
	if copies := slices.DeleteFunc(l.abandoned[o.Request], func(other *op) bool { return other == o }); len(copies) > 0 {
		l.abandoned[o.Request] = copies
	} else {
		delete(l.abandoned, o.Request)
	}
}

// opFor returns an abandoned copy of a result, or else a new op.
func (l *link) opFor(result wire.Request) (o *op) {
	if copies := l.abandoned[result]; len(copies) > 0 {
		o = copies[0]
		l.reclaim(o)
	} else {
		o = &op{Request: result}
		l.add(o)
	}
	return o
}

// waitsForAbandoned is never true of the commands that end a leader's wait for the store.
func (d *Door) waitsForAbandoned(l *link, o *op) bool {
	if l.abandonedBytes <= maxAbandonedBytes/len(d.links) || o.sends > 0 || o.Size() <= smallCommandBytes || o.Result == "" && !catalog.NeedsFirstLook(o.Command) {
		return false
	}
	total := 0
	for _, other := range d.links {
		total += other.abandonedBytes
	}
	return total > maxAbandonedBytes
}
