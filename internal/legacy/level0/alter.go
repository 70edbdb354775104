package level0

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

const (
	// A table remembers this many forced merges. The runs of an older one wait for the policy again.
	maxForcedMerges = 64
)

func removesRows(req *tampv1.AlterTableRequest) bool {
	return req.GetRetention() != nil || req.GetDrop() != nil || req.GetRemove() != nil
}

// alterTable carries out all of a request or none.
func (c *Catalog) alterTable(req *tampv1.AlterTableRequest) *refusal {
	t := c.byName[req.GetTable()]
	if t == nil {
		return noTable(req.GetTable())
	}
	encoded, _ := req.MarshalVT() // It came out of an entry.
	fingerprint := xxhash.Sum64(encoded)
	spec := overlay(t.spec, &tampv1.TableSpec{Policy: req.GetPolicy(), FormatOptions: req.GetFormatOptions()})
	mergingPaused, deletingPaused := *cmp.Or(req.MergingPaused, &t.mergingPaused), *cmp.Or(req.DeletingPaused, &t.deletingPaused)
	exported := *cmp.Or(req.Exported, &t.exported)
	if req.GetId() != 0 && (req.GetId() != t.table || req.GetRevision() != t.revision) {
		asAsked := proto.Equal(spec, t.spec) && mergingPaused == t.mergingPaused && deletingPaused == t.deletingPaused && exported == t.exported
		if asAsked && (fingerprint == t.lastAlter || (!removesRows(req) && req.GetMerge() == nil)) {
			return nil
		}
		return refuse("table %q was altered or replaced after this request was made: look at it again, and repeat the change if it is still wanted", req.GetTable())
	}
	if req.GetMerge() != nil && spec.GetPolicy().GetOwnPlanner() {
		return refuse("table %q takes its jobs from its engine's own planner, so submit them there", req.GetTable())
	}
	if exported && !deletingPaused {
		return refuse("table %q was exported, so deleting could remove files that a manifest names. "+
			`If nothing needs them, run "tamp resume --deleting --exported" on it`, req.GetTable())
	}
	// Only this change can be refused, so it comes first.
	if req.GetRemove() != nil {
		if answer := c.removeFile(t, req.GetRemove()); answer != nil {
			return answer
		}
	}
	if req.GetDrop() != nil {
		c.dropCells(t, req.GetDrop())
	}
	if req.GetRetention() != nil {
		c.retain(t, req.GetRetention())
	}
	t.revision++
	t.spec, t.lastAlter = spec, fingerprint
	if req.GetPolicy() != nil {
		size, pairs := t.measure()
		c.setSize(t, size, pairs)
	}
	if cells := req.GetMerge(); cells != nil {
		kept := t.forced[max(0, len(t.forced)+1-maxForcedMerges):]
		t.forced = append(slices.Clip(kept), &wire.ForcedMerge{Cells: cells, Through: t.lastPosition})
	}
	t.mergingPaused, t.deletingPaused, t.exported = mergingPaused, deletingPaused, exported
	return nil
}

// Forced reports whether an operator has asked for the run at a place to be merged without waiting.
// A job's run takes its oldest input's place, so the request holds until one run is left.
func (t *tableState) Forced(at Place) bool {
	for _, f := range t.forced {
		if at.Position <= f.GetThrough() && at.in(f.GetCells()) {
			return true
		}
	}
	return false
}
