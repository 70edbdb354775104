package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These are the operator's calls for an engine that has files and a planner of its own.

// importInto imports a few batches into a new table, in a race with its writers, and then resumes it.
func (o *operator) importInto(spec *tampv1.TableSpec) {
	request := &tampv1.ImportRequest{Table: spec.GetName(), Id: o.ids[spec.GetName()], Name: "old", More: o.oneIn(2)}
	for range 1 + o.IntN(6) {
		request.Runs = append(request.Runs, o.oldRun(spec, request.GetId()))
	}
	o.reserve(request, func(granted bool) {
		if !granted {
			o.fail("new paths cannot be reserved: %v", request)
		}
		o.sendImport(request, func(outcome *wire.Outcome) {
			imported := outcome.GetTable() != nil
			if imported {
				o.reach("imported")
				o.misuse(request)
			} else if outcome.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_CONFLICT {
				o.fail("a sound import is refused: %v", outcome)
			}
			if imported && request.GetMore() {
				o.importInto(spec)
				return
			}
			o.sendImport(&tampv1.ImportRequest{Table: spec.GetName(), Id: request.GetId(), Name: request.GetName()}, func(*wire.Outcome) { o.resume(spec) })
		})
	})
}

func (o *operator) oldRun(spec *tampv1.TableSpec, table uint64) *tampv1.Run {
	prefix := fmt.Sprintf("old/%d-", len(o.store.imported))
	u := (&holder{client: o.client, lease: &tampv1.Lease{Prefix: prefix}}).newUpload()
	run := u.run(o.rows(o.Rand, spec))
	for i, path := range u.paths {
		o.store.objects[path], o.store.imported[path] = u.objects[i], table
		o.recordAccess(o.name, check.Access_ACCESS_PUT, path, u.objects[i].rows)
	}
	return run
}

// reserve takes the step that package api takes before an import. It repeats it until it has an outcome.
func (o *operator) reserve(request *tampv1.ImportRequest, done func(granted bool)) {
	cmd := &wire.Command{Op: &wire.Command_ReservePaths{ReservePaths: catalog.Reservation(request)}}
	if rules.ShardOfTableID(catalog.TableID(request.GetId())) == catalog.LedgerShard {
		done(true)
		return
	}
	o.ask(&check.Admin{}, cmd, func(outcome *wire.Outcome) { done(outcome.GetRefusal() == nil) })
}

func (o *operator) sendImport(request *tampv1.ImportRequest, done func(*wire.Outcome)) {
	o.ask(&check.Admin{Request: &check.Admin_Import{Import: request}}, &wire.Command{Op: &wire.Command_Import{Import: request}}, done)
}

// misuse later repeats an import, which must change nothing, or offers its runs to another table.
func (o *operator) misuse(request *tampv1.ImportRequest) {
	o.after(o.between(0, 3*time.Second), func() {
		name := o.anyTable().GetName()
		again := &tampv1.ImportRequest{Table: name, Id: o.ids[name], Runs: request.GetRuns(), Name: request.GetName(), More: true}
		if again.GetId() == request.GetId() {
			o.sendImport(again, func(*wire.Outcome) { o.reach("import retried") })
			return
		}
		if again.GetId() == 0 {
			return
		}
		o.reserve(again, func(granted bool) {
			if !granted {
				o.reach("second import of a path refused")
				return
			}
			o.ask(&check.Admin{}, &wire.Command{Op: &wire.Command_Import{Import: again}}, func(outcome *wire.Outcome) {
				if outcome.GetRefusal() == nil {
					o.fail("the paths of table %d are imported again: %v", request.GetId(), again)
				}
			})
		})
	})
}

func (o *operator) releaseUnneeded(spec *tampv1.TableSpec) {
	var parts []*tampv1.Unneeded
	if c := o.peek(spec); c != nil {
		for t := range c.Reader().WithUnneeded(0) {
			for part := range t.Image().Unneeded(pick(o.world, 1, 1000)) {
				parts = append(parts, part)
				break
			}
		}
	}
	if len(parts) == 0 {
		o.weather.operating--
		return
	}
	part := pick(o.world, parts...)
	for _, path := range part.GetPaths() {
		o.store.released[path] = true
	}
	request := &tampv1.ReleaseUnneededRequest{Id: part.GetId(), Through: part.GetThrough()}
	o.ask(&check.Admin{Request: &check.Admin_Release{Release: part}}, &wire.Command{Op: &wire.Command_ReleaseUnneeded{ReleaseUnneeded: request}}, func(outcome *wire.Outcome) {
		if outcome.GetTable() == nil {
			o.fail("a release is refused: %v", outcome)
		}
		o.weather.operating--
	})
}

// planJobs takes a table's planning over for a while.
func (o *operator) planJobs(spec *tampv1.TableSpec) {
	setPlanner := func(own bool, done func()) {
		o.alter(&tampv1.AlterTableRequest{Table: spec.GetName(), Policy: &tampv1.Policy{OwnPlanner: &own}}, done)
	}
	var next func()
	next = func() {
		if o.oneIn(6) {
			setPlanner(false, func() { o.weather.operating-- })
			return
		}
		o.read(&check.Read{Request: &check.Read_List{List: &tampv1.ListFilesRequest{Table: spec.GetName()}}}, func(r *check.Read) {
			o.after(o.between(0, 100*ms), func() { o.submit(spec, r.GetRuns(), next) })
		})
	}
	setPlanner(true, next)
}

// submit offers runs that may be stale, reserved or not adjacent. The checker judges those that are taken.
func (o *operator) submit(spec *tampv1.TableSpec, runs []*tampv1.Run, done func()) {
	if len(runs) == 0 {
		done()
		return
	}
	runs = runs[o.IntN(len(runs)):]
	first := runs[0]
	request := &tampv1.SubmitJobRequest{Table: spec.GetName(), Inputs: slices.DeleteFunc(slices.Clone(runs[:min(len(runs), 1+o.IntN(5))]), func(run *tampv1.Run) bool {
		return run.GetPartition() != first.GetPartition() || run.GetWindow() != first.GetWindow() || run != first && o.oneIn(5)
	})}
	o.ask(&check.Admin{Request: &check.Admin_Submit{Submit: request}}, &wire.Command{Op: &wire.Command_SubmitJob{SubmitJob: request}}, func(outcome *wire.Outcome) {
		if outcome.GetJob() != 0 {
			o.reach("job submitted")
		}
		done()
	})
}
