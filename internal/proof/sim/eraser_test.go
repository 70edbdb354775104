package sim

import "testing"

func TestDeletions(t *testing.T) {
	if summary := runSeeds(t, "1-60", RunDeletions); summary != nil {
		demandStates(t, summary, []string{
			"rewrite attempted", "deletions share a rewrite", "a rewrite crosses a fence", "checked: deleted rows", "checked: erased files",
			"deletion: DELETION_STATE_DONE", "deletion: DELETION_STATE_CANCELLED", "checked: conflicts", "a rewrite leaves its inputs",
		})
	}
}

// Only about one seed in five still has a quarantined run when its faults end, so twenty could all miss that.
func TestDeletionsBesideDamage(t *testing.T) {
	if summary := runSeeds(t, "1-60", RunDeletionsBesideDamage); summary != nil {
		for _, state := range []string{"rewrite attempted", "run quarantined", "checked: deleted rows"} {
			if seeds := summary.ReachedIn[state]; seeds < 3 {
				t.Errorf("%d seeds reached %q, and one in twenty must, so the faults no longer bite", seeds, state)
			}
		}
	}
}
