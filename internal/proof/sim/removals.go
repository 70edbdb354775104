package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// curate has the operator remove or rearrange some of a table's data.
func (o *operator) curate(spec *tampv1.TableSpec) {
	request := &tampv1.AlterTableRequest{Table: spec.GetName()}
	cells := pick(o.world, &tampv1.Cells{}, &tampv1.Cells{Partition: new("")}, &tampv1.Cells{Partition: new("p")}, &tampv1.Cells{MinWindow: new(int64(0))})
	done := func() { o.weather.operating-- }
	switch o.IntN(5) {
	case 0:
		o.reach("merge forced")
		request.Merge = cells
		o.alter(request, done)
		return
	case 1:
		o.reach("retention set")
		request.Retention = &tampv1.Retention{Seconds: 1}
		done = func() {
			o.after(o.between(0, time.Second), func() {
				o.alter(&tampv1.AlterTableRequest{Table: spec.GetName(), Retention: &tampv1.Retention{}}, func() { o.weather.operating-- })
			})
		}
	case 2:
		o.reach("cells dropped")
		request.Drop = cells
	default:
		runs := o.peekRuns(spec)
		if len(runs) == 0 {
			done()
			return
		}
		o.reach("file removed")
		request.Remove = &tampv1.FileRemoval{Path: pick(o.world, pick(o.world, runs...).GetFiles()...).GetPath(), Force: true}
	}
	o.dropped[o.ids[spec.GetName()]] = true
	o.alter(request, done)
}

func (w *world) peekRuns(spec *tampv1.TableSpec) []*tampv1.Run {
	if c := w.peek(spec); c != nil && c.Reader().Table(spec.GetName()) != nil {
		return runsOf(c.Reader().Table(spec.GetName()))
	}
	return nil
}

func runsOf(t *catalog.Table) (runs []*tampv1.Run) {
	listing.Runs(t.Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		runs = append(runs, run)
		return true
	})
	return runs
}

// startMender replaces quarantined files by sound copies. It also tries files that are not quarantined.
func startMender(c *client) {
	var rest func()
	rest = func() {
		c.after(c.between(0, 500*ms), func() {
			if !c.weather.healed {
				c.mend(c.anyTable(), rest)
			}
		})
	}
	rest()
}

func (c *client) mend(spec *tampv1.TableSpec, done func()) {
	c.read(&check.Read{Request: &check.Read_List{List: &tampv1.ListFilesRequest{Table: spec.GetName()}}}, func(r *check.Read) {
		var damaged []string
		for _, run := range r.GetRuns() {
			for _, f := range run.GetFiles() {
				if o := c.store.objects[f.GetPath()]; o != nil && o.damaged {
					damaged = append(damaged, f.GetPath())
				}
			}
		}
		if len(damaged) == 0 {
			done()
			return
		}
		path := pick(c.world, damaged...)
		rows := c.store.objects[path].rows
		c.call(&tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: spec.GetName()}}}, func(a *tampv1.Answer) {
			if a.GetLease() == nil {
				done()
				return
			}
			h := c.hold(a.GetLease(), done)
			if name, _ := rules.ParsePath(root, a.GetLease().GetPrefix()+"0"); name.Table != catalog.TableID(r.GetTable().GetId()) {
				h.release(tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, "")
				return
			}
			u := h.newUpload()
			request := &tampv1.CommitRequest{Runs: []*tampv1.Run{u.run(rows)}, Replaces: path}
			u.put(func() {
				h.commit(request, func(kind tampv1.VerdictKind) {
					if isCommitted(kind) {
						c.reach("quarantined run replaced")
					}
				})
			})
		})
	})
}

// startFollower keeps a listing current from any replica's changes, and has the checker judge it as a listing.
func startFollower(c *client) {
	list := &tampv1.ListFilesRequest{Table: c.plan.tables[0].GetName()}
	if c.oneIn(2) {
		list.Partition, list.MinWindow = new(""), new(int64(0))
	}
	var cursor table.Cursor
	var runs []*tampv1.Run
	var next func()
	rest := func() { c.after(c.between(0, 200*ms), next) }
	next = func() {
		hosts, sent, since, old := c.hostsOf(c.groups[rules.ShardOf(list.GetTable(), c.plan.genesis.GetShards())]), c.now, cursor, runs
		if c.weather.drained {
			return
		}
		if len(hosts) == 0 {
			rest()
			return
		}
		var update table.Update
		readCatalog(c.process, pick(c.world, hosts...), func(cat *catalog.Reader) func() *check.Read {
			t := cat.Table(list.GetTable())
			if t == nil || cat.RefuseRead() != nil {
				return func() *check.Read { return nil }
			}
			update = cat.FollowFor(t, since, list)
			return func() *check.Read {
				return &check.Read{Request: &check.Read_List{List: list}, Table: update.Info(), Runs: updated(old, update, list), Scanned: true}
			}
		}, func(answer *check.Read) {
			if answer != nil {
				cursor, runs = update.Cursor, answer.GetRuns()
				if update.ChangesOnly && since != cursor {
					c.reach("changes followed")
				}
				c.record(&check.Event{Client: c.name, SentNs: int64(sent), ReceivedNs: int64(c.now), What: &check.Event_Read{Read: answer}})
			}
			rest()
		})
	}
	next()
}

// updated follows the API's description of changes to the letter.
func updated(old []*tampv1.Run, update table.Update, list *tampv1.ListFilesRequest) (runs []*tampv1.Run) {
	add := func(run *tampv1.Run) bool {
		runs = append(runs, run)
		return true
	}
	if !update.ChangesOnly {
		listing.Runs(update.Image, list, add)
		return runs
	}
	kept := slices.Clone(old)
	listing.Changes(update, list, func(s *tampv1.Span) bool {
		kept = slices.DeleteFunc(kept, func(run *tampv1.Run) bool {
			return run.Partition == s.Partition && run.Window == s.Window && s.First <= run.Position && run.Position <= s.Last
		})
		return true
	}, add)
	runs = append(runs, kept...)
	slices.SortFunc(runs, func(a, b *tampv1.Run) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Window, b.Window), cmp.Compare(a.Position, b.Position))
	})
	return runs
}
