package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	program "github.com/quarrystone/tamp/format/exec"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

const (
	childCommand = "chaos-client"
	roleWorker   = "worker"
	roleWriter   = "writer"
)

// A child is a worker or a writer, in a process of its own so that it can be killed and paused.
type child struct {
	Plan  plan
	Role  string
	Index int

	history *recorder
	client  *client.Client
	store   worker.Store
	bare    *s3store.Store
}

func (c *child) name() string { return c.Role + strconv.Itoa(c.Index+1) }

// RunIfChild does not return in a worker or a writer that Main started. Call it first in main and in TestMain.
func RunIfChild() {
	useNameServer()
	if !local.IsChild() || len(os.Args) != 3 || os.Args[1] != childCommand {
		return
	}
	local.ExitWithParent()
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	var c child
	err := json.Unmarshal([]byte(os.Args[2]), &c)
	if err == nil {
		err = c.run(ctx)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func (r *run) spawnClients() (err error) {
	if r.workers, err = r.spawn(roleWorker, workerProcesses); err == nil {
		r.writers, err = r.spawn(roleWriter, writerProcesses)
	}
	return err
}

func (r *run) spawn(role string, n int) ([]*local.Process, error) {
	processes := make([]*local.Process, n)
	for i := range processes {
		c := child{Plan: r.plan, Role: role, Index: i}
		encoded, err := json.Marshal(c)
		if err != nil {
			return nil, err
		}
		if processes[i], err = r.cluster.Spawn(c.name(), childCommand, string(encoded)); err != nil {
			return nil, err
		}
	}
	return processes, nil
}

// stopAll shuts clients down cleanly.
func stopAll(processes []*local.Process) error {
	var group errgroup.Group
	for _, p := range processes {
		group.Go(func() error {
			if err := mustRun(p); err != nil {
				return err
			}
			// One that has only just started again dies of the signal, which is one more crash.
			if err := p.Stop(); err != nil && !endedBy(err, syscall.SIGTERM) {
				return found(0, "process ended", "%v", err)
			}
			return nil
		})
	}
	return group.Wait()
}

func endedBy(err error, signal syscall.Signal) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.Sys().(syscall.WaitStatus).Signal() == signal
}

func (c *child) run(ctx context.Context) (err error) {
	if c.Role == roleNeighbour {
		return (&neighbour{child: c}).run(ctx)
	}
	if c.history, err = newRecorder(&c.Plan, c.name()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.history.close()) }()
	if !c.Plan.Crowd {
		store, err := s3store.Open(c.Plan.Store)
		if err != nil {
			return err
		}
		c.store, c.bare = c.Plan.direct(store), store
	}
	if c.client, err = c.history.connectAs(c.login(), rotated(c.Plan.NamedAddresses, c.Index), logSessions()); err != nil {
		return err
	}
	defer c.client.Close()
	if c.Role == roleWorker {
		return c.work(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	for producer := c.Index; producer < c.Plan.Producers; producer += writerProcesses {
		group.Go(func() error {
			if err := c.produce(ctx, producer); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *child) work(ctx context.Context) (err error) {
	config := worker.Config{Mergers: map[string]worker.Merger{c.Plan.Name: worker.MergerFunc(c.mergeDeclared)}, Slots: c.Plan.slots(), Name: c.name()}
	if !c.Plan.Crowd {
		config.Store = c.Plan.direct(recordedStore{c.store, c.history}) // A writer records its own puts, with their rows.
		if c.Index > 0 {                                                // The first worker checks no outputs, like an older build.
			config.Store = checkingStore{config.Store, c.bare}
		}
		config.Mergers = map[string]worker.Merger{c.Plan.Name: c.merger(sstable.Format), c.Plan.parquetName(): c.merger(parquet.Format)}
	}
	// A program does not honour cuts, and one such merger keeps its worker from all jobs with cuts.
	if c.Plan.LinesMerger != "" && c.Index == 0 {
		if config.Mergers[c.Plan.linesName()], err = program.New([]string{c.Plan.LinesMerger}, 0); err != nil {
			return err
		}
	}
	if c.Plan.Uneven {
		return c.workUnevenly(ctx, config)
	}
	return worker.Run(ctx, c.client, config)
}

func rotated(addresses []string, by int) []string {
	by %= len(addresses)
	return slices.Concat(addresses[by:], addresses[:by])
}

// A cutter is a merger that says it honours cut keys, deletes rows and takes slices, as format.Merger does.
type cutter struct {
	worker.Merger
	capabilities []string
}

func (cutter) HonoursCuts()             {}
func (c cutter) Capabilities() []string { return c.capabilities }

// merger returns a format's merger. That of the first worker does not say that it honours cuts, like an older build's.
func (c *child) merger(f format.Format) worker.Merger {
	plain := worker.MergerFunc(func(ctx context.Context, task *worker.Task) (worker.Result, error) { return c.merge(ctx, task, f) })
	if c.Index == 0 {
		return packReader{plain}
	}
	return c.cutter(plain)
}

func (c *child) cutter(plain worker.Merger) cutter {
	capabilities := []string{c.Plan.Name + "+delete", c.Plan.parquetName() + "+delete"}
	// The second worker takes no slices, like the last release's, so the merges that it begins are cut.
	if c.Index != 1 {
		capabilities = append(capabilities, c.Plan.Name+tampv1.SlicesCapability, c.Plan.parquetName()+tampv1.SlicesCapability)
	}
	return cutter{plain, capabilities}
}

// merge spends part of its time before it reads and the rest after it uploads, so that a zombie can be caught at either.
func (c *child) merge(ctx context.Context, task *worker.Task, f format.Format) (worker.Result, error) {
	if isOf(task.Table.GetName(), failingTable) && time.Duration(c.history.now()) < c.Plan.Ended {
		return worker.Result{}, errors.New("this table's merger fails until the load ends")
	}
	task.Table = asFormat(f, task.Table)
	total := c.Plan.jobTime(xxhash.Sum64String(task.Path("")))
	before := min(total, jobDuration) / 2
	sleep(ctx, before)
	result, err := format.Merger(f).Merge(ctx, task)
	// A job that was split has an output that must be merged again, which it cannot be until the lab mends it.
	if err == nil && isOf(task.Table.GetName(), rottenTable) && len(task.Job.GetInputs()) == int(task.Table.GetPolicy().GetFanIn()) {
		err = rot(ctx, c.store, task.Job, result.Files)
	}
	if err == nil {
		sleep(ctx, total-before) // A result is sent even if its lease is lost, to try the fence.
	}
	return result, err
}

// produce ingests a producer's steps in order, until ctx ends.
func (c *child) produce(ctx context.Context, producer int) error {
	table, name := c.Plan.tableName(c.Plan.tableOf(producer)), producerName(producer)
	committed, err := c.client.Sequence(ctx, table, name)
	if err != nil {
		return err
	}
	// Starting one step early makes every restart replay something that has committed.
	for step := max(committed, 1); sleep(ctx, c.Plan.due(producer, step)-time.Duration(c.history.now())); {
		switch err := c.ingest(ctx, table, name, producer, step); {
		case err == nil, client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE), client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED):
			step++
		case client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE), client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_TOO_OLD):
		case errors.As(err, new(*worker.StoreDownError)):
			slog.Warn("the store is down", "producer", name, "step", step, "cause", err)
		default:
			return fmt.Errorf("step %d of %s: %w", step, name, err)
		}
	}
	return nil
}

func (c *child) ingest(ctx context.Context, table, name string, producer int, step uint64) error {
	ingest, err := c.client.BeginIngest(ctx, table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	if c.Plan.Crowd {
		return c.ingestDeclared(ctx, ingest, producer, step)
	}
	w, err := newRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, c.store, ingest))
	if err != nil {
		return err
	}
	defer w.Close()
	write := c.history.writeRun
	if ingest.GetTable().GetPacks() == tampv1.Packs_PACKS_ON {
		write = func(w *format.RunWriter, rows []format.Row) ([]*tampv1.File, error) {
			return c.history.keepRun(ingest, w, rows)
		}
		defer c.history.forgetKept(ingest)
	}
	partition, window, input := c.Plan.input(producer, step)
	runs := make([]*tampv1.Run, len(input))
	for i, rows := range input {
		files, err := write(w, rows)
		if err != nil {
			return err
		}
		runs[i] = &tampv1.Run{Partition: partition, Window: window, Files: files}
	}
	_, err = ingest.CommitSequence(ctx, name, step, runs...)
	return err
}
