package catalog

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table remembers this many forced merges. The runs of an older one wait for the policy again.
const maxForcedMerges = 64

func init() {
	register[*wire.Command_AlterTable]((*wire.Command).GetAlterTable, command[*tampv1.AlterTableRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckAlter, table: (*tampv1.AlterTableRequest).GetTable, needsAs: (*lookahead).needsOfAlter, work: (*lookahead).workOfAlter,
		applyAs: (*applier).alterTable,
		level: func(req *tampv1.AlterTableRequest) uint32 {
			if req.GetLostFiles() != nil || req.GetLaterRowsToo() {
				return wire.Level6
			}
			if req.GetSafeDefaults() || req.Packs != nil || policyNeedsLevel5(req.GetPolicy()) || req.GetIceberg() != nil && req.Iceberg.BlindAppends != nil ||
				table.AsksForNoOrder(req.GetFormatOptions()) {
				return wire.Level5
			}
			if req.GetDropFoundNothing() {
				return wire.Level4
			}
			return 0
		},
	})
}

// policyNeedsLevel5 reports whether a policy has a setting that a leader of the fifth release would ignore.
func policyNeedsLevel5(p *tampv1.Policy) bool {
	return p != nil && (p.TargetRuns != 0 || p.LeaveFullRuns != nil || p.Layout != nil)
}

// alterTable carries out all of a request or none.
func (ap *applier) alterTable(cmd *wire.Command, req *tampv1.AlterTableRequest) *wire.Outcome {
	if resumed := ap.resumeDropped(req); resumed != nil {
		return resumed
	}
	t := ap.tables.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	fingerprint := fingerprintOf(req)
	if req.GetDropFoundNothing() && TableID(req.GetId()) == t.state.TableID {
		ap.noteDrop(t, req.GetDrop(), table.Mix(fingerprint, t.state.Deletions.GetLastRequest()))
		return &wire.Outcome{Table: t.Info(), TotalsLag: t.Tidying()}
	}
	if req.GetLostFiles() != nil && TableID(req.GetId()) == t.state.TableID && ap.Level() >= wire.Level6 {
		ap.history.reportLost(t, req.GetLostFiles())
		return &wire.Outcome{Table: t.Info(), TotalsLag: t.Tidying()}
	}
	spec := table.OverlayMessage(t.state.Spec, &tampv1.TableSpec{Policy: req.GetPolicy(), FormatOptions: req.GetFormatOptions(), Schema: req.GetSchema(), SafeDefaults: req.GetSafeDefaults()})
	spec.Iceberg, spec.Packs = t.state.Published(req.GetIceberg(), ap.Level()), t.state.PacksAfter(req.Packs)
	spec.SafeDefaults = spec.SafeDefaults || ap.Level() >= wire.Level5 && table.IsUnsorted(spec)
	spec = ap.downsampledAs(t, spec, req.GetDownsampling())
	if req.GetRestored() {
		spec.Restoring = ""
	}
	mergingPaused, deletingPaused := *cmp.Or(req.MergingPaused, &t.state.MergingPaused), *cmp.Or(req.DeletingPaused, &t.state.DeletingPaused)
	exported := *cmp.Or(req.Exported, &t.state.Exported)
	if req.GetId() != 0 && (TableID(req.GetId()) != t.state.TableID || req.GetRevision() != t.state.Revision) {
		asAsked := TableID(req.GetId()) == t.state.TableID && proto.Equal(spec, t.state.Spec) && mergingPaused == t.state.MergingPaused && deletingPaused == t.state.DeletingPaused && exported == t.state.Exported &&
			proto.Equal(t.state.JoiningAfter(req), t.state.Joining) && (!req.GetResumeDeletions() || !t.DeletionsPaused()) &&
			(req.GetRetention() == nil || proto.Equal(req.GetRetention(), t.state.Retention))
		if slices.Contains(t.state.RecentAlters, fingerprint) || (asAsked && req.GetDrop() == nil && req.GetRemove() == nil && req.GetMerge() == nil) {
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
	if open := t.state.Deletions.GetOpen(); exported && !t.state.Exported && len(open) > 0 {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "deletion %d of table %q is open, and a manifest would have its rows: wait for it, or cancel it", open[0].Shown.Number, req.GetTable())
	}
	if exported && t.Phase() == table.PhaseExported && (req.GetDrop() != nil || req.GetRemove() != nil || t.state.ShortenedBy(req.GetRetention())) {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%s", t.state.NoWrites())
	}
	if refusal := cmp.Or(ap.judgePacksAfter(t, spec, exported, req), t.state.JudgeOptions(spec.GetFormatOptions()), t.judgeTies(spec, req), t.state.JudgeJoining(spec, req), t.state.JudgeDownsampling(spec, req), t.state.JudgeMisfit(cmd.GetMisfit())); refusal != nil {
		return refusal
	}
	routine := t.state.OnlyMovesCutoff(req)
	extended := TableID(cmd.GetExtends().GetTable()) == t.state.TableID && cmd.GetExtends().GetRevision() == t.state.Revision
	if refusal := t.state.JudgeColumns(spec, extended); refusal != nil {
		return refusal
	}
	if req.GetDrop() != nil {
		if refusal := ap.history.refuseRepeat(t, "", req.GetDrop(), req.GetLaterRowsToo()); refusal != nil {
			return refusal
		}
	}
	// Only this change can be refused, so it comes first.
	if req.GetRemove() != nil {
		if answer := ap.removeFile(t, req.GetRemove(), cmd.GetFoundInputs()); answer != nil {
			return answer
		}
	}
	if req.GetDrop() != nil {
		ap.noteDrop(t, req.GetDrop(), fingerprint)
		ap.dropCells(t, req.GetDrop())
	}
	if req.GetDrop() != nil || req.GetRemove() != nil {
		ap.noteRemovedRows(t)
	}
	if req.GetRetention() != nil {
		ap.retain(t, req.GetRetention())
	}
	ap.touch(t)
	t.state.Revision++
	ap.alterJoining(t, req)
	if req.GetResumeDeletions() {
		ap.pauseDeletions(t, false)
	}
	if exported != t.state.Exported || !proto.Equal(spec, t.state.Spec) {
		ap.leases.cacheVersion++
	}
	ap.noteOptions(t, spec.GetFormatOptions(), extended)
	needed, downsampling := t.state.CachedSpec.Capabilities, t.state.Spec.GetDownsampling()
	ap.noteStrictAppends(t, spec)
	ap.noteNewColumns(t, spec)
	packsThrough := t.state.PacksThrough()
	t.state.SetSpec(spec)
	ap.noteNeeds(t, needed)
	if req.GetDownsampling() != nil {
		ap.noteDownsampling(t, downsampling)
	}
	if !routine {
		t.state.RememberAlter(fingerprint)
	}
	if cells := t.state.Widened(req.GetMerge()); cells != nil {
		kept := t.state.ForcedMerges[max(0, len(t.state.ForcedMerges)+1-maxForcedMerges):]
		t.state.ForcedMerges = append(slices.Clip(kept), &wire.ForcedMerge{Cells: cells, Through: uint64(t.state.LastPosition)})
	}
	if t.state.DeletingPaused && !deletingPaused {
		ap.tables.suspects.Insert(t.state.TableID)
		ap.history.forgetLostRemovals(t)
	}
	t.state.WasHandedOver = t.state.WasHandedOver || t.state.Exported && !exported && !t.state.Borrowed && ap.Level() >= wire.Level4
	t.state.MergingPaused, t.state.DeletingPaused, t.state.Exported = mergingPaused, deletingPaused, exported
	ap.notePacks(t, packsThrough)
	if req.Exported != nil && !exported {
		ap.holds.endOldExport(t)
	}
	ap.tables.unblockGarbage(t)
	if req.GetPolicy() != nil || req.MergingPaused != nil {
		ap.tableChanged(t)
	} else if req.GetMerge() != nil {
		ap.observer.Forced(t, t.state.Widened(req.GetMerge()))
	}
	return &wire.Outcome{Table: t.Info(), TotalsLag: t.Tidying()}
}

// judgePacksAfter refuses a change that leaves a table with packs beside what cannot have them. But a rewind can give an exported
// table its packs back, and from level 6 a change that asks for neither then goes through.
func (ap *applier) judgePacksAfter(t *Table, spec *tampv1.TableSpec, exported bool, req *tampv1.AlterTableRequest) *wire.Outcome {
	wasSoAlready := t.state.Exported && table.MayListPacked(t.state.Spec) && !req.GetExported() && !req.GetPacks()
	return table.JudgePacks(spec, exported && (ap.Level() < wire.Level6 || !wasSoAlready))
}

// fingerprintOf leaves out where a file to remove is, since a node fills that in, and finds no file for a retry.
func fingerprintOf(req *tampv1.AlterTableRequest) uint64 {
	if req.GetRemove().GetIn() != nil {
		req = table.CloneMessage(req)
		req.Remove.In = nil
	}
	if req.GetDownsampling() != nil {
		req = table.CloneMessage(req)
		req.Downsampling.Before, req.FormatOptions, req.Schema, req.CheckedVersion = 0, "", "", nil // A node fills these in too.
	}
	encoded, _ := req.MarshalVT() // It came out of an entry.
	return xxhash.Sum64(encoded)
}
