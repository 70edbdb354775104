package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The runs in this file are of an hour in this day.
const someDay = 19_000 * 86400

func hoursRun(path string) *tampv1.Run {
	return &tampv1.Run{Window: someDay + 3600, Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}}
}

func appendHoursRun(c *Catalog, req *tampv1.CommitRequest) {
	begun := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
	if token := begun.GetLease().GetToken(); token != nil {
		req.Token, req.Runs = token, []*tampv1.Run{hoursRun(rules.Prefix(begun.Root, TableID(begun.TableId), token) + "0")}
		c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}}})
	}
}

// Each door tries to add a run to table "t".
var doors = map[string]func(*Catalog){
	"append": func(c *Catalog) { appendHoursRun(c, &tampv1.CommitRequest{}) },
	"offsets": func(c *Catalog) {
		appendHoursRun(c, &tampv1.CommitRequest{Producer: "log", Offsets: &tampv1.Offsets{To: 500}})
	},
	"pack": func(c *Catalog) {
		begun := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
		if counter := begun.GetLease().GetToken().GetCounter(); counter != 0 {
			req := packedResult(begun, packname.Pack{First: counter, Last: counter, Files: 1, Bytes: 1}, 0)
			req.Runs[0].Window = someDay + 3600
			c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}}})
		}
	},
	"import": func(c *Catalog) {
		applyOne(c, &wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: 64, Runs: []*tampv1.Run{hoursRun("new/0")}}}})
	},
	"salvage": func(c *Catalog) {
		list := &wire.LostIngests{Number: 1, Spec: &tampv1.TableSpec{Name: "t"}, Ingests: []*wire.Ingest{{Id: 1, Table: 64, Runs: []byte(rules.PackImported(hoursRun("0")))}}}
		salvage.set(c.state.parts, &wire.Salvage{Lists: []*wire.LostIngests{list}})
		step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_BEGIN, List: 1, Id: 1, Terms: c.applier.termsOf(list), AsNewest: true}
		if lease := applyOne(c, &wire.Command{Op: &wire.Command_Salvage{Salvage: step}}).GetLease(); lease != nil {
			step.Kind, step.Token = wire.SalvageStep_KIND_COMMIT, lease.Token
			applyOne(c, &wire.Command{Op: &wire.Command_Salvage{Salvage: step}})
		}
	},
}

func TestEveryDoorJudgesEveryStateOfATableAndOfItsClone(t *testing.T) {
	t.Parallel()
	const all = "append offsets import salvage pack"
	alter := func(format string, args ...any) string {
		return `alter_table {table: "t" id: 64 revision: 1 ` + fmt.Sprintf(format, args...) + `}`
	}
	states := map[string]struct {
		// The table's first import has the one, and is followed by the other.
		joining, change string
		// The doors that refuse the run, here and in a clone.
		closed, closedInClone string
		home                  int64
	}{
		"plain":     {},
		"joined":    {joining: fmt.Sprintf(`joining {keys_decide_windows: true joined {seconds: 86400 before: %d}}`, someDay+86400), home: -3600},
		"folded":    {change: alter(`downsampling {age_seconds: 5 before: %d transform: "x"}`, someDay+86400), closed: all, closedInClone: all},
		"expired":   {change: alter(`retention {seconds: 5 cutoff: %d}`, someDay+86400), closed: all, closedInClone: all},
		"importing": {change: `import {table: "t" id: 64 name: "other" more: true runs {old(b)}}`, closed: all, closedInClone: all},
		"exported":  {change: alter(`deleting_paused: true exported: true`), closed: all},
		// Only a salvage brings rows that are older than these.
		"deleting": {change: `delete_rows {table: 64 deletion {request: 1} filter {keys {}}}`, closed: "salvage", closedInClone: "salvage"},
		"emptied":  {change: alter(`drop {}`), closed: "salvage"},
		"packed":   {change: alter(`packs: true`)},
	}
	// Each state is also tried in a table that has packs, unless it cannot have them.
	for _, name := range slices.Collect(maps.Keys(states)) {
		if name != "exported" && name != "packed" {
			states[name+", with packs"] = states[name]
		}
	}
	for name, state := range states {
		original, packs := New(0, 1, nil), "PACKS_ON"
		if !strings.HasSuffix(name, "with packs") {
			packs = "PACKS_OFF"
		}
		if !strings.Contains(name, "pack") {
			state.closed, state.closedInClone = state.closed+" pack", state.closedInClone+" pack"
		}
		lines := []string{`create_table {spec {name: "t" format: "f" packs: ` + packs + `}}`, fmt.Sprintf(`import {table: "t" id: 64 %s runs {window: %d old(a)}}`, state.joining, someDay+3600)}
		if state.change != "" {
			lines = append(lines, state.change)
		}
		refusal := applyLines(t, original, lines...).GetRefusal()
		cloned, err := original.Offline().Clone(&tampv1.Genesis{Level: original.Reader().Level(), Incarnation: 7, Shards: 1, Settings: &tampv1.Settings{Root: "clone"}, ClonedFrom: &tampv1.Parent{Root: "tamp"}})
		if err != nil || refusal != nil {
			t.Fatal(name, err, refusal)
		}
		for door, enter := range doors {
			for table, closed := range map[*Catalog]string{original: state.closed, cloned: state.closedInClone} {
				c := reloaded(t, table)
				before, entered := c.Reader().Table("t").state.LastPosition, false
				enter(c)
				for run := range reloaded(t, c).Reader().Table("t").RunsIn(Cell{Window: someDay + 3600 + state.home}) {
					entered = run.Position > before
				}
				if door == "offsets" && entered != (c.Reader().Table("t").Sequence("log") == 500) {
					t.Errorf("%s table (a clone: %t): the offset has moved without its run, or the run has come without it", name, table == cloned)
				}
				if entered == strings.Contains(closed, door) || entered != (c.Reader().Table("t").state.LastPosition > before) {
					t.Errorf("%s table (a clone: %t): the run of the %s is in its cell: %t", name, table == cloned, door, entered)
				}
			}
		}
	}
}

// A table is copied by cloneTable, by a restore's create in package tableops, and by an export's manifest.
func TestEveryFieldOfATableIsClassedAsTravellingOrNot(t *testing.T) {
	t.Parallel()
	const (
		// Each of the three must carry these, or say in the manual why it does not.
		travels = "Spec RunList Retention UnretainedWindowSeconds Joining Producers Deletions"
		// A clone carries these. The others refuse such a table, or start afresh.
		cloned  = "MergingPaused Importing ImportName DeletedRows"
		derived = "CachedSpec Size Pairs LowestWindow DownsamplingLeft"
		// These are about one table's own history and files.
		stays = "Root TableID Version Revision LastPosition OptionsRevision Incarnation Dropped DeletingPaused Exported IngestedBytes MergedBytes WritesSum JobCount QuarantinedCount " +
			"Builds Garbage Condemned ImportedRuns ImportBegan ImportedUnder Borrowed BorrowingKnown ChangedElsewhere WasHandedOver UnneededLog Kept Marked Emptied ForcedMerges RecentAlters ForgetMs GuardedVersion ReadAgainIn PacksEndedAt AddColumnsBefore KeptRowsThrough LastRemovedCounter"
	)
	classed := strings.Fields(travels + " " + cloned + " " + derived + " " + stays)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[table.State]()) {
		if !field.Anonymous && !slices.Contains(classed, field.Name) {
			t.Errorf("decide whether copies of a table carry its %s, and list it here", field.Name)
		}
	}
}
