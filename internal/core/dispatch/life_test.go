package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (r *rig) alterNow(req *tampv1.AlterTableRequest) {
	seen := r.catalog.Reader().Table("t").Info()
	req.Table, req.Id, req.Revision = "t", seen.GetId(), seen.GetRevision()
	r.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}})
}

func TestAForcedMergeEndsAtOneRunAndOutlivesItsLeader(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 4}, "t")
	for window := range int64(2) {
		r.ingest("t", window, 1e7, 1e6, 1e5, 1e4, 1e3, 100, 10, 1)
	}
	if jobs := r.drain(); jobs != 0 {
		t.Fatalf("the policy alone ran %d jobs", jobs)
	}
	r.alterNow(&tampv1.AlterTableRequest{Merge: &tampv1.Cells{MinWindow: new(int64(1))}})
	r.merge(r.start())
	r.lead()
	if r.drain(); r.runs() != 8+1 {
		t.Fatalf("%d runs are left", r.runs())
	}
	r.ingest("t", 1, 1)
	if jobs := r.drain(); jobs != 0 {
		t.Errorf("a later run was forced into %d jobs", jobs)
	}
}

func TestTheRunsBesideARemovedOneAreStillMerged(t *testing.T) {
	for removed := range 4 {
		r := newRig(t, &tampv1.Policy{FanIn: 3}, "t")
		r.ingest("t", 0, 1, 1, 1, 1)
		path := fmt.Sprint("tamp/00000001/64/b1-", removed)
		r.alterNow(&tampv1.AlterTableRequest{Remove: &tampv1.FileRemoval{Path: path, Force: true}})
		r.drain()
		r.SetTime(10 * time.Minute)
		if r.drain(); r.runs() != 1 {
			t.Errorf("without run %d, %d runs are left", removed, r.runs())
		}
	}
}

// changesSince counts the runs in the update from a cursor.
func (r *rig) changesSince(since coretable.Cursor) (u coretable.Update, runs int) {
	u = r.catalog.Reader().Follow(r.catalog.Reader().Table("t"), since)
	listing.Changes(u, &tampv1.ListFilesRequest{}, func(*tampv1.Span) bool { return true }, func(*tampv1.Run) bool { runs++; return true })
	return u, runs
}

func TestAHistoryIsBoundedAndKeptOnlyWhileItIsFollowed(t *testing.T) {
	r := newRig(t, nil, "t")
	first, _ := r.changesSince(coretable.Cursor{})
	for range 5000 {
		r.ingest("t", 0, 1)
	}
	grown, runs := r.changesSince(first.Cursor)
	if !grown.ChangesOnly || runs != 5000 {
		t.Fatalf("a table that only grew gave %d changed runs", runs)
	}
	r.drain()
	if u, _ := r.changesSince(first.Cursor); u.ChangesOnly {
		t.Error("the history outgrew its table")
	}
	merged, _ := r.changesSince(grown.Cursor)
	if !merged.ChangesOnly {
		t.Error("a reader 555 changes behind must list afresh")
	}
	for _, ms := range []int64{300_000, 600_000} {
		r.catalog.Apply(&wire.Entry{TimeMs: ms})
	}
	r.ingest("t", 0, 1)
	last, _ := r.changesSince(merged.Cursor)
	if last.ChangesOnly {
		t.Error("a history outlived its readers")
	}
	r.apply(&wire.Command{Op: &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: 2}}})
	if u, _ := r.changesSince(last.Cursor); u.ChangesOnly {
		t.Error("a cursor outlived its incarnation")
	}
}

// largeTable has windows of 1,000 runs.
func largeTable(b *testing.B, runs int) *rig {
	r := newRig(b, nil, "t")
	for window := range runs / 1000 {
		r.ingest("t", int64(window), slices.Repeat([]uint64{1}, 1000)...)
	}
	return r
}

// BenchmarkLife times what each operation takes of a shard's loop.
func BenchmarkLife(b *testing.B) {
	for _, runs := range []int{10_000, 1_000_000} {
		for name, request := range map[string]*tampv1.AlterTableRequest{
			"drop one window":  {Drop: &tampv1.Cells{MinWindow: new(int64(5)), MaxWindow: new(int64(5))}},
			"drop all windows": {Drop: &tampv1.Cells{}},
			"move a cutoff":    {Retention: &tampv1.Retention{Seconds: 1}},
			"remove a file":    {Remove: &tampv1.FileRemoval{Path: fmt.Sprintf("tamp/00000001/64/%d-999", runs/1000), In: &tampv1.Cells{MinWindow: new(int64(runs/1000 - 1))}, Force: true}},
			"force one window": {Merge: &tampv1.Cells{MinWindow: new(int64(5)), MaxWindow: new(int64(5))}},
			"resume merging":   {MergingPaused: new(false)},
		} {
			b.Run(fmt.Sprint(name, "/", runs), func(b *testing.B) {
				for range b.N {
					b.StopTimer()
					r := largeTable(b, runs)
					b.StartTimer()
					r.alterNow(request)
				}
			})
		}
	}
}

func BenchmarkFollow(b *testing.B) {
	for _, runs := range []int{10_000, 1_000_000} {
		r := largeTable(b, runs)
		before, _ := r.changesSince(coretable.Cursor{})
		for range 10 {
			r.merge(r.start())
		}
		b.Run(fmt.Sprint("changes of ten jobs/", runs), func(b *testing.B) {
			for b.Loop() {
				r.changesSince(before.Cursor)
			}
		})
		b.Run(fmt.Sprint("whole listing/", runs), func(b *testing.B) {
			for b.Loop() {
				listing.Runs(before.Image, &tampv1.ListFilesRequest{}, func(*tampv1.Run) bool { return true })
			}
		})
	}
}

// BenchmarkLead times how long a new leader takes to find all the work in a shard, and the longest step of that.
func BenchmarkLead(b *testing.B) {
	for name, runsInCell := range map[string]int{"deep cells": 1000, "cells at rest": 2} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, &tampv1.Policy{MaxBacklogRuns: 1 << 40}, "t")
			for window := range 1_000_000 / runsInCell {
				r.ingest("t", int64(window), append([]uint64{100}, ones(runsInCell-1)...)...)
			}
			var longest time.Duration
			for b.Loop() {
				r.lead()
				for more := true; more; {
					began := time.Now()
					r.SetTime(r.now + time.Hour)
					_, more = r.Offers()
					longest = max(longest, time.Since(began))
				}
			}
			b.ReportMetric(float64(longest.Microseconds())/1000, "longest-step-ms")
		})
	}
}
