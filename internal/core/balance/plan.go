package balance

import (
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A member's load is counted in commands a second. It pays once for each command of a shard that it holds, and
// once more if it leads the shard, which is about what planning jobs and answering the doors add to applying.
const (
	// Leading also counts as this many commands. So a lightly loaded cluster evens out the number of
	// leaders, and does not chase differences that cost a member a few percent of one core.
	leadingCost = 5000
	// A move must leave its target below what its source had by half of leadingCost, and this part of the source's load.
	margin = 0.05

	// An imbalance must last for patience. Plans are far enough apart for the members to report what the last one did.
	patience, betweenPlans = 2 * period, 2 * period
	// A plan takes at most this many shards from a member, and gives at most as many to one. A member that stands back gives all at once.
	movesPerMember = 3
	// A shard that was moved does not go back for stayAwayFor. One whose handover came to nothing is passed over for retryAfter.
	stayAwayFor, retryAfter = 30 * time.Second, 4 * period
)

const (
	lacksStore, hasOtherStore = "cannot reach the store", "has another store than the others"
	// By then the other members have said so too, if the store is down for all.
	storePatience = 4 * period
	// A member has waited for saysLacksAfter when it first says so. Its shards go only to a member whose last wait was
	// shorter by storeRatio, so none moves while the store is slow for all.
	saysLacksAfter, storeRatio = 2 * period, 3
	// If the store has served one member this long after another began to wait, it is not down for all.
	servedLater = period
)

// givesUpAll reports whether a member should be rid of all its shards and clients at once.
func (m *member) givesUpAll() bool { return m.standsBack() || m.load.GetUnfit() == hasOtherStore }

// aloneLacksStore reports whether the store keeps a member waiting though it has since served another, and promptly.
// A commit may have waited 5 s for its link and must be saved within 10, so this needs no further patience.
func (m *member) aloneLacksStore(other *member) bool {
	waiting, served := milliseconds(m.load.GetStoreWaitingMs()), milliseconds(other.load.GetStoreServedMs())
	return m.load.GetUnfit() == lacksStore && waiting >= max(saysLacksAfter, storeRatio*milliseconds(other.load.GetStoreWaitMs())) &&
		served > 0 && other.heardAt-served >= m.heardAt-waiting+servedLater
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// givesAllTo reports whether a member's shards should go to another at once, and not a few at a time.
func (m *member) givesAllTo(to *member) bool { return m.givesUpAll() || m.aloneLacksStore(to) }

func (m *member) cannotSave() bool {
	return m.load.GetUnfit() == lacksStore || m.load.GetUnfit() == hasOtherStore
}

// mayTakeFrom reports whether a member may be given a shard of another's. Saving comes before speed, so a member that is
// far away or short of CPU does take the shards of one that cannot save.
func (m *member) mayTakeFrom(from *member, now time.Duration) bool {
	onlySlow := m.standsBack() || m.load.GetUnfit() == "" && now-m.fitSince >= settleFor
	return m.excluded(now) == "" || onlySlow && from.cannotSave() && from.mustYieldTo(m)
}

// mustYieldTo reports whether a member should give its shards to another, whatever their loads.
func (m *member) mustYieldTo(to *member) bool {
	if m.givesAllTo(to) {
		return true
	}
	lacked, othersWait := m.heardAt-m.hadStoreAt, milliseconds(to.load.GetStoreWaitMs())
	return m.load.GetUnfit() == lacksStore && lacked >= storePatience && saysLacksAfter+lacked >= storeRatio*othersWait
}

// A tally is a member's load, as a plan in the making would leave it.
type tally struct {
	*member
	commands   float64
	leads      int
	gave, took int
}

func (t *tally) load() float64 { return t.commands + leadingCost*float64(t.leads) }

// A candidate is a move that a plan could make.
type candidate struct {
	shard    int
	from, to *tally
	// before is the source's weighted load. after is the higher of the two members' once the shard has moved.
	before, after float64
	// lastResort says that the target would get no shard if the source could save.
	lastResort bool
}

// better prefers to relieve the most loaded member, and then to leave the two most even.
func (c *candidate) better(than *candidate) bool {
	if than != nil && c.lastResort != than.lastResort {
		return than.lastResort
	}
	return than == nil || c.before > than.before || c.before == than.before && c.after < than.after
}

// plan returns the moves that are worth making now, the most useful first. It changes nothing.
func (p *picture) plan(now time.Duration, name func(uint64) string) (changes []*wire.LeaderChange) {
	tallies, planned := p.tally(), make([]bool, len(p.shards))
	for {
		best := p.bestMove(now, tallies, planned)
		if best == nil {
			return changes
		}
		s, from, to := &p.shards[best.shard], best.from, best.to
		changes = append(changes, &wire.LeaderChange{
			Shard: uint32(best.shard), Term: s.term, From: from.id, To: to.id, Reason: reason(from, to, name),
		})
		planned[best.shard] = true
		from.commands, from.leads, from.gave = from.commands-s.rate, from.leads-1, from.gave+1
		to.commands, to.leads, to.took = to.commands+s.rate, to.leads+1, to.took+1
	}
}

func (p *picture) tally() map[uint64]*tally {
	tallies := make(map[uint64]*tally, len(p.members))
	for _, m := range p.members {
		t := &tally{member: m}
		for _, held := range m.load.GetShards() {
			if int(held.GetShard()) < len(p.shards) {
				t.commands += p.shards[held.GetShard()].rate
			}
		}
		tallies[m.id] = t
	}
	for _, s := range p.shards {
		if t := tallies[s.leader]; t != nil {
			t.commands, t.leads = t.commands+s.rate, t.leads+1
		}
	}
	return tallies
}

func (p *picture) bestMove(now time.Duration, tallies map[uint64]*tally, planned []bool) (best *candidate) {
	for i, s := range p.shards {
		from, failed := tallies[s.leader], s.asked != nil && now-s.askedAt < retryAfter
		if from == nil || planned[i] {
			continue
		}
		cost := leadingCost + s.rate
		for _, id := range s.reported.GetKeepingUp() {
			to := tallies[id]
			if to == nil || !to.mayTakeFrom(from.member, now) {
				continue
			}
			if (failed || max(from.gave, to.took) >= movesPerMember) && !from.givesAllTo(to.member) {
				continue
			}
			mustYield := from.mustYieldTo(to.member)
			if goesBack := id == s.moved.GetFrom() && now-s.moved.at < stayAwayFor; goesBack && !from.shortOfCPU() && !mustYield {
				continue
			}
			c := &candidate{shard: i, from: from, to: to, before: from.load() / from.weight, lastResort: to.excluded(now) != ""}
			c.after = max((from.load()-cost)/from.weight, (to.load()+cost)/to.weight)
			if mustYield {
				c.after = (to.load() + cost) / to.weight // The source's load will be gone whichever is chosen.
			}
			worthwhile := (to.load()+cost+leadingCost/2+margin*from.commands)/to.weight < c.before
			if (worthwhile || mustYield) && c.better(best) {
				best = c
			}
		}
	}
	return best
}

func reason(from, to *tally, name func(uint64) string) string {
	switch {
	case from.mustYieldTo(to.member):
		return name(from.id) + " " + from.member.load.GetUnfit()
	case from.shortOfCPU():
		return name(from.id) + " is short of CPU"
	case from.weight < to.weight:
		return name(from.id) + " was lately short of CPU"
	case from.leads > to.leads+1:
		return fmt.Sprintf("%s leads more shards than %s", name(from.id), name(to.id))
	}
	return fmt.Sprintf("%s has busier shards than %s", name(from.id), name(to.id))
}
