package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/view/rewrite"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func deletingEngine(e *engine) *engine {
	e.capabilities = []string{"f+delete"}
	return e
}

func (e *engine) deleteKeys(first, last int) {
	maps.DeleteFunc(e.model, func(key int, _ []int) bool { return first <= key && key <= last })
	seen := e.table().Info()
	e.apply(&wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: seen.Id, LastDeletion: seen.LastDeletion, Deletion: &tampv1.Deletion{Request: seen.LastDeletion + 1, Cells: &tampv1.Cells{}},
		Filter: &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{MinKey: keyOf(first), MaxKey: keyOf(last)}}},
	}}})
}

// chore goes once round the table, as the leader's does, in the smallest steps.
func (e *engine) chore() {
	var survey rewrite.Survey
	for more := true; more; {
		_, more = survey.Step(e.table().Image(), 1)
	}
	if progress := survey.Progress(); progress != nil {
		e.apply(&wire.Command{Op: &wire.Command_DeletionProgress{DeletionProgress: progress}})
	}
	var walk rewrite.Walk
	for more := true; more; {
		req := &wire.StartRewrites{Table: uint64(e.table().ID())}
		req.Starts, _, more = rewrite.PlanDeletions(e.table().Image(), &walk, 1, 1)
		for _, cmd := range e.table().Image().StartsPastQuarantines(req.Starts, e.table().Quarantines()) {
			e.apply(cmd)
		}
		e.apply(&wire.Command{Op: &wire.Command_StartRewrites{StartRewrites: req}})
	}
}

// deleteFrom takes a job's deletes out of its merged rows.
func (e *engine) deleteFrom(rows []row, job *wire.Outcome, drops *tampv1.Drops) []row {
	deletes, positions := job.GetLease().GetJob().GetRewrite().GetDeletes(), map[row]uint64{}
	if len(deletes) == 0 {
		return rows
	}
	for _, run := range inputs(job) {
		for _, f := range run.GetFiles() {
			for _, r := range e.objects[f.GetPath()] {
				positions[r] = run.GetPosition()
			}
		}
	}
	kept := slices.DeleteFunc(slices.Clone(rows), func(r row) bool {
		return slices.ContainsFunc(deletes, func(f *tampv1.RowFilter) bool {
			return positions[r] <= f.GetThrough() && f.HasKeysBetween(string(keyOf(r.key)), string(keyOf(r.key)))
		})
	})
	drops.Deleted = uint64(len(rows) - len(kept))
	return kept
}

func (e *engine) mustFinishDeletionsIn(laps int) {
	e.Helper()
	for range laps {
		e.chore()
		e.finishAll()
	}
	if err := e.check(); err != nil || e.table().Info().OpenDeletions > 0 {
		e.Fatalf("%d deletions are open: %v", e.table().Info().OpenDeletions, err)
	}
}

func TestBothSidesOfAFenceMergeWhileItsDeletionHasNoWorker(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FanIn: 4}, "t"))
	for i := range 64 {
		if e.put([]int{1, 2, 100 + i}, false); i == 17 {
			e.deleteKeys(2, 200)
		}
	}
	e.finishAll()
	if e.runs() > 6 {
		t.Fatalf("%d runs are left", e.runs())
	}
	e.chore()
	if job := e.start(); job != nil {
		t.Fatalf("a worker that cannot delete got %v", job)
	}
	if offers, _ := e.Offers(); len(offers) != 1 || offers[0].Format != "f+delete" {
		t.Fatalf("the offers are %v", offers)
	}
	e.explains("Open deletions of rows: 1", `declares "f+delete"`, "It is merging")
	deletingEngine(e).mustFinishDeletionsIn(2)
}

func TestDeletionsThatWaitShareOneRewriteOfJustTheirFiles(t *testing.T) {
	e := deletingEngine(smallEngine(t))
	e.put(keysFrom(0, 20*fileRows, 1), false)
	for key := range fileRows - 1 {
		e.deleteKeys(key, key)
		e.chore()
	}
	e.mustFinishDeletionsIn(2)
	if e.rewritten != rowBytes {
		t.Errorf("%d bytes were written, for one row that stays", e.rewritten)
	}
}

func TestADeletionCutsALargeCellIntoJobs(t *testing.T) {
	e := deletingEngine(smallEngine(t))
	e.put(keysFrom(0, 20*fullRows, 2), false)
	e.put(keysFrom(1, 2*fullRows, 20), false)
	e.deleteKeys(5*fullRows, 25*fullRows)
	e.mustFinishDeletionsIn(2)
	if e.largestJob > 2*fullRows*rowBytes {
		t.Errorf("a job had %d bytes", e.largestJob)
	}
}

func TestDeletionsGetThroughADeepCellThatNoPlannerMerges(t *testing.T) {
	e := deletingEngine(newEngine(newRig(t, &tampv1.Policy{OwnPlanner: new(true)}, "t")))
	for i := range 1000 {
		if e.put([]int{i % 7, 10 + i}, false); i > 850 && i%2 == 0 {
			e.deleteKeys(i%5, i)
		}
	}
	e.mustFinishDeletionsIn(6)
}

func TestEachDeletionTriesAQuarantinedRunOnce(t *testing.T) {
	e := deletingEngine(newEngine(newRig(t, &tampv1.Policy{FanIn: 2}, "t")))
	e.put([]int{1, 2}, false)
	e.put([]int{8, 9}, false)
	e.quarantineInput(0)
	e.deleteKeys(1, 1)
	e.chore()
	e.quarantineInput(0)
	if e.chore(); e.finishAll() > 0 || e.table().Info().OpenDeletions != 1 {
		t.Fatal("the deletion did not wait for its file")
	}
	e.deleteKeys(9, 9)
	e.mustFinishDeletionsIn(2)
}

func TestADeletionPassesAQuarantinedRunThatSharesNoKeyWithIt(t *testing.T) {
	e := deletingEngine(newEngine(newRig(t, &tampv1.Policy{FanIn: 3}, "t")))
	e.put([]int{1, 2}, false)
	e.put([]int{8, 9}, false)
	e.put([]int{1, 3}, false)
	bad := e.list()[1].GetFiles()[0].GetPath()
	e.deleteKeys(1, 1)
	e.quarantineInput(1)
	e.chore()
	job := e.start()
	if job == nil || strings.Contains(fmt.Sprint(inputs(job)), bad) {
		t.Fatalf("the deletion's job is %v", job)
	}
	e.finish(job)
	e.mustFinishDeletionsIn(1)
}

func TestRowsFromAfterADeletionStayAboveItsFence(t *testing.T) {
	e := deletingEngine(newEngine(newRig(t, nil, "t")))
	e.put([]int{1, 2, 3}, false)
	e.put([]int{9}, false)
	e.put([]int{9}, false)
	e.deleteKeys(1, 1)
	e.put([]int{1, 2}, false)
	e.deleteKeys(2, 2)
	e.chore()
	e.finishAll()
	// This mixes any output below the first fence with a file that no rewrite has stamped.
	e.alterNow(&tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	e.finishAll()
	e.mustFinishDeletionsIn(2)
}

// With a version column, a row of a run that it lacks could be one that its own rows hide.
func TestARewriteCarriesNoDeletionWhoseRunsItLacks(t *testing.T) {
	e := deletingEngine(newEngine(newRig(t, nil, "t")))
	e.put([]int{1, 2, 3}, false)
	e.deleteKeys(1, 1)
	e.chore()
	e.deleteKeys(2, 2)
	e.put([]int{3}, false)
	e.deleteKeys(3, 3)
	job := e.start()
	if deletes := job.GetLease().GetJob().GetRewrite().GetDeletes(); len(deletes) != 2 {
		t.Fatalf("the job has %v", deletes)
	}
	e.finish(job)
	e.mustFinishDeletionsIn(2)
}

// The newer run's one file spans the deleted key, and none of the pieces that it is cut into does.
func TestADeletionEndsThoughItsCutsLeaveSmallFiles(t *testing.T) {
	e := deletingEngine(smallEngine(t))
	e.put(keysFrom(0, 8*fullRows, 2), false)
	e.put(keysFrom(0, 4, 4*fullRows), false)
	files := e.table().Info().GetFiles()
	e.deleteKeys(2*fileRows-1, 2*fileRows-1)
	e.SetTime(e.now + time.Hour)
	e.mustFinishDeletionsIn(4)
	if left := e.table().Info().GetFiles(); left != files {
		t.Errorf("%d files have become %d", files, left)
	}
}

func appendOnlyEngine(t *testing.T) *engine {
	r := newRig(t, nil)
	spec := &tampv1.TableSpec{Name: "t", Format: "f", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}
	r.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	return deletingEngine(newEngine(r))
}

func TestTheRewritesOfOldCellsLeaveALiveCellItsMerges(t *testing.T) {
	e := appendOnlyEngine(t)
	for window := range int64(100) {
		e.ingest("t", 1+window, 1)
	}
	e.apply(&wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: uint64(e.table().ID()), Deletion: &tampv1.Deletion{Request: 1, Cells: &tampv1.Cells{}},
		Filter: &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{MaxKey: keyOf(1)}}},
	}}})
	e.chore()
	e.ingest("t", 0, ones(10)...)
	if first, second := len(inputs(e.start())), len(inputs(e.start())); e.table().OpenMerges() != 100 || first != 10 && second != 10 {
		t.Errorf("beside %d rewrites, the first jobs have %d and %d inputs", e.table().OpenMerges(), first, second)
	}
}

func TestSteadyDeletionsLetABacklogMerge(t *testing.T) {
	e, key := appendOnlyEngine(t), 1000
	write := func(runs int) {
		for range runs {
			key++
			e.put([]int{0, key}, false)
		}
	}
	write(200)
	// The worker does 30 jobs for each deletion, and 8 runs come meanwhile.
	for lap := range 20 {
		e.deleteKeys(1+lap, 1+lap)
		for job := range 30 {
			if e.chore(); job%4 == 0 {
				write(1)
			}
			if next := e.start(); next != nil {
				e.finish(next)
			}
		}
	}
	if open := e.table().Info().OpenDeletions; e.runs() > 40 || open > 2 {
		t.Errorf("the cell has %d runs, and %d deletions are open", e.runs(), open)
	}
	e.mustFinishDeletionsIn(3)
}
