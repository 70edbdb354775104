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
