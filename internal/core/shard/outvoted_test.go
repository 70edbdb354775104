package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestAReplicaThatDiffersFromAMajorityNeitherLeadsNorAnswers(t *testing.T) {
	g := newTrio()
	for _, m := range g {
		m.outcomes = map[uint64]*wire.Outcome{}
	}
	named := g.run(5 * time.Second)
	report := func(leader, checkpoint uint64, members ...uint64) uint64 {
		g[leader-1].send(&wire.Command{Op: &wire.Command_Divergence{Divergence: &wire.Divergence{Members: members, Checkpoint: checkpoint}}})
		return g.run(2 * time.Second)
	}
	read := func(member uint64) error {
		result, m := errors.New("the read did not end"), g[member-1]
		m.Read(m.now, func(_ *catalog.Catalog, err error) { result = err })
		g.run(time.Second)
		return result
	}
	leader := report(named, 1, named)
	if err := read(named); leader == named || !errors.Is(err, errOutvoted) || read(leader) != nil {
		t.Fatalf("member %d was named, and member %d leads; its read gives %v", named, leader, err)
	}
	// With no majority either way, nothing says which is wrong.
	if report(leader, 2, named, leader) != leader || read(named) != nil || read(leader) != nil {
		t.Error("two members that disagree do not both serve")
	}
	if report(leader, 3); read(named) != nil {
		t.Error("a member that agrees again does not serve")
	}
}

func TestAReplicaThatDiffersFromAMajorityGivesNobodyItsStateWhileOthersCan(t *testing.T) {
	g := newTrio()
	for _, m := range g {
		m.outcomes = map[uint64]*wire.Outcome{}
	}
	leader := g[g.run(5*time.Second)-1]
	named := g[leader.cfg.Replica.ID%3]
	leader.send(&wire.Command{Op: &wire.Command_Divergence{Divergence: &wire.Divergence{Members: []uint64{named.cfg.Replica.ID}, Checkpoint: 1}}})
	g.run(2 * leaderlessBeforeDonating)
	if named.RefuseToDonate() == nil || leader.RefuseToDonate() != nil {
		t.Errorf("the named member says %v, and the leader %v", named.RefuseToDonate(), leader.RefuseToDonate())
	}
	// The other disks are lost, so this is all that an override has.
	for end := named.now + 2*leaderlessBeforeDonating; named.now < end; named.now += 10 * time.Millisecond {
		named.Tick(named.now)
	}
	if err := named.RefuseToDonate(); err != nil {
		t.Error(err)
	}
}

// It goes on leading if no sound member keeps up, and none can then catch up from another.
func TestKnownBugAReplicaThatDiffersAndLeadsLetsNobodyCatchUp(t *testing.T) {
	g := newTrio()
	id := g.run(5 * time.Second)
	s := g[id-1].Shard
	s.catalog.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Divergence{Divergence: &wire.Divergence{Members: []uint64{id}, Checkpoint: 1}}}}})
	s.now += time.Hour
	s.handOverIfOutvoted()
	known.Bug(t, s.RefuseToDonate())
}

func TestKnownBugADamagedReplicaAnswersUntilItIsCompared(t *testing.T) {
	g := newTrio()
	m := g[g.run(5*time.Second)%3] // A follower.
	m.catalog.Apply(&wire.Entry{Commands: []*wire.Command{createTable("never made")}})
	var wrong error
	m.Read(m.now, func(c *catalog.Catalog, err error) {
		if err == nil && c.Table("never made") != nil {
			wrong = errors.New("a replica answered from a state that no other has")
		}
	})
	g.run(time.Second)
	known.Bug(t, wrong)
}
