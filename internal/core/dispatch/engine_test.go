package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A row's value is the number of the ingest that wrote it, or 0 for a tombstone.
type row struct{ key, value int }

const rowBytes, tombstoneBytes = 100, 10

func keyOf(key int) []byte { return fmt.Appendf(nil, "%09d", key) }

// An engine writes, merges and reads files of real rows, in window 0 of the rig's table "t".
type engine struct {
	*rig
	objects map[string][]row
	// What a scan should give: for each key, its values, oldest first.
	model   map[int][]int
	ingests int
	// The prefixes, without their dash, under which jobs have written.
	jobPrefixes map[string]bool
	// How its mergers and writers fall short.
	ignoresCuts, countsNoTombstones bool

	// What its next commit replaces, and has read of shared inputs.
	replaces string
	shares   []*tampv1.Share

	ingested, largestJob uint64
}

func newEngine(r *rig) *engine {
	r.cuts = true
	return &engine{rig: r, objects: map[string][]row{}, model: map[int][]int{}, jobPrefixes: map[string]bool{}}
}

func (e *engine) table() *catalog.Table { return e.catalog.Reader().Table("t") }

// store writes sorted rows as a run, and commits it.
func (e *engine) store(lease *wire.Outcome, rows []row, drops *tampv1.Drops) (bytes uint64) {
	run, target := &tampv1.Run{}, lease.GetLease().GetTable().GetPolicy().GetTargetFileBytes()
	cuts := lease.GetLease().GetJob().GetCutKeys()
	var f *tampv1.File
	for i, r := range rows {
		key, cut := keyOf(r.key), false
		for len(cuts) > 0 && string(cuts[0]) <= string(key) {
			cuts, cut = cuts[1:], !e.ignoresCuts
		}
		if f == nil || cut || (f.Bytes >= target && r.key != rows[i-1].key) {
			prefix := rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), lease.GetLease().GetToken())
			e.jobPrefixes[prefix[:len(prefix)-1]] = lease.GetLease().GetJob() != nil
			f = &tampv1.File{Path: fmt.Sprint(prefix, len(run.Files)), MinKey: key}
			if run.Files = append(run.Files, f); !e.countsNoTombstones {
				f.Tombstones = new(uint64)
			}
		}
		size := uint64(rowBytes)
		if r.value == 0 {
			if size = tombstoneBytes; f.Tombstones != nil {
				*f.Tombstones++
			}
		}
		f.MaxKey, f.Rows, f.Bytes, bytes = key, f.Rows+1, f.Bytes+size, bytes+size
		e.objects[f.Path] = append(e.objects[f.Path], r)
	}
	req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken(), Runs: []*tampv1.Run{run}, Drops: drops, Replaces: e.replaces, Shares: e.shares}
	e.shares = nil
	e.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
	return bytes
}

// put ingests one run, which writes some keys or deletes them.
func (e *engine) put(keys []int, deletes bool) {
	e.ingests++
	var rows []row
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		switch {
		case deletes:
			rows = append(rows, row{key, 0})
			delete(e.model, key)
		case e.table().NewestWins():
			rows, e.model[key] = append(rows, row{key, e.ingests}), []int{e.ingests}
		default:
			rows, e.model[key] = append(rows, row{key, e.ingests}), append(e.model[key], e.ingests)
		}
	}
	e.ingested += e.store(e.apply(beginIngest("t")), rows, nil)
}

// read merges runs, oldest first.
func (e *engine) read(runs []*tampv1.Run, dropTombstones bool) ([]row, *tampv1.Drops) {
	var all []row
	for _, run := range runs {
		for _, f := range run.GetFiles() {
			all = append(all, e.objects[f.GetPath()]...)
		}
	}
	return e.mergeRows(all, dropTombstones)
}

func (e *engine) mergeRows(all []row, dropTombstones bool) (kept []row, _ *tampv1.Drops) {
	slices.SortStableFunc(all, func(a, b row) int { return cmp.Compare(a.key, b.key) })
	drops := &tampv1.Drops{}
	for i, r := range all {
		switch {
		case e.table().NewestWins() && i+1 < len(all) && all[i+1].key == r.key:
			drops.Overwritten++
		case r.value == 0 && dropTombstones:
			drops.Tombstones++
		default:
			kept = append(kept, r)
		}
	}
	return kept, drops
}

func (e *engine) finish(job *wire.Outcome) {
	if job.GetLease().GetJob().GetSlice() != nil {
		e.finishSlice(job)
		return
	}
	var read uint64
	for _, run := range inputs(job) {
		for _, f := range run.GetFiles() {
			read += f.GetBytes()
		}
	}
	e.largestJob = max(e.largestJob, read)
	rows, drops := e.read(inputs(job), job.GetLease().GetJob().GetMayDropTombstones())
	e.rewritten += e.store(job, e.deleteFrom(rows, job, drops), drops)
}

// finishAll runs every job that there is, and returns how many rounds that took with slots for all.
func (e *engine) finishAll() (rounds int) {
	for ; ; rounds++ {
		var jobs []*wire.Outcome
		for job := e.start(); job != nil; job = e.start() {
			jobs = append(jobs, job)
		}
		if len(jobs) == 0 {
			return rounds
		}
		if rounds == 10_000 {
			e.Fatalf("merging does not end: %v", jobs)
		}
		for _, job := range jobs {
			e.finish(job)
		}
	}
}

func (e *engine) list() (runs []*tampv1.Run) {
	listing.Runs(e.table().Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		runs = append(runs, run)
		return true
	})
	return runs
}

// check compares a scan with the model.
func (e *engine) check() error {
	rows, _ := e.read(e.list(), true)
	got := map[int][]int{}
	for _, r := range rows {
		got[r.key] = append(got[r.key], r.value)
	}
	if !maps.EqualFunc(got, e.model, slices.Equal) {
		return fmt.Errorf("a scan gives %v, not %v", got, e.model)
	}
	return e.catalog.Reader().Check()
}

// keysFrom returns n keys that are a step apart.
func keysFrom(first, n, step int) (keys []int) {
	for i := range n {
		keys = append(keys, first+i*step)
	}
	return keys
}
