package lab

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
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
	traffic traffic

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
	// So is this for each full run's worth of bytes that the job writes.
	timeOfFullRun time.Duration

	mu     sync.Mutex
	stamps map[playKey]uint64 // Each value starts with its ingest's stamp.

	lastStamp, ingested, merged, largestJob, jobs atomic.Uint64
	// The time that slots have spent on attempts that ended with a result, and on those that were stopped.
	busy, lost atomic.Int64
	lastCommit atomic.Int64 // In Unix nanoseconds.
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

func (m cuttingPlayMerger) Capabilities() []string {
	if m.policy.noSlices {
		return nil
	}
	return []string{sstable.Name + tampv1.SlicesCapability}
}

func (m playMerger) Merge(ctx context.Context, task *worker.Task) (worker.Result, error) {
	t, began := m.tableNamed(task.Table.GetName()), time.Now()
	if t.jobTime != nil && !sleep(ctx, t.jobTime()) {
		return worker.Result{}, ctx.Err()
	}
	result, err := m.merger.Merge(ctx, task)
	written := bytesIn([]*tampv1.Run{{Files: result.Files}})
	if sleep(ctx, time.Duration(float64(t.timeOfFullRun)*ratio(written, m.size(fullRunBytes)))); ctx.Err() != nil {
		t.lost.Add(int64(time.Since(began)))
		return worker.Result{}, ctx.Err()
	}
	if err == nil {
		t.busy.Add(int64(time.Since(began)))
		t.merged.Add(written)
		size := bytesOfJob(task.Job, result.Shares)
		for largest := t.largestJob.Load(); size > largest && !t.largestJob.CompareAndSwap(largest, size); {
			largest = t.largestJob.Load()
		}
	}
	return result, err
}

// bytesOfJob counts each shared input by the part of its rows that the job merged.
func bytesOfJob(job *tampv1.Job, shares []*tampv1.Share) (bytes uint64) {
	for _, run := range job.GetInputs() {
		for _, f := range run.GetFiles() {
			if !job.GetSlice().Shares(f) && job.GetSlice().GetDivideInto() == 0 {
				bytes += f.GetBytes()
			} else if len(shares) > 0 {
				bytes, shares = bytes+f.GetBytes()*shares[0].GetRows()/f.GetRows(), shares[1:]
			}
		}
	}
	return bytes
}

// traffic is what a play's merges have asked of the store.
type traffic struct{ gets, puts, readBytes atomic.Uint64 }

func (t *traffic) reset() {
	t.gets.Store(0)
	t.puts.Store(0)
	t.readBytes.Store(0)
}

type countedStore struct {
	*s3store.Store
	*traffic
}

func (s countedStore) At(*tampv1.Store) (worker.StoreMethods, error) { return s, nil }

func (s countedStore) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	s.gets.Add(1)
	s.readBytes.Add(uint64(length))
	return s.Store.Get(ctx, path, offset, length)
}

func (s countedStore) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	s.puts.Add(1)
	return s.Store.Put(ctx, path, body, size)
}

func (s countedStore) PutFresh(ctx context.Context, path string, body io.ReadSeeker, size int64) (string, error) {
	s.puts.Add(1)
	return s.Store.PutFresh(ctx, path, body, size)
}

func (p *play) tableNamed(name string) *playTable {
	t, _ := p.byName.Load(name)
	return t.(*playTable)
}

func (p *play) startWorkers(ctx context.Context, slots int) {
	ctx, p.stop = context.WithCancel(ctx)
	p.workers.Go(func() {
		if err := p.runWorker(ctx, p.cluster.client(1), slots); err != nil {
			p.sayf("the worker stopped: %v", err)
		}
	})
}

func (p *play) runWorker(ctx context.Context, c *client.Client, slots int) error {
	var merger worker.Merger = playMerger{p, format.Merger(sstable.Format)}
	if !p.policy.noCuts {
		merger = cuttingPlayMerger{merger.(playMerger)}
	}
	return worker.Run(ctx, c, worker.Config{
		Mergers: map[string]worker.Merger{sstable.Name: merger}, Store: countedStore{p.store, &p.traffic}, Slots: slots,
		Logger: slog.New(slog.NewTextHandler(p.log, nil)), Settled: p.settled,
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
	t.traffic.reset()
}

// finish waits for the table to rest, and notes the figures that every stream has.
func (t *playTable) finish(ctx context.Context) (*tampv1.Table, error) {
	still := atRestAfter
	if quiet := time.Duration(t.spec.GetPolicy().GetQuietMs()) * time.Millisecond; quiet < time.Minute {
		still += quiet
	}
	info, err := t.rest(ctx, still)
	t.figures["rewrite"] = ratio(t.merged.Load(), t.ingested.Load())
	t.figures["reread"] = ratio(t.traffic.readBytes.Load(), t.ingested.Load())
	t.figures["gets"], t.figures["puts"] = float64(t.traffic.gets.Load()), float64(t.traffic.puts.Load())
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
