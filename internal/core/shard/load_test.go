package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func beginIngest(table string) *wire.Command {
	return &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table}}}
}

// inputsHashOf is 0 for an ingest.
func inputsHashOf(lease *wire.Outcome) uint64 {
	return (&tampv1.Job{Inputs: catalog.Unpack(lease.GetPackedInputs(), lease.GetRoot(), catalog.TableID(lease.GetTableId()))}).InputsHash()
}

// resultOf has a run of one file for each count of rows.
func resultOf(lease *wire.Outcome, rows ...uint64) *wire.Command {
	req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken(), InputsHash: inputsHashOf(lease)}
	for i, n := range rows {
		path := rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), req.GetToken()) + fmt.Sprint(i)
		req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: n, Rows: n}}})
	}
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
}

func (l *lone) claim() *wire.Command {
	return &wire.Command{Op: &wire.Command_Claim{Claim: &wire.Claim{Session: 1, Call: l.ids, Poll: &tampv1.PollRequest{Formats: []string{"f"}}}}}
}

// all sends n commands at once, and returns their outcomes.
func (l *lone) all(t *testing.T, n int, command func(i int) *wire.Command) (outcomes []*wire.Outcome) {
	t.Helper()
	first := l.ids + 1
	for i := range n {
		l.send(command(i))
	}
	for id := first; id <= l.ids; id++ {
		if l.outcomes[id] == nil {
			l.await(t, id, 0)
		}
		outcomes = append(outcomes, l.outcomes[id])
	}
	return outcomes
}

func (l *lone) do(t *testing.T, cmd *wire.Command) *wire.Outcome {
	t.Helper()
	return l.await(t, l.send(cmd), 0)
}

// fillTables makes n tables, each with one job that is possible.
func (l *lone) fillTables(t *testing.T, n int) {
	l.all(t, n, func(i int) *wire.Command {
		spec := &tampv1.TableSpec{Name: fmt.Sprint("t", i), Format: "f", Policy: &tampv1.Policy{FanIn: 2}}
		return &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}
	})
	leases := l.all(t, n, func(i int) *wire.Command { return beginIngest(fmt.Sprint("t", i)) })
	wantCommitted(t, l.all(t, n, func(i int) *wire.Command { return resultOf(leases[i], 1, 1) })...)
}

func wantCommitted(t *testing.T, outcomes ...*wire.Outcome) {
	t.Helper()
	for _, o := range outcomes {
		if o.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
			t.Fatalf("a result got %v", o)
		}
	}
}

func TestJobsOfManyTablesShareAFewEntries(t *testing.T) {
	const tables = 4000
	l, _ := newLone(t, 0)
	l.fillTables(t, tables)
	before := l.appliedEntries
	first := l.do(t, l.claim())
	if jobs := l.Status().GetRunningJobs() + l.Status().GetWaitingJobs(); jobs != 1 || l.appliedEntries != before+1 {
		t.Fatalf("the first slot cost %d entries, and %d jobs were planned for it", l.appliedEntries-before, jobs)
	}
	jobs := append(l.all(t, tables-1, func(int) *wire.Command { return l.claim() }), first)
	wantCommitted(t, l.all(t, tables, func(i int) *wire.Command { return resultOf(jobs[i], 2) })...)
	if entries := l.appliedEntries - before; entries > 3+tables/uint64(sliceLimit.Items)+1 {
		t.Fatalf("%d jobs took %d entries", tables, entries)
	}
}

func TestALogThatIsBehindHoldsBackLeasesAndNoResult(t *testing.T) {
	l, tokens := newLone(t, 20*entryLimit.Items)
	l.fillTables(t, 1)
	var results []uint64
	for _, token := range tokens {
		results = append(results, l.send(commitOf(token)))
	}
	ingest, claim := l.send(beginIngest("t")), l.send(l.claim())
	if got := l.await(t, claim, time.Second); got.GetLease() != nil || l.outcomes[ingest].GetRefusal().GetRetryAfterMs() == 0 {
		t.Fatalf("a slot got %v, and a writer %v", got, l.outcomes[ingest])
	}
	// The results wait for many times their lease.
	l.await(t, results[len(results)-1], time.Second)
	for _, id := range results {
		wantCommitted(t, l.outcomes[id])
	}
	if l.do(t, l.claim()).GetLease() == nil || l.do(t, beginIngest("t")).GetLease() == nil {
		t.Fatal("leases are still held back")
	}
}

func TestALeaderThatStandsStillForMinutesEndsNoLease(t *testing.T) {
	l, tokens := newLone(t, 1)
	l.now += 10 * time.Minute
	// The result is not even in the queue until the leader has had time to expire it.
	for range 8 {
		l.sync(replica.TickInterval)
	}
	wantCommitted(t, l.do(t, commitOf(tokens[0])))
}

func TestJobsCommitAtTheFirstTryUnderConstantIngest(t *testing.T) {
	l, _ := newLone(t, 0)
	l.fillTables(t, 1)
	var jobs []*wire.Outcome
	for range 50 {
		jobs = append(jobs, l.do(t, l.claim()))
		wantCommitted(t, l.do(t, resultOf(l.do(t, beginIngest("t0")), 1, 1)))
	}
	for i := range jobs {
		wantCommitted(t, l.do(t, resultOf(jobs[i*7%len(jobs)], 2)), l.do(t, resultOf(l.do(t, beginIngest("t0")), 1)))
	}
}
