package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestKnownBugASalvageTakesAnotherTablesDropForItsOwn(t *testing.T) {
	t.Parallel()
	var wrong error
	for _, forgotten := range []bool{false, true} {
		loser := &backedUp{Catalog: New(0, 1, newBackedUp().Settings())}
		loser.do(loser.coldStart(1))
		head := loser.fork(t)
		head.do(head.coldStart(2))
		head.act(t, "make")
		id := head.byName["t"]

		// The lost history gives that id to another table, and never drops "t".
		applyLines(t, loser.Catalog, `create_table {spec {name: "other" format: "f" merge_rule: MERGE_RULE_APPEND_ONLY}}`)
		loser.act(t, "make write")
		applyLines(t, loser.Catalog, fmt.Sprintf(`drop_table {table: "other" id: %d}`, id))
		if forgotten {
			loser.Apply(&wire.Entry{TimeMs: 86_400_000})
		}
		if loser.Table("other") != nil || loser.byName["t"] == id || loser.forgotten(id) != forgotten {
			t.Fatalf("the lost history has the tables %v, and has forgotten %d: %t", loser.byName, id, loser.forgotten(id))
		}

		head.inheritLost(loser.Catalog)
		list := salvage.get(head.Catalog).Lists[0]
		step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_FORECAST, List: list.Number, Terms: head.termsOf(list)}
		forecast := &wire.Command{Op: &wire.Command_Salvage{Salvage: step}}
		if obstacle := head.do(forecast).GetSalvage().GetDid().GetObstacle(); forgotten && strings.Contains(obstacle, "dropped and made again") {
			wrong, step.UndoDeletions = fmt.Errorf("no history dropped the table, but %s", obstacle), true
		}
		if did := head.do(forecast).GetSalvage().GetDid(); did.GetCommitted() != 1 {
			t.Fatalf("with the drop forgotten (%t), %v gave %v", forgotten, step, did)
		}
	}
	known.Bug(t, wrong)
}
