package catalog

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *backedUp) settle() {
	c.do(c.ofChain(&wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: c.Reader().Chain().LastNamed(), Count: c.Reader().Chain().GetNamed()}}}))
}

func (c *backedUp) coldStart(life uint64) *wire.Command {
	return &wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{life}}}}
}

func (*backedUp) dropCommand() *wire.Command {
	return &wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Drop: &tampv1.Cells{}}}}
}

func (c *backedUp) dropAll() {
	c.do(c.dropCommand())
	c.finishTidying()
}

func (c *backedUp) wantTag(t *testing.T, want *wire.TagLink) {
	t.Helper()
	c.Catalog = reloaded(t, c.Catalog)
	if got := c.Reader().Backups().Holds[0].At; !proto.Equal(got, want) {
		t.Fatalf("the tag is at %v, not %v", got, want)
	}
}

func TestATagWhoseLinkIsNeverWrittenTakesTheStateAgain(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.do(c.cutNext())
	c.do(stepOf(wire.BackupStep_KIND_BEGIN, 1), c.cutNext())
	c.wantTag(t, &wire.TagLink{Link: linkName(2)})
	c.do(c.beginIngest(1))
	c.do(c.cutAfter(linkName(1), linkName(1)))
	c.wantTag(t, &wire.TagLink{Link: linkName(3)})

	// Its link is the head now, though the next has no parent.
	c.do(c.beginIngest(1))
	c.do(c.cutAfter("", linkName(3)))
	c.settle()
	// A rollback leaves a settled tag missing. It does not pass for another state.
	c.do(c.cutAfter(linkName(1), linkName(1)))
	c.wantTag(t, &wire.TagLink{Link: linkName(3)})
	if c.dropAll(); c.state.gauges.kept != 1 || c.Reader().GarbageFiles() != 1 {
		t.Errorf("%d files are kept and %d are garbage, not one each", c.state.gauges.kept, c.Reader().GarbageFiles())
	}
}

func TestAnEpochsTagHoldsItsFilesBeforeAnyLinkIsNamed(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.do(c.cutNext())
	c.do(c.beginIngest(2))
	late := c.beginIngest(1)
	c.do(late, c.coldStart(1), c.dropCommand())
	if c.dropAll(); c.state.gauges.kept != 3 || c.Reader().GarbageFiles() != 0 {
		t.Fatalf("%d files are kept and %d are garbage", c.state.gauges.kept, c.Reader().GarbageFiles())
	}
	c.do(c.cutNext())
	c.wantTag(t, &wire.TagLink{Link: linkName(2), Number: 1})
	c.do(c.cutAfter(linkName(1), linkName(1)))
	c.wantTag(t, &wire.TagLink{Link: linkName(3), Number: 1})
	// The first of the two lands late, and the second never.
	c.do(c.cutAfter(linkName(2), linkName(2)))
	c.wantTag(t, &wire.TagLink{Link: linkName(4), Number: 1})
}

func (c *backedUp) ids() (ids []uint64) {
	for _, h := range Register(c.Reader().Backups()) {
		ids = append(ids, h.Id)
	}
	return ids
}

func TestRestartsTakeNoBackupsPlaceAndTheirTagsExpireByTheOthers(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.do(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{BackupsKept: 2}}}})
	c.do(c.beginIngest(1))
	c.do(c.backUp()...)
	for id := uint64(2); id <= 4; id++ {
		c.do(c.coldStart(id))
		begin := stepOf(wire.BackupStep_KIND_BEGIN, id)
		begin.GetBackup().Epoch = true
		c.do(begin, c.cutNext(), stepOf(wire.BackupStep_KIND_COMPLETE, id))
	}
	for _, want := range [][]uint64{{1, 2, 3, 4, 5}, {5, 6}} {
		c.do(c.backUp()...)
		if c.do(stepOf(wire.BackupStep_KIND_EXPIRE, 0)); !slices.Equal(c.ids(), want) || len(c.Reader().Backups().Holds) != len(want) {
			t.Fatalf("the backups are %v, not %v", c.Reader().Backups(), want)
		}
	}
}

func TestAnExpiryGoesByTheUsesAndTheSettingsOfItsOwnEntry(t *testing.T) {
	t.Parallel()
	keep := func(id uint64) *wire.Command {
		cmd := stepOf(wire.BackupStep_KIND_KEEP, id)
		cmd.GetBackup().Uses = &tampv1.BackupUses{Exported: true}
		return cmd
	}
	c := newBackedUp()
	setKept := func(n uint32) {
		c.do(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{BackupsKept: n}}}})
	}
	for range 4 {
		c.do(c.backUp()...)
	}
	// A leader sees three that are past the count. Its step comes late.
	setKept(1)
	setKept(2)
	c.do(keep(1), stepOf(wire.BackupStep_KIND_EXPIRE, 0))
	if refusal := c.do(keep(2)).GetRefusal(); refusal.GetCode() != tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND || !slices.Equal(c.ids(), []uint64{1, 3, 4}) {
		t.Errorf("a use that came too late gave %v, and the backups are %v", refusal, c.ids())
	}
	if refusal := c.do(stepOf(wire.BackupStep_KIND_DELETE, 1)).GetRefusal(); !strings.Contains(refusal.GetReason(), "--exported") {
		t.Errorf("deleting the exported one gave %v", refusal)
	}
	// A deposed leader's late word revives none.
	if c.do(stepOf(wire.BackupStep_KIND_COMPLETE, 2)); !slices.Equal(c.ids(), []uint64{1, 3, 4}) {
		t.Errorf("the backups are %v", c.ids())
	}
}

func TestAReprieveHoldsAPastStatesFilesAsAListingWouldAndNoEarlierOnes(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	delay := c.Reader().DeleteDelay().Milliseconds() + MaxClockLeadMs
	condemnAt := func(timeMs int64) {
		c.Apply(&wire.Entry{TimeMs: timeMs})
		c.Catalog = reloaded(t, c.Catalog)
		c.Apply(&wire.Entry{Commands: c.Reader().Condemnations(10)()})
	}
	want := func(past *table.Image, condemned bool) {
		t.Helper()
		paths, _ := liveIn(c.Catalog)
		if got := CondemnedOf(past, c.Reader().TableByID(rules.MaxShards).Image()); (got != "") != condemned {
			t.Fatalf("at %d ms %q is condemned, and %v are live", c.Reader().TimeMs(), got, slices.Collect(maps.Keys(paths)))
		}
	}
	c.do(c.beginIngest(1))
	earlier := c.Reader().Table("t").Image()
	c.dropAll()
	c.do(c.beginIngest(1))
	past := c.Reader().Table("t").Image()
	reprieve := &wire.Command{Op: &wire.Command_Reprieve{Reprieve: &wire.Reprieve{Table: rules.MaxShards, From: c.Reader().LastCounter()}}}
	c.do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: rules.MaxShards}}})

	c.Apply(&wire.Entry{TimeMs: delay - 1, Commands: []*wire.Command{reprieve}})
	condemnAt(2*delay - 2)
	want(earlier, true)
	want(past, false)

	// A pin holds what was reprieved after it, though that was garbage before it.
	pin := c.do(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t", Id: rules.MaxShards}}}).GetLease()
	c.do(reprieve)
	condemnAt(9 * delay)
	want(past, false)
	c.do(&wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: pin.GetToken()}}})
	condemnAt(9 * delay)
	want(past, true)
	if refusal := c.do(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "other", Id: rules.MaxShards}}}).GetRefusal(); refusal == nil {
		t.Error("a table was pinned under another's name")
	}
}

func TestAShardTagsTheBackupsOfARegisterThatHasGoneBack(t *testing.T) {
	t.Parallel()
	lost, follower := newBackedUp(), &backedUp{Catalog: New(1, 1, newBackedUp().Reader().Settings())}
	follow := func(of *backedUp, again bool) []*wire.BackupHold {
		step := FollowStep(of.Reader().Backups())
		step.Again = again
		return follower.do(&wire.Command{Op: &wire.Command_Backup{Backup: step}}).GetTags()
	}
	lost.do(stepOf(wire.BackupStep_KIND_BEGIN, 1))
	follow(lost, false)
	lost.do(stepOf(wire.BackupStep_KIND_COMPLETE, 1))
	follow(lost, false)

	// Another backup has the same id, and must not be given the lost one's state.
	register := newBackedUp()
	register.do(stepOf(wire.BackupStep_KIND_BEGIN, 9))
	follow(register, true)
	if tags := follow(register, true); len(tags) != 1 || tags[0].Request != 9 || tags[0].Number != 2 {
		t.Errorf("the shard's tags of running backups are %v", tags)
	}
}
