package catalog

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

// Giving a merge up drops its parts first to last. If each drop moved the others, that would be quadratic.
func TestDroppingTheFirstPartMovesNoOther(t *testing.T) {
	m := &Merge{saved: &wire.SavedMerge{}}
	for id := range JobID(5) {
		m.jobs = append(m.jobs, &Job{ID: id})
	}
	m.dropPart(m.jobs[2])
	second := &m.jobs[1]
	m.dropPart(m.jobs[0])
	if got := fmt.Sprint(m.jobs[0].ID, m.jobs[1].ID, m.jobs[2].ID, len(m.jobs)); got != "1 3 4 3" || second != &m.jobs[0] {
		t.Errorf("the parts and their count are %s; moved: %v", got, second != &m.jobs[0])
	}
}
