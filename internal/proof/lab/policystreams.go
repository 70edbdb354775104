package lab

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The streams of one cell. Where a stream waits for the quiet time or the purge period, those are seconds, not hours.

const (
	cellKeys    = cellBytes / largeRowBytes
	flushKeys   = flushBytes / largeRowBytes
	streamSlots = 16
	shortQuiet  = 2000
)

func evenKeys(first, n, step uint64) []uint64 {
	keys := make([]uint64, n)
	for i := range keys {
		keys[i] = first + uint64(i)*step
	}
	return keys
}

// uneven writes small files of log-normal size, which many slots merge and commit in any order.
func (p *play) uneven(ctx context.Context, files int) error {
	t, err := p.newTable(ctx, "", &tampv1.Policy{TargetFileBytes: targetFileBytes, FullRunBytes: fullRunBytes})
	if err != nil {
		return err
	}
	t.jobTime = func() time.Duration { return rand.N(200 * time.Millisecond) }
	p.startWorkers(ctx, 600)
	err = t.putMany(ctx, files, func(int) []playRun {
		keys := make([]uint64, 1+int(min(40*math.Exp(2*p.random.NormFloat64()), 100_000)))
		for i := range keys {
			keys[i] = p.random.Uint64()
		}
		return []playRun{{keys: keys, valueBytes: 100}}
	})
	if err != nil {
		return err
	}
	for n := files; n > 0; n /= 10 {
		p.figures["digit_sum"] += float64(n % 10)
	}
	_, err = t.finish(ctx)
	return err
}

// rising writes files whose keys follow those of the last.
func (p *play) rising(ctx context.Context, files int, fileBytes, shrink uint64) error {
	const rows, perIngest = 32, 10
	t, err := p.newTable(ctx, "", &tampv1.Policy{QuietMs: shortQuiet, TargetFileBytes: targetFileBytes / shrink, FullRunBytes: fullRunBytes / shrink})
	if err != nil {
		return err
	}
	p.startWorkers(ctx, streamSlots)
	err = t.putMany(ctx, files/perIngest, func(i int) (runs []playRun) {
		for file := range perIngest {
			runs = append(runs, playRun{keys: evenKeys(uint64(i*perIngest+file)*rows, rows, 1), valueBytes: fileBytes / rows})
		}
		return runs
	})
	if err == nil {
		_, err = t.finish(ctx)
	}
	return err
}

// deepBackfill has a few slots drain cells of a hundred overlapping files, which were all there before them.
func (p *play) deepBackfill(ctx context.Context) error {
	const cells, files, slots, fileBytes, rowBytes = 6, 100, 3, 20_000_000, 1000
	t, err := p.newTable(ctx, "", &tampv1.Policy{})
	if err == nil {
		err = t.putMany(ctx, cells*files, func(i int) []playRun {
			return []playRun{{window: int64(i % cells), keys: evenKeys(uint64(i/cells), p.size(fileBytes)/rowBytes, files), valueBytes: rowBytes - 20}}
		})
	}
	if err != nil {
		return err
	}
	sleep(ctx, atRestAfter)
	began := time.Now()
	p.startWorkers(ctx, slots)
	_, err = t.finish(ctx)
	p.figures["files_per_s"] = ratio(cells*files, time.Unix(0, t.lastCommit.Load()).Sub(began).Seconds())
	return err
}

// settledCell makes a table that has one run of some keys, and starts its workers.
func (p *play) settledCell(ctx context.Context, keys []uint64, policy *tampv1.Policy) (*playTable, error) {
	t, err := p.newTable(ctx, "", policy)
	if err != nil {
		return nil, err
	}
	err = t.put(ctx, playRun{keys: keys, valueBytes: p.size(largeRowBytes)})
	p.figures["files_before"] = math.Ceil(ratio(t.ingested.Load(), t.spec.GetPolicy().GetTargetFileBytes()))
	p.startWorkers(ctx, streamSlots)
	return t, err
}

// trickle writes 10 KiB onto 900 MiB 96 times, and lets the cell fall quiet after each.
func (p *play) trickle(ctx context.Context) error {
	const keys = 900 << 20 / largeRowBytes
	t, err := p.settledCell(ctx, evenKeys(0, keys, 1000), &tampv1.Policy{QuietMs: 50})
	if err != nil {
		return err
	}
	t.measureFromNow()
	for range 96 {
		// These do not shrink, since a file's own overhead would then be most of each.
		if err := t.put(ctx, playRun{keys: evenKeys(1+p.random.Uint64N(999), 10, keys*100), valueBytes: 1 << 10}); err != nil {
			return err
		}
		if _, err := t.rest(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
	_, err = t.finish(ctx)
	return err
}

// overwrite flushes three times a cell's bytes into it, at a steady rate.
func (p *play) overwrite(ctx context.Context, skewed bool) error {
	t, err := p.settledCell(ctx, evenKeys(0, cellKeys, 1), &tampv1.Policy{QuietMs: shortQuiet})
	if err != nil {
		return err
	}
	live := t.ingested.Load()
	t.measureFromNow()
	nextKey := func() uint64 { return p.random.Uint64N(cellKeys) }
	if skewed {
		// Ranks have odds of about one over the rank. A prime spreads the hot ones over the cell.
		nextKey = func() uint64 { return uint64(math.Pow(cellKeys, p.random.Float64())) * 2654435761 % cellKeys }
	}
	began := time.Now()
	for flush := range 3 * cellKeys / flushKeys {
		keys := map[uint64]bool{}
		run := playRun{valueBytes: p.size(largeRowBytes)}
		for len(run.keys) < flushKeys {
			if key := nextKey(); !keys[key] {
				keys[key], run.keys = true, append(run.keys, key)
			}
		}
		sleep(ctx, time.Until(began.Add(time.Duration(flush)*p.policy.flushGap)))
		if err := t.put(ctx, run); err != nil {
			return err
		}
		info, err := p.client.GetTable(ctx, t.spec.GetName())
		if err != nil {
			return err
		}
		p.figures["peak_space"] = max(p.figures["peak_space"], ratio(info.GetBytes(), live))
		p.figures["peak_runs"] = max(p.figures["peak_runs"], float64(info.GetRuns()))
	}
	p.figures["flush_gap_ms"] = round(millis(time.Since(began)) / (3 * cellKeys / flushKeys))
	info, err := t.finish(ctx)
	p.figures["space"] = ratio(info.GetBytes(), live)
	return err
}

// deleteKeys writes tombstones in flushes, in random order.
func (t *playTable) deleteKeys(ctx context.Context, keys []uint64) error {
	t.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	flushes := slices.Collect(slices.Chunk(keys, 4096))
	return t.putMany(ctx, len(flushes), func(i int) []playRun { return []playRun{{keys: flushes[i]}} })
}

func (p *play) deleteAll(ctx context.Context) error {
	t, err := p.settledCell(ctx, evenKeys(0, cellKeys, 1), &tampv1.Policy{QuietMs: shortQuiet})
	if err == nil {
		err = t.deleteKeys(ctx, evenKeys(0, cellKeys, 1))
	}
	if err != nil {
		return err
	}
	info, err := t.finish(ctx)
	p.figures["bytes_left"] = float64(info.GetBytes())
	return err
}

// deleteSome deletes one range of 2% of the keys. Then an operator forces a merge, or the purge period passes.
func (p *play) deleteSome(ctx context.Context, forced bool) error {
	const purge, deleted = 10 * time.Second, cellKeys / 50
	policy := &tampv1.Policy{QuietMs: shortQuiet}
	if !forced {
		policy.PurgeMs, p.figures["purge_period_s"] = uint64(purge.Milliseconds()), purge.Seconds()
	}
	t, err := p.settledCell(ctx, evenKeys(0, cellKeys, 1), policy)
	if err != nil {
		return err
	}
	began := time.Now()
	if err = t.deleteKeys(ctx, evenKeys(cellKeys/2, deleted, 1)); err == nil && forced {
		err = t.alter(ctx, &tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	}
	if err != nil {
		return err
	}
	info, err := t.await(ctx, time.Minute, func(info *tampv1.Table) bool {
		return info.GetRows() == cellKeys-deleted || time.Since(began) > 2*purge
	})
	if err != nil {
		return err
	}
	p.figures["dead_rows_left"], p.figures["waited_s"] = float64(info.GetRows()-(cellKeys-deleted)), round(time.Since(began).Seconds())
	return t.finishRewritten(ctx)
}

func (p *play) lateRow(ctx context.Context) error {
	t, err := p.settledCell(ctx, evenKeys(0, cellKeys, 2), &tampv1.Policy{})
	if err == nil {
		err = t.put(ctx, playRun{keys: []uint64{2*p.random.Uint64N(cellKeys-1) + 1}, valueBytes: p.size(largeRowBytes)})
	}
	if err == nil {
		err = t.alter(ctx, &tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	}
	if err != nil {
		return err
	}
	return t.finishRewritten(ctx)
}

func (t *playTable) finishRewritten(ctx context.Context) error {
	_, err := t.finish(ctx)
	t.figures["files_read"] = ratio(t.traffic.readBytes.Load(), t.spec.GetPolicy().GetTargetFileBytes())
	return err
}

// tenRuns merges ten overlapping full runs on idle slots. It does so twice: first with limits so large that it is
// one job, and then in parts.
func (p *play) tenRuns(ctx context.Context, fileBytes uint64) error {
	const runKeys = fullRunBytes / largeRowBytes
	p.startWorkers(ctx, streamSlots)
	for _, name := range []string{"one_job_s", "in_parts_s"} {
		policy := &tampv1.Policy{TargetFileBytes: p.size(fileBytes)}
		if name == "one_job_s" {
			policy.FullRunBytes = 100 * fullRunBytes
		}
		t, err := p.newTable(ctx, "-"+name, policy)
		if err == nil {
			err = t.alter(ctx, &tampv1.AlterTableRequest{MergingPaused: new(true)})
		}
		if err == nil {
			err = t.putMany(ctx, 10, func(i int) []playRun {
				return []playRun{{keys: evenKeys(uint64(i), runKeys, 10), valueBytes: p.size(largeRowBytes)}}
			})
		}
		began := time.Now()
		if p.traffic.reset(); err == nil {
			err = t.alter(ctx, &tampv1.AlterTableRequest{MergingPaused: new(false), Policy: &tampv1.Policy{TargetFileBytes: p.size(targetFileBytes)}})
		}
		if err == nil {
			_, err = t.finish(ctx)
		}
		if err != nil {
			return err
		}
		if t.jobs.Load() > 0 {
			p.figures[name] = round(time.Unix(0, t.lastCommit.Load()).Sub(began).Seconds())
		}
	}
	p.figures["speedup"] = ratio(p.figures["one_job_s"], p.figures["in_parts_s"])
	return nil
}
