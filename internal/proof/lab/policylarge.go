package lab

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The streams whose merges are too large for one job. Their files are shrunk, so where time matters each job also waits for
// as long as its bytes would have taken.

// pausedTable makes a table whose cells each have ten overlapping runs of some size, with no key in common.
func (p *play) pausedTable(ctx context.Context, cells int, runBytes uint64) (*playTable, error) {
	t, err := p.newTable(ctx, fmt.Sprint("-", len(p.tables)), &tampv1.Policy{QuietMs: shortQuiet})
	if err == nil {
		err = t.alter(ctx, &tampv1.AlterTableRequest{MergingPaused: new(true)})
	}
	if err != nil {
		return nil, err
	}
	rowBytes := max(p.size(largeRowBytes), 1<<10)
	return t, t.putMany(ctx, 10*cells, func(i int) []playRun {
		keys := make([]uint64, p.size(runBytes)/rowBytes)
		for k := range keys {
			keys[k] = p.random.Uint64()
		}
		return []playRun{{window: int64(i / 10), keys: keys, valueBytes: rowBytes}}
	})
}

// drain resumes merging, and returns how long it was until the last commit.
func (t *playTable) drain(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	t.traffic.reset()
	if err := t.alter(ctx, &tampv1.AlterTableRequest{MergingPaused: new(false)}); err != nil {
		return 0, err
	}
	_, err := t.finish(ctx)
	took := time.Unix(0, t.lastCommit.Load()).Sub(began)
	t.figures["drain_s"] = round(took.Seconds())
	return took, err
}

// largeCell gives one cell of 100 GiB to idle slots that merge 50 MiB a second.
func (p *play) largeCell(ctx context.Context) error {
	const slots = 600
	p.startWorkers(ctx, slots)
	// A small cell goes first, so that the leader has seen how fast shrunk files merge.
	for _, runBytes := range []uint64{10 << 20, 10 << 30} {
		t, err := p.pausedTable(ctx, 1, runBytes)
		if err != nil {
			return err
		}
		t.timeOfFullRun = 20 * time.Second
		took, err := t.drain(ctx)
		if err != nil {
			return err
		}
		p.figures["busy_slots"] = ratio(t.busy.Load(), int64(took))
	}
	return nil
}

// preempted has six workers of one slot, half of which are replaced at each turn. Each cell would be one job of a turn and a half.
// Those that are killed do not hand their jobs back.
func (p *play) preempted(ctx context.Context, killed bool) error {
	const workers, cells, cellBytes = 6, 24, fullRunBytes * 3 / 2
	t, err := p.pausedTable(ctx, cells, cellBytes/10)
	if err != nil {
		return err
	}
	t.timeOfFullRun = p.policy.preemptEvery
	ctx, p.stop = context.WithCancel(ctx)
	var lostEarly, busyEarly atomic.Int64 // In the first two turns.
	stops := make([]func(), workers)
	start := func(i int) {
		life, stop := context.WithCancel(ctx)
		c, err := connect(ctx, p.cluster.login, p.cluster.addresses, i)
		if stops[i] = stop; err != nil {
			p.sayf("a worker cannot start: %v", err)
			return
		}
		if killed {
			stops[i] = func() { _ = c.Close() }
		}
		p.workers.Go(func() {
			defer stop()
			defer c.Close()
			_ = p.runWorker(life, c, 1) // It fails once its client is closed.
		})
	}
	for i := range workers {
		start(i)
	}
	p.workers.Go(func() {
		for turn := 0; sleep(ctx, p.policy.preemptEvery); turn++ {
			if turn == 2 {
				lostEarly.Store(t.lost.Load())
				busyEarly.Store(t.busy.Load())
			}
			for _, i := range p.random.Perm(workers)[:workers/2] {
				stops[i]()
				start(i)
			}
		}
	})
	_, err = t.drain(ctx)
	p.figures["slot_time_lost"] = ratio(t.lost.Load(), t.lost.Load()+t.busy.Load())
	lost := t.lost.Load() - lostEarly.Load()
	p.figures["slot_time_lost_later"] = ratio(lost, lost+t.busy.Load()-busyEarly.Load())
	return err
}

// liveFlushes writes a thousand flushes of new keys, each from all over the cell.
func (p *play) liveFlushes(ctx context.Context) error {
	return p.flushes(ctx, func(_ int, keys []uint64) {
		for k := range keys {
			keys[k] = p.random.Uint64()
		}
	})
}

const lateFlushes = 1000

// lateRows writes a thousand flushes whose keys rise with time. Three rows of each belong to some of the last so many flushes.
func (p *play) lateRows(ctx context.Context, lateBy int) error {
	const gap = 1 << 20
	return p.flushes(ctx, func(flush int, keys []uint64) {
		span := uint64(len(keys)) * gap
		copy(keys, evenKeys(uint64(flush)*span, uint64(len(keys)), gap))
		for k := range min(3, flush) {
			keys[k] = uint64(flush)*span - 1 - p.random.Uint64N(uint64(min(flush, lateBy))*span)
		}
	})
}

// flushes writes files of 20 MiB at a steady rate, beside workers.
func (p *play) flushes(ctx context.Context, fill func(flush int, keys []uint64)) error {
	const rowBytes = 100
	t, err := p.newTable(ctx, "", &tampv1.Policy{QuietMs: shortQuiet})
	if err != nil {
		return err
	}
	p.startWorkers(ctx, streamSlots)
	began := time.Now()
	for flush := range lateFlushes {
		run := playRun{keys: make([]uint64, max(8, p.size(20<<20)/rowBytes)), valueBytes: rowBytes}
		fill(flush, run.keys)
		sleep(ctx, time.Until(began.Add(time.Duration(flush)*p.policy.flushGap)))
		if err := t.put(ctx, run); err != nil {
			return err
		}
	}
	_, err = t.finish(ctx)
	return err
}
