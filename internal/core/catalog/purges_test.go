package catalog

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *backedUp) erasureCommand(step *wire.ErasureStep) *wire.Command {
	step.StoreMark = c.Reader().StoreMark()
	return &wire.Command{Op: &wire.Command_Erasure{Erasure: step}}
}

// purge begins one, if the leader would.
func (c *backedUp) purge() {
	if work := c.Reader().ErasureWork(c.Reader().Table("t")); len(work.ToPurge) > 0 {
		tables := []*wire.PurgedTable{{Table: uint64(work.Table), Requests: work.ToPurge}}
		c.do(c.erasureCommand(&wire.ErasureStep{Step: &wire.ErasureStep_Purge{Purge: &wire.Purge{Tables: tables}}}))
	}
}

// cutAndTrim has a leader that has finished some purges name a checkpoint, and make it the floor.
func (c *backedUp) cutAndTrim(purged uint64) {
	name := linkName(c.state.history.chain.Next())
	for _, step := range []*wire.ChainStep{
		{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: name, Checkpoint: true, Purged: purged}}}, {Step: &wire.ChainStep_Floor{Floor: name}},
	} {
		c.do(c.ofChain(step))
	}
}

// cleanSearch returns the result of a search that finds nothing, for the deletions that the leader would search for.
func (c *backedUp) cleanSearch() *wire.Command {
	work := c.Reader().ErasureWork(c.Reader().Table("t"))
	result := &wire.SearchResult{Table: uint64(work.Table)}
	for _, d := range work.ToSearch {
		result.Requests = append(result.Requests, d.Shown.Request)
	}
	return c.erasureCommand(&wire.ErasureStep{Step: &wire.ErasureStep_Searched{Searched: result}})
}

// purgeAndSearch does all that a leader would for the deletions whose files have gone.
func (c *backedUp) purgeAndSearch() {
	c.purge()
	c.cutAndTrim(c.Reader().Purges().GetBegun())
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
	c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: &wire.EarlierStep{Kind: wire.EarlierStep_KIND_COUNTED, FirstCounter: c.state.history.firstCounter()}}})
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
	c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: &wire.EarlierStep{Kind: wire.EarlierStep_KIND_COUNTED, FirstCounter: c.state.history.firstCounter()}}})
	c.do(search)
	c.expectKeptBy(t, "until the store has been searched")
}

// checkpointHas reports whether a text is in a checkpoint of the present state, or in any of its segments.
func (r *coldReplica) checkpointHas(text string) bool {
	var all bytes.Buffer
	r.until(r.Storage().PrepareRoot)
	checkpoint := r.state.pager.Writer().Checkpoint(r.Storage().RootNow())
	_, err := checkpoint.WriteTo(&all)
	r.must(err)
	for _, info := range checkpoint.Segments() {
		data, err := checkpoint.ReadSegment(info.ID, nil)
		r.must(err)
		all.Write(data)
	}
	return strings.Contains(all.String(), text)
}

// Another table's runs keep alive the segment that has the deleted file's record. The request is on the table's shelf.
func TestAPurgeLeavesNoDeletedValueInACheckpoint(t *testing.T) {
	t.Parallel()
	t.Run("at once", func(t *testing.T) { purgeOnDisk(t, func(*coldReplica) {}) })
	t.Run("after a restart", func(t *testing.T) { purgeOnDisk(t, (*coldReplica).restart) })
}

func purgeOnDisk(t *testing.T, beforeCleaning func(*coldReplica)) {
	const key, request = "the deleted key", "the request's words"
	c := newBackedUp()
	r := onDisk(t, c.Catalog)
	r.store.SegmentBytes = 1 << 20
	applyLines(t, c.Catalog, `create_table {spec {name: "other" format: "f"}}`)
	for table, key := range map[string]string{"t": key, "other": "another key"} {
		lease := c.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table}}})
		commit := &tampv1.CommitRequest{Token: lease.Lease.Token}
		// The other table is so much larger that no segment is worth cleaning for its room.
		for window := range map[string]int64{"t": 300, "other": 3000}[table] {
			path := fmt.Sprint(rules.Prefix(lease.Root, TableID(lease.TableId), lease.Lease.Token), window)
			commit.Runs = append(commit.Runs, &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1, MinKey: []byte(key), MaxKey: []byte(key)}}})
		}
		c.do(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(commit)}})
	}
	sleep := func() {
		for range 8 {
			r.sweep()
		}
	}
	r.restart() // That moves the newest runs into pages.
	c.Catalog = r.Catalog
	sleep()
	deletion := deleteKey(c.Catalog, 11, key)
	deletion.GetDeleteRows().Deletion.Description = request
	c.do(deletion)
	c.do(dropOf(c, &tampv1.Cells{}))
	c.finishTidying()
	c.act(t, "finish")
	condemnAll(c.Catalog)
	c.collectAll(false)
	if sleep(); !r.checkpointHas(key) || !r.checkpointHas(request) || r.state.tables.sleepers.tables == 0 {
		t.Fatal("there is nothing to purge")
	}

	c.purge()
	if beforeCleaning(r); r.Reader().Purges().GetBegun() != 1 || r.Reader().PurgedHere() != 0 {
		t.Fatalf("before it has cleaned, the replica has finished purge %d of %v", r.Reader().PurgedHere(), r.Reader().Purges())
	}
	for range 10 {
		r.clean()
	}
	if r.Reader().PurgedHere() != 1 || r.checkpointHas(key) || r.checkpointHas(request) {
		t.Errorf("after purge %d, a checkpoint has the key: %t, and the request: %t", r.Reader().PurgedHere(), r.checkpointHas(key), r.checkpointHas(request))
	}
}

func TestAPurgeForgetsTheDeletionInTheReportsOfARecoveryThatLostIt(t *testing.T) {
	t.Parallel()
	const request = "the request's words"
	c := withEarlierUploadsCounted(t)
	deletion := deleteKey(c.Catalog, 11, "k")
	deletion.GetDeleteRows().Deletion.Description = request
	undone := []*tampv1.UndoneDeletions{{Table: "t", Deletions: []*tampv1.Deletion{{Description: request}}}}
	c.state.history.changeRecovery(func(r *wire.Recovery) {
		r.LastTakeover = &wire.KeptTakeover{Report: &tampv1.ShardTakeover{Undone: undone}}
	})
	keptSalvage.set(c.state.parts, &wire.KeptSalvage{Changes: []*tampv1.LostChange{c.applier.describeChange(deletion)}})
	c.do(deletion)
	c.act(t, "finish")
	if c.purge(); strings.Contains(fmt.Sprint(c.Reader().Recovery(), keptSalvage.get(c.state.parts)), request) {
		t.Errorf("the reports are %v and %v", c.Reader().Recovery(), keptSalvage.get(c.state.parts))
	}
}
