package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// AppendAll calls so many Write functions at once.
	writesAtOnce = 64
	// An append gives up once so many leases in a row were late. One that adds columns is also late whenever another
	// writer has added others first, so it has more tries.
	appendLeases, columnRaces = 3, 100
)

// AppendAll is a whole flush, as an ingester makes every few seconds. For each append it begins an ingest, calls Write and commits.
// It is no transaction: each append has its own [Outcome], and one that is slow or fails holds up no other's commit.
// They commit in any order, so a producer may have only one for each table.
//
//   - A table whose writers must wait for its merges gets [OutcomeThrottled] within about 100 ms, so that it does not delay the next flush.
//   - A run whose window has expired or has been downsampled is set aside. The append's other runs commit, and its producer moves on.
//   - An append whose lease is lost is written again.
//   - In tables with packs, the small files of each shard are uploaded together.
//
// It returns when every append has an outcome, or soon after ctx ends. The error is nil only if all the rows are in
// their tables. Otherwise it is an [*AppendError].
func (c *Client) AppendAll(ctx context.Context, appends []Append) error {
	f := &appending{client: c, writing: make(chan struct{}, writesAtOnce), beginning: map[*Append]context.CancelCauseFunc{}}
	f.packed = packedCommits{flush: func(parts []FlushPart) { _ = c.flushKept(ctx, parts) }} // Each part has its own error.
	var running sync.WaitGroup
	for _, a := range f.admit(appends) {
		running.Go(func() { f.run(ctx, a) })
	}
	done := make(chan struct{})
	go func() {
		running.Wait()
		close(done)
	}()
	began, check := time.Now(), time.NewTicker(behindCheck)
	defer check.Stop()
	for {
		select {
		case <-done:
			return appendError(appends)
		case <-check.C:
			f.leaveOutThoseBehind(time.Since(began))
		}
	}
}

// appending is one call of AppendAll. Each append has a goroutine.
type appending struct {
	client  *Client
	writing chan struct{}
	packed  packedCommits

	mu sync.Mutex
	// beginning can end the wait of each append that has asked for an ingest.
	beginning map[*Append]context.CancelCauseFunc
}

// admit clears the results of an earlier call, and returns the appends that are well formed.
func (f *appending) admit(appends []Append) (admitted []*Append) {
	type writer struct{ table, producer string }
	counts := map[writer]int{}
	for i := range appends {
		if a := &appends[i]; a.Producer != "" {
			counts[writer{a.Table, a.Producer}]++
		}
	}
	for i := range appends {
		a := &appends[i]
		a.Outcome, a.Version, a.Next, a.ReadAgain, a.SetAside = OutcomeRefused, 0, a.From, false, nil
		switch a.Err = rules.CheckStride(&tampv1.CommitRequest{Producer: a.Producer, Sequence: a.Sequence, Offsets: offsetsOf(a.From, a.To)}); {
		case a.Err != nil:
		case a.Write == nil:
			a.Err = errors.New("the append has no Write function")
		case counts[writer{a.Table, a.Producer}] > 1:
			a.Err = fmt.Errorf("appends commit in any order, so give producer %q only one for each table", a.Producer)
		default:
			admitted = append(admitted, a)
		}
	}
	f.packed.expect(len(admitted))
	return admitted
}

func (f *appending) run(ctx context.Context, a *Append) {
	// A lease that was late can never commit, so another cannot double the rows.
	for leases, races := 1, 0; ; leases++ {
		if f.try(ctx, a) && races < columnRaces {
			races++
		}
		if leases-races == appendLeases || !IsVerdict(a.Err, tampv1.VerdictKind_VERDICT_KIND_LATE) {
			break
		}
		f.packed.expect(1)
	}
	// A duplicate was of the commit without the runs that are set aside, so those are in no table either.
	if a.Outcome != OutcomeCommitted && a.Outcome != OutcomeDuplicate && a.Outcome != OutcomeUnknown {
		a.SetAside = nil
	}
	switch a.Outcome {
	case OutcomeDuplicate:
		a.Err, a.Next = nil, a.To
	case OutcomeCommitted, OutcomeSequenceUsed:
		a.Next = a.To
	case OutcomeWrongOffset:
		if stored, err := f.client.Sequence(ctx, a.Table, a.Producer); err == nil {
			verdict, _ := errors.AsType[*VerdictError](a.Err)
			a.Next, a.ReadAgain = stored, verdict.ReadAgain
		} else {
			a.interrupt(err)
		}
	default:
	}
}

// interrupt is for a failure before the commit. Its error must not match ErrUnknown.
func (a *Append) interrupt(err error) {
	if a.Outcome, a.Err = outcomeOf(err), err; a.Outcome == OutcomeUnknown || a.Outcome == OutcomeWriteFailed {
		a.Outcome, a.Err = OutcomeInterrupted, fmt.Errorf("nothing was added: %s", err.Error())
	}
}

// try uses one lease, and reports whether its commit had new columns.
func (f *appending) try(ctx context.Context, a *Append) (declares bool) {
	ingest, err := f.begin(ctx, a)
	if err != nil {
		f.packed.expect(-1)
		a.interrupt(err)
		return false
	}
	defer ingest.Close()
	ingest.readFrom = a.ReadFrom
	runs, err := f.write(ctx, a, ingest)
	if err != nil {
		f.packed.expect(-1)
		if a.Outcome, a.Err = OutcomeWriteFailed, fmt.Errorf("nothing was added: %w", err); ctx.Err() != nil {
			a.Outcome = OutcomeInterrupted
		}
		return false
	}
	part := &FlushPart{Ingest: ingest, Runs: runs, Producer: a.Producer, Sequence: a.Sequence, From: a.From, To: a.To}
	if part.hasKept(f.client) {
		f.packed.commit(part)
	} else {
		f.packed.expect(-1)
		part.Version, part.Err = ingest.commit(ctx, part.request())
	}
	// An invalid result leaves its lease open. The cutoff may move again, but each turn has fewer runs.
	for a.SetAside = nil; a.setAside(part); {
		part.Version, part.Err = ingest.commit(ctx, part.request())
	}
	a.Outcome, a.Version, a.Err = outcomeOf(part.Err), part.Version, part.Err
	return ingest.Declares()
}

func (f *appending) begin(ctx context.Context, a *Append) (*Ingest, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if ingest := f.client.blocks.beginAtOnce(ctx, a.Table, f.client.now()); ingest != nil {
		return ingest, nil
	}
	wait, stop := context.WithCancelCause(ctx)
	f.mu.Lock()
	f.beginning[a] = stop
	f.mu.Unlock()
	defer func() {
		stop(nil) // An ingest outlives the context that it was begun with.
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.beginning, a)
	}()
	return f.client.beginUntilStopped(ctx, wait, a.Table)
}

func (f *appending) leaveOutThoseBehind(waited time.Duration) {
	behind := f.client.session.tablesBehind()
	if len(behind) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for a, stop := range f.beginning {
		if refusal := behind[a.Table]; isTooFarBehind(refusal, waited) {
			stop(refusedError(refusal))
		}
	}
}

func (f *appending) write(ctx context.Context, a *Append, ingest *Ingest) ([]*tampv1.Run, error) {
	select {
	case f.writing <- struct{}{}:
		defer func() { <-f.writing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ingest.Progress()
	return a.Write(ctx, ingest)
}

// setAside takes the runs that came too late out of a part that was invalid, and reports whether to commit the rest.
// A window that cannot be the table's is a mistake which its writer can mend, so the producer must not move past those rows.
func (a *Append) setAside(part *FlushPart) bool {
	verdict, ok := errors.AsType[*VerdictError](part.Err)
	if !ok {
		return false
	}
	late := map[int]*tampv1.ClosedRun{}
	for _, closed := range verdict.ClosedRuns {
		if why := closed.GetClosure(); why != tampv1.Closure_CLOSURE_EXPIRED && why != tampv1.Closure_CLOSURE_DOWNSAMPLED {
			return false
		}
		late[int(closed.GetIndex())] = closed
	}
	all := part.Runs
	part.Runs = nil
	for i, run := range all {
		if closed := late[i]; closed != nil {
			a.SetAside = append(a.SetAside, SetAside{Run: run, Closure: closed.GetClosure(), Cutoff: closed.GetCutoff()})
		} else {
			part.Runs = append(part.Runs, run)
		}
	}
	return len(part.Runs) < len(all)
}
