package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// One hint stands for all of these jobs. An offer that began at one and tripled took ten entries to start the last.
func TestABackfillOfOneCellStartsOnTimeOnSlowDisks(t *testing.T) {
	const jobs, fanIn = 500, 10
	for seed := range uint64(3) {
		w := newWorld(seed, nil)
		p := w.plan
		p.genesis.Members, p.genesis.Shards, p.genesis.Replicas = []*tampv1.Member{{Id: 1}, {Id: 2}, {Id: 3}}, 1, 3
		p.genesis.Settings.LeaseMs = 2400
		p.tables = []*tampv1.TableSpec{{Name: "t", Format: "rows", Policy: &tampv1.Policy{FanIn: fanIn, QuietMs: 1500}}}
		p.faults, p.faultsFor, p.mischief, p.idleOperator = nil, 8*time.Second, 1<<30, true
		p.writers, p.ingestGap, p.workers, p.slots, p.syncTime = 1, time.Second, 1, 2*jobs, 150*ms
		w.after(4*time.Second, func() { w.startClient("backfill", func(c *client) { c.backfill("t", jobs*fanIn) }) })
		if w.play(); w.err != nil {
			t.Errorf("seed %d: %.300v", seed, w.err)
		} else if timed := w.reached["checked: timely job starts"]; timed < jobs {
			t.Errorf("seed %d timed only %d starts", seed, timed)
		}
	}
}

// backfill ingests many runs at once, into a cell of their own.
func (c *client) backfill(table string, runs int) {
	c.call(&tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table}}}, func(a *tampv1.Answer) {
		h := c.hold(a.GetLease(), func() {})
		u, request := h.newUpload(), &tampv1.CommitRequest{}
		for range runs {
			run := u.run([]*check.Row{{Key: c.key(), Value: c.Uint64()}})
			run.Partition = "backfill"
			request.Runs = append(request.Runs, run)
		}
		u.put(func() { h.commit(request, func(tampv1.VerdictKind) {}) })
	})
}
