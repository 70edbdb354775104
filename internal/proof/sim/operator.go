package sim

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An operator makes the tables, and then cancels jobs, pauses tables and drops them, one call at a time.
type operator struct {
	*client
	// resuming is its latest call for dropped tables.
	resuming *task
	ids      map[string]uint64
}

func startOperator(c *client) {
	o := &operator{c, nil, map[string]uint64{}}
	c.weather.operating = len(c.plan.tables)
	for _, spec := range c.plan.tables {
		o.create(spec)
	}
	if c.plan.disasters == nil {
		o.rest()
	}
}

// ask repeats a call until it has an outcome.
func (o *operator) ask(record *check.Admin, cmd *wire.Command, done func(*wire.Outcome)) {
	sent := o.now
	o.record(&check.Event{Client: o.name, SentNs: int64(sent), What: &check.Event_Admin{Admin: record}})
	command(o.process, o.anyMember().server, cmd, func(outcome *wire.Outcome) {
		if outcome == nil {
			o.ask(record, cmd, done)
			return
		}
		// A shard takes no write from an override until its takeover, nor from a cold start until its first look, nor without its store lease,
		// nor while its earlier changes may be overdue. A client tries again.
		closed := slices.ContainsFunc(o.groups, func(g *group) bool { return g.closedAt >= sent }) ||
			outcome.GetRefusal().GetReason() == catalog.AwaitFirstLook().GetRefusal().GetReason() ||
			strings.Contains(outcome.GetRefusal().GetReason(), "store lease") || strings.HasPrefix(outcome.GetRefusal().GetReason(), "writes wait")
		if refusal := outcome.GetRefusal(); closed && refusal.GetCode() == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
			o.reach("call held back after an override")
			o.after(time.Duration(refusal.GetRetryAfterMs())*ms, func() { o.ask(record, cmd, done) })
			return
		}
		answered := &check.Admin{Request: record.GetRequest(), Table: outcome.GetTable(), Present: outcome.GetPresent()}
		o.record(&check.Event{Client: o.name, SentNs: int64(sent), ReceivedNs: int64(o.now), What: &check.Event_Admin{Admin: answered}})
		done(outcome)
	})
}

// anyMember leaves out those that have left, as a client does. Each call to one would cost a whole wait.
func (o *operator) anyMember() *node {
	return pick(o.world, slices.DeleteFunc(slices.Clone(o.nodes), func(n *node) bool { return placement.HasLeft(o.placement, n.id) })...)
}

func (o *operator) create(spec *tampv1.TableSpec) {
	request := &tampv1.CreateTableRequest{Spec: spec, DroppedId: new(o.ids[spec.GetName()])}
	o.ask(&check.Admin{Request: &check.Admin_Create{Create: request}}, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: request}}, func(outcome *wire.Outcome) {
		// A dropped table is forgotten after a while, and the refusal then gives the id to name.
		if refusal := outcome.GetRefusal(); refusal.GetCode() == tampv1.RefusalCode_REFUSAL_CODE_CONFLICT && refusal.GetDroppedId() > request.GetDroppedId() {
			o.ids[spec.GetName()] = refusal.GetDroppedId()
			o.create(spec)
			return
		}
		if outcome.GetTable() == nil && o.plan.disasters == nil {
			o.fail("creating a table: %v", outcome)
		}
		o.ids[spec.GetName()] = outcome.GetTable().GetId()
		if o.plan.idleOperator || o.plan.ageing || o.oneIn(2) {
			o.weather.operating--
		} else {
			o.importInto(spec)
		}
	})
}

func (o *operator) rest() {
	o.after(o.between(0, 300*ms), func() {
		o.finishOverride()
		o.resuming = o.resumeDropped(o.resuming)
		switch spec := o.anyTable(); {
		case o.weather.operating > 0 || o.plan.idleOperator:
		case o.plan.overrides && o.pausedByOverride() != nil:
			o.reach("deleting resumed after an override")
			o.weather.operating++
			o.resume(o.pausedByOverride())
		case o.plan.curated && !o.weather.healed && o.oneIn(4):
			o.weather.operating++
			o.curate(spec)
		case o.plan.packing && !o.weather.healed && o.oneIn(20):
			o.weather.operating++
			o.switchPacks(spec)
		case o.plan.addingColumns && !o.weather.healed && o.oneIn(10):
			o.addColumn(spec)
		case o.plan.slowChecks && !o.weather.healed:
			o.weather.operating++
			o.pause(spec)
		case o.plan.ageing:
			if o.misbehaves() {
				o.weather.operating++
				o.cancel(spec)
			}
		case o.misbehaves():
			o.weather.operating++
			pick(o.world, o.cancel, o.cancel, o.cancel, o.pause, o.replace, o.planJobs, o.releaseUnneeded)(spec)
		}
		o.rest()
	})
}

// peek returns a leader's catalog, which the operator's status page would show, or nil.
func (w *world) peek(spec *tampv1.TableSpec) *catalog.Catalog {
	if h := w.leaderOf(w.groups[rules.ShardOf(spec.GetName(), w.plan.genesis.GetShards())]); h != nil {
		return h.shard.Catalog()
	}
	return nil
}

func (w *world) pausedByOverride() *tampv1.TableSpec {
	for _, spec := range w.plan.tables {
		if c := w.peek(spec); c != nil && c.Reader().Table(spec.GetName()) != nil && c.Reader().Table(spec.GetName()).Info().GetDeletingPaused() && len(c.Reader().Incarnations()) > 1 {
			return spec
		}
	}
	return nil
}

func (o *operator) cancel(spec *tampv1.TableSpec) {
	request := &tampv1.CancelJobRequest{Table: spec.GetName()}
	record := &check.Admin{Request: &check.Admin_Cancel{Cancel: request}}
	if c := o.peek(spec); c != nil {
		statuses, _ := c.Reader().Jobs(c.Reader().Table(spec.GetName()), nil, 10)
		if jobs := slices.Collect(statuses); len(jobs) > 0 {
			job := pick(o.world, jobs...).GetJob()
			request.Job, record.Merge = job.GetId(), job.GetMerge()
		}
	}
	o.ask(record, &wire.Command{Op: &wire.Command_CancelJob{CancelJob: request}}, func(outcome *wire.Outcome) {
		if outcome.GetTable() != nil {
			o.reach("job cancelled")
		}
		o.weather.operating--
	})
}

// alter reads the table first and names the revision that it changes, as package client does.
func (o *operator) alter(change *tampv1.AlterTableRequest, done func()) {
	o.read(&check.Read{Request: &check.Read_Get{Get: &tampv1.GetTableRequest{Table: change.GetTable()}}}, func(r *check.Read) {
		if r == nil {
			o.alter(change, done)
			return
		}
		request := proto.CloneOf(change)
		request.Id, request.Revision = r.GetTable().GetId(), r.GetTable().GetRevision()
		o.ask(&check.Admin{Request: &check.Admin_Alter{Alter: request}}, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: request}}, func(outcome *wire.Outcome) {
			switch {
			case outcome.GetTable() != nil, change.GetRemove() != nil && outcome.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND:
				done()
			case o.plan.overrides:
				o.alter(change, done)
			default:
				o.fail("the only operator is refused: %v", outcome)
			}
		})
	})
}

func (o *operator) pause(spec *tampv1.TableSpec) {
	o.reach("table paused")
	deleting := o.oneIn(2)
	o.alter(&tampv1.AlterTableRequest{Table: spec.GetName(), MergingPaused: new(o.oneIn(2) || !deleting), DeletingPaused: &deleting}, func() {
		if deleting && !o.plan.overrides {
			o.pausedSince[o.ids[spec.GetName()]] = o.now
		}
		o.after(o.between(0, 2*time.Second), func() { o.resume(spec) })
	})
}

func (o *operator) resume(spec *tampv1.TableSpec) {
	delete(o.pausedSince, o.ids[spec.GetName()])
	o.alter(&tampv1.AlterTableRequest{Table: spec.GetName(), MergingPaused: new(false), DeletingPaused: new(false)}, func() { o.weather.operating-- })
}

// replace drops a table and makes another of the same name.
func (o *operator) replace(spec *tampv1.TableSpec) {
	request := &tampv1.DropTableRequest{Table: spec.GetName(), Id: o.ids[spec.GetName()]}
	o.dropped[request.GetId()] = true
	o.ask(&check.Admin{Request: &check.Admin_Drop{Drop: request}}, &wire.Command{Op: &wire.Command_DropTable{DropTable: request}}, func(outcome *wire.Outcome) {
		if outcome.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_CONFLICT && o.plan.overrides {
			// An override has paused deleting. A late copy of the drop may overtake this.
			o.reach("drop refused while paused")
			resume := &tampv1.AlterTableRequest{Table: spec.GetName(), Id: request.GetId(), DeletingPaused: new(false)}
			if c := o.peek(spec); c != nil && c.Reader().Table(spec.GetName()) != nil {
				resume.Revision = c.Reader().Table(spec.GetName()).Info().GetRevision()
			}
			o.ask(&check.Admin{Request: &check.Admin_Alter{Alter: resume}}, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: resume}}, func(*wire.Outcome) { o.replace(spec) })
			return
		}
		o.reach("table dropped")
		o.create(spec)
	})
}
