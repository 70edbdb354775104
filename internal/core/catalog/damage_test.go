package catalog

import (
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func withOneTable() (*Catalog, *Table) {
	c := New(0, 1, nil)
	applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	return c, c.Reader().Table("t")
}

func panicOf(f func()) (cause any) {
	defer func() { cause = recover() }()
	f()
	return nil
}

func TestAKeptRunWithAFlippedBitIsNeverReleasedSweptOrSaved(t *testing.T) {
	damages := map[string]func(packed string) int{
		"its name":   func(packed string) int { return strings.Index(packed, "file-1") },
		"its backup": func(string) int { return 1 },
	}
	uses := map[string]func(*Catalog, *Table){
		"released": func(c *Catalog, t *Table) { c.applier.releaseFront(t, &t.state.Kept.Recent, 1) },
		"swept":    func(_ *Catalog, t *Table) { _ = slices.Collect(t.Known) },
		"saved":    func(c *Catalog, _ *Table) { _, _ = c.Storage().Freeze().WriteTo(io.Discard) },
	}
	for where, damage := range damages {
		for how, use := range uses {
			c, tbl := withOneTable()
			c.applier.keep(tbl, table.KeptRuns{First: 1, Last: 1}, runstore.AppendPartial(runstore.AppendSuccessor(nil, Successor{}), Place{}, []File{{Name: "file-1"}}))
			for _, packed := range tbl.state.Kept.Recent.All {
				unsafe.Slice(unsafe.StringData(packed), len(packed))[damage(packed)] ^= 1
			}
			if got := panicOf(func() { use(c, tbl) }); got != intact.Complaint("a table's records of removed files") {
				t.Errorf("with a flip in %s, being %s ended with %v", where, how, got)
			}
		}
	}
}

func TestNoJobIsMadeOfARunWithAFlippedBit(t *testing.T) {
	for kind, makeJob := range map[string]func(*Catalog, *Table, Run){
		"a job": func(c *Catalog, t *Table, run Run) { c.applier.reserve(t, 1, run.Cell, []Position{run.Position}) },
		"a merge": func(c *Catalog, t *Table, run Run) {
			c.state.jobs.startMerge(t, run.Cell, []Position{run.Position}, nil)
		},
	} {
		c, table := withOneTable()
		at := Place{Position: 1}
		table.state.RunList.Splice(at, at, string(runstore.AppendRun(nil, at, Origin{}, []*tampv1.File{{Path: "file-1"}}, 0)))
		run := table.Around(at.Span(), 0, nil)[0]
		unsafe.Slice(unsafe.StringData(run.Record), len(run.Record))[strings.Index(run.Record, "file-1")] ^= 1
		if got := panicOf(func() { makeJob(c, table, run) }); got != intact.Complaint("a table's runs") {
			t.Errorf("%s ended with %v", kind, got)
		}
	}
}

func TestAJobThatWaitsIsNotGrantedAgainWithAFlippedBit(t *testing.T) {
	c, table := withOneTable()
	at := Place{Position: 1}
	table.state.RunList.Splice(at, at, string(runstore.AppendRun(nil, at, Origin{}, []*tampv1.File{{Path: "file-1"}}, 0)))
	j := c.applier.reserve(table, 1, at.Cell, []Position{1})
	c.state.jobs.waiting[j.ID], j.inputs = j, strings.Replace(j.inputs, "file-1", "file-3", 1)
	if got := panicOf(func() { c.applier.grant(1, &wire.Grant{Table: uint64(table.state.TableID), Job: 1}) }); got != intact.Complaint("a job's inputs") {
		t.Errorf("the grant ended with %v", got)
	}
}

// A name that flips may also send the search for another the wrong way.
func TestAProducerWithAFlippedBitIsNeverAnsweredFromOrSaved(t *testing.T) {
	const producers = 200
	name := func(i int) string { return fmt.Sprintf("p%03d", i) }
	complaint := intact.Complaint("a table's producers")
	for victim := 0; victim < producers; victim += 7 {
		for bit := range 4*8 + 1 {
			c, tbl := withOneTable()
			names := make([][]byte, producers)
			for i := range names {
				names[i] = []byte(name(i))
				tbl.state.Producers.Set(unsafe.String(&names[i][0], 4), table.Producer{Sequence: 1})
			}
			if bit < 4*8 {
				names[victim][bit/8] ^= 1 << (bit % 8)
			} else {
				recent := (*btree.Map[string, table.Producer])(reflect.ValueOf(tbl.state.Producers).FieldByName("recent").UnsafePointer())
				p, _ := recent.Get(name(victim))
				p.Sequence ^= 2
				recent.Set(name(victim), p)
			}
			for i := range producers {
				var got uint64
				if cause := panicOf(func() { got = tbl.Sequence(name(i)) }); got != 1 && cause != complaint {
					t.Fatalf("with bit %d of %s flipped, %s is at %d (%v)", bit, name(victim), name(i), got, cause)
				}
			}
			for how, use := range map[string]func(){
				"listed":   func() { _ = slices.Collect(tbl.Image().Sequences) },
				"restored": func() { _ = slices.Collect(tbl.Image().Producers) },
				"saved":    func() { _, _ = c.Storage().Freeze().WriteTo(io.Discard) },
			} {
				if cause := panicOf(use); cause != complaint {
					t.Fatalf("with bit %d of %s flipped, being %s ended with %v", bit, name(victim), how, cause)
				}
			}
		}
	}
}

// grantWithAChangedPath returns the hashes of a job's inputs before and after the change, and a way to try its result.
func grantWithAChangedPath(safeDefaults bool) (sound, changed uint64, commits func(inputsHash uint64) bool) {
	c, _ := withOneTable()
	applyOne(c, &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{SafeDefaults: safeDefaults}}}})
	for range 2 {
		o := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
		f := &tampv1.File{Path: rules.Prefix(o.Root, TableID(o.TableId), o.Lease.Token) + "in", Bytes: 1, Rows: 1}
		result := rules.ResultOf(&tampv1.CommitRequest{Token: o.Lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{f}}}})
		c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: result}}}})
	}
	grant := &wire.Grant{Table: uint64(c.Reader().Table("t").state.TableID), Positions: []uint64{1, 2}}
	o := c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Grant{Grant: grant}}}})[0]
	job := &tampv1.Job{Inputs: Unpack(o.PackedInputs, o.Root, TableID(o.TableId))}
	output := &tampv1.File{Path: rules.Prefix(o.Root, TableID(o.TableId), o.Lease.Token) + "out", Bytes: 1, Rows: 2}
	sound = job.InputsHash()
	job.Inputs[0].Files[0].Path += "x"
	return sound, job.InputsHash(), func(hash uint64) bool {
		result := rules.ResultOf(&tampv1.CommitRequest{Token: o.Lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{output}}}, InputsHash: hash})
		got := c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: result}}}})[0].GetVerdict()
		return got.GetKind() == tampv1.VerdictKind_VERDICT_KIND_COMMITTED
	}
}

func TestAResultForOtherFilesThanItsJobsInputsIsInvalid(t *testing.T) {
	sound, changed, commits := grantWithAChangedPath(false)
	if commits(changed) {
		t.Error("the result for other files committed")
	}
	if !commits(sound) {
		t.Error("the sound result did not commit")
	}
}

func TestAResultMustNameItsInputsOnceTheClusterHasTheSafeDefaults(t *testing.T) {
	sound, _, commits := grantWithAChangedPath(true)
	if commits(0) {
		t.Error("a result with no hash committed")
	} else if !commits(sound) {
		t.Error("the sound result did not commit afterwards")
	}
	if _, _, commits := grantWithAChangedPath(false); !commits(0) {
		t.Error("an upgrade stops a worker that gives no hash")
	}
}
