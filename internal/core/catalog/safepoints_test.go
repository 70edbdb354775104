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

func TestATableThatATakeoverMayHaveLostIsInDoubtUnlessItWasDroppedSince(t *testing.T) {
	c := newBackedUp()
	c.dropT()
	c.takeOverAndServe(2)
	c.createT("")
	c.wantVerdict(t, "the first commit to a table that may have been lost", c.readFrom(5000, 0, 6000), conflictKind)
	c.dropT()
	c.createT("")
	c.wantVerdict(t, "the first to one that was dropped", c.readFrom(5000, 0, 6000), committedKind)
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
