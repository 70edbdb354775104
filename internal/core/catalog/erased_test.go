package catalog

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *backedUp) lastDeletion() *tampv1.Deletion {
	all := c.Reader().Deletions(c.Reader().Table("t"), 1)
	return all[len(all)-1]
}

func TestAForgottenSuccessorsDeletionsAreNamedForAsLongAsTheBackup(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.act(t, "write")
	c.do(c.backUp()...)
	past := c.fork(t).Reader().Table("t").Image()
	c.act(t, "remake"+strings.Repeat(" delete finish", 20)+" remake")
	c.finishTidying()
	c.Apply(&wire.Entry{TimeMs: 86_400_000})
	if c = c.fork(t); !c.state.tables.forgotten(2 * past.ID()) {
		t.Fatal("the successor is not forgotten")
	}
	for _, present := range []*tampv1.DeletionList{c.Reader().ListDeletions(c.Reader().TableByID(past.ID()), 0), c.Reader().AllDeletions()[past.ID()]} {
		if undone := past.UndoneByCopy(present); len(undone.Deletions)+int(undone.Unlisted) != 20 {
			t.Errorf("a restore of the first table names %v", undone)
		}
	}
}

func TestARestoreNamesADeletionThatWasCancelledPartWay(t *testing.T) {
	t.Parallel()
	for rows := range uint64(2) {
		present := &tampv1.DeletionList{Deletions: []*tampv1.Deletion{{Number: 1, Request: 1, State: tampv1.DeletionState_DELETION_STATE_CANCELLED, DeletedRows: rows}}}
		if undone := newBackedUp().Reader().Table("t").Image().UndoneByCopy(present); uint64(len(undone.Deletions)) != rows {
			t.Errorf("after %d rows went, it names %v", rows, undone)
		}
	}
}

func TestRowsAreNotErasedWhileALostWritesUploadMayHaveThem(t *testing.T) {
	t.Parallel()
	loser := newBackedUp()
	loser.do(loser.coldStart(1))
	c := loser.fork(t)
	loser.act(t, "write")
	c.do(c.coldStart(2))
	c.applier.inheritLost(loser.Catalog)
	c.act(t, "delete finish")
	if d := c.lastDeletion(); !strings.Contains(d.KeptBy, "tamp salvage") {
		t.Errorf("before the salvage it is %v", d)
	}
	list := salvage.get(c.state.parts).Lists[0]
	c.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: &wire.SalvageStep{
		Kind: wire.SalvageStep_KIND_BEGIN, List: list.Number, Id: list.Ingests[0].Id, Terms: c.applier.termsOf(list), GiveUp: true,
	}}})
	c.checkErasureFollowsTheCountOfUploads(t)
}

func (c *backedUp) checkErasureFollowsTheCountOfUploads(t *testing.T) {
	t.Helper()
	for _, objects := range []uint64{1, 0} {
		c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: &wire.EarlierStep{
			Kind: wire.EarlierStep_KIND_COUNTED, FirstCounter: c.state.history.firstCounter(), Uploads: &tampv1.EarlierUploads{Objects: objects},
		}}})
		c.purgeAndSearch()
		if d := c.lastDeletion(); (d.State == tampv1.DeletionState_DELETION_STATE_ERASED) != (objects == 0) {
			t.Errorf("with %d uploads of earlier epochs it is %v", objects, d)
		}
	}
}

func TestADeletionWaitsForALoadThatOutlastsThePublishing(t *testing.T) {
	t.Parallel()
	const weekMs = 7 * 86_400_000
	c := &backedUp{Catalog: New(0, 1, nil)}
	applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "parquet" merge_rule: MERGE_RULE_APPEND_ONLY iceberg {keep_ms: 604800000}}}`,
		`begin_edition {table: "t"}`, `alter_table {table: "t" id: 64 iceberg {off: true}}`)
	c.act(t, "write delete drop1")
	c.finishTidying()
	c.act(t, "finish")
	if d := c.lastDeletion(); d.ErasedUnixMs < weekMs || !strings.Contains(d.KeptBy, "load") {
		t.Errorf("it is %v", d)
	}
}

func TestGoingBackNamesTheDeletionsOfACopyFromAnotherShard(t *testing.T) {
	t.Parallel()
	head := &backedUp{Catalog: New(0, 1, nil)}
	past := head.fork(t)
	applyLines(t, head.Catalog, `create_table {spec {name: "t" format: "f" restoring: "restore 2026-01-02T15:04:05Z 65"}}`, `alter_table {table: "t" id: 64 restored: true}`)
	head.act(t, "delete")
	if undone := past.Reader().UndoneByGoingBack(head.Reader().AllDeletions()); len(undone) != 1 || len(undone[0].Deletions) != 1 {
		t.Errorf("it names %v", undone)
	}
}

// A restore leaves no list to salvage, and a lost merge is on none.
func TestRowsAreNotErasedWhileAnUnlistedLostCommitsFileMayHaveThem(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.do(c.coldStart(1))
	c.do(c.coldStart(2))
	c.act(t, "delete finish")
	if d := c.lastDeletion(); !strings.Contains(d.KeptBy, "--remove-uploads") {
		t.Errorf("before the uploads are counted it is %v", d)
	}
	c.checkErasureFollowsTheCountOfUploads(t)
}
