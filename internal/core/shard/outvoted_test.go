package shard

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestAReplicaThatDiffersFromAMajorityNeitherLeadsNorAnswers(t *testing.T) {
	g, damaged, follower := ledTrio()
	named := damaged.cfg.Replica.ID
	read := func(member uint64) error {
		result, m := errors.New("the read did not end"), g[member-1]
		m.Read(m.now, func(_ *catalog.Reader, err error) { result = err })
		g.run(time.Second)
		return result
	}
	damaged.damage()
	leader := g.run(compareRestingEvery + 2*time.Second)
	if err := read(named); leader == named || !errors.Is(err, errOutvoted) || read(leader) != nil {
		t.Fatalf("member %d was named, and member %d leads; its read gives %v", named, leader, err)
	}
	// A restart has mended it.
	var saved bytes.Buffer
	_, _ = follower.catalog.Storage().Freeze().WriteTo(&saved)
	mended, err := Decode(&saved, segment.NewMemory(), legacy.Opener{})
	if err != nil {
		t.Fatal(err)
	}
	machine{damaged.Shard}.Restore(mended)
	if g.run(3 * time.Second); read(named) != nil {
		t.Error("a member that agrees again does not serve")
	}
}

func TestWithNoMajorityEitherWayAllServe(t *testing.T) {
	g, leader, follower := ledTrio()
	leader.damage()
	follower.catalog.Apply(&wire.Entry{Commands: []*wire.Command{createTable("nor this")}})
	leader.send(createTable("u"))
	g.run(2*compareRestingEvery + 2*time.Second)
	for _, m := range g {
		if m.outvoted() || len(m.catalog.Reader().Diverged()) < 2 {
			t.Errorf("member %d is outvoted: %t, and names %v", m.cfg.Replica.ID, m.outvoted(), m.catalog.Reader().Diverged())
		}
	}
}

func TestAReplicaThatDiffersFromAMajorityGivesNobodyItsStateWhileOthersCan(t *testing.T) {
	g, leader, named := ledTrio()
	named.damage()
	g.run(compareRestingEvery + 2*leaderlessBeforeDonating)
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

// As the new holder of its seat does, or a follower that is far behind.
func TestAReplicaThatDiffersMendsItselfOnlyIfItIsAskedAgainAndAgain(t *testing.T) {
	g, _, named := ledTrio()
	named.damage()
	g.run(compareRestingEvery + 2*time.Second)
	for i, rest := range []time.Duration{2 * refusalMemory, time.Second, refuseBeforeMending, 0} {
		if named.RefuseToDonate() == nil || named.Status().Damaged != (rest == 0) {
			t.Fatalf("after request %d, its status is %v", i, named.Status())
		}
		g.run(rest)
	}
}

func TestKnownBugADamagedReplicaAnswersUntilItIsCompared(t *testing.T) {
	g := newTrio()
	m := g[g.run(5*time.Second)%3] // A follower.
	m.catalog.Apply(&wire.Entry{Commands: []*wire.Command{createTable("never made")}})
	var wrong error
	m.Read(m.now, func(c *catalog.Reader, err error) {
		if err == nil && c.Table("never made") != nil {
			wrong = errors.New("a replica answered from a state that no other has")
		}
	})
	g.run(time.Second)
	known.Bug(t, wrong)
}
