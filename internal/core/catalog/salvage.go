package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file applies a salvage, which commits again the ingests that a takeover has left out. lost.go makes their lists.
//
// Package chores/salvage first copies an ingest's uploads to new names under a fresh lease. One log entry then both
// commits the copies and takes the ingest off its list, so a crash or a repeat cannot commit the ingest twice.
//
// Only the first ingest of a list can be committed. Say that ingest 4 set a key to "old" and ingest 5 set it to "new".
// If 5 went first, then in a newest-wins table 4 would hide it.

// A page of a list ends at this size.
const salvagePageBytes = 256 << 10

// MaxForgottenNamed is how many of the ingests that it gives up a salvage's report names.
const MaxForgottenNamed = 1000

func init() {
	register[*wire.Command_Salvage]((*wire.Command).GetSalvage, command[*wire.SalvageStep]{
		gate: (*shardState).RefuseWrite, check: unchecked[*wire.SalvageStep], needs: (*lookahead).needsOfSalvage, applyAs: (*applier).salvageStep,
		level: func(step *wire.SalvageStep) uint32 {
			if step.GetRequest() != 0 || step.GetKind() == wire.SalvageStep_KIND_REPORT {
				return wire.Level5
			}
			return 0
		},
	})
}

// EachUpload yields the name and the size of each of an ingest's files.
func EachUpload(in *wire.Ingest) func(yield func(name string, bytes uint64) bool) {
	return func(yield func(string, uint64) bool) {
		for run := range runstore.Each(string(in.GetRuns())) {
			for f := range run.EachFile() {
				if !yield(f.Name, f.Bytes) {
					return
				}
			}
		}
	}
}

// RowsOf counts an ingest's rows.
func RowsOf(in *wire.Ingest) uint64 { return sumRuns(string(in.GetRuns())).Rows }

// PathOf returns the path of one of an ingest's files.
func PathOf(root string, in *wire.Ingest, name string) string {
	return table.Folder{Root: root, TableID: TableID(in.GetTable())}.Path(Origin{Incarnation: in.GetIncarnation(), Counter: in.GetCounter()}, name)
}

// prefixOf returns the start of an ingest's paths.
func prefixOf(root string, in *wire.Ingest) string {
	for name := range EachUpload(in) {
		return PathOf(root, in, rules.MarkOf(name))
	}
	return PathOf(root, in, "")
}

func (ap *applier) salvageStep(cmd *wire.Command, step *wire.SalvageStep) *wire.Outcome {
	lists := salvage.get(ap.parts).GetLists()
	index, found := slices.BinarySearchFunc(lists, step.List, func(l *wire.LostIngests, number uint64) int { return cmp.Compare(l.Number, number) })
	answer := &wire.SalvageAnswer{Unlisted: salvage.get(ap.parts).GetUnlisted(), Did: &tampv1.TableSalvage{}, HasChanges: len(changes.get(ap.parts).GetLost()) > 0}
	outcome := &wire.Outcome{}
	switch {
	case step.Kind == wire.SalvageStep_KIND_CHANGES:
		answer.Changes = ap.history.lostChanges(step.Tables, step.GiveUp)
		ap.keepGivenUpChanges(step, answer.Changes)
	case step.Kind == wire.SalvageStep_KIND_REPORT:
		answer.Kept = keptSalvage.get(ap.parts)
	case step.Kind == wire.SalvageStep_KIND_ASK && index < len(lists):
		ap.pageOf(lists[index], step.Offset, answer)
	case found && step.Terms != ap.termsOf(lists[index]):
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q was changed during its salvage: repeat that", lists[index].Spec.GetName())
	case found && step.Kind == wire.SalvageStep_KIND_FORECAST:
		ap.forecast(lists[index], step, answer.Did)
	case found && lists[index].Ingests[0].Id == step.Id:
		outcome = ap.salvageFirst(cmd.GetOwner(), index, step, answer.Did)
	case step.Token != nil: // Another salvage has got there first, or this is a repeat.
		ap.release(cmd.GetOwner(), &tampv1.ReleaseRequest{Token: step.Token})
	}
	outcome.Salvage, outcome.Cluster = answer, ap.Cluster()
	return outcome
}

func (ap *applier) pageOf(list *wire.LostIngests, offset uint64, answer *wire.SalvageAnswer) {
	rest, n := list.Ingests[min(offset, uint64(len(list.Ingests))):], 0
	for bytes := 0; n < len(rest) && (n == 0 || bytes+rest[n].SizeVT() < salvagePageBytes); n++ {
		bytes += rest[n].SizeVT()
	}
	answer.Page, answer.Did.Left = &wire.LostIngests{Number: list.Number, Spec: list.Spec, Ingests: rest[:n:n]}, uint64(len(list.Ingests))
	if t := ap.tables.Table(list.Spec.GetName()); t != nil {
		answer.Table, answer.Terms = t.Info(), ap.termsOf(list)
	}
}

func (ap *applier) termsOf(list *wire.LostIngests) uint64 {
	t := ap.tables.Table(list.Spec.GetName())
	if t == nil {
		return 0
	}
	return table.Mix(uint64(t.state.TableID), xxhash.Sum64String(t.state.Spec.GetFormatOptions()), xxhash.Sum64String(t.state.Spec.GetSchema()), xxhash.Sum64String(Unpublished(t.state.Spec)))
}

// A prospect is a table as it is, or as it would be part-way through a list.
type prospect struct {
	*Table
	list    *wire.LostIngests
	step    *wire.SalvageStep
	missing []uint64 // Sorted.
	// The sum of its writes, and of those that were given up.
	writes uint64
	// The producers that would have gone on.
	sequences map[string]uint64
}

func (ap *applier) prospectOf(list *wire.LostIngests, step *wire.SalvageStep) *prospect {
	p := &prospect{Table: ap.tables.Table(list.Spec.GetName()), list: list, step: step, missing: slices.Sorted(slices.Values(step.Missing)), writes: list.WritesGivenUp}
	if p.Table != nil {
		p.writes += p.state.WritesSum
	}
	return p
}

// A replacement is a write even if it has no run.
const hashOfReplacing = 0x9e3779b97f4a7c15

// hashOfWrite stands for a run's rows and cell, whatever its files are called. So two histories of a table have the same
// sum of them only if they had the same writes. It is stored, so how it is made must never change.
func hashOfWrite(run *Run) uint64 {
	var w writeHash
	for f := range run.EachFile() {
		w.add(f)
	}
	return w.of(run)
}

// A writeHash works out hashOfWrite from each file in turn.
type writeHash struct{ rows, digest, files uint64 }

func (w *writeHash) add(f *File) {
	w.rows, w.digest = w.rows+f.Rows, w.digest+f.Digest
	w.files = table.Mix(w.files, uint64(f.Checksum), xxhash.Sum64String(f.MinKey), xxhash.Sum64String(f.MaxKey))
}

func (w *writeHash) of(run *Run) uint64 {
	return table.Mix(run.Bytes, w.rows, w.digest, uint64(run.Window), xxhash.Sum64String(run.Partition), w.files)
}

func hashOfLost(in *wire.Ingest) (sum uint64) {
	for run := range runstore.Each(string(in.Runs)) {
		sum += hashOfWrite(run)
	}
	if in.Replaced != nil {
		sum += hashOfReplacing
	}
	return sum
}

func resultOfLost(in *wire.Ingest) *wire.Result {
	result := &wire.Result{Runs: string(in.Runs), Producer: in.Producer, Sequence: in.Sequence, Fingerprint: in.Id, InputsHash: in.InputsHash}
	if in.Replaced != nil {
		result.Rare = &wire.RareResult{Replace: &tampv1.Replacement{Cells: in.Replaced}}
	}
	if in.From != nil {
		result.Rare = cmp.Or(result.Rare, &wire.RareResult{})
		result.Rare.From = in.From
	}
	if in.GuardedBefore != nil {
		// What it read is judged by judgeLost. Its commit must still make others' reads stale.
		result.Rare = cmp.Or(result.Rare, &wire.RareResult{})
		result.Rare.ReadVersion = new(uint64(readNothing))
	}
	return result
}

// judgeLost says whether an ingest's producer has replayed it, or else why it cannot be committed.
func (ap *applier) judgeLost(p *prospect, in *wire.Ingest) (replayed bool, obstacle string) {
	if p.Table == nil && rules.RestoredFrom(in.Producer) != 0 && ap.Level() >= wire.Level4 {
		return false, `there is no such table now, since its restore was lost too: repeat "tamp table restore"`
	} else if p.Table == nil {
		return false, `there is no such table now: bring it back with "tamp table restore", or create it as it was`
	}
	// A namesake's sequences say nothing of this table's.
	if (uint64(p.state.TableID) == p.list.Predecessor || p.isSuccessor()) && !p.step.UndoDeletions {
		return false, p.outOfOrder(in)
	}
	var last uint64
	if in.Producer != "" {
		producer := p.state.FindProducer(in.Producer)
		if last = max(producer.Sequence, p.sequences[in.Producer]); in.Sequence <= producer.Sequence {
			switch difference, alike := producer.Compare(in.Stride(), ap.summaryOf(p.Table, resultOfLost(in))); {
			case difference != "":
				return false, fmt.Sprintf("%v of producer %q has since been committed with %s", in.Stride(), in.Producer, difference)
			case !alike && in.From != nil:
				return false, fmt.Sprintf("producer %q has since reached offset %d, by commits that cover %v. They have its rows, so give this up. "+
					"Only if its writer skipped those records, by starting from too late a point, add them first with no producer", in.Producer, last, in.Stride())
			case !alike:
				return false, fmt.Sprintf("%v of producer %q has since been committed, and nothing shows that it had the same rows. "+
					"If it did, give this up. Otherwise put its upload again first", in.Stride(), in.Producer)
			}
			return true, ""
		}
	}
	switch _, missing := slices.BinarySearch(p.missing, in.Id); {
	case in.Doubtful && in.Producer == "":
		return false, `the table may have had it already. If its rows are missing, fetch the upload and add them with "tamp put". Then give this up`
	case in.Replaced != nil:
		return false, "it replaced cells, which may have changed since they were read: give it up, and have its writer repeat it"
	case in.HasRead && !keepsGuard(p.Table, p.list):
		return false, "its rows depend on what its writer read, as an upsert's do, and another such commit has since changed the table: give it up, and have its writer repeat it"
	case in.From != nil && *in.From < last:
		return false, fmt.Sprintf("producer %q has since reached offset %d, so this would repeat some rows of %v: have it go on from there, and give this up", in.Producer, last, in.Stride())
	case in.From != nil && *in.From > last:
		return false, fmt.Sprintf("producer %q is at offset %d, and this is %v: have it replay", in.Producer, last, in.Stride())
	case in.Stride().From > last:
		return false, fmt.Sprintf("producer %q is at sequence %d, and this is its %d: have it replay", in.Producer, last, in.Sequence)
	case missing:
		return false, "the store lacks its upload"
	case p.step.Misfit != "":
		return false, p.step.Misfit
	case p.Phase() == table.PhaseOpen && p.state.TakesImports() && p.state.ImportedRuns < in.ImportedRuns:
		return false, "it followed an import that the table lacks, and would shut that out: repeat the import first. To do without it, write any row to the table"
	case p.Phase() != table.PhaseOpen:
		return false, cmp.Or(p.state.NoWrites(), p.Phase().NoReads(p.state.Spec.GetName()))
	}
	for run := range runstore.Each(string(in.Runs)) {
		if reason := ap.closedCell(p.Table, run.Cell, entrance{}); reason != "" {
			return false, reason
		}
	}
	undone := p.state.DeletedSince
	if ap.Level() >= wire.Level4 {
		if reason := p.misplacedCopy(in); reason != "" {
			return false, reason
		}
		undone = p.outOfOrder
	}
	if len(in.Runs) == 0 {
		return false, ""
	}
	if reason := undone(in); reason != "" && !p.step.UndoDeletions {
		return false, reason
	}
	if p.NewestWins() && p.writes != in.WritesBefore && !p.step.AsNewest {
		return false, "the table has had other writes, whose rows these would hide where they share a key. To go ahead, " + addAsNewest
	}
	return false, ""
}

// tally adds an ingest's fate to a report, and reports whether it leaves its list.
func (ap *applier) tally(did *tampv1.TableSalvage, giveUp bool, in *wire.Ingest, replayed bool, obstacle string) bool {
	if obstacle != "" {
		did.Obstacle = fmt.Sprintf("the ingest of %s*: %s", prefixOf(ap.Settings().GetRoot(), in), obstacle)
	}
	switch {
	case replayed:
		did.Replayed++
	case obstacle == "":
		did.Committed, did.Rows = did.Committed+1, did.Rows+sumRuns(string(in.Runs)).Rows
	case giveUp:
		if did.GivenUp++; len(did.Forgotten) < MaxForgottenNamed {
			did.Forgotten = append(did.Forgotten, did.Obstacle)
		}
	default:
		return false
	}
	return true
}

func (ap *applier) forecast(list *wire.LostIngests, step *wire.SalvageStep, did *tampv1.TableSalvage) {
	p := ap.prospectOf(list, step)
	p.sequences = map[string]uint64{}
	ap.hiddenWork += len(list.Ingests)
	var consent Consent
	for i, in := range list.Ingests {
		replayed, obstacle := ap.judgeLost(p, in)
		if !ap.tally(did, step.GiveUp && consent.Covers(obstacle), in, replayed, obstacle) {
			did.Left = uint64(len(list.Ingests) - i)
			return
		}
		if !replayed {
			p.writes += hashOfLost(in)
		}
		if !replayed && obstacle == "" {
			p.sequences[in.Producer] = in.Sequence
		}
	}
}

func (ap *applier) salvageFirst(owner uint64, index int, step *wire.SalvageStep, did *tampv1.TableSalvage) *wire.Outcome {
	list := salvage.get(ap.parts).Lists[index]
	p, in := ap.prospectOf(list, step), list.Ingests[0]
	replayed, obstacle := ap.judgeLost(p, in)
	switch sound := !replayed && obstacle == ""; {
	case sound && step.Kind == wire.SalvageStep_KIND_BEGIN:
		return cmp.Or(ap.leaseTable(owner, p.state.Spec.GetName(), wire.LeaseKind_LEASE_KIND_INGEST), &wire.Outcome{})
	case sound:
		keptGuard := in.GuardedBefore != nil && keepsGuard(p.Table, list)
		if answer := ap.commitCopy(owner, p.Table, in, wire.TokenOf(step.Token)); answer != nil {
			return answer
		}
		if keptGuard {
			ap.history.followGuard(index, p.Table)
		}
	case step.Token != nil:
		ap.release(owner, &tampv1.ReleaseRequest{Token: step.Token})
	}
	switch {
	case !ap.tally(did, step.GiveUp, in, replayed, obstacle):
		did.Left = uint64(len(list.Ingests))
		return &wire.Outcome{}
	case obstacle != "":
		ap.history.endLost(index, hashOfLost(in))
	default:
		ap.history.endLost(index, 0)
	}
	ap.keepSalvaged(step.Request, list, did)
	return &wire.Outcome{}
}

// commitCopy returns nil if it has added the runs, and otherwise the answer.
func (ap *applier) commitCopy(owner uint64, t *Table, in *wire.Ingest, token wire.Token) *wire.Outcome {
	l, _, answer := ap.findLease(owner, token)
	switch {
	case l == nil:
		return answer
	case ap.Fenced():
		return ap.endLate(l, fencedReason)
	case l.table != t || l.kind != wire.LeaseKind_LEASE_KIND_INGEST || !ap.history.issuedTokens().Has(l.counter):
		return ap.endLate(l, "the table was replaced, or the cluster restarted, while the files were copied")
	}
	result := resultOfLost(in)
	result.Runs = withPlainNames(result.Runs)
	if fault := ap.commitIngest(l, result, Origin{Incarnation: ap.Incarnation(), Counter: l.counter}, in); fault != nil {
		return fault
	}
	ap.closeLease(l, committedVerdict(t.state.Version, wholeFingerprint(result)))
	return nil
}
