package catalog

import "testing"

// withAPass has a table with no rows, whose windows below 100 are joined in tens as far as a pass has come.
func withAPass(t *testing.T, to string) *Catalog {
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`,
		`alter_table {table: "t" id: 64 joining {keys_decide_windows: true steps {seconds: 10 age_seconds: 1}}}`,
		`join {table: 64 from {seconds: 10 target: 100} to {seconds: 10 `+to+`}}`)
	if _, length := c.Reader().Table("t").HomeOf(Cell{Window: 55}); length != 10 {
		t.Fatal("the pass did not begin")
	}
	return c
}

func TestATableThatHasHadNoRowsForgetsItsEarlierJoins(t *testing.T) {
	c := withAPass(t, "before: 100")
	applyLines(t, c, `alter_table {table: "t" id: 64 revision: 1 joining {}}`)
	if _, length := c.Reader().Table("t").HomeOf(Cell{Window: 55}); length != 0 {
		t.Errorf("a backfill would go to a cell of %d s", length)
	}
}

func TestAPassWaitsForALongerAge(t *testing.T) {
	c := withAPass(t, `target: 100 next_partition: "b"`)
	applyLines(t, c, `begin_ingest {table: "t"}`, `commit {#1 runs {partition: "c" window: 1000000000 file(1, a, 3, a, c)}}`)
	applyLines(t, c, `alter_table {table: "t" id: 64 revision: 1 joining {keys_decide_windows: true steps {seconds: 10 age_seconds: 50}}}`)
	if table := c.Reader().Table("t"); table.JoinIsDue(149) || !table.JoinIsDue(150) {
		t.Error("the pass does not go on just when its windows are old enough")
	}
}
