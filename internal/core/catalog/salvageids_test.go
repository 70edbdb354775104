package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// forecastBesideADropOf has two histories give one id to different tables. The lost one drops its own, and then writes to a new "t".
func forecastBesideADropOf(t *testing.T, name string, forgotten bool, laterTables int) *tampv1.TableSalvage {
	t.Helper()
	const create = `create_table {spec {name: %q format: "f" merge_rule: MERGE_RULE_APPEND_ONLY}}`
	loser := &backedUp{Catalog: New(0, 1, newBackedUp().Reader().Settings())}
	loser.do(loser.coldStart(1))
	head := loser.fork(t)
	head.do(head.coldStart(2))
	head.act(t, "make")
	id := head.state.tables.byName["t"]
	for i := range laterTables {
		applyLines(t, head.Catalog, fmt.Sprintf(create, fmt.Sprint("later", i)))
	}
	applyLines(t, loser.Catalog, fmt.Sprintf(create, name))
	applyLines(t, loser.Catalog, fmt.Sprintf(`drop_table {table: %q id: %d}`, name, id))
	loser.act(t, "make write")
	if forgotten {
		loser.Apply(&wire.Entry{TimeMs: 86_400_000})
	}
	if loser.state.tables.byName["t"] == id || loser.state.tables.forgotten(id) != forgotten {
		t.Fatalf("the lost history has the tables %v, and has forgotten %d: %t", loser.state.tables.byName, id, loser.state.tables.forgotten(id))
	}
	head.applier.inheritLost(loser.Catalog)
	list := salvage.get(head.state.parts).Lists[0]
	step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_FORECAST, List: list.Number, Terms: head.applier.termsOf(list)}
	return head.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}}).GetSalvage().GetDid()
}

func TestASalvageTakesNoOtherTablesDropForItsOwn(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"other", "t"} {
		for _, forgotten := range []bool{false, true} {
			if did := forecastBesideADropOf(t, name, forgotten, 1); did.GetCommitted() != 1 {
				t.Errorf("after a drop of %q (forgotten: %t), the forecast is %v", name, forgotten, did)
			}
		}
	}
}

func TestASalvageThatCannotTellWhoseDropItWasAdvisesKeepingTheTable(t *testing.T) {
	t.Parallel()
	if did := forecastBesideADropOf(t, "other", true, maxLineage); !strings.Contains(did.GetObstacle(), "Otherwise keep the table") {
		t.Errorf("the forecast is %v", did)
	}
}

func TestASalvageNamesEachLostChangeUntilItIsRepeatedOrGivenUp(t *testing.T) {
	t.Parallel()
	loser := &backedUp{Catalog: New(0, 1, newBackedUp().Reader().Settings())}
	loser.do(loser.coldStart(1))
	loser.act(t, "make drop2")
	head := loser.fork(t)
	head.do(head.coldStart(2))
	head.act(t, "drop2")
	loser.act(t, "make write drop1 remake")
	applyLines(t, loser.Catalog, `configure {settings {backups_kept: 7}}`)
	applyLines(t, loser.Catalog, `alter_table {table: "absent" merging_paused: true}`)
	head.applier.inherit(loser.Catalog)
	head = head.fork(t)
	want := func(giveUp bool, want ...string) {
		t.Helper()
		var got []string
		step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_CHANGES, GiveUp: giveUp}
		for _, change := range head.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}}).GetSalvage().GetChanges() {
			got = append(got, change.Table+": "+change.Description)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the lost changes are %q, want %q", got, want)
		}
	}
	all := []string{"t: the drop of all rows from window 1 through window 1", "t: its drop", "t: its creation", ": a change of --backups-kept to 7"}
	want(false, all...)
	head.act(t, "drop1")
	want(true, all[1:]...)
	want(false)
}

func TestALostChangeIsNotTakenForAnotherWithTheSameWords(t *testing.T) {
	t.Parallel()
	loser := &backedUp{Catalog: New(0, 1, newBackedUp().Reader().Settings())}
	loser.do(loser.coldStart(1))
	loser.act(t, "make")
	head := loser.fork(t)
	head.do(head.coldStart(2))
	applyLines(t, loser.Catalog, `alter_table {table: "t" format_options: "one"}`)
	applyLines(t, loser.Catalog, `alter_table {table: "t" format_options: "two"}`)
	head.applier.inherit(loser.Catalog)
	applyLines(t, head.Catalog, `alter_table {table: "t" format_options: "three"}`)
	if lost := head.state.history.lostChanges(nil, false); len(lost) != 2 {
		t.Errorf("the lost changes are %v", lost)
	}
}
