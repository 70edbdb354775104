package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// One result in this many is a duplicate, and as many again are late.
	staleEvery = 40
	// Cold results are watched from the volley's start for at least this long.
	volleyWatch = 250 * time.Millisecond
)

var hotTable = scenario{
	name:     "hot-table",
	about:    "A volley of results for one table, and then a backlog on one, while cold tables run.",
	preloads: true,
	defaults: func(c *config) {
		c.rate, c.hotResults, c.jobDuration = 500, 10_000, 50*time.Millisecond
	},
	flags: func(c *config, f *flag.FlagSet) {
		f.IntVar(&c.hotResults, "hot-results", c.hotResults, "results in the volley, and jobs in the backlog")
	},
	check: func(c *config) error {
		if c.hotResults < staleEvery || c.jobs > 0 {
			return fmt.Errorf("hot-table needs --hot-results of %d or more, and --duration rather than --jobs", staleEvery)
		}
		return nil
	},
	run: runHotTable,
}

type hotTableReport struct {
	HotResults     int     `json:"hot_results"`
	HotMs          float64 `json:"hot_ms"`
	ColdCommitMs   latency `json:"cold_commit_ms"`
	BacklogMs      float64 `json:"hot_backlog_ms"`
	ColdStartMs    latency `json:"cold_start_ms"`
	ColdJobsServed int     `json:"cold_jobs_during_backlog"`
}

func runHotTable(ctx context.Context, b *bench) error {
	// The volley's table has its own format, so that only its holders get its jobs. The backlog competes for the workers.
	hot, backlog := b.newTable(len(b.tables)), b.newTable(len(b.tables)+1)
	b.extra = []*table{hot, backlog}
	if err := errors.Join(b.createTable(ctx, hot, hot.name), b.createTable(ctx, backlog, b.name)); err != nil {
		return err
	}
	all := func(*table) int { return b.hotResults }
	if err := b.preload(ctx, []*table{hot}, all, b.fanIn, 0); err != nil {
		return err
	}
	v := &volley{table: hot}
	defer v.close()
	b.sayf("holding %d attempts", b.hotResults)
	if err := v.prepare(ctx, b); err != nil {
		return err
	}

	b.tally = newTally()
	b.tally.keeping.Store(true)
	var fired, answered time.Time
	err := b.measure(ctx, load{feed: b.feedMetadata, during: func(ctx context.Context) (err error) {
		sleep(ctx, b.duration/3)
		fired = time.Now()
		if answered, err = v.fire(ctx); err != nil {
			return err
		}
		sleep(ctx, b.duration/3)
		b.tally.fed.Add(uint64(b.hotResults))
		return b.preload(ctx, []*table{backlog}, all, b.fanIn, 0)
	}})
	if err != nil {
		return err
	}
	b.report.hotTableReport = b.judgeCold(fired, answered, backlog)
	return v.finish(ctx)
}

// judgeCold looks only at the cold jobs that met the volley or the backlog, since the others would hide them.
func (b *bench) judgeCold(fired, answered time.Time, backlog *table) *hotTableReport {
	cold := func(a attempt) bool { return int(a.Table) < len(b.tables) }
	from, to := fired.UnixNano(), max(answered.UnixNano(), fired.Add(volleyWatch).UnixNano())
	r := &hotTableReport{HotResults: b.hotResults, HotMs: millis(answered.Sub(fired))}
	r.ColdCommitMs = b.tally.latencyOf(
		func(a attempt) int64 { return a.Answered - a.Ready },
		func(a attempt) bool { return cold(a) && a.Answered >= from && a.Ready <= to },
	)
	from, to = time.Now().UnixNano(), 0
	for _, a := range b.tally.kept {
		if int(a.Table) == backlog.index {
			from, to = min(from, a.Due), max(to, a.Granted)
		}
	}
	r.BacklogMs = millis(time.Duration(to - from))
	r.ColdStartMs = b.tally.latencyOf(
		func(a attempt) int64 { return a.Granted - a.Due },
		func(a attempt) bool {
			met := cold(a) && a.Granted >= from && a.Due <= to
			if met && a.Granted <= to {
				r.ColdJobsServed++
			}
			return met
		},
	)
	return r
}

// A volley is a result for every job of one table, all sent at once.
type volley struct {
	table   *table
	clients []*client.Client
	shots   []shot
	// The jobs of late results are held by these attempts until the volley is over.
	successors []shot
}

// A shot is one result, and the verdict that it must get.
type shot struct {
	client  *client.Client
	result  *tampv1.CommitRequest
	removed contents
	want    tampv1.VerdictKind
}

// take polls for one attempt, which its client then keeps renewing.
func (v *volley) take(ctx context.Context, i int) (shot, *client.Slot, error) {
	c := v.clients[i%len(v.clients)]
	slot := c.NewSlot(&tampv1.PollRequest{Formats: []string{v.table.name}, Worker: v.table.name}, nil)
	lease, err := slot.Next(ctx)
	if err != nil {
		return shot{}, nil, fmt.Errorf("poll for a job of %s: %w", v.table.name, err)
	}
	merged := mergeMetadata(lease.GetJob(), lease.Path("0"), false)
	result := &tampv1.CommitRequest{Token: lease.GetToken(), Runs: []*tampv1.Run{{Files: merged.Files}}, InputsHash: lease.GetJob().InputsHash()}
	return shot{c, result, describe(lease.GetJob(), merged).Removed, tampv1.VerdictKind_VERDICT_KIND_COMMITTED}, slot, nil
}

func (v *volley) prepare(ctx context.Context, b *bench) error {
	for i := range b.workers() {
		c, err := connect(ctx, b.cluster.login, b.cluster.addresses, i)
		if err != nil {
			return err
		}
		v.clients = append(v.clients, c)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, 2*connectTimeout, errors.New("the hot table's jobs were not all granted"))
	defer cancel()
	v.shots = make([]shot, b.hotResults)
	slots := make([]*client.Slot, b.hotResults)
	err := parallel(ctx, b.slots, b.hotResults, func(ctx context.Context, i int) (err error) {
		v.shots[i], slots[i], err = v.take(ctx, i)
		return err
	})
	// Every job is held now, so a poll can only get the one that was just handed back.
	for i := 0; err == nil && i < len(v.shots); i += staleEvery / 2 {
		var successor shot
		if err = slots[i].Close(ctx); err == nil {
			successor, _, err = v.take(ctx, i)
		}
		switch {
		case err != nil:
		case i%staleEvery == 0:
			v.shots[i].want = tampv1.VerdictKind_VERDICT_KIND_DUPLICATE
			err = v.commit(ctx, successor)
		default:
			v.shots[i].want = tampv1.VerdictKind_VERDICT_KIND_LATE
			v.successors = append(v.successors, successor)
		}
	}
	return err
}

// fire returns when the last verdict arrived.
func (v *volley) fire(ctx context.Context) (answered time.Time, err error) {
	answers, done := make([]*tampv1.Answer, len(v.shots)), make(chan time.Time, 1)
	var count atomic.Int64
	for i, s := range v.shots {
		s.client.Send(func(_ *tampv1.Call, answer *tampv1.Answer) {
			answers[i] = answer
			if count.Add(1) == int64(len(answers)) {
				done <- time.Now()
			}
		}, &tampv1.Call{Request: &tampv1.Call_Commit{Commit: s.result}})
	}
	select {
	case answered = <-done:
	case <-time.After(stuckAfter):
		return answered, fmt.Errorf("only %d of %d hot results were answered in %v", count.Load(), len(answers), stuckAfter)
	case <-ctx.Done():
		return answered, context.Cause(ctx)
	}
	for i, s := range v.shots {
		if refusal := answers[i].GetRefusal(); refusal != nil {
			return answered, fmt.Errorf("a hot result was refused: %v", refusal)
		}
		if err := v.settle(s, answers[i].GetVerdict()); err != nil {
			return answered, err
		}
	}
	return answered, nil
}

func (v *volley) commit(ctx context.Context, s shot) error {
	verdict, err := s.client.Commit(ctx, s.result)
	if err != nil {
		return err
	}
	return v.settle(s, verdict)
}

func (v *volley) settle(s shot, verdict *tampv1.Verdict) error {
	got := verdict.GetKind()
	if got == tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED { // The client sent it again.
		got = tampv1.VerdictKind_VERDICT_KIND_COMMITTED
	}
	if got != s.want {
		return fmt.Errorf("a hot result got {%v}, want %v", verdict, s.want)
	}
	if got == tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		v.table.remove(s.removed)
	}
	return nil
}

// finish shows that the late results left their jobs to the rightful holders.
func (v *volley) finish(ctx context.Context) error {
	return parallel(ctx, 64, len(v.successors), func(ctx context.Context, i int) error { return v.commit(ctx, v.successors[i]) })
}

func (v *volley) close() {
	for _, c := range v.clients {
		_ = c.Close() // It does not fail.
	}
}
