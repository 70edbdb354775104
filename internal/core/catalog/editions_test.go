package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestATakeoversJumpInTimeEndsNoEdition(t *testing.T) {
	adopted, local := New(0, 1, &tampv1.Settings{}), New(0, 1, &tampv1.Settings{})
	entry := &wire.Entry{TimeMs: 10, Commands: []*wire.Command{{}, {}}}
	parse(t, `create_table {spec {name: "t" format: "f" iceberg {}}}`, entry.Commands[0])
	parse(t, `begin_edition {table: "t"}`, entry.Commands[1])
	edition := adopted.Apply(entry)[1].GetEdition()
	local.Apply(&wire.Entry{TimeMs: 100 * table.DefaultKeepMs})
	adopted.applier.inherit(local)
	if sinceMs, _ := adopted.state.holds.editionsOf(TableID(edition.GetTableId())); sinceMs != 10 || adopted.Reader().EditionClock() != 10 || !adopted.Reader().HasDeadline() {
		t.Errorf("%v keeps garbage from %d, by a clock at %d", edition, sinceMs, adopted.Reader().EditionClock())
	}
}
