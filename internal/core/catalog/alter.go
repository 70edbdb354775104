package catalog

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A table remembers this many forced merges. The runs of an older one wait for the policy again.
	maxForcedMerges = 64
	maxRecentAlters = 8
)

func init() {
	register[*wire.Command_AlterTable]((*wire.Command).GetAlterTable, command[*tampv1.AlterTableRequest]{
		gate:  (*Catalog).RefuseWrite,
		check: rules.CheckAlter, table: (*tampv1.AlterTableRequest).GetTable, needsAs: (*Catalog).needsOfAlter, work: (*Catalog).workOfAlter,
		applyAs: (*Catalog).alterTable,
		level: func(req *tampv1.AlterTableRequest) uint32 {
			if req.GetSafeDefaults() || req.GetIceberg() != nil && req.Iceberg.BlindAppends != nil {
				return wire.Level5
			}
			if req.GetDropFoundNothing() {
				return wire.Level4
			}
			return 0
		},
	})
}

// alterTable carries out all of a request or none.
func (c *Catalog) alterTable(cmd *wire.Command, req *tampv1.AlterTableRequest) *wire.Outcome {
	if resumed := c.resumeDropped(req); resumed != nil {
		return resumed
	}
	t := c.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	fingerprint := fingerprintOf(req)
	if req.GetDropFoundNothing() && TableID(req.GetId()) == t.table {
		c.noteDrop(t, req.GetDrop(), mix(fingerprint, t.deletions.GetLastRequest()))
		return &wire.Outcome{Table: t.Info(), TotalsLag: t.Tidying()}
	}
	spec := overlay(t.spec, &tampv1.TableSpec{Policy: req.GetPolicy(), FormatOptions: req.GetFormatOptions(), Schema: req.GetSchema(), SafeDefaults: req.GetSafeDefaults()})
	spec.Iceberg = t.published(req.GetIceberg(), c.Level())
	spec = c.downsampledAs(t, spec, req.GetDownsampling())
	if req.GetRestored() {
		spec.Restoring = ""
	}
	mergingPaused, deletingPaused := *cmp.Or(req.MergingPaused, &t.mergingPaused), *cmp.Or(req.DeletingPaused, &t.deletingPaused)
	exported := *cmp.Or(req.Exported, &t.exported)
	if req.GetId() != 0 && (TableID(req.GetId()) != t.table || req.GetRevision() != t.revision) {
		asAsked := TableID(req.GetId()) == t.table && proto.Equal(spec, t.spec) && mergingPaused == t.mergingPaused && deletingPaused == t.deletingPaused && exported == t.exported &&
			proto.Equal(t.joiningAfter(req), t.joining) && (!req.GetResumeDeletions() || !t.DeletionsPaused()) &&
			(req.GetRetention() == nil || proto.Equal(req.GetRetention(), t.retention))
		if slices.Contains(t.recentAlters, fingerprint) || (asAsked && req.GetDrop() == nil && req.GetRemove() == nil && req.GetMerge() == nil) {
			return &wire.Outcome{Table: t.Info(), TotalsLag: t.Tidying()}
		}
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"table %q was altered or replaced after this request was made: look at it again, and repeat the change if it is still wanted", req.GetTable())
	}
	if req.GetMerge() != nil && spec.GetPolicy().GetOwnPlanner() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q takes its jobs from its engine's own planner, so submit them there", req.GetTable())
	}
	if exported && !deletingPaused {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q was exported, so deleting could remove files that a manifest names. "+
			`If nothing needs them, run "tamp resume --deleting --exported" on it`, req.GetTable())
	}
	if open := t.deletions.GetOpen(); exported && !t.exported && len(open) > 0 {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "deletion %d of table %q is open, and a manifest would have its rows: wait for it, or cancel it", open[0].Shown.Number, req.GetTable())
	}
	if exported && t.Phase() == PhaseExported && (req.GetDrop() != nil || req.GetRemove() != nil || t.shortenedBy(req.GetRetention())) {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%s", t.noWrites())
	}
	if refusal := cmp.Or(t.judgeOptions(spec.GetFormatOptions()), t.judgeTies(spec, req), t.judgeJoining(spec, req), t.judgeDownsampling(spec, req), t.judgeMisfit(cmd.GetMisfit())); refusal != nil {
		return refusal
	}
	routine := t.onlyMovesCutoff(req)
	extended := TableID(cmd.GetExtends().GetTable()) == t.table && cmd.GetExtends().GetRevision() == t.revision
	if refusal := t.judgeColumns(spec, extended); refusal != nil {
		return refusal
	}
	// Only this change can be refused, so it comes first.
	if req.GetRemove() != nil {
		if answer := c.removeFile(t, req.GetRemove(), cmd.GetFoundInputs()); answer != nil {
			return answer
		}
	}
	if req.GetDrop() != nil {
		c.noteDrop(t, req.GetDrop(), fingerprint)
		c.dropCells(t, req.GetDrop())
	}
	if req.GetDrop() != nil || req.GetRemove() != nil {
		c.noteRemovedRows(t)
	}
	if req.GetRetention() != nil {
		c.retain(t, req.GetRetention())
	}
	c.touch(t)
	t.revision++
	c.alterJoining(t, req)
	if req.GetResumeDeletions() {
		c.pauseDeletions(t, false)
	}
	if exported != t.exported || !proto.Equal(spec, t.spec) {
		c.epoch++
	}
	c.noteOptions(t, spec.GetFormatOptions(), extended)
	needed, downsampling := t.cached.needs, t.spec.GetDownsampling()
	c.noteStrictAppends(t, spec)
	t.setSpec(spec)
	c.noteNeeds(t, needed)
	if req.GetDownsampling() != nil {
		c.noteDownsampling(t, downsampling)
	}
	if !routine {
		t.rememberAlter(fingerprint)
	}
	if cells := t.Widened(req.GetMerge()); cells != nil {
		kept := t.forced[max(0, len(t.forced)+1-maxForcedMerges):]
		t.forced = append(slices.Clip(kept), &wire.ForcedMerge{Cells: cells, Through: uint64(t.lastPosition)})
	}
	if t.deletingPaused && !deletingPaused {
		c.suspects.Insert(t.table)
	}
	t.wasHandedOver = t.wasHandedOver || t.exported && !exported && !t.borrowed && c.Level() >= wire.Level4
	t.mergingPaused, t.deletingPaused, t.exported = mergingPaused, deletingPaused, exported
	if req.Exported != nil && !exported {
		c.endOldExport(t)
	}
	c.unblockGarbage(t)
	if req.GetPolicy() != nil || req.MergingPaused != nil {
		c.tableChanged(t)
	} else if req.GetMerge() != nil {
		c.observer.Forced(t, t.Widened(req.GetMerge()))
	}
	return &wire.Outcome{Table: t.Info(), TotalsLag: t.Tidying()}
}

// shortenedBy reports whether a retention would drop windows sooner than the table's own, which an export carries.
func (t *tableState) shortenedBy(r *tampv1.Retention) bool {
	had := t.retention
	return r.GetSeconds() != 0 && (had == nil || r.GetSeconds()+r.GetWindowSeconds() < had.GetSeconds()+had.GetWindowSeconds())
}

// fingerprintOf leaves out where a file to remove is, since a node fills that in, and finds no file for a retry.
func fingerprintOf(req *tampv1.AlterTableRequest) uint64 {
	if req.GetRemove().GetIn() != nil {
		req = clone(req)
		req.Remove.In = nil
	}
	if req.GetDownsampling() != nil {
		req = clone(req)
		req.Downsampling.Before, req.FormatOptions, req.Schema, req.CheckedVersion = 0, "", "", nil // A node fills these in too.
	}
	encoded, _ := req.MarshalVT() // It came out of an entry.
	return xxhash.Sum64(encoded)
}

// rememberAlter lets a retry hear that its request was carried out, even after a few later ones.
func (t *tableState) rememberAlter(fingerprint uint64) {
	kept := t.recentAlters[max(0, len(t.recentAlters)+1-maxRecentAlters):]
	t.recentAlters = append(slices.Clip(kept), fingerprint)
}

// onlyMovesCutoff reports whether a request is one of those that the leader makes as time passes. They are
// too many to remember.
func (t *tableState) onlyMovesCutoff(req *tampv1.AlterTableRequest) bool {
	if t.retention == nil || req.GetRetention() == nil {
		return false
	}
	moved := clone(t.retention)
	moved.Cutoff = req.GetRetention().GetCutoff()
	return proto.Equal(req, &tampv1.AlterTableRequest{Table: req.GetTable(), Id: uint64(t.table), Revision: t.revision, Retention: moved})
}

// Forced reports whether an operator has asked for the run at a place to be merged without waiting.
// A job's run takes its oldest input's place, so the request holds until one run is left.
func (t *tableState) Forced(at Place) bool {
	for _, f := range t.forced {
		if at.Position <= Position(f.GetThrough()) && at.In(f.GetCells()) {
			return true
		}
	}
	return false
}
