package shard

import (
	"io"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A lone is a group of one, whose disk syncs when the test says so.
type lone struct {
	*Shard
	now       time.Duration
	writing   bool
	snapshots int
	saving    uint64
	loads     []func() func()
	ids       uint64
	outcomes  map[uint64]*wire.Outcome
}

func (*lone) Send(uint64, *wire.ReplicaMessage)         {}
func (l *lone) Write(*replica.Write)                    { l.writing = true }
func (l *lone) SaveSnapshot(file uint64, _ io.WriterTo) { l.snapshots, l.saving = l.snapshots+1, file }
func (*lone) FetchSnapshot(_, _, _ uint64)              {}
func (l *lone) Load(work func() func())                 { l.loads = append(l.loads, work) }
func (*lone) Rebuild(*Rebuild)                          {}
func (*lone) Segments() segment.Store                   { return segment.NewMemory() }
func (*lone) DeleteSnapshot(uint64)                     {}

func (l *lone) Report(_ uint64, r *wire.Report) {
	for reply := range r.Replies {
		outcome := reply.Whole()
		l.outcomes[outcome.GetId()] = outcome
	}
}

func loneAt(level uint32) *lone {
	l := &lone{outcomes: map[uint64]*wire.Outcome{}}
	genesis := &tampv1.Genesis{Members: []*tampv1.Member{{Id: 1}}, Shards: 1, Replicas: 1, Level: level, Settings: &tampv1.Settings{LeaseMs: 1000}}
	l.Shard = New(0, Config{OldLevels: legacy.Opener{}, Genesis: genesis, Placement: placement.Initial(genesis), Replica: replica.Config{ID: 1, Seed: 1}}, replica.Boot{State: replica.Birth().State}, l)
	for l.leader == nil {
		l.sync(replica.TickInterval)
	}
	l.sync(time.Second)
	return l
}

// newLone returns a leader with this many ingest leases of a second.
func newLone(t *testing.T, leases int) (*lone, []*tampv1.Token) {
	l := loneAt(wire.ReleaseLevel)
	create := &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}
	l.await(t, l.send(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: create}}), 0)
	tokens := make([]*tampv1.Token, leases)
	for i := range tokens {
		tokens[i] = l.do(t, beginIngest("t")).GetLease().GetToken()
	}
	return l, tokens
}

func (l *lone) send(cmd *wire.Command) (id uint64) {
	l.ids++
	l.Forward(l.now, 1, &wire.Forward{Door: 1, Number: l.ids, Ids: []uint64{l.ids}, Commands: []*wire.Command{cmd}})
	return l.ids
}

// sync lets the write that is due take this long.
func (l *lone) sync(took time.Duration) {
	for l.Advance(l.now) {
	}
	l.now += took
	if l.writing {
		l.writing = false
		l.Replica().Written(l.now)
	}
	l.Tick(l.now)
	for l.Advance(l.now) {
	}
}

func (l *lone) await(t *testing.T, id uint64, syncTime time.Duration) *wire.Outcome {
	t.Helper()
	for range 100 {
		if l.sync(syncTime); l.outcomes[id] != nil {
			return l.outcomes[id]
		}
	}
	t.Fatalf("command %d has no outcome", id)
	return nil
}

func commitOf(token *tampv1.Token) *wire.Command {
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{Token: token})}}
}

// Renewals that took turns with results fell so far behind a slow disk that held leases ran out.
func TestRenewalsShareOneEntryAheadOfResults(t *testing.T) {
	l, tokens := newLone(t, 8*entryLimit.Items)
	for _, token := range tokens[:len(tokens)/2] {
		l.send(commitOf(token))
	}
	var renewals []uint64
	for _, token := range tokens {
		renewals = append(renewals, l.send(&wire.Command{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: token}}}))
	}
	l.sync(500 * time.Millisecond)
	for _, id := range renewals {
		if got := l.outcomes[id]; got.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_RENEWED {
			t.Fatalf("after one sync, renewal %d has the outcome %v", id, got)
		}
	}
}

// After a failover, results whose verdicts were lost waited in one queue, behind every other late copy.
func TestACopyOfACommittedResultIsAnsweredWithoutTheLog(t *testing.T) {
	l, tokens := newLone(t, 1)
	version := l.do(t, commitOf(tokens[0])).GetVerdict().GetVersion()
	again := l.send(commitOf(tokens[0]))
	l.Advance(l.now)
	if got := l.outcomes[again].GetVerdict(); got.GetKind() != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED || got.GetVersion() != version {
		t.Fatalf("before any sync, the copy got %v", got)
	}
}

func TestAResultThatWaitedPastItsLeaseSurvivesAChangeOfLeader(t *testing.T) {
	l, tokens := newLone(t, 12*entryLimit.Items)
	for _, token := range tokens {
		l.send(commitOf(token))
	}
	last := tokens[len(tokens)-1]
	for len(l.catalog.Reader().Overdue(l.catalog.Reader().TimeMs())) == 0 {
		l.sync(500 * time.Millisecond)
	}
	// The queue goes with the leader. Another door's command then arrives before the result is resent.
	machine{l.Shard}.Follow()
	l.sync(0)
	machine{l.Shard}.Lead(l.replica.Status().Term)
	l.await(t, l.send(commitOf(tokens[0])), time.Millisecond)
	if got := l.await(t, l.send(commitOf(last)), time.Millisecond); got.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatalf("the result got %v", got)
	}
	for range 10 {
		l.sync(100 * time.Millisecond)
	}
	if open := l.catalog.Reader().OpenLeases(); open != 0 {
		t.Fatalf("a second later, %d leases that nobody spoke for are still open", open)
	}
}

// With every disk slow, jobs once started late while the status said that nothing held them back.
func TestASlowSyncIsReportedAsThrottlingAndAStuckLoopIsNot(t *testing.T) {
	l, _ := newLone(t, 0)
	l.fillTables(t, 1)
	claim := l.send(l.claim())
	l.Advance(l.now)
	wait := func(ticks int, each time.Duration) (why string) {
		for range ticks {
			l.now += each
			l.Tick(l.now)
			l.Advance(l.now)
		}
		return l.Status().GetThrottled()
	}
	if why := wait(1, time.Second); why != "" {
		t.Fatalf("one long round of the loop was reported as %q", why)
	}
	if why := wait(20, replica.TickInterval); why == "" || l.outcomes[claim] != nil {
		t.Fatalf("half a second into a sync, the status says %q and the slot has %v", why, l.outcomes[claim])
	}
	findings := l.Detail(l.now, "t0").GetDiagnosis().GetFindings()
	if got := findings[len(findings)-1]; got.GetKind() != tampv1.FindingKind_FINDING_KIND_THROTTLED {
		t.Errorf("the table's last finding is %v", got)
	}
	if got, why := l.await(t, claim, 0), l.Status().GetThrottled(); got.GetLease() == nil || why != "" {
		t.Fatalf("after the sync, the status says %q and the slot has %v", why, got)
	}
}

// Advance lets every command into the log at once.
func (l *lone) Advance(now time.Duration) bool {
	l.AllowCut()
	return l.Shard.Advance(now)
}
