package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A cluster is a model: members in threes that hold the same shards, and whose ticks are late once they are overloaded.
type cluster struct {
	now      time.Duration
	random   *rand.Rand
	machines []*machine
	groups   []*group
	paused   bool
	// network, if it is set, gives the delay of each round trip.
	network func(ends) time.Duration
	// moves counts the handovers that took place.
	moves int
}

type group struct {
	members      []uint64
	leader, term uint64
	rate         float64
	applied      float64
}

type machine struct {
	*cluster
	id       uint64
	balancer *Balancer
	// capacity is in commands a second, counted as the balancer does.
	capacity                  float64
	down, replaying, lagging  bool
	sheds, frozen, lacksStore bool
	hasOtherStore             bool
	diskWait, storeWait       time.Duration
	// When its wait for the store began, and when the store last served it, if it tells of those.
	waitsSince, servedAt time.Duration
	// In each of its cycles, Go's collector takes the processors for a time.
	marksFor, markCycle time.Duration
}

func newCluster(members, shards int, seed uint64) *cluster {
	c := &cluster{random: rand.New(rand.NewPCG(seed, 0))}
	for i := range uint64(members) {
		m := &machine{cluster: c, id: i + 1, capacity: 1e9}
		m.balancer = New(0, m.id, uint32(shards), m)
		c.machines = append(c.machines, m)
	}
	for i := range shards {
		first := uint64(i * 3 % members)
		g := &group{members: []uint64{first + 1, first + 2, first + 3}, term: 1}
		g.leader = g.members[i/(members/3)%3]
		c.groups = append(c.groups, g)
	}
	return c
}

func (m *machine) Self() Self {
	self := Self{Paused: m.paused, DiskWait: m.diskWait, Store: StoreHealth{Lacks: m.lacksStore, Other: m.hasOtherStore, LastWait: m.storeWait}, Trips: m.trips()}
	if m.waitsSince != 0 {
		self.Store.Waiting = m.now - m.waitsSince
	}
	if m.servedAt != 0 {
		self.Store.SinceServed = max(m.now-m.servedAt, time.Millisecond)
	}
	for i, g := range m.groups {
		if !slices.Contains(g.members, m.id) {
			continue
		}
		status := &tampv1.ShardStatus{Shard: uint32(i), Term: g.term, AppliedCommands: uint64(g.applied), Replaying: m.replaying}
		if g.leader == m.id {
			status.State = tampv1.ReplicaState_REPLICA_STATE_LEADER
			status.KeepingUp = slices.DeleteFunc(slices.Clone(g.members), func(id uint64) bool {
				return id == m.id || m.machines[id-1].lagging || m.machines[id-1].down
			})
		}
		self.Replicas = append(self.Replicas, status)
	}
	return self
}

func (m *machine) Broadcast(load *wire.Load) {
	for _, other := range m.machines {
		if other != m && !other.down {
			other.balancer.Receive(m.now, m.id, load)
		}
	}
}

func (m *machine) HandOver(shard uint32, to uint64) {
	if g := m.groups[shard]; g.leader == m.id {
		g.leader, g.term = to, g.term+1
		m.moves++
	}
}

func (m *machine) ShedClients(shed bool) { m.sheds = shed }

func (*machine) MemberName(id uint64) string { return fmt.Sprint("n", id) }

func (m *machine) load() (leads int, commands float64) {
	for _, g := range m.groups {
		if g.leader == m.id {
			leads, commands = leads+1, commands+g.rate
		}
		if slices.Contains(g.members, m.id) {
			commands += g.rate
		}
	}
	return leads, commands
}

// run returns how many leaders moved meanwhile. Each shard's rate varies by a fifth from second to second.
func (c *cluster) run(d time.Duration) (moves int) {
	before := c.moves
	for end := c.now + d; c.now < end; {
		c.now += timing.Tick
		for _, g := range c.groups {
			if c.now%time.Second == 0 {
				g.applied += g.rate * (0.8 + 0.4*c.random.Float64())
			}
		}
		for _, m := range c.machines {
			_, commands := m.load()
			late := min(max(commands/m.capacity-0.8, 0.002)*100, 24)
			if m.marksFor > 0 && (c.now+time.Duration(m.id)*2900*time.Millisecond)%m.markCycle < m.marksFor {
				late = max(late, 15)
			}
			if !m.down && !m.frozen {
				m.balancer.Tick(c.now + time.Duration(late*float64(time.Millisecond)))
			}
		}
	}
	return c.moves - before
}

func (c *cluster) leads() (counts []int) {
	for _, m := range c.machines {
		leads, _ := m.load()
		counts = append(counts, leads)
	}
	return counts
}

// takeFrom gives a member's shards to the others, as a failover does.
func (c *cluster) takeFrom(id uint64) {
	for i, g := range c.groups {
		if g.leader == id {
			others := slices.DeleteFunc(slices.Clone(g.members), func(other uint64) bool { return other == id })
			g.leader, g.term = others[i/3%2], g.term+1
		}
	}
}

func (c *cluster) status() *tampv1.BalancerStatus {
	return c.machines[c.groups[decidingShard].leader-1].balancer.Status(c.now)
}

func TestAMemberThatComesBackGetsItsShareOfLeaders(t *testing.T) {
	c := newCluster(3, 24, 1)
	if moves := c.run(time.Minute); moves != 0 {
		t.Fatalf("%d leaders moved in an even cluster", moves)
	}
	c.takeFrom(1)
	c.machines[0].down = true
	if moves := c.run(time.Minute); moves != 0 {
		t.Fatalf("%d leaders moved while a member was down", moves)
	}
	c.machines[0].down = false
	if moves := c.run(40 * time.Second); moves != 8 || !slices.Equal(c.leads(), []int{8, 8, 8}) {
		t.Fatalf("after %d moves they lead %v", moves, c.leads())
	}
	if status := c.status(); len(status.GetMoves()) != 8 || !strings.Contains(status.GetMoves()[0].GetReason(), "leads more shards than n1") {
		t.Errorf("the status is %v", status)
	}
}

func TestAnUnfitMemberIsGivenNoShard(t *testing.T) {
	for why, set := range map[string]func(m *machine, on bool){
		"because it is catching up": func(m *machine, on bool) { m.replaying = on },
		"because it has lately stalled": func(m *machine, on bool) {
			m.diskWait = 0
			if on {
				m.diskWait = time.Second
			}
		},
		"no leader needs to move": func(m *machine, on bool) { m.lagging = on },
		"paused":                  func(m *machine, on bool) { m.paused = on },
	} {
		c := newCluster(3, 24, 1)
		c.takeFrom(3)
		set(c.machines[2], true)
		if moves := c.run(time.Minute); moves != 0 || !strings.Contains(c.status().GetSummary(), why) {
			t.Errorf("%s: %d leaders moved, and the summary is %q", why, moves, c.status().GetSummary())
		}
		set(c.machines[2], false)
		if c.run(time.Minute); !slices.Equal(c.leads(), []int{8, 8, 8}) {
			t.Errorf("%s: afterwards they lead %v", why, c.leads())
		}
	}
}

func TestAMemberThatFrozeIsGivenNoShardForAWhile(t *testing.T) {
	c := newCluster(3, 24, 1)
	c.run(10 * time.Second)
	c.machines[2].down = true
	c.run(time.Second)
	c.takeFrom(3)
	c.machines[2].down = false
	if soon, later := c.run(stallMemory), c.run(time.Minute); soon != 0 || later != 8 {
		t.Errorf("%d leaders moved soon after the stall, and %d later", soon, later)
	}
}

func TestASlowMemberShedsLeadersAndGetsThemBackWhenItRecovers(t *testing.T) {
	c := newCluster(3, 24, 1)
	for _, g := range c.groups {
		g.rate = 10_000
	}
	c.run(20 * time.Second)
	slow := c.machines[0] // It decides, too.
	slow.capacity = 300_000
	c.run(20 * time.Second)
	if _, commands := slow.load(); commands > 0.88*slow.capacity {
		t.Fatalf("after 20 s the members lead %v", c.leads())
	}
	if moves := c.run(30 * time.Minute); moves > 6 {
		t.Errorf("%d more leaders moved while it stayed slow", moves)
	}
	if summary := c.status().GetSummary(); !strings.Contains(summary, "n1 gets") || !strings.Contains(summary, "short of CPU") {
		t.Errorf("the summary is %q", summary)
	}
	slow.capacity = 1e9
	if c.run(6 * time.Minute); c.leads()[0] < 7 {
		t.Errorf("after it recovered they lead %v", c.leads())
	}
}

func TestTheMarkPhasesOfLargeHeapsMoveNoLeaders(t *testing.T) {
	for _, cycle := range []time.Duration{9 * time.Second, 20 * time.Second, time.Minute} {
		c := newCluster(3, 24, 1)
		for _, m := range c.machines {
			m.marksFor, m.markCycle = 4*time.Second, cycle+time.Duration(m.id)*100*time.Millisecond
		}
		c.run(10 * time.Minute) // The first phase of each cannot be told from a shortage, and weight returns slowly.
		if moves := c.run(30 * time.Minute); moves != 0 {
			t.Errorf("with cycles of %v, %d leaders moved under a steady load", cycle, moves)
		}
		for _, g := range c.groups {
			g.rate = 10_000
		}
		c.machines[1].capacity = 100_000
		if c.run(30 * time.Second); c.leads()[1] > 2 {
			t.Errorf("with cycles of %v, the members lead %v after n2 became slow", cycle, c.leads())
		}
	}
}

func TestAMemberThatIsSlowEvenAsAFollowerShedsItsClients(t *testing.T) {
	c := newCluster(3, 24, 1)
	for _, g := range c.groups {
		g.rate = 10_000
	}
	slow := c.machines[1]
	slow.capacity = 100_000
	c.run(25 * time.Second)
	if summary := c.status().GetSummary(); !slow.sheds || c.machines[0].sheds || !strings.Contains(summary, "n2 sends its clients") {
		t.Fatalf("they lead %v, and the summary is %q", c.leads(), summary)
	}
	c.paused = true
	if c.run(2 * time.Second); slow.sheds {
		t.Error("it sheds while the balancer is paused")
	}
	c.paused, slow.capacity = false, 1e9
	if c.run(stallMemory + period); slow.sheds {
		t.Error("it sheds after it has recovered")
	}
}

func TestAClusterThatIsOverloadedAsAWholeMovesNothing(t *testing.T) {
	c := newCluster(3, 24, 1)
	for _, g := range c.groups {
		g.rate = 10_000
	}
	for _, m := range c.machines {
		m.capacity = 100_000
	}
	if moves := c.run(10 * time.Minute); moves != 0 {
		t.Errorf("%d leaders moved", moves)
	}
}

func TestAHotSpotIsFollowedWithoutFlapping(t *testing.T) {
	for seed := range uint64(6) {
		c := newCluster([]int{3, 9, 24}[seed%3], 24, seed)
		for range 3 {
			for rank, i := range c.random.Perm(len(c.groups)) {
				c.groups[i].rate = 4000 + 80_000/float64(rank+1)
			}
			c.run(time.Minute)
			for i, g := range c.groups {
				weight := func(id uint64) float64 {
					leads, commands := c.machines[id-1].load()
					return commands + leadingCost*float64(leads)
				}
				for _, other := range g.members {
					if from, to := weight(g.leader), weight(other)+leadingCost+g.rate; to+leadingCost < 0.85*from {
						t.Errorf("seed %d: shard %d is led at a load of %.0f, and could be at %.0f", seed, i, from, to)
					}
				}
			}
			if moves := c.run(2 * time.Minute); moves > 2 {
				t.Errorf("seed %d: %d leaders moved under a steady load", seed, moves)
			}
		}
	}
}

func TestABurstMovesNothing(t *testing.T) {
	c := newCluster(3, 24, 1)
	c.run(10 * time.Second)
	c.groups[5].applied += 20_000
	if moves := c.run(time.Minute); moves != 0 {
		t.Errorf("%d leaders moved", moves)
	}
}

func TestALateRequestIsVoid(t *testing.T) {
	c := newCluster(3, 3, 1)
	c.groups[1].term = 5
	c.run(10 * time.Second)
	late := &wire.Load{Changes: []*wire.LeaderChange{{Shard: 1, Term: 4, From: 2, To: 3}, {Shard: 99, From: 2, To: 3}}, Shards: []*wire.ShardLoad{{Shard: 99, Term: 1}}}
	c.machines[1].balancer.Receive(c.now, 1, late)
	if c.run(10 * time.Second); c.moves != 0 {
		t.Errorf("%d leaders moved", c.moves)
	}
}

// Its replicas hand over in each burst, so a shard that it was given would only come back.
func TestAMemberThatIsStarvedInBurstsIsGivenNoShard(t *testing.T) {
	c := newCluster(3, 24, 1)
	c.run(time.Minute)
	c.takeFrom(1)
	for range 10 {
		for range 3 {
			c.machines[0].frozen = true
			c.run(250 * time.Millisecond)
			c.machines[0].frozen = false
			c.run(timing.Tick)
		}
		c.run(6 * time.Second)
	}
	if leads := c.leads(); leads[0] != 0 {
		t.Fatalf("while it is starved every 7 s, they lead %v", leads)
	}
	if c.run(time.Minute); !slices.Equal(c.leads(), []int{8, 8, 8}) {
		t.Errorf("a minute after the last burst they lead %v", c.leads())
	}
}

func TestAMemberThatAloneLacksTheStoreLeadsNothing(t *testing.T) {
	c := newCluster(3, 6, 1)
	c.run(time.Minute)
	for _, m := range c.machines {
		m.lacksStore = true
		c.run(2 * time.Second)
	}
	if c.run(time.Minute); c.moves != 0 {
		t.Fatalf("%d leaders moved while the store was down for all", c.moves)
	}
	c.machines[1].lacksStore, c.machines[2].lacksStore = false, false
	if c.run(time.Minute); !slices.Equal(c.leads(), []int{0, 3, 3}) {
		t.Errorf("they lead %v", c.leads())
	}
}

func TestAMemberThatLacksAStoreWhichServesTheOthersGivesUpItsShardsAtOnce(t *testing.T) {
	for odd := range 3 {
		c := newCluster(3, 24, 1)
		c.run(time.Minute)
		for _, m := range c.machines {
			m.servedAt = c.now
		}
		c.machines[odd].lacksStore, c.machines[odd].waitsSince, c.machines[odd].servedAt = true, c.now-saysLacksAfter, 0
		if c.run(2 * time.Second); c.leads()[odd] > 0 {
			t.Errorf("they lead %v", c.leads())
		}
	}
}

// The store goes down for all just after one member has begun a probe. The others notice a few seconds later.
func TestNoLeaderMovesAsTheStoreGoesDownForAll(t *testing.T) {
	c := newCluster(3, 24, 1)
	c.run(time.Minute)
	down := c.now
	for _, m := range c.machines {
		m.servedAt = down
	}
	c.machines[0].waitsSince, c.machines[0].servedAt = down-period/2, down-period
	c.run(saysLacksAfter)
	c.machines[0].lacksStore = true
	c.run(3 * time.Second)
	for _, m := range c.machines[1:] {
		m.lacksStore, m.waitsSince = true, c.now-saysLacksAfter
	}
	if c.run(time.Minute); c.moves != 0 {
		t.Errorf("%d leaders moved", c.moves)
	}
}

func TestNoLeaderMovesWhileTheStoreIsSlowForAll(t *testing.T) {
	c := newCluster(3, 6, 1)
	c.run(time.Minute)
	for _, m := range c.machines {
		m.storeWait = 8 * time.Second
	}
	// Each in turn waits for longer than the others just have.
	for turn := range 9 {
		m := c.machines[turn%3]
		m.lacksStore = true
		c.run(12 * time.Second)
		m.lacksStore = false
	}
	if c.moves != 0 {
		t.Fatalf("%d leaders moved", c.moves)
	}
	c.machines[0].lacksStore = true
	if c.run(30 * time.Second); c.leads()[0] != 0 {
		t.Errorf("once one has waited for three times as long as the others, they lead %v", c.leads())
	}
}

func TestAMemberWithoutTheStoreIsLeftAsSoonIfTheOthersWaitALittle(t *testing.T) {
	leftAfter := func(othersWait time.Duration) (took time.Duration) {
		c := newCluster(3, 6, 1)
		c.run(time.Minute)
		c.machines[0].lacksStore, c.machines[1].storeWait, c.machines[2].storeWait = true, othersWait, othersWait
		for ; c.leads()[0] > 0 && took < time.Minute; took += time.Second {
			c.run(time.Second)
		}
		return took
	}
	if quick, slow := leftAfter(0), leftAfter(2*time.Second); quick != slow || quick > 8*time.Second {
		t.Errorf("it was left after %v, and after %v if the others wait for 2 s", quick, slow)
	}
}

func TestAMemberWithAnotherStoreGivesUpItsShardsAndClientsAtOnce(t *testing.T) {
	for odd := range 3 {
		c := newCluster(3, 24, 1)
		c.run(time.Minute)
		c.machines[odd].hasOtherStore = true
		if c.run(3 * time.Second); c.leads()[odd] != 0 || !slices.Equal(c.shedding(), []uint64{uint64(odd + 1)}) {
			t.Errorf("they lead %v, and %v send their clients away", c.leads(), c.shedding())
		}
	}
}

func TestADistantMemberLeadsWhileOnlyItCanSave(t *testing.T) {
	c := newCluster(3, 6, 1)
	c.spoil(100*time.Millisecond, 0, of(3))
	c.run(time.Minute)
	c.machines[0].lacksStore = true
	if c.run(time.Minute); !slices.Equal(c.leads(), []int{0, 6, 0}) {
		t.Fatalf("while a near member can save, they lead %v", c.leads())
	}
	c.machines[1].lacksStore = true
	if c.run(20 * time.Second); !slices.Equal(c.leads(), []int{0, 0, 6}) || c.run(time.Minute) != 0 {
		t.Fatalf("while only the distant one can, they lead %v", c.leads())
	}
	c.machines[0].lacksStore, c.machines[1].lacksStore = false, false
	if c.run(time.Minute); !slices.Equal(c.leads(), []int{3, 3, 0}) {
		t.Errorf("once all can, they lead %v", c.leads())
	}
}
