package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/ageing"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// RunAgeing is Run with package ageing in the place of the writers, the reader and the checker.
func RunAgeing(seed uint64, trace io.Writer) Result {
	return newAgeingWorld(seed, trace).result(seed, "TestAgeing")
}

// RunDownsampling is RunAgeing with tables that are downsampled too, so that most deletions and some corrections are refused.
func RunDownsampling(seed uint64, trace io.Writer) Result {
	w := newAgeingWorld(seed, trace)
	w.plan.downsampling = true
	return w.result(seed, "TestDownsampling")
}

func newAgeingWorld(seed uint64, trace io.Writer) *world {
	w := newWorld(seed, trace)
	p := w.plan
	p.ageing, p.erasing, p.cutting = true, true, true
	p.curated, p.replacing, p.writers, p.tables, w.checker = false, false, 0, p.tables[:min(2, len(p.tables))], nil
	return w
}

// Each driver takes at least this many steps, however little the faults let it do.
const leastAgeingSteps = 150

// An ager is an ageing.Table.
type ager struct {
	*client
	spec *tampv1.TableSpec
	// What it follows.
	list   *tampv1.ListFilesRequest
	cursor table.Cursor
	runs   []*tampv1.Run
}

func startAgers(c *client) {
	for _, spec := range c.plan.tables {
		c.weather.ageing++
		c.spawn(func(ctx context.Context) {
			kind := ageing.Kind{NewestWins: spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, Downsamples: c.plan.downsampling}
			d := ageing.NewDriver(&ager{client: c, spec: spec}, kind, rand.New(rand.NewPCG(c.Uint64(), 0)))
			var err error
			for steps := 0; err == nil && (!c.weather.drained || steps < leastAgeingSteps) && c.sleep(c.between(0, 30*ms)) == nil; steps++ {
				err = d.Step(ctx)
			}
			if err == nil {
				err = d.Finish(ctx)
			}
			if c.weather.ageing--; err != nil && ctx.Err() == nil {
				c.fail("table %s: %w", spec.GetName(), err)
			}
			for what, n := range d.Counts {
				c.reached["ageing: "+what] += n
			}
		})
	}
}

// A key is a series and a tick of the longest cell, so within a cell it decides its window. A value is a user, a tick and a bit for each serial.
const (
	keysPerSeries = ageing.LongJoin / ageing.Tick
	userShift     = 56
)

func keysOfSeries(series int) (first, last []byte) {
	return []byte{byte(1 + series*keysPerSeries)}, []byte{byte((series + 1) * keysPerSeries)}
}

func storedRow(r ageing.Row) *check.Row {
	key := byte(1 + r.Series*keysPerSeries + int(r.Time/ageing.Tick%keysPerSeries))
	return &check.Row{Key: []byte{key}, Value: uint64(r.User)<<userShift | uint64(r.Time/ageing.Tick)<<32 | 1<<r.Serial, Tombstone: r.Tombstone}
}

// agedRows returns those that a stored row stands for.
func agedRows(partition string, stored *check.Row) (rows []ageing.Row) {
	v := stored.GetValue()
	r := ageing.Row{Partition: partition, Series: int(stored.GetKey()[0]-1) / keysPerSeries, User: int(v >> userShift), Time: int64(v<<8>>40) * ageing.Tick}
	for serials := uint32(v); serials != 0; serials &= serials - 1 {
		r.Serial = bits.TrailingZeros32(serials)
		rows = append(rows, r)
	}
	return rows
}

func (a *ager) Now() time.Time { return a.storeClock() }

func (a *ager) Rest(context.Context) bool { return a.sleep(a.between(10*ms, 100*ms)) == nil }

// wait parks the driver until a call has its answer.
func wait[T any](a *ager, start func(done func(*T))) (answer *T, err error) {
	err = a.block(func(done func()) {
		start(func(got *T) {
			answer = got
			a.after(0, done)
		})
	})
	if answer == nil {
		return nil, cmp.Or(err, errNoAnswer)
	}
	return answer, err
}

// look reads through any replica.
func look[T any](a *ager, take func(*catalog.Reader, *catalog.Table) *T) (*T, error) {
	hosts := a.hostsOf(a.groups[rules.ShardOf(a.spec.GetName(), a.plan.genesis.GetShards())])
	if len(hosts) == 0 {
		return nil, errNoAnswer
	}
	return wait(a, func(done func(*T)) {
		readCatalog(a.process, pick(a.world, hosts...), func(c *catalog.Reader) func() *T {
			var found *T
			if t := c.Table(a.spec.GetName()); t != nil && c.RefuseRead() == nil {
				found = take(c, t)
			}
			return func() *T { return found }
		}, done)
	})
}

func (a *ager) perform(cmd *wire.Command) error {
	outcome, err := wait(a, func(done func(*wire.Outcome)) {
		command(a.process, pick(a.world, a.nodes...).server, proto.CloneOf(cmd), done)
	})
	switch refusal := outcome.GetRefusal(); {
	case refusal.GetCode() == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED:
		return errors.New(refusal.GetReason())
	case refusal != nil:
		return ageing.RefusedError{Reason: refusal.GetReason()}
	}
	return err
}

func (a *ager) Get(context.Context) (*tampv1.Table, error) {
	return look(a, func(_ *catalog.Reader, t *catalog.Table) *tampv1.Table { return t.Info() })
}

func (a *ager) Alter(_ context.Context, req *tampv1.AlterTableRequest) error {
	a.dropped[req.GetId()] = a.dropped[req.GetId()] || req.GetDrop() != nil || req.GetRetention() != nil
	return a.perform(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}})
}

func (a *ager) Commit(_ context.Context, sequence uint64, rows []ageing.Row, replaced *tampv1.Replacement) error {
	begin := &tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: a.spec.GetName()}}}
	lease, err := wait(a, func(done func(*tampv1.Lease)) { a.call(begin, func(answer *tampv1.Answer) { done(answer.GetLease()) }) })
	if err != nil {
		return err
	}
	a.dropped[lease.GetTableId()] = a.dropped[lease.GetTableId()] || replaced != nil
	verdict, err := wait(a, func(done func(*tampv1.Verdict)) {
		// The lease is not renewed, so it ends only by a verdict, or by a release if the store is down.
		h := a.hold(lease, func() { done(nil) })
		h.silent = true
		u, request := h.newUpload(), &tampv1.CommitRequest{Token: lease.GetToken(), Producer: ageing.Producer, Sequence: sequence, Replace: replaced}
		request.Runs = runsOfRows(u, rows)
		u.put(func() { a.send(request, done) })
	})
	switch kind := verdict.GetKind(); {
	case isCommitted(kind) || kind == tampv1.VerdictKind_VERDICT_KIND_DUPLICATE || kind == tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED:
		a.weather.changedAt, a.weather.ingested = a.now, a.weather.healed
		return nil
	case kind == tampv1.VerdictKind_VERDICT_KIND_INVALID || kind == tampv1.VerdictKind_VERDICT_KIND_CONFLICT:
		return ageing.RefusedError{Reason: verdict.GetReason()}
	}
	return cmp.Or(err, errors.New(verdict.GetReason()))
}

func runsOfRows(u *upload, rows []ageing.Row) (runs []*tampv1.Run) {
	for rows = slices.Clone(rows); len(rows) > 0; {
		var stored []*check.Row
		first := rows[0]
		rows = slices.DeleteFunc(rows, func(r ageing.Row) bool {
			inCell := r.Partition == first.Partition && r.Window() == first.Window()
			if inCell {
				stored = append(stored, storedRow(r))
			}
			return inCell
		})
		slices.SortStableFunc(stored, byKey)
		run := u.run(stored)
		run.Partition, run.Window = first.Partition, first.Window()
		runs = append(runs, run)
	}
	return runs
}

func (a *ager) Scan(_ context.Context, q ageing.Query) (*tampv1.Listing, []ageing.Row, error) {
	list := &tampv1.ListFilesRequest{Partition: q.Cells.Partition, MinWindow: q.Cells.MinWindow, MaxWindow: q.Cells.MaxWindow, FiltersRows: !q.WholeCells}
	if q.Series != nil {
		list.MinKey, list.MaxKey = keysOfSeries(*q.Series)
	}
	var since table.Cursor
	if proto.Equal(list, a.list) {
		since = a.cursor
	}
	update, err := look(a, func(c *catalog.Reader, t *catalog.Table) *table.Update {
		if q.Follow {
			return new(c.FollowFor(t, since, list))
		}
		return &table.Update{Image: t.ImageFor(list)}
	})
	if err != nil {
		return nil, nil, err
	}
	if _, err := listing.Judge(update.Image, list); err != nil {
		return nil, nil, ageing.RefusedError{Reason: err.Error()}
	}
	listing := &tampv1.Listing{Table: update.Info(), Runs: updated(a.runs, *update, list)}
	if q.Follow {
		a.list, a.cursor, a.runs = list, update.Cursor, listing.Runs
	}
	if update.ChangesOnly && since != update.Cursor {
		a.reach("changes followed")
	}
	rows, err := a.readRows(listing.Runs)
	return listing, slices.DeleteFunc(rows, func(r ageing.Row) bool { return r.Series != *cmp.Or(q.Series, &r.Series) }), err
}

func (a *ager) readRows(runs []*tampv1.Run) (rows []ageing.Row, err error) {
	reading := &tampv1.Lease{Table: a.spec, Job: &tampv1.Job{MayDropTombstones: true}}
	var cell []*check.Row
	for i, run := range slices.Backward(runs) {
		for _, f := range run.GetFiles() {
			// The ledger says whether a file may be absent, and its rows are judged all the same.
			o := a.uploaded[f.GetPath()]
			if o == nil {
				return nil, ageing.WrongAnswerError{Text: fmt.Sprintf("%s is listed, and was never uploaded", f.GetPath())}
			}
			cell = append(cell, o.rows...)
		}
		if i > 0 && shareCell(run, runs[i-1]) {
			continue
		}
		merged, _ := merge(reading, cell)
		for _, row := range merged {
			rows = append(rows, agedRows(run.GetPartition(), row)...)
			if r := rows[len(rows)-1]; r.Window() < run.GetWindow() || r.Window() > run.LastWindow() {
				return nil, ageing.WrongAnswerError{Text: fmt.Sprintf("%+v is in the cell of the windows from %d to %d", r, run.GetWindow(), run.LastWindow())}
			}
		}
		cell = nil
	}
	return rows, nil
}

func (a *ager) Delete(_ context.Context, seen *tampv1.Table, request uint64, rows ageing.Choice) error {
	filter := &tampv1.RowFilter{}
	if rows.Series != nil {
		first, last := keysOfSeries(*rows.Series)
		filter.Keys = []*tampv1.KeyRange{{MinKey: first, MaxKey: last}}
	}
	if rows.User != nil {
		user := uint64(*rows.User)
		filter.Condition = &tampv1.Condition{Column: valueColumn, Kind: uint32(predicate.Bytes), Edges: [][]byte{textOfValue(user << userShift), textOfValue((user + 1) << userShift)}}
	}
	return a.perform(&wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: seen.GetId(), LastDeletion: seen.GetLastDeletion(), Columns: catalog.HashOfColumns(seen.GetSpec()), Filter: filter,
		Deletion: &tampv1.Deletion{Request: request, Cells: rows.Cells},
	}}})
}

func (a *ager) CancelDeletion(_ context.Context, request uint64) error {
	return a.perform(&wire.Command{Op: &wire.Command_CancelDeletion{CancelDeletion: &tampv1.CancelDeletionRequest{Table: a.spec.GetName(), Request: request}}})
}

func (a *ager) Deletions(context.Context) ([]*tampv1.Deletion, error) {
	list, err := look(a, func(c *catalog.Reader, t *catalog.Table) *tampv1.DeletionList {
		return &tampv1.DeletionList{Deletions: c.Deletions(t, 0)}
	})
	return list.GetDeletions(), err
}
