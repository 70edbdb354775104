package catalog

import "testing"

var flips = map[string]func(*Table){
	"version": func(table *Table) { table.state.Version ^= 4 },
	"spec":    func(table *Table) { table.Spec().MergeRule ^= 2 },
	"flag":    func(table *Table) { table.state.Exported = true },
}

func TestAFlippedBitInAQuietTableShowsBeforeAnyComparison(t *testing.T) {
	for name, flip := range flips {
		c := New(0, 1, nil)
		applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`)
		table := c.Reader().Table("t")
		c.Storage().Digest()
		c.Apply(ingestOf(c, 1, 1, 0))
		afterEntry := c.Storage().HasChangedInMemory(table)
		if c.Storage().Digest(); afterEntry || c.Storage().HasChangedInMemory(table) {
			t.Fatal("a sound table is taken for damaged")
		}
		if flip(table); !c.Storage().HasChangedInMemory(table) {
			t.Errorf("its %s has changed unseen", name)
		}
	}
}

func TestAFlippedBitInABusyTableShowsBeforeAnyComparison(t *testing.T) {
	for name, flip := range flips {
		c := New(0, 1, nil)
		applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`)
		table := c.Reader().Table("t")
		c.Apply(ingestOf(c, 1, 1, 0))
		flip(table)
		atOnce := c.Storage().HasChangedInMemory(table)
		c.Apply(ingestOf(c, 1, 1, 0))
		afterEntry := c.Storage().HasChangedInMemory(table)
		if c.Storage().Digest(); !atOnce || !afterEntry || !c.Storage().HasChangedInMemory(table) {
			t.Errorf("the change of its %s shows at once: %t, after an entry: %t, after a digest: %t", name, atOnce, afterEntry, c.Storage().HasChangedInMemory(table))
		}
	}
}
