package sim

import (
	"bytes"
	"slices"

	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// startRebuilder merges the ancestors of missing outputs again, as "tamp table rebuild" does. It commits whatever comes out,
// and sometimes leaves an ancestor out, so only the catalog's comparison keeps wrong rows from the table.
func startRebuilder(c *client) {
	var rest func()
	rest = func() {
		c.after(c.between(0, 200*ms), func() {
			if !c.weather.healed {
				c.findMissing(c.anyTable(), rest)
			}
		})
	}
	rest()
}

func (c *client) findMissing(spec *tampv1.TableSpec, done func()) {
	c.read(&check.Read{Request: &check.Read_List{List: &tampv1.ListFilesRequest{Table: spec.GetName()}}}, func(r *check.Read) {
		var missing []*tampv1.Run
		for _, run := range r.GetRuns() {
			for _, f := range run.GetFiles() {
				if c.store.objects[f.GetPath()] == nil {
					missing = append(missing, &tampv1.Run{Partition: run.GetPartition(), Window: run.GetWindow(), Files: []*tampv1.File{f}})
				}
			}
		}
		if len(missing) == 0 {
			done()
			return
		}
		c.call(&tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: spec.GetName()}}}, func(a *tampv1.Answer) {
			if a.GetLease() == nil {
				done()
				return
			}
			h := c.hold(a.GetLease(), done)
			if name, _ := rules.ParsePath(root, a.GetLease().GetPrefix()+"0"); name.Table != catalog.TableID(r.GetTable().GetId()) || !h.rebuild(spec, pick(c.world, missing...)) {
				h.release(tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, "")
			}
		})
	})
}

// rebuild is given a run with only the lost file. It reports whether it has anything to commit.
func (h *holder) rebuild(spec *tampv1.TableSpec, lost *tampv1.Run) bool {
	old, shard := lost.GetFiles()[0], h.peek(spec)
	if shard == nil || shard.Reader().Table(spec.GetName()) == nil {
		return false
	}
	trace := catalog.Trace(shard.Reader().Table(spec.GetName()).Image(), &tampv1.TraceFileRequest{Path: old.GetPath()})
	plan := ancestry.Of(old.GetPath(), trace, ancestry.Plain, func(path string) bool { return h.store.objects[path] != nil && !h.store.objects[path].damaged })
	careless := len(plan.Inputs) > 1 && h.oneIn(4)
	if careless {
		plan.Inputs = plan.Inputs[1:]
	}
	var rows []*check.Row
	for _, path := range slices.Backward(plan.Inputs) {
		rows = append(rows, h.store.objects[path].rows...)
	}
	rows, _ = merge(&tampv1.Lease{Table: spec, Job: &tampv1.Job{MayDropTombstones: h.oneIn(2)}}, slices.DeleteFunc(rows, func(row *check.Row) bool {
		return bytes.Compare(row.GetKey(), old.GetMinKey()) < 0 || bytes.Compare(row.GetKey(), old.GetMaxKey()) > 0
	}))
	if len(rows) == 0 {
		return false
	}
	u := h.newUpload()
	u.oneFile = true
	run := u.run(rows)
	run.Partition, run.Window = lost.GetPartition(), lost.GetWindow()
	request := &tampv1.CommitRequest{Runs: []*tampv1.Run{run}, Replaces: old.GetPath(), Rebuild: h.plan.rebuilding}
	u.put(func() {
		sound := run.GetFiles()[0].GetDigest() == old.GetDigest()
		if sound {
			h.rebuilds = append(h.rebuilds, sentRebuild{h.world, spec, old.GetPath(), run.GetFiles()[0].GetPath()})
		}
		h.commit(request, func(kind tampv1.VerdictKind) {
			switch {
			case isCommitted(kind):
				h.store.rebuilt[old.GetPath()] = h.store.rebuilt[old.GetPath()] || sound
				h.reach("missing output rebuilt")
			case careless && kind == tampv1.VerdictKind_VERDICT_KIND_INVALID:
				h.reach("wrong rebuild refused")
			}
		})
	})
	return true
}

// isSole reports whether a file has the only copy of some rows: an output of the job that replaced it is lost, and not rebuilt.
func (s *store) isSole(path string) bool {
	return slices.ContainsFunc(s.sole[path], func(output string) bool {
		return !s.rebuilt[output] && !slices.ContainsFunc(s.rebuilds, func(r sentRebuild) bool { return r.lost == output && r.hasCommitted() })
	})
}

// A sentRebuild may commit long before its sender hears so.
type sentRebuild struct {
	by         *world
	spec       *tampv1.TableSpec
	lost, path string
}

func (r sentRebuild) hasCommitted() bool { return r.by.someReplicaKnows(r.spec, r.path) }

// someReplicaKnows reports whether a file is live, kept or waiting as garbage, as any replica has it.
func (w *world) someReplicaKnows(spec *tampv1.TableSpec, path string) bool {
	for _, h := range w.hostsOf(w.groups[rules.ShardOf(spec.GetName(), w.plan.genesis.GetShards())]) {
		if t := h.shard.Catalog().Reader().Table(spec.GetName()); t != nil && slices.Contains(slices.Collect(t.Image().Known), path) {
			return true
		}
	}
	return false
}
