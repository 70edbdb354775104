package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A member that has been silent for this long is forgotten, and the shards that it led have no known leader.
	silentAfter = 3*period + period/2
	// A member must have been heard, and fit, for this long before it is given a shard.
	settleFor = 3 * time.Second
	// Each second's rate of commands makes up this much of a shard's smoothed rate.
	smoothing = 0.3
	keptMoves = 20
)

// A member is short of CPU if its ticks are late by strainedLate, and by strainedRatio times what is typical of the
// others, for strainedPeriods in a row. The ratio keeps a cluster that is overloaded as a whole from moving leaders
// to no purpose. A member is at ease well below either line. Between the two its weight stays as it is.
const (
	strainedLate, strainedRatio = 6 * time.Millisecond, 2.0
	easyLate, easyRatio         = 3 * time.Millisecond, 1.25
	strainedPeriods             = 2
	// Go's collector makes a member with a large heap late for up to 4 s at a time. So a member whose lateness has
	// lately passed within lastingPeriods is short of CPU only once it lasts that long.
	lastingPeriods, briefMemory = 8, 2 * time.Minute

	// The weight is multiplied by weightDecay in each period of strain, and gains weightGain in each at ease.
	// It falls to its floor in 10 s, and takes 4 minutes to come back.
	weightDecay, weightGain, minWeight = 0.87, 0.003, 0.25
)

// A picture is what a balancer knows of the cluster, from the members' reports.
type picture struct {
	members []*member // By rising id.
	shards  []shard
	moves   []move // Oldest first.
	links   map[ends]*link
}

type member struct {
	id      uint64
	load    *wire.Load
	heardAt time.Duration
	// hadStoreAt is when it last reported without saying that it lacks the store.
	hadStoreAt time.Duration
	// fitSince is when it was first heard, or last said that it was unfit.
	fitSince time.Duration
	// strained counts the periods in a row in which it has been short of CPU.
	strained int
	// lateFor counts those in which it has been late. If that passes soon, it is expected to until briefUntil.
	lateFor    int
	briefUntil time.Duration
	// It is given no shard before then, since it was short of CPU.
	restUntil time.Duration
	// It was short of CPU even while it led nothing, and sends its clients elsewhere until then.
	shedUntil time.Duration
	weight    float64
	pauses    []pause
}

type shard struct {
	// leader is 0 if none is known.
	leader, term uint64
	// reported is from the leader's latest report.
	reported *wire.ShardLoad
	// rate is the smoothed number of commands a second.
	rate float64
	// asked is the handover that was last asked for, until the term ends.
	asked   *wire.LeaderChange
	askedAt time.Duration
	// moved is the move that began the term, if one did.
	moved move
}

// A move is a handover that was seen to succeed.
type move struct {
	*wire.LeaderChange
	at time.Duration
}

func newPicture(shards uint32) picture {
	return picture{shards: make([]shard, shards), links: map[ends]*link{}}
}

func (m *member) late() time.Duration { return time.Duration(m.load.GetLateUs()) * time.Microsecond }

func (m *member) shortOfCPU() bool {
	return m.strained >= strainedPeriods && (m.heardAt >= m.briefUntil || m.lateFor >= lastingPeriods)
}

const settling = "has only just become ready"

// excluded says why a member may not be given a shard now, or returns "".
func (m *member) excluded(now time.Duration) string {
	switch {
	case m.load.GetUnfit() != "":
		return m.load.GetUnfit()
	case m.shortOfCPU():
		return "is short of CPU"
	case now < m.restUntil:
		return "was lately short of CPU"
	case now-m.fitSince < settleFor:
		return settling
	}
	return ""
}

func (p *picture) find(id uint64) (int, bool) {
	return slices.BinarySearchFunc(p.members, id, func(m *member, id uint64) int { return cmp.Compare(m.id, id) })
}

// member is for one that is known to be heard.
func (p *picture) member(id uint64) *member {
	i, _ := p.find(id)
	return p.members[i]
}

func (p *picture) hear(now time.Duration, from uint64, load *wire.Load) {
	i, known := p.find(from)
	if !known {
		p.members = slices.Insert(p.members, i, &member{id: from, fitSince: now, hadStoreAt: now, weight: 1})
	}
	m := p.members[i]
	m.load, m.heardAt = load, now
	if load.GetUnfit() != "" {
		m.fitSince = now
	}
	if load.GetUnfit() != lacksStore {
		m.hadStoreAt = now
	}
	p.hearTrips(now, m, load)
	p.forgetLeader(from)
	for _, reported := range load.GetShards() {
		if int(reported.GetShard()) < len(p.shards) && reported.GetTerm() != 0 {
			p.hearLeader(now, from, reported)
		}
	}
}

func (p *picture) forgetLeader(id uint64) {
	for i := range p.shards {
		if p.shards[i].leader == id {
			p.shards[i].leader = 0
		}
	}
}

func (p *picture) hearLeader(now time.Duration, from uint64, reported *wire.ShardLoad) {
	s := &p.shards[reported.GetShard()]
	if reported.GetTerm() < s.term && s.leader != 0 {
		return // It has been deposed, and does not know yet.
	}
	if reported.GetTerm() != s.term {
		s.moved = move{}
		if s.asked.GetTo() == from {
			s.moved = move{s.asked, now}
			p.moves = append(p.moves[max(0, len(p.moves)+1-keptMoves):], s.moved)
		}
		s.asked = nil
	}
	s.leader, s.term, s.reported = from, reported.GetTerm(), reported
}

// update is called once in each period.
func (p *picture) update(now time.Duration) {
	silent := func(m *member) bool { return now-m.heardAt > silentAfter }
	for _, m := range p.members {
		if silent(m) {
			p.forgetLeader(m.id)
		}
	}
	p.members = slices.DeleteFunc(p.members, silent)
	for i := range p.shards {
		if s := &p.shards[i]; s.leader != 0 {
			s.rate += smoothing * (float64(s.reported.GetCommandsPerSecond()) - s.rate)
		}
	}
	for _, m := range p.members {
		p.weigh(now, m)
	}
	p.judgeLinks(now)
}

func (p *picture) weigh(now time.Duration, m *member) {
	late, typical := m.late(), float64(p.typicalLateness(m))
	if late >= strainedLate && float64(late) >= strainedRatio*typical {
		m.strained++
	} else {
		m.strained = 0
	}
	// The others may be late at the same time, so this leaves the ratio out.
	if late >= strainedLate {
		m.lateFor++
	} else {
		if m.lateFor >= strainedPeriods && m.lateFor < lastingPeriods {
			m.briefUntil = now + briefMemory
		}
		m.lateFor = 0
	}
	switch leads := slices.ContainsFunc(p.shards, func(s shard) bool { return s.leader == m.id }); {
	case m.shortOfCPU():
		m.restUntil = now + stallMemory
		if leads {
			m.weight = max(m.weight*weightDecay, minWeight)
		} else {
			m.shedUntil = m.restUntil
		}
	case late < easyLate || float64(late) < easyRatio*typical:
		m.weight = min(m.weight+weightGain, 1)
	}
}

// shedsClients is false unless some other member is fit to take them.
func (p *picture) shedsClients(now time.Duration, id uint64) bool {
	i, known := p.find(id)
	return known && (now < p.members[i].shedUntil || p.members[i].givesUpAll()) &&
		slices.ContainsFunc(p.members, func(m *member) bool { return m.excluded(now) == "" })
}

// typicalLateness is the lower median of the members other than one, or that one's own if it is alone.
func (p *picture) typicalLateness(except *member) time.Duration {
	var others []time.Duration
	for _, m := range p.members {
		if m != except {
			others = append(others, m.late())
		}
	}
	if len(others) == 0 {
		return except.late()
	}
	return lowerMedian(others)
}

// lowerMedian sorts the values. It is zero if there are none.
func lowerMedian[T cmp.Ordered](values []T) (median T) {
	if slices.Sort(values); len(values) > 0 {
		median = values[(len(values)-1)/2]
	}
	return median
}
