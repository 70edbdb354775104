package ageing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Producer is the name under which a driver commits.
const Producer = "ageing"

// A Table is a driver's way to a real or a simulated one. A call that fails with neither a RefusedError nor a WrongAnswerError has
// an unknown outcome, and is made again.
type Table interface {
	Get(context.Context) (*tampv1.Table, error)
	Alter(context.Context, *tampv1.AlterTableRequest) error
	// Commit succeeds if the sequence is committed, by this call or an earlier one. The replacement may be nil.
	Commit(ctx context.Context, sequence uint64, rows []Row, replaced *tampv1.Replacement) error
	Scan(context.Context, Query) (*tampv1.Listing, []Row, error)
	Delete(ctx context.Context, seen *tampv1.Table, request uint64, rows Choice) error
	CancelDeletion(ctx context.Context, request uint64) error
	Deletions(context.Context) ([]*tampv1.Deletion, error)
	Now() time.Time
	// Rest waits for a moment, and reports whether to go on.
	Rest(context.Context) bool
}

// A Query is a scan's choice of rows, and how it gets their listing.
type Query struct {
	Choice
	// Follow asks for the listing to be made from the changes since the last such scan, if that had the same choice.
	Follow bool
	// WholeCells is for a reader that cannot filter a joined cell's rows.
	WholeCells bool
	Backup     string
}

// A RefusedError says that a call has changed nothing.
type RefusedError struct{ Reason string }

func (r RefusedError) Error() string { return r.Reason }

// refusedFor reports whether an error is a RefusedError with one of some texts.
func refusedFor(err error, texts ...string) bool {
	r, refused := errors.AsType[RefusedError](err)
	return refused && slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(r.Reason, text) })
}

// A Kind is what a table can do.
type Kind struct {
	NewestWins bool
	// A tied table is Parquet, with its windows tied to its rows' times. Any other has tombstones, and no filter but on its keys.
	Tied bool
	// With Downsamples, a scan gives each row that a stored one stands for, at that one's time.
	Downsamples bool
}

// A Driver is the only writer and operator of its table.
type Driver struct {
	Table
	Kind
	*rand.Rand
	// Counts says how often each thing was done or checked.
	Counts map[string]int
	State

	followed Choice
	// A read of whole cells, which a later step replaces.
	read     *tampv1.Replacement
	readRows []Row
	// The table has been told how long its windows are.
	gaveLength bool
}

// A State is all that a driver knows of its table at one time.
type State struct {
	model    model
	serials  map[Row]int
	sequence uint64
	// The driver keeps its own time, long ago, and moves it on by lowering the table's ages.
	now int64
	// The requests of the deletions that were open when last seen.
	open []uint64
	// The least age of downsampling that it has set, or 0.
	leastAge int64
}

// Clone returns a copy that later steps do not change.
func (s State) Clone() State {
	s.model, s.serials, s.open = maps.Clone(s.model), maps.Clone(s.serials), slices.Clone(s.open)
	return s
}

// NewDriver returns the driver of an empty table.
func NewDriver(table Table, kind Kind, random *rand.Rand) *Driver {
	const yearsAgo = 5 * 365 * 24 * 3600
	now := (table.Now().Unix() - yearsAgo) / LongJoin * LongJoin
	return &Driver{Table: table, Kind: kind, Rand: random, Counts: map[string]int{}, State: State{model: model{}, serials: map[Row]int{}, now: now}}
}

// Step does one thing. It fails only for a wrong answer, or if ctx ends, and the driver is then of no more use.
func (d *Driver) Step(ctx context.Context) error {
	if !d.Tied && !d.gaveLength {
		// Scans start at any window, which needs the windows' length.
		if err := d.alter(ctx, &tampv1.AlterTableRequest{Retention: &tampv1.Retention{WindowSeconds: Window}}); err != nil {
			return err
		}
		d.gaveLength = true
	}
	steps := [...]struct {
		weight int
		do     func(context.Context) error
	}{
		{32, d.write}, {24, d.scanSome}, {8, d.follow}, {10, d.advance}, {5, d.deleteRows}, {8, d.watchDeletions},
		{1, d.cancelDeletion}, {2, d.retain}, {2, d.drop}, {8, d.replace},
	}
	i := 0
	for n := d.IntN(100); n >= steps[i].weight; i++ {
		n -= steps[i].weight
	}
	return steps[i].do(ctx)
}

// Finish returns once the cluster has done all that the steps asked of it, and a scan is then right. ctx must bound it.
func (d *Driver) Finish(ctx context.Context) error {
	if err := d.advance(ctx); err != nil {
		return err
	}
	for {
		if err := d.watchDeletions(ctx); err != nil {
			return err
		}
		listing, _, err := d.scan(ctx, Query{Choice: Choice{Cells: &tampv1.Cells{}}})
		if err != nil {
			return err
		}
		left := d.unfinished(listing)
		if left == "" {
			return nil
		}
		if !d.Rest(ctx) {
			return violation("in the end, %s", left)
		}
	}
}

func (d *Driver) unfinished(listing *tampv1.Listing) string {
	if len(d.open) > 0 {
		return fmt.Sprintf("%d deletions are open", len(d.open))
	}
	if left := listing.GetTable().GetDownsamplingLeft(); d.Downsamples && (left == nil || left.Files > 0) {
		return fmt.Sprintf("files are left to downsample: %v", left)
	}
	for _, run := range listing.GetRuns() {
		if !isJoined(run, joinSteps, d.now) {
			return fmt.Sprintf("partition %q, window %d is joined only to %d s", run.Partition, run.Window, run.WindowSeconds)
		}
	}
	return ""
}

// isJoined reports whether a run's cell has taken each step that is due at a time.
func isJoined(run *tampv1.Run, steps []*tampv1.JoinStep, now int64) bool {
	return !slices.ContainsFunc(steps, func(step *tampv1.JoinStep) bool {
		return run.Window-run.Window%step.Seconds+step.Seconds+step.AgeSeconds < now && run.WindowSeconds < step.Seconds
	})
}

// CheckBackup compares some scans of a backup with the state in which it was made.
func (d *Driver) CheckBackup(ctx context.Context, id string, then State) error {
	defer func(now State) { d.State = now }(d.State)
	d.State = then.Clone()
	for _, rows := range [...]Choice{d.anyRows(), d.anyRows(), {Cells: &tampv1.Cells{}}} {
		if _, _, err := d.scan(ctx, Query{Choice: rows, Backup: id}); err != nil {
			return err
		}
		d.Counts["scans of backups"]++
	}
	return nil
}

// insist repeats a call until its outcome is known.
func (d *Driver) insist(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || errors.As(err, new(RefusedError)) || errors.As(err, new(WrongAnswerError)) || !d.Rest(ctx) {
			return err
		}
	}
}

func (d *Driver) get(ctx context.Context) (table *tampv1.Table, err error) {
	err = d.insist(ctx, func() (err error) {
		table, err = d.Get(ctx)
		return err
	})
	return table, err
}

// alter starts again if the table's revision has risen, as it does at an override.
func (d *Driver) alter(ctx context.Context, req *tampv1.AlterTableRequest) error {
	table, err := d.get(ctx)
	if err != nil {
		return err
	}
	req.Table, req.Id, req.Revision = table.Spec.Name, table.Id, table.Revision
	if err = d.insist(ctx, func() error { return d.Alter(ctx, req) }); refusedFor(err, "was altered or replaced") {
		return d.alter(ctx, req)
	}
	return err
}

// excuse counts a step that was carried out, or refused for one of some causes. Any other refusal is a wrong answer.
func (d *Driver) excuse(step string, err error, causes ...string) error {
	switch {
	case err == nil:
		d.Counts[step]++
	case refusedFor(err, causes...):
		d.Counts["refused "+step]++
		return nil
	case errors.As(err, new(RefusedError)):
		return violation("one of the %s was refused: %v", step, err)
	}
	return err
}

// mayCut returns the cause for which a use of some cells may be refused, or a text that none has.
func mayCut(cells *tampv1.Cells) string {
	if cells.GetMinWindow()%LongJoin == 0 && (cells.MaxWindow == nil || (cells.GetMaxWindow()+1)%LongJoin == 0) {
		return "\x00"
	}
	return "are joined in one cell"
}
