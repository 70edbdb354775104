package catalog

import (
	"fmt"
	"testing"
)

func TestALiftPassesOnlyFilesThatLackItsKeys(t *testing.T) {
	t.Parallel()
	// The third run's second file begins at this key. Those that are lifted end at c and d.
	for first, sound := range map[string]bool{"r": true, "e": true, "d": false} {
		c := New(0, 1, nil)
		granted := applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, `begin_ingest {table: "t"}`,
			fmt.Sprintf(`commit {#1 runs {file(1, A, 5, a, h)} runs {file(1, x, 1, d, d) file(1, B, 5, i, q)} runs {file(1, y, 1, c, c) file(1, C, 5, %s, z)}}`, first),
			`grant {table: 64 positions: [1, 2, 3] call: 1 round {parts {lifts {position: 2 count: 1} lifts {position: 3 count: 1}}}}`)
		if job := granted.GetLease().GetJob(); (job != nil) != sound || job.GetMayDropTombstones() {
			t.Fatalf("below a file from %s, the grant gave %v", first, granted)
		}
		if !sound {
			continue
		}
		c = reloaded(t, c)
		applyLines(t, c, `commit {#2 runs {file(2, z, 2, c, d)}}`, `merge_step {table: 64 merge: 1 round {number: 1}}`)
		if c = reloaded(t, c); namesIn(c) != "ABzC" || c.Reader().Table("t").state.Size.Runs != 2 {
			t.Errorf("the table has %q in %d runs", namesIn(c), c.Reader().Table("t").state.Size.Runs)
		}
	}
}
