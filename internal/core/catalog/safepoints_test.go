package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// readFrom is stretch for a writer that began to read at an offset.
func (c *backedUp) readFrom(read, from, to uint64) *tampv1.CommitRequest {
	req := c.stretch(from, to, to)
	req.Offsets.ReadFrom = &read
	return req
}

func (c *backedUp) takeOverAndServe(id uint64) {
	c.do(c.ofChain(&wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}}))
	take := &wire.RecoveryStep_Take{Take: &wire.Takeover{Record: c.Reader().Cluster()}}
	c.do(&wire.Command{Op: &wire.Command_Recovery{Recovery: &wire.RecoveryStep{Tenure: c.Reader().Chain().GetTenure(), Takeover: id, Step: take}}})
	c.applier.enterPhase(chainstate.Open)
}

func (c *backedUp) dropT() {
	c.do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: uint64(c.Reader().Table("t").ID())}}})
}

func (c *backedUp) createT(restoring string) {
	spec := &tampv1.TableSpec{Name: "t", Format: "f", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Restoring: restoring}
	made := c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}).GetTable()
	c.do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Id: made.GetId(), Revision: made.GetRevision(), Restored: true}}})
}

func (c *backedUp) trust(producer, prefix string) {
	c.do(&wire.Command{Op: &wire.Command_TrustOffsets{TrustOffsets: &wire.TrustOffsets{Producer: producer, Prefix: prefix}}})
}

func TestAfterATakeoverAWriterMustReadFromTheStoredOffset(t *testing.T) {
	c := newBackedUp()
	c.wantVerdict(t, "a new table's first commit, from a safe point", c.readFrom(50, 0, 100), committedKind)
	c.takeOverAndServe(2)
	stale := c.readFrom(5000, 100, 6000)
	c.wantVerdict(t, "a commit from a safe point", stale, conflictKind)
	c.wantVerdict(t, "one that does not say", c.stretch(100, 6000, 1), invalidKind)
	c.wantVerdict(t, "a replay", c.readFrom(50, 0, 100), duplicateKind)
	c.wantVerdict(t, "the first part of reading again", c.readFrom(100, 100, 200), committedKind)
	c = c.fork(t)
	c.wantVerdict(t, "a writer that then starts at the safe point", c.readFrom(5000, 200, 6000), conflictKind)

	c.trust("other", "")
	c.trust("", "u")
	delayed := c.readFrom(5000, 200, 6000)
	c.wantVerdict(t, "after consents for others", delayed, conflictKind)
	c.trust("p", "t")
	c.wantVerdict(t, "a delayed copy of a refused commit", delayed, conflictKind)
	c.wantVerdict(t, "with consent", c.readFrom(5000, 200, 6000), committedKind)
	c.takeOverAndServe(3)
	c.wantVerdict(t, "after another takeover", c.readFrom(7000, 6000, 8000), conflictKind)
	c.trust("", "")
	c.wantVerdict(t, "an older client, with consent", c.stretch(6000, 8000, 1), committedKind)
}

func TestATableThatATakeoverMayHaveLostIsInDoubtUnlessItWasWrittenAndDroppedSince(t *testing.T) {
	c := newBackedUp()
	c.dropT()
	c.takeOverAndServe(2)
	c.createT("")
	c.wantVerdict(t, "the first commit to a table that may have been lost", c.readFrom(5000, 0, 6000), conflictKind)
	c.dropT()
	c.createT("")
	c.wantVerdict(t, "the first after what may be the repeat of a lost drop", c.readFrom(5000, 0, 6000), conflictKind)
	c.wantVerdict(t, "one that has read again", c.readFrom(0, 0, 5000), committedKind)
	c.dropT()
	c.createT("")
	c.wantVerdict(t, "the first after the drop of that", c.readFrom(5000, 0, 6000), committedKind)
}

func TestAConsentDoesNotCoverALaterRestore(t *testing.T) {
	c := newBackedUp()
	c.dropT()
	c.takeOverAndServe(2)
	c.trust("p", "")
	c.createT("restore 20260102T030405Z 64")
	c.wantVerdict(t, "a commit to the copy", c.readFrom(5000, 0, 6000), conflictKind)
	c.trust("p", "")
	c.wantVerdict(t, "after another consent", c.readFrom(5000, 0, 6000), committedKind)
}

func TestEveryOtherWayBackPutsOffsetsInDoubt(t *testing.T) {
	importAs := func(borrowed bool) func(*backedUp) {
		return func(c *backedUp) {
			req := &tampv1.ImportRequest{Table: "t", Id: uint64(c.Reader().Table("t").ID()), Borrowed: &borrowed, Sequences: []*tampv1.Sequence{{Producer: "other", Last: 2}}}
			c.do(&wire.Command{Op: &wire.Command_Import{Import: req}})
		}
	}
	upgradeAfter := func(before func(*backedUp)) func(*backedUp) {
		return func(c *backedUp) {
			c.state.cluster.Level = wire.Level5
			before(c)
			record := c.Reader().Cluster()
			record.Level, record.Version = wire.Level6, record.Version+1
			c.do(&wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: record}})
		}
	}
	for name, tt := range map[string]struct {
		way  func(*backedUp)
		want tampv1.VerdictKind
	}{
		"an override with no takeover": {func(c *backedUp) {
			c.do(&wire.Command{Op: &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: 7}}})
			c.applier.enterPhase(chainstate.Open)
		}, conflictKind},
		"the import of a backup":                  {importAs(true), conflictKind},
		"the import of a table that was given up": {importAs(false), committedKind},
		"an upgrade just after a restore": {upgradeAfter(func(c *backedUp) {
			c.dropT()
			c.createT("restore 20260102T030405Z 64")
			applyLines(t, c.Catalog, `alter_table {table: "t" merging_paused: true}`)
		}), conflictKind},
		"an upgrade just after a recovery": {upgradeAfter(func(c *backedUp) {
			c.state.history.changeRecovery(func(r *wire.Recovery) { r.LastTakeover = &wire.KeptTakeover{} })
			applyLines(t, c.Catalog, `alter_table {table: "t" deleting_paused: true}`)
		}), conflictKind},
		"an upgrade after a recovery that was finished": {upgradeAfter(func(c *backedUp) {
			c.state.history.changeRecovery(func(r *wire.Recovery) { r.LastTakeover = &wire.KeptTakeover{} })
		}), committedKind},
		"any other upgrade": {upgradeAfter(func(*backedUp) {}), committedKind},
	} {
		c := newBackedUp()
		tt.way(c)
		c.wantVerdict(t, "after "+name+", a commit from a safe point", c.readFrom(5000, 0, 6000), tt.want)
	}
}
