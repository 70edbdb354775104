package catalog

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/rewrite"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// writeWindows adds a run with the key "k" to each of some windows of table "t".
func writeWindows(c *Catalog, first, last int64) {
	lease := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
	commit := &tampv1.CommitRequest{Token: lease.Lease.Token}
	for window := first; window <= last; window++ {
		path := fmt.Sprint(rules.Prefix(lease.Root, TableID(lease.TableId), lease.Lease.Token), window)
		commit.Runs = append(commit.Runs, &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1, MinKey: []byte("k"), MaxKey: []byte("k")}}})
	}
	c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: rules.ResultOf(commit)}}}})
}

func deleteKey(c *Catalog, request uint64, key string) *wire.Command {
	seen := c.Reader().Table("t").Info()
	return &wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: seen.Id, LastDeletion: seen.LastDeletion, Deletion: &tampv1.Deletion{Request: request},
		Filter: &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{MinKey: []byte(key), MaxKey: []byte(key)}}},
	}}}
}

func surveyOf(c *Catalog) *wire.DeletionProgress {
	var s rewrite.Survey
	for more := true; more; {
		_, more = s.Step(c.Reader().Table("t").Image(), 1<<15)
	}
	return s.Counted
}

func TestASalvageNamesTheDeletionsThatCameAfterItsRows(t *testing.T) {
	t.Parallel()
	loser := newBackedUp()
	loser.do(loser.coldStart(1))
	loser.do(deleteKey(loser.Catalog, 11, "k"))
	head := loser.fork(t)
	writeWindows(loser.Catalog, 0, 0)
	head.do(head.coldStart(2))
	head.applier.inheritLost(loser.Catalog)
	forecast := func(undo bool) *tampv1.TableSalvage {
		list := salvage.get(head.state.parts).Lists[0]
		step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_FORECAST, List: list.Number, Terms: head.applier.termsOf(list), UndoDeletions: undo}
		return head.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}}).GetSalvage().GetDid()
	}
	if did := forecast(false); did.GetCommitted() != 1 {
		t.Errorf("beside an earlier deletion: %v", did)
	}
	head.do(deleteKey(head.Catalog, 12, "k"))
	if did := forecast(false); did.GetCommitted() != 0 || !strings.Contains(did.GetObstacle(), "deletions [2]") || forecast(true).GetCommitted() != 1 {
		t.Errorf("beside a later one: %v", did)
	}
}

func TestARewindNamesLaterDeletionsAndKeepsOpenOnes(t *testing.T) {
	t.Parallel()
	head := newBackedUp()
	writeWindows(head.Catalog, 1, 1)
	head.do(deleteKey(head.Catalog, 11, "k"))
	past := head.fork(t)
	head.do(deleteKey(head.Catalog, 12, "k"))
	if undone := past.Reader().UndoneByGoingBack(head.Reader().AllDeletions()); len(undone) != 1 || len(undone[0].Deletions) != 1 || undone[0].Deletions[0].Number != 2 || undone[0].Unlisted != 0 {
		t.Errorf("it names %v", undone)
	}
	if undone := past.Reader().Table("t").Image().UndoneByCopy(head.Reader().ListDeletions(head.Reader().Table("t"), 0)); len(undone.Deletions) != 2 {
		t.Errorf("a copy names %v", undone)
	}
	if err := head.Offline().Rewind(past.Catalog); err != nil {
		t.Fatal(err)
	}
	var saved bytes.Buffer
	_, err := head.Storage().Freeze().WriteTo(&saved)
	c, loadErr := Load(&saved)
	if err != nil || loadErr != nil {
		t.Fatal(err, loadErr)
	}
	if len(c.Reader().DeletingTables()) != 1 || surveyOf(c).Counts[0].Files != 1 {
		t.Errorf("the open deletion finds %v", surveyOf(c))
	}
}

func TestAClonesOpenDeletionCoversTheSameRuns(t *testing.T) {
	t.Parallel()
	parent := newBackedUp()
	writeWindows(parent.Catalog, 9, 9)
	parent.do(deleteKey(parent.Catalog, 11, "k"))
	writeWindows(parent.Catalog, 1, 9)
	cloned, err := parent.Offline().Clone(&tampv1.Genesis{Incarnation: 7, Shards: 1, Settings: &tampv1.Settings{Root: "clone"}, ClonedFrom: &tampv1.Parent{Root: "tamp"}})
	if err != nil {
		t.Fatal(err)
	}
	cloned = reloaded(t, cloned)
	writeWindows(cloned, 1, 9)
	if count := surveyOf(cloned).Counts[0]; count.Files != 1 || count.Cells.FirstWindow != 9 {
		t.Errorf("it covers %v", count)
	}
}

func TestDeletionsAreBoundedAndAForgottenOneIsNotRepeated(t *testing.T) {
	t.Parallel()
	c := newBackedUp().Catalog
	first := deleteKey(c, 1, "z")
	for request := range uint64(2 * table.MaxOpenDeletions) {
		if outcome := applyOne(c, deleteKey(c, request+1, "z")); (outcome.Refusal != nil) != (request == table.MaxOpenDeletions) {
			t.Fatalf("request %d: %v", request, outcome)
		}
		if request >= table.MaxOpenDeletions {
			applyOne(c, &wire.Command{Op: &wire.Command_DeletionProgress{DeletionProgress: surveyOf(c)}})
		}
		if again := applyOne(c, first); again.GetDeletion().GetNumber() > 1 || (again.Refusal != nil) != (request > maxEndedDeletions) {
			t.Fatalf("after %d more, a retry of the first gets %v", request, again)
		}
	}
}

// BenchmarkSurvey counts a deletion's files in tables of so many cells.
func BenchmarkSurvey(b *testing.B) {
	for _, cells := range []int64{100_000, 1_000_000} {
		b.Run(fmt.Sprint(cells), func(b *testing.B) {
			c := newBackedUp().Catalog
			for first := int64(0); first < cells; first += 5000 {
				writeWindows(c, first, first+4999)
			}
			applyOne(c, deleteKey(c, 1, "k"))
			for b.Loop() {
				surveyOf(c)
			}
		})
	}
}
