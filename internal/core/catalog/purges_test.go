package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *backedUp) erasureCommand(step *wire.ErasureStep) *wire.Command {
	step.StoreMark = c.StoreMark()
	return &wire.Command{Op: &wire.Command_Erasure{Erasure: step}}
}

// purge begins one, if the leader would.
func (c *backedUp) purge() {
	if work := c.ErasureWork(c.Table("t")); len(work.ToPurge) > 0 {
		tables := []*wire.PurgedTable{{Table: uint64(work.Table), Requests: work.ToPurge}}
		c.do(c.erasureCommand(&wire.ErasureStep{Step: &wire.ErasureStep_Purge{Purge: &wire.Purge{Tables: tables}}}))
	}
}

// cutAndTrim has a leader that has finished some purges name a checkpoint, and make it the floor.
func (c *backedUp) cutAndTrim(purged uint64) {
	name := fmt.Sprintf("turn-%08d", c.chain.Next())
	for _, step := range []*wire.ChainStep{
		{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: name, Checkpoint: true, Purged: purged}}}, {Step: &wire.ChainStep_Floor{Floor: name}},
	} {
		step.Tenure = c.chain.GetTenure()
		c.do(&wire.Command{Op: &wire.Command_Chain{Chain: step}})
	}
}

// cleanSearch returns the result of a search that finds nothing, for the deletions that the leader would search for.
func (c *backedUp) cleanSearch() *wire.Command {
	work := c.ErasureWork(c.Table("t"))
	result := &wire.SearchResult{Table: uint64(work.Table)}
	for _, d := range work.ToSearch {
		result.Requests = append(result.Requests, d.Shown.Request)
	}
	return c.erasureCommand(&wire.ErasureStep{Step: &wire.ErasureStep_Searched{Searched: result}})
}

// purgeAndSearch does all that a leader would for the deletions whose files have gone.
func (c *backedUp) purgeAndSearch() {
	c.purge()
	c.cutAndTrim(c.Purges().GetBegun())
	c.do(c.cleanSearch())
}

// expectKeptBy takes "" for a deletion that is erased.
func (c *backedUp) expectKeptBy(t *testing.T, want string) {
	t.Helper()
	if d := c.lastDeletion(); (d.State == tampv1.DeletionState_DELETION_STATE_ERASED) != (want == "") || !strings.Contains(d.KeptBy, want) {
		t.Fatalf("the deletion is %v, want it kept by %q", d, want)
	}
}

func withEarlierUploadsCounted(t *testing.T) *backedUp {
	t.Helper()
	c := newBackedUp()
	c.do(c.coldStart(1))
	c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: &wire.EarlierStep{Kind: wire.EarlierStep_KIND_COUNTED, FirstCounter: c.firstCounter()}}})
	c.act(t, "delete finish")
	return c
}

func TestADeletionIsErasedOnlyAfterAPurgeATrimAndASearch(t *testing.T) {
	t.Parallel()
	c := withEarlierUploadsCounted(t)
	c.expectKeptBy(t, "the catalog's history")
	if c.purge(); c.lastDeletion().Description != ForgottenDescription {
		t.Errorf("after the purge it is %v", c.lastDeletion())
	}
	c.cutAndTrim(0)
	c.do(c.cleanSearch())
	c.expectKeptBy(t, "the catalog's history")
	c.cutAndTrim(1)
	c.expectKeptBy(t, "until the store has been searched")
	c.do(c.cleanSearch())
	c.fork(t).expectKeptBy(t, "")

	c.do(c.erasureCommand(&wire.ErasureStep{Step: &wire.ErasureStep_BucketKeeps{BucketKeeps: "versioning, which began too late to keep the rows"}}))
	c.expectKeptBy(t, "")
}

func TestACheckpointOfAReplicaThatHasNotPurgedTakesAnErasureBack(t *testing.T) {
	t.Parallel()
	c := withEarlierUploadsCounted(t)
	c.purgeAndSearch()
	c.cutAndTrim(0)
	c.expectKeptBy(t, "the catalog's history")
	c.cutAndTrim(1)
	c.expectKeptBy(t, "until the store has been searched")
}

func TestASearchThatBeganBeforeARollbackDoesNotCount(t *testing.T) {
	t.Parallel()
	c := withEarlierUploadsCounted(t)
	c.purge()
	c.cutAndTrim(1)
	search := c.cleanSearch()
	c.do(&wire.Command{Op: &wire.Command_Chain{Chain: &wire.ChainStep{Step: &wire.ChainStep_Rollback{Rollback: &wire.Rollback{Shard: 1, Mark: 7}}}}})
	c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: &wire.EarlierStep{Kind: wire.EarlierStep_KIND_COUNTED, FirstCounter: c.firstCounter()}}})
	c.do(search)
	c.expectKeptBy(t, "until the store has been searched")
}
