package lab

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// Sizes before --shrink. The first two are the policy's defaults.
const (
	targetFileBytes = 128 << 20
	fullRunBytes    = 1 << 30
	flushBytes      = 32 << 20
	cellBytes       = 50 << 30
	largeRowBytes   = 64 << 10
)

// A table that has no job and has not changed for this long is at rest. A job starts within a second.
const atRestAfter = time.Second

// A play is one stream's tables and workers.
type play struct {
	*bench
	name    string
	client  *client.Client
	store   *s3store.Store
	random  *rand.Rand
	tables  []*playTable
	byName  sync.Map
	figures figures

	workers sync.WaitGroup
	stop    context.CancelFunc
}

func newPlay(b *bench, store *s3store.Store, name string) *play {
	return &play{
		bench: b, name: b.name + "-" + name, client: b.cluster.client(0), store: store,
		random: rand.New(rand.NewPCG(b.seed, 0)), figures: figures{}, stop: func() {},
	}
}

func (p *play) size(bytes uint64) uint64 { return bytes / p.policy.shrink }

// A playTable is a newest-wins table of sstables, and what it should hold.
type playTable struct {
	*play
	spec *tampv1.TableSpec
	id   uint64
	// jobTime is added to each of its jobs. It may be nil.
	jobTime func() time.Duration

	mu     sync.Mutex
	stamps map[playKey]uint64 // Each value starts with its ingest's stamp.

	lastStamp, ingested, merged, read, largestJob, jobs atomic.Uint64
	lastCommit                                          atomic.Int64 // In Unix nanoseconds.
}

type playKey struct {
	window int64
	key    uint64
}

// newTable makes a table whose limits are shrunk, unless its policy gives them.
func (p *play) newTable(ctx context.Context, suffix string, policy *tampv1.Policy) (*playTable, error) {
	policy.TargetFileBytes = cmp.Or(policy.TargetFileBytes, p.size(targetFileBytes))
	policy.FullRunBytes = cmp.Or(policy.FullRunBytes, p.size(fullRunBytes))
	made, err := p.client.CreateTable(ctx, &tampv1.TableSpec{Name: p.name + suffix, Format: sstable.Name, Policy: policy})
	if err != nil {
		return nil, err
	}
	t := &playTable{play: p, spec: made.GetSpec(), id: made.GetId(), stamps: map[playKey]uint64{}}
	p.tables = append(p.tables, t)
	p.byName.Store(t.spec.GetName(), t)
	return t, nil
}

func (t *playTable) alter(ctx context.Context, req *tampv1.AlterTableRequest) error {
	req.Table = t.spec.GetName()
	_, err := t.client.AlterTable(ctx, req)
	return err
}

// A playRun is some keys with values of one size, or tombstones for them if that is 0.
type playRun struct {
	window     int64
	keys       []uint64
	valueBytes uint64
}

// write uploads runs, and returns the function that commits them.
func (t *playTable) write(ctx context.Context, runs ...playRun) (commit func() error, err error) {
	ingest, err := t.beginIngest(ctx, t.client, t.spec.GetName())
	if err != nil {
		return nil, err
	}
	stamp := t.lastStamp.Add(1)
	written, err := t.upload(ctx, ingest, stamp, runs)
	if err != nil {
		ingest.Close()
		return nil, err
	}
	return func() error {
		defer ingest.Close()
		if _, err := ingest.Commit(ctx, written...); err != nil {
			return err
		}
		t.ingested.Add(bytesIn(written))
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, run := range runs {
			for _, key := range run.keys {
				t.stamps[playKey{run.window, key}] = stamp
				if run.valueBytes == 0 {
					delete(t.stamps, playKey{run.window, key})
				}
			}
		}
		return nil
	}, nil
}

func (t *playTable) upload(ctx context.Context, ingest *client.Ingest, stamp uint64, runs []playRun) (written []*tampv1.Run, err error) {
	w, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, t.store, ingest), sstable.Format)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], stamp)
	noise := rand.NewChaCha8(seed)
	for _, run := range runs {
		row := format.Row{Deleted: run.valueBytes == 0}
		if !row.Deleted {
			row.Value = binary.BigEndian.AppendUint64(make([]byte, 0, max(8, run.valueBytes)), stamp)[:max(8, run.valueBytes)]
		}
		for _, key := range slices.Compact(slices.Sorted(slices.Values(run.keys))) {
			row.Key = binary.BigEndian.AppendUint64(row.Key[:0], key)
			if !row.Deleted {
				_, _ = noise.Read(row.Value[8:]) // It never fails.
			}
			if err := w.Add(&row); err != nil {
				return nil, err
			}
		}
		files, err := w.EndRun()
		if err != nil {
			return nil, err
		}
		written = append(written, &tampv1.Run{Window: run.window, Files: files})
	}
	return written, nil
}

func (t *playTable) put(ctx context.Context, runs ...playRun) error {
	commit, err := t.write(ctx, runs...)
	if err != nil {
		return err
	}
	return commit()
}

// putMany makes n ingests. They upload side by side, and commit in order.
func (t *playTable) putMany(ctx context.Context, n int, runsOf func(i int) []playRun) error {
	const together = 16
	for first := 0; first < n; first += together {
		runs := make([][]playRun, min(together, n-first))
		for i := range runs {
			runs[i] = runsOf(first + i)
		}
		commits := make([]func() error, len(runs))
		err := parallel(ctx, together, len(runs), func(_ context.Context, i int) (err error) {
			commits[i], err = t.write(ctx, runs[i]...)
			return err
		})
		for i := 0; err == nil && i < len(commits); i++ {
			err = commits[i]()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func bytesIn(runs []*tampv1.Run) (bytes uint64) {
	for _, run := range runs {
		for _, f := range run.GetFiles() {
			bytes += f.GetBytes()
		}
	}
	return bytes
}

// A playMerger is the built-in one, with its bytes counted.
type playMerger struct {
	*play
	merger worker.Merger
}

type cuttingPlayMerger struct{ playMerger }

func (cuttingPlayMerger) HonoursCuts() {}

func (m playMerger) Merge(ctx context.Context, task *worker.Task) (worker.Result, error) {
	t := m.tableNamed(task.Table.GetName())
	if t.jobTime != nil && !sleep(ctx, t.jobTime()) {
		return worker.Result{}, ctx.Err()
	}
	result, err := m.merger.Merge(ctx, task)
	if err == nil {
		read, written := bytesIn(task.Job.GetInputs()), bytesIn([]*tampv1.Run{{Files: result.Files}})
		t.merged.Add(written)
		t.read.Add(read)
		for largest := t.largestJob.Load(); read > largest && !t.largestJob.CompareAndSwap(largest, read); {
			largest = t.largestJob.Load()
		}
	}
	return result, err
}

func (p *play) tableNamed(name string) *playTable {
	t, _ := p.byName.Load(name)
	return t.(*playTable)
}

func (p *play) startWorkers(ctx context.Context, slots int) {
	var merger worker.Merger = playMerger{p, format.Merger(sstable.Format)}
	if !p.policy.noCuts {
		merger = cuttingPlayMerger{merger.(playMerger)}
	}
	ctx, p.stop = context.WithCancel(ctx)
	p.workers.Go(func() {
		err := worker.Run(ctx, p.cluster.client(1), worker.Config{
			Mergers: map[string]worker.Merger{sstable.Name: merger}, Store: p.store, Slots: slots,
			Logger: slog.New(slog.NewTextHandler(p.log, nil)), Settled: p.settled,
		})
		if err != nil {
			p.sayf("the worker stopped: %v", err)
		}
	})
}

func (p *play) settled(lease *tampv1.Lease, err error) {
	if t := p.tableNamed(lease.GetTable().GetName()); err == nil {
		t.lastCommit.Store(time.Now().UnixNano())
		t.jobs.Add(1)
		p.tally.jobs.Add(1)
	}
}

func (p *play) stopWorkers() {
	p.stop()
	p.workers.Wait()
}

// await returns the table once it meets a condition.
func (t *playTable) await(ctx context.Context, limit time.Duration, done func(*tampv1.Table) bool) (*tampv1.Table, error) {
	for end := time.Now().Add(limit); sleep(ctx, 5*time.Millisecond); {
		info, err := t.client.GetTable(ctx, t.spec.GetName())
		if err != nil || done(info) {
			return info, err
		}
		if time.Now().After(end) {
			return nil, fmt.Errorf("after %v the table is still %v", limit, info)
		}
	}
	return nil, ctx.Err()
}

// rest returns the table once it has had no job and no change for a time.
func (t *playTable) rest(ctx context.Context, still time.Duration) (*tampv1.Table, error) {
	version, since := uint64(0), time.Now()
	return t.await(ctx, 10*time.Minute, func(info *tampv1.Table) bool {
		if info.GetJobs() > 0 || info.GetVersion() != version {
			version, since = info.GetVersion(), time.Now()
		}
		return time.Since(since) >= still
	})
}

// measureFromNow leaves what was written so far out of the figures.
func (t *playTable) measureFromNow() {
	t.ingested.Store(0)
	t.merged.Store(0)
	t.read.Store(0)
}

// finish waits for the table to rest, and notes the figures that every stream has.
func (t *playTable) finish(ctx context.Context) (*tampv1.Table, error) {
	still := atRestAfter
	if quiet := time.Duration(t.spec.GetPolicy().GetQuietMs()) * time.Millisecond; quiet < time.Minute {
		still += quiet
	}
	info, err := t.rest(ctx, still)
	t.figures["rewrite"] = ratio(t.merged.Load(), t.ingested.Load())
	t.figures["runs"], t.figures["files"], t.figures["jobs"] = float64(info.GetRuns()), float64(info.GetFiles()), float64(t.jobs.Load())
	t.figures["largest_job_in_full_runs"] = ratio(t.largestJob.Load(), t.spec.GetPolicy().GetFullRunBytes())
	return info, err
}

// verify compares a scan with what was acknowledged.
func (t *playTable) verify(ctx context.Context) error {
	listing, err := t.client.List(ctx, &tampv1.ListFilesRequest{Table: t.spec.GetName()})
	if err != nil {
		return err
	}
	rows := 0
	err = format.Scan(ctx, t.store, sstable.Format, t.spec, listing.GetRuns(), func(run *tampv1.Run, row *format.Row) error {
		rows++
		key := playKey{run.GetWindow(), binary.BigEndian.Uint64(row.Key)}
		if got, want := binary.BigEndian.Uint64(row.Value), t.stamps[key]; got != want {
			return fmt.Errorf("key %v has the value of ingest %d, and not of %d", key, got, want)
		}
		return nil
	})
	if err == nil && rows != len(t.stamps) {
		err = fmt.Errorf("a scan gives %d rows, and not %d", rows, len(t.stamps))
	}
	return err
}
