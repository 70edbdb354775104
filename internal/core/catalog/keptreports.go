package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The report of a takeover or a salvage names what was given up, and a repeat of the command finds nothing left to do.
// So that a lost answer does not lose the report, each shard keeps its own part of the last of each, from level 5.

const reportsKeptMs = 24 * 60 * 60_000

var keptSalvage = registerRecord[wire.KeptSalvage]("kept salvage", nil)

// keptTakeover returns what the shard is to keep of a takeover, or nil.
func (ap *applier) keptTakeover(req *wire.Takeover) *wire.KeptTakeover {
	if req.GetReport() == nil {
		return nil
	}
	kept := table.CloneMessage(req.GetReport())
	kept.TimeMs = ap.timeMs
	return kept
}

// forgetOldReports follows each link that is settled.
func (hist *shardHistory) forgetOldReports() {
	if kept := hist.Recovery().GetLastTakeover(); kept != nil && hist.timeMs-kept.TimeMs > reportsKeptMs {
		hist.changeRecovery(func(r *wire.Recovery) { r.LastTakeover = nil })
	}
	if kept := keptSalvage.get(hist.parts); kept != nil && hist.timeMs-kept.TimeMs > reportsKeptMs {
		keptSalvage.set(hist.parts, nil)
	}
}

// changeKeptSalvage replaces the record by a copy, and returns that. Its slices are shared, and another request's record is forgotten.
func (hist *shardHistory) changeKeptSalvage(request uint64) *wire.KeptSalvage {
	next := &wire.KeptSalvage{Request: request, TimeMs: hist.timeMs}
	if had := keptSalvage.get(hist.parts); had.GetRequest() == request {
		next.Lists, next.Changes, next.Named = had.Lists, had.Changes, had.Named
	}
	keptSalvage.set(hist.parts, next)
	return next
}

// keepSalvaged adds the fate of one ingest to the kept report.
func (ap *applier) keepSalvaged(request uint64, list *wire.LostIngests, did *tampv1.TableSalvage) {
	if request == 0 {
		return
	}
	kept := ap.history.changeKeptSalvage(request)
	kept.Lists = slices.Clone(kept.Lists)
	i := slices.IndexFunc(kept.Lists, func(l *wire.KeptList) bool { return l.Number == list.Number })
	if i < 0 {
		i, kept.Lists = len(kept.Lists), append(kept.Lists, &wire.KeptList{})
	}
	had := kept.Lists[i].GetDid()
	sum := &tampv1.TableSalvage{
		Table: list.Spec.GetName(), Committed: had.GetCommitted() + did.Committed, Rows: had.GetRows() + did.Rows,
		Replayed: had.GetReplayed() + did.Replayed, GivenUp: had.GetGivenUp() + did.GivenUp, Forgotten: had.GetForgotten(),
	}
	if len(did.Forgotten) > 0 && kept.Named < MaxForgottenNamed {
		sum.Forgotten, kept.Named = slices.Concat(sum.Forgotten, did.Forgotten), kept.Named+1
	}
	kept.Lists[i] = &wire.KeptList{Number: list.Number, Did: sum}
}

// keepGivenUpChanges adds lost changes to the kept report. A repeat of the step names none that the first did not.
func (ap *applier) keepGivenUpChanges(step *wire.SalvageStep, given []*tampv1.LostChange) {
	if step.Request == 0 || !step.GiveUp || len(given) == 0 {
		return
	}
	if kept := ap.history.changeKeptSalvage(step.Request); len(kept.Changes) == 0 {
		kept.Changes = given
	}
}
