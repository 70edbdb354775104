package door

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// At thousands of jobs a second the leaders are scarcer than workers are, and what a job costs them depends on where
// its claim goes. A shard that the door's own node leads saves two hops. And the fewer shards work at one time, the more
// jobs share each log entry and each message. So the door keeps its workers on its own node, and on two of its shards at a
// time: the one with the longest backlog, which would otherwise be left to finish alone, and each of the others in turn.
//
// No shard waits long for that. One with only a few jobs goes first, and another node gets turns if it falls behind.

const (
	// The shards with work must grant this many jobs a second between them.
	busyRate = 5000
	// And their jobs must usually be shorter than this. Longer ones make slots scarce, which tables must share by time.
	shortJob = 250 * time.Millisecond
	// An offer of at most this many jobs goes before the backlogs.
	fewJobs = 64
)

// steering is the door's state for that choice.
type steering struct {
	// What the offers said, and when.
	busy     bool
	judgedAt time.Duration
	// These rotate sessions among the nodes, and between a node's two shards.
	nodeTurn, backlogTurn int
	// The shards with few jobs take turns by their numbers, and leave one claim in four to the backlogs.
	lastFew   uint32
	claimTurn int
	nodes     []nodeOffers // Scratch.
	offers    []linkOffer  // Scratch.
}

type linkOffer struct {
	*link
	offer *wire.Offer
}

// nodeOffers sums the offers of the shards that one node leads.
type nodeOffers struct {
	leader uint64
	rate   uint32
	prompt bool
}

func (d *Door) leadersAreScarce() bool {
	st := &d.steering
	if st.judgedAt != d.now {
		var rate uint32
		var longest int64
		for _, l := range d.links {
			for _, o := range l.offers {
				rate, longest = rate+o.GetRate(), max(longest, o.GetUsualJob())
			}
		}
		st.busy, st.judgedAt = rate >= busyRate && longest < int64(shortJob), d.now
	}
	return d.crowded || st.busy
}

// steer picks the shard and the offer for a claim while the leaders are scarce. A session stays with a backlog for a turn.
func (d *Door) steer(s *Session, group *slots) (*link, *wire.Offer) {
	var usual *wire.Offer
	if s.link != nil && d.now < s.linkUntil {
		usual = s.link.offerFor(d.now, s, group)
	}
	if usual != nil && s.steeredAt == d.now {
		return s.link, usual
	}
	offers := d.offersFor(s, group)
	if len(offers) == 0 {
		return nil, nil
	}
	var leader uint64
	if usual != nil {
		leader = s.link.leader
	} else {
		leader = d.nodeInTurn(offers)
	}
	offers = slices.DeleteFunc(offers, func(o linkOffer) bool { return o.leader != leader })
	st := &d.steering
	backlogs, few := st.withoutFew(offers)
	st.claimTurn++
	if few.link == nil {
		s.steeredAt = d.now
	} else if len(backlogs) == 0 || st.claimTurn%4 != 0 {
		st.lastFew = few.shard
		return few.link, few.offer
	}
	if usual != nil {
		return s.link, usual
	}
	chosen := d.backlogInTurn(backlogs)
	s.link, s.linkUntil = chosen.link, d.now-d.now%shardTurn+shardTurn
	return chosen.link, chosen.offer
}

// offersFor returns each shard's offer for some slots. They last until the next call.
func (d *Door) offersFor(s *Session, group *slots) []linkOffer {
	offers := d.steering.offers[:0]
	for _, l := range d.links {
		if offer := l.offerFor(d.now, s, group); offer != nil {
			offers = append(offers, linkOffer{l, offer})
		}
	}
	d.steering.offers = offers
	return offers
}

// withoutFew takes out the offers of few jobs, and returns the one of those whose turn it is, if any.
func (st *steering) withoutFew(offers []linkOffer) (backlogs []linkOffer, few linkOffer) {
	backlogs = offers[:0]
	for _, o := range offers {
		switch {
		case o.offer.GetJobs() > fewJobs:
			backlogs = append(backlogs, o)
		case few.link == nil || (few.shard <= st.lastFew && o.shard > st.lastFew):
			few = o
		}
	}
	return backlogs, few
}

// nodeInTurn rotates among the door's own node and the others that are not well served without this door.
func (d *Door) nodeInTurn(offers []linkOffer) uint64 {
	st := &d.steering
	nodes := st.nodes[:0]
	for _, o := range offers {
		i := slices.IndexFunc(nodes, func(n nodeOffers) bool { return n.leader == o.leader })
		if i < 0 {
			i, nodes = len(nodes), append(nodes, nodeOffers{leader: o.leader, prompt: true})
		}
		n := &nodes[i]
		n.rate, n.prompt = n.rate+o.offer.GetRate(), n.prompt && o.offer.GetPrompt()
	}
	st.nodes = nodes
	if i := slices.IndexFunc(nodes, func(n nodeOffers) bool { return n.leader == d.member }); i >= 0 {
		own := nodes[i]
		nodes = slices.DeleteFunc(nodes, func(n nodeOffers) bool { return n.leader != d.member && n.wellServed(own) })
	}
	st.nodeTurn++
	return nodes[st.nodeTurn%len(nodes)].leader
}

// wellServed reports whether a node's jobs hardly wait, or it grants at least a third as many as another. Rates swing
// with each entry, so a closer comparison would send workers back and forth.
func (n nodeOffers) wellServed(other nodeOffers) bool { return n.prompt || 3*n.rate > other.rate }

// backlogInTurn alternates between the longest of one node's backlogs and the other one whose turn it is. That turn
// goes by the clock, so that all sessions and doors agree on it.
func (d *Door) backlogInTurn(offers []linkOffer) linkOffer {
	longest := 0
	for i, o := range offers {
		if o.offer.GetJobs() > offers[longest].offer.GetJobs() {
			longest = i
		}
	}
	st := &d.steering
	st.backlogTurn++
	// Nodes alternate too, so two picks in a row are alike, or each node would always get the same of the two.
	if len(offers) == 1 || st.backlogTurn/2%2 == 0 {
		return offers[longest]
	}
	others := slices.Delete(offers, longest, longest+1)
	return others[int(d.now/shardTurn)%len(others)]
}
