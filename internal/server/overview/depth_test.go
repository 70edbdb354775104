package overview

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/placement"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestStatusRanksDeepCellsAndNamesOnlyTheCallersTablesThatWait(t *testing.T) {
	genesis, all := healthy(1, 2, 1)
	node := all[0].Status
	node.Shards[0].DeepestCellRuns, node.Shards[1].DeepestCellRuns = 300, 500
	node.Detail = &tampv1.NodeDetail{
		DeepCells:      []*tampv1.DeepCell{{Table: "own-a", Runs: 300}, {Table: "theirs", Runs: 400}, {Table: "own-b", Runs: 500}},
		HeldBackTables: []*tampv1.HeldBackTable{{Table: "theirs", WaitingWriters: 9}, {Table: "own-b", WaitingWriters: 2}},
	}
	Confine(node, "own-")
	status, _ := Join(genesis, placement.Initial(genesis), all, "")
	var deepest []string
	for _, c := range status.DeepCells {
		deepest = append(deepest, c.Table)
	}
	said := strings.Join(status.Warnings, "\n")
	if !slices.Equal(deepest, []string{"own-b", "own-a"}) || status.Totals.DeepestCellRuns != 500 || !strings.Contains(said, `Writers wait for merges: those of table "own-b".`) {
		t.Errorf("the deepest cells are of %v, with up to %d runs, and the warnings are %q", deepest, status.Totals.DeepestCellRuns, said)
	}
}
