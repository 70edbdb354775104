package catalog

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file lets a salvage name the changes, other than ingests, that a takeover has left out.
//
// Suppose that an operator drops a table, and that a takeover then adopts a history without that drop. The table is
// back, and no salvage repeats the drop. So the catalog keeps a description of each such change until a settled link
// has the change, and the operator is shown those that were left out.
//
// The descriptions are part of the replicated state, so their wording may change only with a new level.

// Past this, the last change of a list stands for the rest.
const maxChanges = 4096

const (
	itsCreation, itsDrop = "its creation", "its drop"
	// It may take many requests.
	anImport       = "an import"
	toSafeDefaults = `the change to the safe defaults, by "tamp upgrade defaults"`
)

var (
	changes     = registerRecord[wire.Changes]("changes", nil)
	moreChanges = &tampv1.LostChange{Description: "more changes, which there was no room to remember"}
)

// A changeStamp differs after any command that has changed a table, the settings or the credentials, and not after a repeat.
type changeStamp struct {
	table                                 TableID
	revision, lastRemoval, importedRuns   uint64
	schema                                string
	openDeletions                         int
	lastTable, settings, credentialsStamp uint64
}

func (ap *applier) stampFor(cmd *wire.Command) changeStamp {
	s := changeStamp{table: ap.tables.TableOf(cmd), lastTable: ap.lastTable, settings: ap.Settings().GetRevision()}
	if t := ap.tables.peek(s.table); t != nil {
		s.revision, s.lastRemoval, s.importedRuns, s.openDeletions = t.state.Revision, t.state.Deletions.GetLastRequest(), t.state.ImportedRuns, len(t.state.Deletions.GetOpen())
		s.schema = t.state.Spec.GetSchema()
	}
	if cmd.GetCreateCredential() != nil {
		s.credentialsStamp = ap.Credentials().GetStamp()
	}
	return s
}

func (ap *applier) applyAndRemember(cmd *wire.Command) *wire.Outcome {
	shown := ap.describeChange(cmd)
	if shown == nil {
		return ap.apply(cmd)
	}
	before := ap.stampFor(cmd)
	outcome := ap.apply(cmd)
	if ap.lastTable != before.lastTable {
		ap.history.noteNewTable(shown.Table)
	}
	if after := ap.stampFor(cmd); after != before {
		if cmd.GetAlterTable() != nil {
			shown.Description += describeColumnDrops(before.schema, after.schema)
		}
		ap.history.rememberChange(shown, isDescribedInFull(cmd, ap.Level()))
	}
	return outcome
}

// isDescribedInFull reports whether any change with the same words is a repeat of this one.
func isDescribedInFull(cmd *wire.Command, level uint32) bool {
	if settings := cmd.GetConfigure().GetSettings(); settings != nil {
		return settings.Store == nil && settings.Blocked == nil && settings.BalancerPaused == nil
	}
	if alter := cmd.GetAlterTable(); alter != nil {
		plain := &tampv1.AlterTableRequest{Drop: alter.Drop, Remove: alter.Remove, MergingPaused: alter.MergingPaused, DeletingPaused: alter.DeletingPaused}
		return describeAlter(alter, level) == describeAlter(plain, level)
	}
	if d := cmd.GetDeleteRows().GetDeletion(); d != nil {
		return d.Description != "" && !strings.HasSuffix(d.Description, "...")
	}
	return cmd.GetDropTable() != nil
}

func describeColumnDrops(before, after string) string {
	var schemas [2]struct {
		Dropped []string `json:"dropped"`
	}
	if strings.Contains(after, `"dropped"`) {
		// A door has written them.
		_, _ = json.Unmarshal([]byte(before), &schemas[0]), json.Unmarshal([]byte(after), &schemas[1])
	}
	if dropped := without(schemas[1].Dropped, schemas[0].Dropped); len(dropped) > 0 {
		return fmt.Sprintf(", which dropped %.200q", strings.Join(dropped, ", "))
	}
	return ""
}

func (hist *shardHistory) rememberChange(shown *tampv1.LostChange, inFull bool) {
	had := changes.get(hist.parts)
	number := had.GetLineage().GetLast() + 1
	next := &wire.Changes{Lineage: hist.extended(had.GetLineage(), number, shown.Table+shown.Description), Unsettled: had.GetUnsettled(), Lost: had.GetLost()}
	if i := slices.IndexFunc(next.Lost, func(lost *tampv1.LostChange) bool { return sameChange(lost, shown) }); i >= 0 && inFull {
		next.Lost = slices.Concat(next.Lost[:i], next.Lost[i+1:])
	}
	if len(next.Unsettled) == maxChanges {
		next.Unsettled, shown = slices.Clip(next.Unsettled[:maxChanges-1]), moreChanges
	}
	// Snapshots share the array, and see none of what is added to it.
	next.Unsettled = append(next.Unsettled, &wire.Change{Shown: shown, Number: number, Link: hist.chain.Next()})
	changes.set(hist.parts, next)
}

func sameChange(a, b *tampv1.LostChange) bool {
	return a.Table == b.Table && a.Description == b.Description
}

func (hist *shardHistory) changesAtSettle() {
	had := changes.get(hist.parts)
	isSettled := func(change *wire.Change) bool { return hist.chain.IsSettled(change.Link) }
	if len(had.GetUnsettled()) > 0 && isSettled(had.Unsettled[0]) {
		changes.set(hist.parts, &wire.Changes{Lineage: had.Lineage, Unsettled: slices.DeleteFunc(slices.Clone(had.Unsettled), isSettled), Lost: had.Lost})
	}
}

// inheritChanges lists, in a state that is being adopted, the changes that only the local one has.
func (hist *shardHistory) inheritChanges(local *Catalog) {
	had, theirs := changes.get(hist.parts), changes.get(local.state.parts)
	lost := slices.Clone(had.GetLost())
	for _, brought := range theirs.GetLost() {
		if !slices.ContainsFunc(had.GetLost(), func(listed *tampv1.LostChange) bool { return sameChange(listed, brought) }) {
			lost = append(lost, brought)
		}
	}
	shared, _ := parting(had.GetLineage(), theirs.GetLineage())
	lost = append(lost, changesAfter(theirs, shared)...)
	oneImport := func(a, b *tampv1.LostChange) bool { return sameChange(a, b) && a.Description == anImport }
	if lost = slices.CompactFunc(lost, oneImport); len(lost) > maxChanges {
		lost = append(lost[:maxChanges-1], moreChanges)
	}
	if len(lost) > 0 {
		changes.set(hist.parts, &wire.Changes{Lineage: had.GetLineage(), Unsettled: had.GetUnsettled(), Lost: lost})
	}
}

// changesAfter leaves out the tables that were both made and dropped since. To repeat such a drop could only take another's rows.
func changesAfter(all *wire.Changes, number uint64) (later []*tampv1.LostChange) {
	for _, change := range all.GetUnsettled() {
		if change.Number <= number {
			continue
		}
		ofTable := func(other *tampv1.LostChange) bool { return other.Table == change.Shown.Table }
		if later = append(later, change.Shown); change.Shown.Description != itsDrop {
			continue
		}
		if made := slices.IndexFunc(later, func(other *tampv1.LostChange) bool { return ofTable(other) && other.Description == itsCreation }); made >= 0 {
			later = later[:made+len(slices.DeleteFunc(later[made:], ofTable))]
		}
	}
	return later
}

// lostChanges returns those of some tables, or all. Giving up forgets them, but for those of tables that still have ingests to salvage.
func (hist *shardHistory) lostChanges(tables []string, giveUp bool) (asked []*tampv1.LostChange) {
	had := changes.get(hist.parts)
	var kept []*tampv1.LostChange
	for _, change := range had.GetLost() {
		isAsked := len(tables) == 0 || slices.Contains(tables, change.Table)
		if isAsked {
			asked = append(asked, change)
		}
		if !isAsked || slices.ContainsFunc(salvage.get(hist.parts).GetLists(), func(l *wire.LostIngests) bool { return l.Spec.GetName() == change.Table }) {
			kept = append(kept, change)
		}
	}
	if giveUp && len(asked) > 0 {
		changes.set(hist.parts, &wire.Changes{Lineage: had.Lineage, Unsettled: had.Unsettled, Lost: kept})
	}
	return asked
}

// describeChange returns nil for a command that is no operator's change, or is acknowledged only once it is settled.
func (ap *applier) describeChange(cmd *wire.Command) *tampv1.LostChange {
	if ap.Level() < wire.Level4 || !ap.HasStore() {
		return nil
	}
	var text string
	switch op := cmd.GetOp().(type) {
	case *wire.Command_CreateTable:
		text = itsCreation
	case *wire.Command_DropTable:
		text = itsDrop
	case *wire.Command_Import:
		if text = anImport; op.Import.GetUndo() {
			text = "the undoing of its imports"
		}
	case *wire.Command_CancelDeletion:
		text = "the cancelling of a deletion of rows"
	case *wire.Command_CreateCredential:
		text = fmt.Sprintf("the creation or resuming of credential %q", op.CreateCredential.GetName())
	case *wire.Command_Configure:
		text = describeSettings(op.Configure.GetSettings(), ap.Level())
	case *wire.Command_AlterTable:
		if t := ap.tables.peek(ap.tables.TableOf(cmd)); t != nil && !t.state.OnlyMovesCutoff(op.AlterTable) {
			text = describeAlter(op.AlterTable, ap.Level())
		}
	case *wire.Command_DeleteRows:
		if t, d := ap.tables.peek(ap.tables.TableOf(cmd)), op.DeleteRows.GetDeletion(); t != nil {
			open := &tampv1.Deletion{State: tampv1.DeletionState_DELETION_STATE_OPEN, Description: d.GetDescription(), Cells: table.CloneMessage(d.GetCells())}
			return &tampv1.LostChange{Table: t.state.Spec.GetName(), Description: describeRemoval(open)}
		}
	}
	if text == "" {
		return nil
	}
	return &tampv1.LostChange{Table: strings.Clone(TableNameOf(cmd)), Description: text}
}

// A phrase is part of a description, if it applies.
type phrase struct {
	applies bool
	text    string
}

func joinPhrases(all []phrase) string {
	var texts []string
	for _, p := range all {
		if p.applies {
			texts = append(texts, p.text)
		}
	}
	return strings.Join(texts, ", and ")
}

func describeAlter(req *tampv1.AlterTableRequest, level uint32) string {
	return joinPhrases([]phrase{
		{req.Drop != nil, describeRemoval(&tampv1.Deletion{Cells: table.CloneMessage(req.Drop)})},
		{req.Remove != nil, "the removal of the file " + req.Remove.GetPath()},
		{req.FormatOptions != "" || req.Schema != "", "a change of its format options or columns"},
		{req.Policy != nil && (level < wire.Level6 || req.Policy.SizeVT() > 0), "a change of its policy"},
		{level >= wire.Level6 && req.GetPacks(), "the start of its packs"},
		{level >= wire.Level6 && req.Packs != nil && !*req.Packs, "the end of its packs"},
		{level >= wire.Level6 && req.SafeDefaults, toSafeDefaults},
		{req.Retention != nil, fmt.Sprintf("a change of its retention to %d s", req.Retention.GetSeconds())},
		{req.Joining != nil, "a change of how it joins windows"},
		{req.Downsampling != nil, "a change of its downsampling"},
		{req.Iceberg != nil, "a change of how it is published"},
		{req.GetMergingPaused(), "a pause of merging"},
		{req.MergingPaused != nil && !*req.MergingPaused, "the resuming of merging"},
		{req.GetDeletingPaused(), "a pause of deleting"},
		{req.DeletingPaused != nil && !*req.DeletingPaused, "the resuming of deleting"},
		{req.ResumeDeletions, "the resuming of its deletions of rows"},
		{req.Exported != nil && !*req.Exported, "the end of its export"},
		{req.Restored, "the end of its restore"},
	})
}

func describeSettings(s *tampv1.Settings, level uint32) string {
	ms := func(name string, value uint64) phrase {
		return phrase{value != 0, fmt.Sprintf("a change of --%s to %d ms", name, value)}
	}
	return joinPhrases([]phrase{
		ms("lease", s.GetLeaseMs()), ms("delete-delay", s.GetDeleteDelayMs()), ms("verdict-memory", s.GetVerdictMemoryMs()), ms("no-progress", s.GetNoProgressMs()),
		ms("max-pin", s.GetMaxPinMs()), ms("backup-every", s.GetBackupEveryMs()), ms("ship-every", s.GetShipEveryMs()),
		{s.GetBackupsKept() != 0, fmt.Sprint("a change of --backups-kept to ", s.GetBackupsKept())},
		{s != nil && s.StoreLeaseMs != nil, fmt.Sprintf("a change of --store-lease to %d ms", s.GetStoreLeaseMs())},
		{s != nil && s.MendAfterMs != nil, fmt.Sprintf("a change of --mend-after to %d ms", s.GetMendAfterMs())},
		{s.GetStore() != nil, "a change of the store's settings"},
		{s.GetBlocked() != nil, "a change of which builds are blocked"},
		{s != nil && s.BalancerPaused != nil, "a pause or the resuming of the balancer"},
		{level >= wire.Level6 && s.GetSafeDefaults(), toSafeDefaults},
	})
}
