package catalog

import "testing"

func TestAFlippedBitInAQuietTableShowsBeforeAnyComparison(t *testing.T) {
	for name, flip := range map[string]func(*Table){
		"version": func(table *Table) { table.version ^= 4 },
		"spec":    func(table *Table) { table.Spec().MergeRule ^= 2 },
		"flag":    func(table *Table) { table.exported = true },
	} {
		c := New(0, 1, nil)
		applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`)
		table := c.Table("t")
		c.Digest()
		c.Apply(ingestOf(c, 1, 1, 0))
		afterEntry := c.HasChangedInMemory(table)
		if c.Digest(); afterEntry || c.HasChangedInMemory(table) {
			t.Fatal("a sound table is taken for damaged")
		}
		if flip(table); !c.HasChangedInMemory(table) {
			t.Errorf("its %s has changed unseen", name)
		}
	}
}
