package catalog

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/core/view/rewrite"
)

// Each later move would renew the time of the file's run, so its own age cannot be waited for.
func TestAPackedFileThatAMergeHasMovedIsDueToBeCopiedOut(t *testing.T) {
	c := newSharedPack(t)
	request := packedResult(c.leases[0], c.pack, 0, 1)
	for i, run := range request.Runs {
		run.Files[0].MinKey, run.Files[0].MaxKey = []byte{byte(i)}, []byte{byte(i)}
	}
	c.send(request, 0)
	due := func() int {
		starts, _ := rewrite.NewUnpackWalk().Step(c.Reader().Table("t").Image(), c.Reader().AgeMs()-1, 1000)
		return len(starts)
	}
	if c.Reader().Table("t").Info().GetRuns() != 2 || due() != 0 {
		t.Fatalf("before the merge, %d runs are due in %v", due(), c.Reader().Table("t").Info())
	}
	applyLines(t, c.Catalog, fmt.Sprintf(`merge_step {table: %d positions: [1, 2] round {}}`, c.Reader().Table("t").ID()))
	if c.Reader().Table("t").Info().GetRuns() != 1 || due() != 1 {
		t.Errorf("after the merge, %d runs are due in %v", due(), c.Reader().Table("t").Info())
	}
}
