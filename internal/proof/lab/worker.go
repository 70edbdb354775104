package lab

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/lab/distant"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A workerSpec is all that one worker needs to know, in the lab's process or in its own.
type workerSpec struct {
	Index, Workers int
	Slots          int
	Addresses      []string
	Login          local.Login
	Format         string
	Seed           uint64
	// Store is nil if jobs are metadata only.
	Store       *tampv1.Store
	Credentials local.Credentials
	Overwrite   bool

	JobDuration, LongJobDuration time.Duration
	LongJobs                     float64
	// ResultRate, if set, is how many results all the workers together send each second.
	ResultRate float64

	// standIns, if set, replace the merger and the store of a worker in the lab's own process.
	standIns *standIns
	// If this is set, it is told of made-up outputs.
	pretender *distant.Store
}

// An attempt is what a worker saw of one. It has a fixed size, so that it crosses a pipe as it is.
type attempt struct {
	Table  int32
	Number uint32
	// Door is the node that the worker talked to when the result was ready, or -1.
	Door      int32
	Committed bool
	// Invalid means that the cluster refused a result that the lab holds to be sound.
	Invalid bool
	// These are Unix times in nanoseconds. Ready is 0 if there was no result.
	Due, Granted, Ready, Answered int64
	Inputs, OutputBytes           uint64
	Window                        int64
	// Outputs has the hashes of the first few paths.
	Outputs [4]uint64
	// Removed is what the table loses by the commit.
	Removed contents
}

// A timedWorker is a real worker, with a clock around its merger.
type timedWorker struct {
	workerSpec
	client  *client.Client
	config  worker.Config
	merger  worker.Merger
	report  func(attempt)
	results schedule
	made    atomic.Int64
	// mortal is nil unless the worker is to vanish.
	mortal *mortal

	mu   sync.Mutex
	open map[*tampv1.Job]attempt
}

// connectWorker returns a worker that is connected, but does not poll yet. Close its client when done.
func connectWorker(ctx context.Context, spec workerSpec, report func(attempt)) (*timedWorker, error) {
	w := &timedWorker{workerSpec: spec, report: report, open: map[*tampv1.Job]attempt{}}
	w.config = worker.Config{
		Mergers: map[string]worker.Merger{spec.Format: w}, Slots: spec.Slots, Settled: w.settled,
		Name: fmt.Sprintf("%s-w%d", spec.Format, spec.Index),
	}
	w.merger = worker.MergerFunc(func(_ context.Context, task *worker.Task) (worker.Result, error) {
		result := mergeMetadata(task.Job, task.Path(fileName(task.Job.GetId())), spec.Overwrite)
		if out := result.Files[0]; spec.pretender != nil {
			spec.pretender.Pretend(out.GetPath(), out.GetBytes())
		}
		return result, nil
	})
	var err error
	var options []grpc.DialOption
	if s := spec.standIns; s != nil {
		w.config.Store = standInStore{StandIn: s.store}
		if w.merger = s; s.flags.killWorkersAfter > 0 && spec.Index%5 == 0 {
			w.mortal, w.config.Logger = &mortal{doom: s.doom}, slog.New(slog.DiscardHandler)
			options = append(options, w.mortal.dialOption())
		}
	} else if spec.Store != nil {
		w.merger = format.Merger(sstables(spec.Format))
		if w.config.Store, err = openStore(spec.Store, spec.Credentials); err != nil {
			return nil, err
		}
	}
	w.client, err = connect(ctx, spec.Login, spec.Addresses, spec.Index, options...)
	return w, err
}

func (w *timedWorker) run(ctx context.Context, began time.Time) error {
	w.results = schedule{began: began, rate: w.ResultRate}
	if w.mortal != nil {
		return w.runUntilDoom(ctx)
	}
	return worker.Run(ctx, w.client, w.config)
}

// Merge implements worker.Merger.
func (w *timedWorker) Merge(ctx context.Context, task *worker.Task) (worker.Result, error) {
	granted := time.Now()
	index, err := tableIndex(task.Table.GetName())
	if err != nil {
		return worker.Result{}, err
	}
	result, err := w.merger.Merge(ctx, task)
	if err != nil {
		return result, err
	}
	a := describe(task.Job, result)
	a.Table, a.Granted = int32(index), granted.UnixNano()

	sleep(ctx, w.duration(index, task.Job))
	ready := w.results.due(int(w.made.Add(1)-1)*w.Workers + w.Index)
	if !sleep(ctx, time.Until(ready)) {
		return result, ctx.Err()
	}
	a.Ready, a.Door = ready.UnixNano(), int32(slices.Index(w.Addresses, w.client.Door()))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open[task.Job] = a
	return result, nil
}

func describe(job *tampv1.Job, result worker.Result) attempt {
	a := attempt{Number: job.GetAttempt(), Due: latestStamp(job.GetInputs()), Window: job.GetInputs()[0].GetWindow()}
	for _, run := range job.GetInputs() {
		a.Inputs += uint64(len(run.GetFiles()))
	}
	for i, file := range result.Files {
		if a.OutputBytes += file.GetBytes(); i < len(a.Outputs) {
			a.Outputs[i] = xxhash.Sum64String(file.GetPath())
		}
	}
	a.Removed = contents{
		Files:  a.Inputs - uint64(len(result.Files)),
		Rows:   result.Drops.GetOverwritten() + result.Drops.GetTombstones(),
		Digest: weigh(result.Drops.GetDigest(), a.Window),
	}
	return a
}

func (w *timedWorker) duration(table int, job *tampv1.Job) time.Duration {
	hash := mix(w.Seed, uint64(table), job.GetId())
	if fraction(hash) < w.LongJobs {
		return w.LongJobDuration
	}
	return time.Duration(float64(w.JobDuration) * (0.5 + fraction(mix(hash))))
}

func (w *timedWorker) settled(lease *tampv1.Lease, err error) {
	answered := time.Now()
	w.mu.Lock()
	a := w.open[lease.GetJob()]
	delete(w.open, lease.GetJob())
	w.mu.Unlock()
	a.Answered, a.Committed = answered.UnixNano(), err == nil
	a.Invalid = err != nil && client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_INVALID)
	if err != nil && a.Ready != 0 && w.mortal != nil && w.mortal.dead() {
		go func() {
			a.Committed = w.askAfter(lease.GetToken()) == nil
			w.report(a)
		}()
		return
	}
	w.report(a)
}
