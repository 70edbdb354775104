// Package worker runs merge jobs for a Tamp cluster. [Run] polls, keeps leases and commits.
// A [Merger] does the rest, for one file format.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A worker's polls wait this long, and up to half more. That also bounds how long a lost poll idles its slot.
	pollWait = 10 * time.Second
	// At shutdown, mergers get this long to return. Then their jobs are handed back without them.
	mergerGrace = 2 * time.Second
	// After that, verdicts and releases get this long.
	verdictGrace = 5 * time.Second
)

// Config describes a worker. Only Mergers is required.
type Config struct {
	// Mergers are by format. The worker gets jobs of these formats only.
	Mergers map[string]Merger
	// Store may be nil if no merger reads or writes through its task.
	Store Store
	// Slots is how many jobs run at once. The default is one for each core, or up to three if every merger is an [Overlapper].
	Slots int
	// Cores is how many the worker may use. The default is GOMAXPROCS.
	Cores int
	// MemoryBytes is the budget that jobs share for their buffers and pages. A job waits until its part is free.
	// The default is half of the least of the machine's memory, the cgroup's and the process's own limit.
	MemoryBytes uint64
	// DiskBytes is the most that jobs may keep in the temporary folder, for a limit that its disk does not show. A job waits until
	// its part is free. The default is the disk's free space.
	DiskBytes uint64
	// Grace is how long running jobs may go on once Run's context has ended. The default is to hand them back at once.
	Grace time.Duration
	// Name tells this worker from all others, in status and in reports of bad files.
	// The default is the host's name, the process id and a random suffix.
	Name string
	// Build is shown beside a failing job, to tell a bad release from a bad file.
	Build string
	// Logger is told of failures. The default is slog's.
	Logger *slog.Logger
	// Began, if set, is called concurrently as each merge starts, and ended as its merger returns.
	Began func(lease *tampv1.Lease) (ended func())
	// Settled, if set, is told how each attempt ended: with a nil error if it committed.
	// It is called concurrently and must not block.
	Settled func(lease *tampv1.Lease, err error)
}

type worker struct {
	Config
	gate   gate
	memory *memory
	disk   *disk
	packs  sharedPacks
	// turns has an element for each job that has a core.
	turns chan struct{}
}

// Run takes and runs jobs until ctx ends. Then it declines its polls, hands back the jobs that are still running
// after the grace period, waits a few seconds at most for the verdicts of finished ones, and returns nil. It rides out any outage of the cluster
// or the store. It returns an error if the cluster refuses its polls, or if the client is closed.
func Run(ctx context.Context, c *client.Client, config Config) error {
	if len(config.Mergers) == 0 {
		return errors.New("the worker has no mergers; give one for each format that it should merge")
	}
	if config.Slots < 0 {
		return fmt.Errorf("the worker has %d slots; give 1 or more", config.Slots)
	}
	w := &worker{Config: config, disk: newDisk(config.DiskBytes), turns: make(chan struct{}, config.cores())}
	w.Logger = cmp.Or(w.Logger, slog.Default())
	// Workers that started together would otherwise renew all their polls at once, and a new job would wait behind that.
	wait := pollWait + rand.N(pollWait/2)
	poll := &tampv1.PollRequest{
		Formats: slices.Sorted(maps.Keys(w.Mergers)), Worker: cmp.Or(w.Name, defaultName()), Build: w.Build,
		WaitMs: uint64(wait.Milliseconds()), Slots: uint32(w.SlotCount()),
		HonoursCuts: allHonourCuts(w.Mergers), Capabilities: capabilitiesOf(w.Mergers),
	}

	w.memory = newMemory(w.MemoryBytes, int64(poll.GetSlots()))
	poll.MemoryBytes = uint64(w.memory.workingBytes)

	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	working, interrupt := context.WithCancel(context.WithoutCancel(ctx))
	defer interrupt()
	var serving sync.WaitGroup
	slots := make([]*client.Slot, poll.GetSlots())
	for i := range slots {
		slots[i] = c.NewSlot(poll, w.judged)
		serving.Go(func() { stop(w.serve(running, working, slots[i])) })
	}
	serving.Go(func() { w.checkForCluster(running, c, len(slots)) })
	<-running.Done()
	failed := ctx.Err() == nil
	w.shutDown(&serving, interrupt, slots)
	if failed {
		return fmt.Errorf("the worker cannot poll: %w", context.Cause(running))
	}
	return nil
}

func defaultName() string {
	host, _ := os.Hostname() // The rest is enough to tell workers apart.
	return fmt.Sprintf("%.64s-%d-%04x", host, os.Getpid(), rand.N(1<<16))
}

// serve runs one slot until a poll fails, or running ends. An attempt that has begun lasts until working ends.
func (w *worker) serve(running, working context.Context, slot *client.Slot) error {
	// With a context of its own, a slot shares no lock with the others for each job.
	ctx, cancel := context.WithCancel(working)
	defer cancel()
	var busy atomic.Bool
	stopIfIdle := func() {
		if running.Err() != nil && !busy.Load() {
			cancel()
		}
	}
	defer context.AfterFunc(running, stopIfIdle)()
	stopIfIdle()
	lease, err := slot.Next(ctx)
	for err == nil {
		busy.Store(true)
		result, failure := w.attempt(lease)
		if failure != nil {
			w.giveUp(slot, lease, failure)
		}
		busy.Store(false)
		stopIfIdle()
		if failure != nil {
			w.gate.wait(ctx)
			lease, err = slot.Next(ctx)
			continue
		}
		if w.gate.open() {
			w.Logger.Info("a merge worked; no longer holding back")
		}
		commit := &tampv1.CommitRequest{Drops: result.Drops, Unchanged: result.Unchanged, Shares: result.Shares, DividingKeys: result.DividingKeys}
		if len(result.Files) > 0 {
			commit.Runs = []*tampv1.Run{{Files: result.Files}}
		}
		lease, err = slot.Commit(ctx, commit)
	}
	return err
}

func (w *worker) attempt(lease *client.Lease) (result Result, err error) {
	merger := w.Mergers[lease.GetTable().GetFormat()]
	if merger == nil {
		return Result{}, fmt.Errorf("this worker has no merger for the format %q", lease.GetTable().GetFormat())
	}
	task := NewTask(lease.Lease, w.Store, lease)
	if err := task.checkStore(lease); err != nil {
		return Result{}, err
	}
	task.memory, task.disk, task.turns = w.memory, &diskUse{disk: w.disk}, w.turns
	task.packed = w.packs.enter(task.Job)
	defer w.packs.leave(task.packed)
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("the merger panicked: %v\n%s", value, debug.Stack())
		}
		if outage := task.outage.Load(); err != nil && outage != nil {
			err = task.blameStore(lease.Context(), outage)
		}
	}()
	if w.Began != nil {
		defer w.Began(lease.Lease)()
	}
	defer w.logStages(lease, task)()
	result, err = merger.Merge(lease.Context(), task)
	if mayCopyOut(task.Job, err) {
		result, err = task.copyOut(lease.Context(), err)
	}
	if err == nil && slices.Contains(result.Files, nil) {
		err = errors.New("the merger returned a nil file")
	}
	if err == nil {
		err = checkResultSize(result.Files)
	}
	if err == nil {
		err = checkOutputs(lease, result.Files)
	}
	if err == nil {
		err = task.settleOwnUploads(lease.Context(), result.Files)
	}
	if err == nil {
		err = task.checkStaged(lease.Context())
	}
	return result, err
}

// giveUp releases a failed attempt with the cause that decides what it costs the job.
func (w *worker) giveUp(slot *client.Slot, lease *client.Lease, err error) {
	release := releaseFor(err)
	_, onlyItsTable := errors.AsType[refusedTableError](err)
	if ended := context.Cause(lease.Context()); ended != nil {
		// Whatever the merger made of being interrupted, neither the job nor its files are at fault.
		err, release = ended, &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK}
		if errors.Is(ended, client.ErrLeaseLost) || errors.Is(ended, client.ErrOvertaken) {
			w.warn("attempt given up", lease, err)
		}
	} else if release.Cause == tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN && !onlyItsTable {
		if w.gate.close() {
			w.warn("holding back until the object store serves", lease, err)
		}
	} else {
		w.warn("attempt failed", lease, err)
	}
	slot.Release(release)
	if w.Settled != nil {
		w.Settled(lease.Lease, err)
	}
}

func (w *worker) judged(lease *client.Lease, _ uint64, err error) {
	if err != nil {
		w.warn("result not acknowledged", lease, err)
	} else if w.debugging() {
		w.Logger.Debug("result acknowledged", attemptOf(lease)...)
	}
	if w.Settled != nil {
		w.Settled(lease.Lease, err)
	}
}

func (w *worker) warn(message string, lease *client.Lease, err error) {
	w.Logger.Warn(message, append(attemptOf(lease), "cause", err)...)
}

// attemptOf returns the attributes that name an attempt in the log.
func attemptOf(lease *client.Lease) []any {
	return []any{"table", lease.GetTable().GetName(), "job", lease.GetJob().GetId(), "attempt", lease.GetJob().GetAttempt()}
}

func (w *worker) shutDown(serving *sync.WaitGroup, interrupt func(), slots []*client.Slot) {
	returned := make(chan struct{})
	go func() {
		serving.Wait()
		close(returned)
	}()
	if w.Grace > 0 {
		select {
		case <-returned:
		case <-time.After(w.Grace):
		}
	}
	interrupt()
	select {
	case <-returned:
	case <-time.After(mergerGrace):
		w.Logger.Warn("a merger is ignoring the shutdown; handing its job back without it")
	}
	for _, slot := range slots {
		slot.Release(&tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
	}
	ctx, cancel := context.WithTimeout(context.Background(), verdictGrace)
	defer cancel()
	for _, slot := range slots {
		if err := slot.Close(ctx); err != nil {
			w.Logger.Warn("stopping without the cluster's answers; open leases will expire", "cause", err)
			return
		}
	}
}
