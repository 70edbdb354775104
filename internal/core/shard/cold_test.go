package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func stepOf(lease *wire.Outcome, sequence uint64, runs int) *wire.Command {
	req := &tampv1.CommitRequest{Producer: "p", Sequence: sequence}
	for range runs {
		req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Bytes: 1 << (40 - 4*sequence), Rows: 1 << (40 - 4*sequence)}}})
	}
	return commitRuns(lease, req)
}

// chill leaves no run in memory.
func (l *lone) chill() {
	for range 4 {
		l.catalog.Storage().Checkpoint()
		l.catalog.Storage().ShedIdle()
		l.sync(time.Millisecond)
	}
}

func (l *lone) finishLoads() {
	for len(l.loads) > 0 {
		work := l.loads[0]
		l.loads = l.loads[1:]
		work()()
		l.sync(0)
	}
}

func TestAColdTableHoldsUpNoOtherAndKeepsItsOrderAndLeases(t *testing.T) {
	l, _ := newLone(t, 0)
	l.do(t, createTable("warm"))
	wantCommitted(t, l.do(t, stepOf(l.do(t, beginIngest("t")), 1, 1)))
	l.chill()
	second, third := stepOf(l.do(t, beginIngest("t")), 2, 1), stepOf(l.do(t, beginIngest("t")), 3, 0)
	waiting := []uint64{l.send(second), l.send(third)}
	for sequence := range uint64(8) {
		wantCommitted(t, l.do(t, stepOf(l.do(t, beginIngest("warm")), sequence+1, 1)))
		l.sync(400 * time.Millisecond)
	}
	if l.outcomes[waiting[0]] != nil || l.outcomes[waiting[1]] != nil {
		t.Fatalf("the cold table's commands did not wait for the disk: %v, %v", l.outcomes[waiting[0]], l.outcomes[waiting[1]])
	}
	l.finishLoads()
	for _, id := range waiting {
		wantCommitted(t, l.await(t, id, 0))
	}
	if status := l.Status(); status.GetStalledReads() > 0 || status.GetColdReads() == 0 {
		t.Errorf("there were %d cold reads, and %d that stalled", status.GetColdReads(), status.GetStalledReads())
	}
}

func TestAStateIsSavedAsSoonAsItsLevelHasRisen(t *testing.T) {
	l := loneAt(wire.BaseLevel - 1)
	l.do(t, createTable("t"))
	if l.sync(time.Second); l.snapshots != 1 {
		t.Errorf("it saved %d snapshots, so a restart would convert the state again", l.snapshots)
	}
}

func TestADecisionWaitsForRunsThatHaveGoneColdSinceItWasMade(t *testing.T) {
	l, _ := newLone(t, 0)
	wantCommitted(t, l.do(t, stepOf(l.do(t, beginIngest("t")), 1, 1)))
	l.chill()
	step := &wire.MergeStep{Table: uint64(l.catalog.Reader().Table("t").ID()), Positions: []uint64{1}, Round: &wire.MergeRound{}}
	l.leader.decide(&wire.Command{Op: &wire.Command_MergeStep{MergeStep: step}})
	l.sync(0)
	l.finishLoads()
	if status := l.Status(); status.GetStalledReads() > 0 || status.GetColdReads() == 0 || len(l.leader.decisions) > 0 {
		t.Errorf("there were %d cold reads, and %d that stalled, and %d decisions are left", status.GetColdReads(), status.GetStalledReads(), len(l.leader.decisions))
	}
}

// Trying them all as they came once took so long that each leader in turn was deposed, for ever.
func TestAStepTriesTheNeedsOfFewWideReplacements(t *testing.T) {
	const partitions, writers = 9000, 24
	l, _ := newLone(t, 0)
	l.do(t, createTable("small"))
	l.fillPartitions(t, partitions)
	l.catalog.Storage().Checkpoint()
	small := l.replaceWindow(l.do(t, beginIngest("small")), 1)
	leases := l.all(t, writers, func(int) *wire.Command { return beginIngest("t") })
	one, tried := l.catalog.Reader().Work(l.replaceWindow(leases[0], 1)), 0
	wantAShortStep := func() {
		t.Helper()
		if work := l.catalog.Reader().TriedWork() - tried; work > 3*one {
			t.Fatalf("one step tried %d of them", work/one)
		}
		tried = l.catalog.Reader().TriedWork()
	}
	var ids []uint64
	for i, lease := range leases {
		ids = append(ids, l.send(l.replaceWindow(lease, int64(1+i))))
	}
	other := l.send(small)
	for steps := 0; l.outcomes[other] == nil && steps < 100; steps++ {
		wantAShortStep()
		l.finishWrite()
		l.Advance(l.now)
	}
	if wantCommitted(t, l.outcomes[other]); tried == 0 || len(l.leader.cold.waiting) == 0 {
		t.Errorf("another table's replacement waited for all of them, which cost %d", tried)
	}
	for _, id := range ids {
		wantCommitted(t, l.await(t, id, 0))
	}
}

func TestUnsettledIngestsLeaveMemoryBeforeAnOutageIsKnown(t *testing.T) {
	const budget = 1 << 20
	s := &Shard{}
	s.State = &State{catalog: catalog.New(0, 1, &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}})}
	s.catalog.Storage().UseDisk(segment.NewWriter(segment.NewMemory()))
	s.SetBudget(budget)
	apply := func(cmd *wire.Command) *wire.Outcome {
		return s.catalog.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0]
	}
	apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	for ingests := 1; ingests <= 1000; ingests++ {
		run := &tampv1.Run{Files: []*tampv1.File{{Bytes: 1, Rows: 1, Blob: make([]byte, 4000)}}}
		wantCommitted(t, apply(commitRuns(apply(beginIngest("t")), &tampv1.CommitRequest{Runs: []*tampv1.Run{run}})))
		s.spillIngests()
		spilled := int(s.catalog.Storage().SpilledBytes())
		if all := ingests * 4000; all-spilled > 2*budget || all < budget && spilled > 0 {
			t.Fatalf("of %d bytes, %d are on the disk", all, spilled)
		}
	}
}
