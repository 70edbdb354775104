package sim

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// RunDeletions is Run with an operator who deletes rows, by their keys and by their values.
func RunDeletions(seed uint64, trace io.Writer) Result {
	return erasingWorld(seed, trace).result(seed, "TestDeletions")
}

// RunDeletionsBesideDamage has damaged files as its only fault, so that deletions surely meet quarantined runs.
func RunDeletionsBesideDamage(seed uint64, trace io.Writer) Result {
	w := erasingWorld(seed, trace)
	w.plan.faults = slices.DeleteFunc(faultKinds(), func(kind faultKind) bool { return kind.name != "damaged file" })
	w.plan.faultGap = 500 * ms
	return w.result(seed, "TestDeletionsBesideDamage")
}

func erasingWorld(seed uint64, trace io.Writer) *world {
	w := newWorld(seed, trace)
	// Without a worker that honours cuts, a large rewrite waits ten minutes for one.
	w.plan.erasing, w.plan.cutting = true, true
	return w
}

// resumeDeletions is the operator who lets go on those that an override has paused.
func resumeDeletions(c *client) {
	for _, spec := range c.plan.tables {
		if shard := c.peek(spec); shard != nil && shard.Reader().Table(spec.GetName()) != nil {
			if t := shard.Reader().Table(spec.GetName()).Info(); t.GetDeletionsPaused() {
				request := &tampv1.AlterTableRequest{Table: spec.GetName(), Id: t.GetId(), Revision: t.GetRevision(), ResumeDeletions: true}
				command(c.process, pick(c.world, c.nodes...).server, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: request}}, func(*wire.Outcome) {})
			}
		}
	}
	c.after(200*ms, func() { resumeDeletions(c) })
}

// A row's value is its only column.
const valueColumn = "value"

func textOfValue(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func boundsOf(rows []*check.Row) []byte {
	least, most := rows[0].GetValue(), rows[0].GetValue()
	for _, row := range rows {
		least, most = min(least, row.GetValue()), max(most, row.GetValue())
	}
	return predicate.Bounds{
		Column: valueColumn, Type: predicate.Type{Kind: predicate.Bytes}, HasValues: true, Least: string(textOfValue(least)), Most: string(textOfValue(most)),
	}.Append(nil)
}

func startEraser(c *client) {
	c.after(c.between(0, pick(c.world, 30*ms, 3*time.Second)), func() {
		if c.weather.drained {
			return
		}
		startEraser(c)
		c.read(&check.Read{Request: &check.Read_Get{Get: &tampv1.GetTableRequest{Table: c.anyTable().GetName()}}}, func(r *check.Read) {
			if r.GetTable() != nil && !c.weather.drained {
				c.newErasure(r.GetTable()).request()
			}
		})
	})
}

// An erasure is a client's side of one deletion.
type erasure struct {
	*client
	table *tampv1.Table
	asked *check.RowDeletion
	// doomed are some of the files that have its rows.
	doomed []string
}

func (c *client) newErasure(table *tampv1.Table) *erasure {
	asked := &check.RowDeletion{
		TableId: table.GetId(), Request: c.Uint64() | 1,
		Cells: pick(c.world, &tampv1.Cells{}, &tampv1.Cells{}, &tampv1.Cells{Partition: new("")}, &tampv1.Cells{Partition: new("p")}, &tampv1.Cells{MinWindow: new(int64(0))}),
	}
	for range c.IntN(3) {
		first := c.key()
		asked.Keys = append(asked.Keys, &tampv1.KeyRange{MinKey: first, MaxKey: pick(c.world, first, []byte{first[0] + 3}, []byte{first[0] + 40})})
	}
	if len(asked.Keys) == 0 || c.oneIn(4) {
		asked.ValuesBelow = new(c.Uint64() >> c.IntN(4))
	}
	return &erasure{client: c, table: table, asked: asked}
}

// note records a call, with its answer if it has had one.
func (e *erasure) note(sent time.Duration, cancel bool, answer *tampv1.Deletion) {
	what := decode[check.RowDeletion](e.world, e.encode(e.asked))
	what.Cancel, what.State = cancel, answer.GetState()
	event := &check.Event{Client: e.name, SentNs: int64(sent), What: &check.Event_Deletion{Deletion: what}}
	if answer != nil {
		event.ReceivedNs = int64(e.now)
		e.reach("deletion: " + answer.GetState().String())
	}
	e.record(event)
}

func (e *erasure) request() {
	keys, _ := rules.SortKeyRanges(e.asked.GetKeys())
	filter := &tampv1.RowFilter{Keys: keys}
	if e.asked.ValuesBelow != nil {
		filter.Condition = &tampv1.Condition{Column: valueColumn, Kind: uint32(predicate.Bytes), Edges: [][]byte{{}, textOfValue(e.asked.GetValuesBelow())}}
	}
	e.doomed = e.doomedFiles(filter)
	e.ask(false, &wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: e.table.GetId(), LastDeletion: e.table.GetLastDeletion(), Columns: catalog.HashOfColumns(e.table.GetSpec()), Filter: filter,
		Deletion: &tampv1.Deletion{Request: e.asked.GetRequest(), Cells: e.asked.GetCells()},
	}}})
}

// ask at times sends its command again long after the answer, as a retry that was delayed.
func (e *erasure) ask(cancel bool, cmd *wire.Command) {
	sent := e.now
	e.note(sent, cancel, nil)
	command(e.process, pick(e.world, e.nodes...).server, cmd, func(outcome *wire.Outcome) {
		switch {
		case outcome == nil && !e.weather.drained:
			e.ask(cancel, cmd)
		case outcome.GetDeletion() != nil:
			if e.note(sent, cancel, outcome.GetDeletion()); !cancel {
				e.watch()
			}
			if e.misbehaves() {
				e.after(e.between(0, 3*time.Second), func() { e.ask(cancel, cmd) })
			}
		}
	})
}

// watch looks at the deletion until its bytes have gone.
func (e *erasure) watch() {
	name, sent := e.table.GetSpec().GetName(), e.now
	again := func() { e.after(e.between(10*ms, 300*ms), e.watch) }
	hosts := e.hostsOf(e.groups[rules.ShardOf(name, e.plan.genesis.GetShards())])
	if len(hosts) == 0 {
		again()
		return
	}
	readCatalog(e.process, pick(e.world, hosts...), func(c *catalog.Reader) func() *tampv1.Deletion {
		found := &tampv1.Deletion{}
		if t := c.Table(name); t != nil {
			all := c.Deletions(t, 0)
			if i := slices.IndexFunc(all, func(d *tampv1.Deletion) bool { return d.GetRequest() == e.asked.GetRequest() }); i >= 0 {
				found = all[i]
			}
		}
		return func() *tampv1.Deletion { return found }
	}, func(found *tampv1.Deletion) {
		if found.GetNumber() != 0 {
			e.note(sent, false, found)
		}
		switch state := found.GetState(); {
		case state == tampv1.DeletionState_DELETION_STATE_ERASED:
			e.checkErased()
		case state == tampv1.DeletionState_DELETION_STATE_OPEN && e.misbehaves() && e.oneIn(4):
			e.ask(true, &wire.Command{Op: &wire.Command_CancelDeletion{CancelDeletion: &tampv1.CancelDeletionRequest{Table: name, Request: e.asked.GetRequest()}}})
			again()
		case found == nil || state == tampv1.DeletionState_DELETION_STATE_OPEN || state == tampv1.DeletionState_DELETION_STATE_DONE:
			again()
		}
	})
}

// doomedFiles returns the listed files that have a row which the deletion is about to cover.
func (e *erasure) doomedFiles(filter *tampv1.RowFilter) (paths []string) {
	for _, run := range e.peekRuns(e.table.GetSpec()) {
		for _, f := range run.GetFiles() {
			o := e.store.objects[f.GetPath()]
			if name, _ := rules.ParsePath(root, f.GetPath()); o != nil && uint64(name.Table) == e.table.GetId() && rules.CellOf(run).In(e.asked.GetCells()) &&
				slices.ContainsFunc(o.rows, func(row *check.Row) bool { return passes(filter, row) }) {
				paths = append(paths, f.GetPath())
			}
		}
	}
	return paths
}

func (e *erasure) checkErased() {
	for _, path := range e.doomed {
		if e.reach("checked: erased files"); e.store.objects[path] != nil && !e.store.cameBack[path] {
			e.fail("a deletion is said to be erased, and the store still has its rows in %s", path)
		}
	}
}

func passes(filter *tampv1.RowFilter, row *check.Row) bool {
	key := string(row.GetKey())
	return filter.HasKeysBetween(key, key) && (filter.GetCondition() == nil || predicate.Passes(filter.GetCondition(), textOfValue(row.GetValue())))
}

// capabilities are those of a worker's polls. One worker knows nothing of deletions.
func (c *client) capabilities() []string {
	if !c.plan.erasing || c.name == "worker1" && c.plan.workers > 2 {
		return nil
	}
	if c.name == "worker2" {
		return []string{c.plan.firstFormat() + "+delete"}
	}
	return []string{c.plan.firstFormat() + "+delete", "columns+delete", "rows+fold", "columns+fold"}
}

// rewrite is merge for any job. It follows the API's description of deletes to the letter.
func (h *holder) rewrite(rows []*check.Row) ([]*check.Row, *tampv1.Drops) {
	job := h.lease.GetJob()
	if job.GetRewrite() == nil {
		return merge(h.lease, rows)
	}
	deletes := job.GetRewrite().GetDeletes()
	if h.reach("rewrite attempted"); h.capabilities() == nil {
		h.fail("%s got a rewrite, which it has not declared: %v", h.name, h.lease)
	}
	if job.GetRewrite().GetFold() != nil {
		return h.fold(rows)
	}
	if len(deletes) > 1 {
		h.reach("deletions share a rewrite")
	}
	var kept []*check.Row
	total, inputs := &tampv1.Drops{}, job.GetInputs()
	takeThrough := func(position uint64) {
		for ; len(inputs) > 0 && inputs[0].GetPosition() <= position; inputs = inputs[1:] {
			for _, f := range inputs[0].GetFiles() {
				n := len(rows) - int(f.GetRows())
				rows, kept = rows[:n], slices.Concat(rows[n:], kept)
			}
		}
		var drops *tampv1.Drops
		kept, drops = merge(h.lease, kept)
		total.Overwritten, total.Tombstones, total.Digest = total.Overwritten+drops.Overwritten, total.Tombstones+drops.Tombstones, total.Digest+drops.Digest
	}
	for _, filter := range deletes {
		if takeThrough(filter.GetThrough()); len(inputs) > 0 {
			h.reach("a rewrite crosses a fence")
		}
		kept = slices.DeleteFunc(kept, func(row *check.Row) bool {
			deleted := passes(filter, row)
			if deleted {
				total.Deleted, total.Digest = total.Deleted+1, total.Digest+row.GetValue()
			}
			return deleted
		})
	}
	takeThrough(^uint64(0))
	return kept, total
}

// findsNoDeletedRow is false for a job that has no deletes.
func (h *holder) findsNoDeletedRow() bool {
	job, objects := h.lease.GetJob(), h.storeOf(h.lease).objects
	for _, filter := range job.GetRewrite().GetDeletes() {
		for _, run := range job.GetInputs() {
			hasRow := func(f *tampv1.File) bool {
				o := objects[f.GetPath()]
				return o == nil || slices.ContainsFunc(o.rows, func(row *check.Row) bool { return passes(filter, row) })
			}
			if run.GetPosition() <= filter.GetThrough() && slices.ContainsFunc(run.GetFiles(), hasRow) {
				return false
			}
		}
	}
	return len(job.GetRewrite().GetDeletes()) > 0
}
