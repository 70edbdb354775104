package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Only a rewind lets a table be dropped after a namesake with a higher id.
func TestAReplicaThatRestartsAgreesOnTheLastDropOfARevivedTable(t *testing.T) {
	c := newBackedUp()
	past, spec := reloaded(t, c.Catalog), c.Reader().Table("t").Spec()
	create := func(droppedID *uint64) *wire.Command {
		return &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec, DroppedId: droppedID}}}
	}
	drop := &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: uint64(c.Reader().Table("t").ID())}}}
	c.do(drop, create(nil))
	if err := c.Offline().Rewind(past); err != nil {
		t.Fatal(err)
	}
	c.Catalog = reloaded(t, c.Catalog)
	c.do(c.beginIngest(1))
	c.do(drop)
	// The namesake is forgotten first, since it has no garbage.
	for _, timeMs := range []int64{0, 1 << 40} {
		c.Apply(&wire.Entry{TimeMs: timeMs})
		entry := &wire.Entry{TimeMs: timeMs, Commands: []*wire.Command{create(new(uint64))}}
		if restarted, running := reloaded(t, c.Catalog).Apply(entry)[0], c.Apply(entry)[0]; !proto.Equal(restarted, running) {
			t.Errorf("one replica answers %v, and the other %v", restarted, running)
		}
	}
}

func (c *backedUp) rewindTo(t *testing.T, past *Catalog) {
	if err := c.Offline().Rewind(reloaded(t, past)); err != nil {
		t.Fatal(err)
	}
	adopted, err := Load(bytes.NewReader(snapshotOf(t, c.Catalog)))
	if err != nil {
		t.Fatal(err)
	}
	c.Catalog = reloaded(t, adopted)
}

func (c *backedUp) mergeAll() {
	_, positions := liveIn(c.Catalog)
	c.do(c.beginJob(positions))
}

// collectAll reports every condemned removal as deleted, or as held.
func (c *backedUp) collectAll(hold bool) {
	report := &wire.Collected{Table: uint64(c.Reader().Table("t").state.TableID), Incarnation: c.Reader().Incarnation()}
	for removal := range collect.OpenGarbage(c.Reader().DueGarbage(1))[0].Due {
		if report.Through = removal.Number; hold {
			report.Hold = append(report.Hold, removal.Number)
		}
	}
	c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Collected{Collected: report}}}})
}

func TestInputsWaitForTheOutputThatASecondRewindBringsBack(t *testing.T) {
	for _, tc := range []struct{ mergedAgain, backedUp, condemned, held, imported bool }{
		{},
		{mergedAgain: true},
		{backedUp: true},
		{mergedAgain: true, backedUp: true},
		{mergedAgain: true, condemned: true},
		{mergedAgain: true, condemned: true, held: true},
		{mergedAgain: true, condemned: true, imported: true},
	} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			c := newBackedUp()
			if tc.imported {
				req := &tampv1.ImportRequest{Table: "t", Id: uint64(c.Reader().Table("t").state.TableID)}
				for _, path := range []string{"old/a", "old/b"} {
					req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}})
				}
				c.do(&wire.Command{Op: &wire.Command_Import{Import: req}})
				resume := &tampv1.AlterTableRequest{Table: "t", Id: req.Id, Revision: c.Reader().Table("t").Info().Revision, MergingPaused: new(false)}
				c.do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: resume}})
			} else {
				c.do(c.beginIngest(2))
			}
			inputs, _ := liveIn(c.Catalog)
			unmerged := reloaded(t, c.Catalog)
			c.mergeAll()
			output, _ := liveIn(c.Catalog)
			merged := reloaded(t, c.Catalog)
			c.rewindTo(t, unmerged)
			c.do(c.beginIngest(1)) // It leaves with the inputs, but was never one.
			if tc.backedUp {
				c.do(c.backUp()...)
			}
			if tc.mergedAgain {
				c.mergeAll()
			}
			if tc.condemned {
				// The output would be condemned before its inputs, but for a backup that names it and not them.
				mergedAgain := reloaded(t, c.Catalog)
				c.rewindTo(t, merged)
				c.do(c.backUp()...)
				c.rewindTo(t, mergedAgain)
				condemnAll(c.Catalog)
			}
			if tc.held || tc.imported {
				c.collectAll(tc.held)
			}
			known := slices.Collect(c.Reader().Table("t").Known)
			for unneeded := range c.Reader().Table("t").Image().Unneeded(1) {
				known = append(known, unneeded.Paths...)
			}
			slices.Sort(known)
			c.rewindTo(t, merged)
			if tc.backedUp {
				c.end(c.Reader().Backups().LastId)
			}
			if now := slices.Sorted(c.Reader().Table("t").Known); !slices.Equal(now, known) {
				t.Errorf("the table knew %q, and now knows %q", known, now)
			}
			if path := CondemnedOf(unmerged.Reader().Table("t").Image(), c.Reader().Table("t").Image()); (path != "") != tc.condemned {
				t.Errorf("of the inputs, %q is condemned", path)
			}
			condemnAll(c.Catalog)
			waiting := map[string]bool{}
			for removal := range collect.OpenGarbage(c.Reader().DueGarbage(1))[0].Due {
				for _, path := range slices.Concat(removal.Paths, removal.Imported()) {
					if len(removal.Outputs) == 1 && output[removal.Outputs[0].Path] {
						waiting[path] = true
					}
				}
			}
			if !maps.Equal(waiting, inputs) {
				t.Errorf("%v wait for the check of %v, whose inputs are %v", waiting, output, inputs)
			}
		})
	}
}

func TestADeletionIsNotErasedWhileFilesThatARewindBroughtBackRemain(t *testing.T) {
	c := newBackedUp()
	writeWindows(c.Catalog, 0, 0)
	before := reloaded(t, c.Catalog)
	c.do(deleteKey(c.Catalog, 11, "k"))
	c.do(dropOf(c, &tampv1.Cells{}))
	c.finishTidying()
	c.do(&wire.Command{Op: &wire.Command_DeletionProgress{DeletionProgress: surveyOf(c.Catalog)}})
	after := reloaded(t, c.Catalog)
	c.rewindTo(t, before)
	condemnAll(c.Catalog)
	c.collectAll(false)
	c.rewindTo(t, after)
	c.purgeAndSearch()
	if d := c.Reader().Deletions(c.Reader().Table("t"), 0)[0]; d.State != tampv1.DeletionState_DELETION_STATE_DONE {
		t.Errorf("beside %q, the deletion is %v", slices.Collect(c.Reader().Table("t").Known), d)
	}
	condemnAll(c.Catalog)
	c.collectAll(false)
	c.purgeAndSearch()
	if d := c.Reader().Deletions(c.Reader().Table("t"), 0)[0]; d.State != tampv1.DeletionState_DELETION_STATE_ERASED {
		t.Errorf("with no file left, the deletion is %v", d)
	}
}

func TestAnImportThatARewindForgotIsDoneAgainAndThenMayBeRevived(t *testing.T) {
	c := newBackedUp()
	empty := reloaded(t, c.Catalog)
	req := &tampv1.ImportRequest{Table: "t", Id: uint64(c.Reader().Table("t").state.TableID), Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: "old/a", Bytes: 1, Rows: 1}}}}}
	c.do(&wire.Command{Op: &wire.Command_Import{Import: req}})
	imported := reloaded(t, c.Catalog)
	c.do(dropOf(c, &tampv1.Cells{}))
	c.finishTidying()
	condemnAll(c.Catalog)
	c.collectAll(false)
	c.rewindTo(t, empty)
	if info := c.Reader().Table("t").Info(); info.UnneededFiles > 0 {
		t.Errorf("the table is %v", info)
	}
	if again := c.do(&wire.Command{Op: &wire.Command_Import{Import: req}}); again.GetTable().GetFiles() != 1 || again.GetTable().GetBorrowed() {
		t.Errorf("a repeat of the import gives %v", again)
	}
	c.rewindTo(t, empty)
	c.rewindTo(t, imported)
	if again := c.Reader().JudgeImport(req); !slices.Equal(again.GetPresent(), []bool{true}) || !again.GetTable().GetBorrowed() {
		t.Errorf("once it is revived, a repeat gives %v", again)
	}
}

// Between two rewinds the inputs of a merge leave the table in another order, or in other groups.
func TestASecondRewindKeepsTheOrderAndTheMarksOfAMergesInputs(t *testing.T) {
	for _, backedUp := range []bool{false, true} {
		c := newBackedUp()
		for i := range uint32(3) {
			lease := c.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}).GetLease()
			file := &tampv1.File{Path: rules.Prefix("tamp", rules.MaxShards, lease.GetToken()) + "0.sst", Bytes: 1, Rows: 1, Checksum: new(i + 1)}
			c.do(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{Token: lease.GetToken(), Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}})}})
		}
		unmerged := reloaded(t, c.Catalog)
		c.mergeAll()
		output, _ := liveIn(c.Catalog)
		trace := func() []*tampv1.PastMerge {
			return Trace(c.Reader().Table("t").Image(), &tampv1.TraceFileRequest{Path: slices.Sorted(maps.Keys(output))[0]}).GetMerges()
		}
		merged, want := reloaded(t, c.Catalog), trace()[0]
		if c.rewindTo(t, unmerged); backedUp {
			c.do(c.backUp()...)
		}
		_, positions := liveIn(c.Catalog)
		c.do(c.beginJob(positions[1:]))
		c.mergeAll()
		c.rewindTo(t, merged)
		if got := trace()[0]; !proto.Equal(got, want) {
			t.Errorf("with a backup: %v: the merge was %v, and is now %v", backedUp, want, got)
		}
	}
}
