package cli

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/recoverplan"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A store of the first three releases has backups, and no head.
func TestThePlanPromisesAWayBackOnlyIfTheStoreHasALaterState(t *testing.T) {
	for _, head := range []string{"", "a link"} {
		var said strings.Builder
		printLosses(&said, &recoverplan.Plan{
			Kind: recoverplan.Restore, Restored: &tampv1.RestorePlan{RestoredFrom: "00000000000000aa-at-1000"},
			Shards: []*tampv1.ShardTakeover{{Head: head}},
		})
		if strings.Contains(said.String(), "another restore can undo") != (head != "") || strings.Contains(said.String(), "for good") != (head == "") {
			t.Errorf("with the head %q, the plan says:\n%s", head, &said)
		}
	}
}

// A deletion that is repeated after a replay takes the rows that were written after the real one.
func TestLostDeletionsAreRepeatedBeforeWritersReplay(t *testing.T) {
	steps := strings.Join(stepsLeft(&recoverplan.Plan{Kind: recoverplan.Restore}, &tampv1.ClusterStatus{}).points, "\n")
	if deletions := strings.Index(steps, "deletions"); deletions < 0 || deletions > strings.Index(steps, "replay") {
		t.Errorf("the steps are:\n%s", steps)
	}
}
