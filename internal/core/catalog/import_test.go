package catalog

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func oldRun(n int) *tampv1.Run {
	return &tampv1.Run{Position: uint64(n + 1), Files: []*tampv1.File{{Path: fmt.Sprint("old/", n), Bytes: 1, Rows: 1, Blob: make([]byte, 20)}}}
}

func applyOne(c *Catalog, cmd *wire.Command) *wire.Outcome {
	if err := CheckCommand(cmd); err != nil {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "%v", err)
	}
	return c.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0]
}

// withImported returns a catalog whose table t has so many imported runs, and an engine's planner.
func withImported(runs int, run func(int) *tampv1.Run) *Catalog {
	c := New(0, 1, nil)
	spec := &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{OwnPlanner: new(true)}}
	id := applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}).GetTable().GetId()
	for n := 0; n < runs; {
		req := &tampv1.ImportRequest{Table: "t", Id: id}
		for ; n < runs && len(req.Runs) < 100; n++ {
			req.Runs = append(req.Runs, run(n))
		}
		applyOne(c, &wire.Command{Op: &wire.Command_Import{Import: req}})
	}
	return c
}

func TestAHugeReleaseOfUnneededObjectsTakesSeveralCommands(t *testing.T) {
	const files = 9000
	c := newBackedUp()
	req := &tampv1.ImportRequest{Table: "t", Id: rules.MaxShards}
	for i := range files {
		req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Path: fmt.Sprintf("old/%080d", i), Bytes: 1, Rows: 1}}})
	}
	c.do(&wire.Command{Op: &wire.Command_Import{Import: req}})
	c.do(dropOf(c, &tampv1.Cells{}))
	c.finishTidying()
	condemnAll(c.Catalog)
	c.do(&wire.Command{Op: &wire.Command_Collected{Collected: collectedThrough(c.Catalog, files)}})
	release := &tampv1.ReleaseUnneededRequest{Id: rules.MaxShards, Through: c.Reader().Table("t").state.UnneededLog.Last()}
	commands := 1
	for c.do(&wire.Command{Op: &wire.Command_ReleaseUnneeded{ReleaseUnneeded: release}}).GetUnfinished() {
		commands++
	}
	if info := reloaded(t, c.Catalog).Reader().Table("t").Info(); commands < 3 || info.UnneededFiles != 0 || info.GarbageFiles != files {
		t.Errorf("%d commands left %v", commands, info)
	}
}

func TestAnUndoneImportLeavesNothingToDelete(t *testing.T) {
	c := withImported(150, oldRun)
	id := c.Reader().Table("t").ID()
	undo := &wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: uint64(id), Undo: true}}}
	submit(c, oldRun(0), oldRun(1))
	if outcome := applyOne(c, undo); outcome.GetRefusal() != nil || c.state.tables.table(id).Info().GetGarbageFiles() != 0 {
		t.Fatalf("the undo gives %v, and leaves %v", outcome, c.state.tables.table(id).Info())
	}
	c = reloaded(t, c)
	again := applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "g"}}}})
	applyOne(c, &wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: again.GetTable().GetId(), Runs: []*tampv1.Run{oldRun(0)}}}})
	// A delayed retry does not reach the new table.
	if outcome := applyOne(c, undo); outcome.GetRefusal() != nil || c.Reader().Table("t").Info().GetFiles() != 1 {
		t.Fatalf("the retry gives %v, and leaves %v", outcome, c.Reader().Table("t").Info())
	}
	if err := c.Reader().Check(); err != nil {
		t.Fatal(err)
	}
}

func submit(c *Catalog, inputs ...*tampv1.Run) *wire.Outcome {
	return applyOne(c, &wire.Command{Op: &wire.Command_SubmitJob{SubmitJob: &tampv1.SubmitJobRequest{Table: "t", Inputs: inputs}}})
}

func TestSubmittedJobsAreBounded(t *testing.T) {
	c := withImported(maxTableJobs+1, oldRun)
	for n := range maxTableJobs {
		if outcome := submit(c, oldRun(n)); outcome.GetJob() == 0 {
			t.Fatal(outcome)
		}
	}
	c = reloaded(t, c)
	if outcome := submit(c, oldRun(maxTableJobs)); outcome.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
		t.Errorf("one job too many gets %v", outcome)
	}
	if outcome := submit(c, oldRun(0)); outcome.GetJob() != 1 {
		t.Errorf("a retry at the limit gets %v", outcome)
	}
}

func TestAMalformedJobIsRefused(t *testing.T) {
	large := func(n int) *tampv1.Run {
		run := oldRun(n)
		for k := range 3 {
			key := []byte{byte(k)}
			run.Files = append(run.Files, &tampv1.File{Path: fmt.Sprint("old/", n, "-", k), Bytes: 1, Rows: 1, MinKey: key, MaxKey: key, Blob: make([]byte, 4096)})
		}
		return run
	}
	c := withImported(100+1, large)
	var all []*tampv1.Run
	for n := range 100 + 1 {
		all = append(all, oldRun(n))
	}
	elsewhere := oldRun(1)
	elsewhere.Window = 1
	for want, inputs := range map[string][]*tampv1.Run{
		"no inputs": nil, "do not rise": {all[1], all[0]}, "more than one cell": {all[0], elsewhere}, "lacks": {{Position: 1}},
		"number of inputs": all, "metadata": all[:100],
	} {
		if outcome := submit(c, inputs...); !strings.Contains(outcome.GetRefusal().GetReason(), want) {
			t.Errorf("got %v, want %q", outcome, want)
		}
	}
}

func BenchmarkImport(b *testing.B) {
	c := withImported(b.N, oldRun)
	b.StopTimer()
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	before := heap()
	c.state.tables.ledger = ledger{}
	b.ReportMetric((before-heap())/float64(b.N), "ledger-B/path")
	runtime.KeepAlive(c)
}

func BenchmarkSubmitAndCancel(b *testing.B) {
	for _, runs := range []int{100, 1_000_000} {
		b.Run(fmt.Sprint(runs, " runs"), func(b *testing.B) {
			c := withImported(runs, oldRun)
			inputs := make([]*tampv1.Run, table.DefaultFanIn)
			for n := 0; b.Loop(); n += 7919 {
				for i := range inputs {
					inputs[i] = oldRun(n%(runs-table.DefaultFanIn) + i)
				}
				c.applier.cancel(c.state.jobs.waiting[JobID(submit(c, inputs...).GetJob())])
			}
		})
	}
}
