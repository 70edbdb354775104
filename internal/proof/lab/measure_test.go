package lab

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestQuantilesAreNeverLowAndWithinOnePercent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var h histogram
	all := make([]time.Duration, 5000)
	for i := range all {
		all[i] = time.Duration(math.Exp(random.Float64() * 28)) // From 1 ns to 24 minutes.
		h.add(all[i])
	}
	slices.Sort(all)
	for percent := 1; percent <= 100; percent++ {
		q := float64(percent) / 100
		got, want := h.quantile(q), all[int(math.Ceil(q*float64(len(all))))-1]
		if got < want || got > want+want/100+time.Microsecond {
			t.Errorf("quantile %v is %v, want %v", q, got, want)
		}
	}
}

func TestAStalledOpenLoopKeepsEveryTaskAndItsDueTime(t *testing.T) {
	began := time.Now()
	var dues []time.Duration
	s := schedule{began: began, rate: 1000, more: func(_ int, due time.Time) bool { return due.Sub(began) <= 5*time.Millisecond }}
	err := s.run(t.Context(), 1, func(_ context.Context, _ int, due time.Time) error {
		time.Sleep(10 * time.Millisecond)
		dues = append(dues, due.Sub(began)/time.Millisecond)
		return nil
	})
	if want := []time.Duration{1, 2, 3, 4, 5}; err != nil || !slices.Equal(dues, want) {
		t.Errorf("got %d, %v; want %d", dues, err, want)
	}
}

func TestAStallNeedsAResultOutstandingAndNoVerdictForItsTable(t *testing.T) {
	for name, test := range map[string]struct {
		attempts    []attempt
		stall, from int64
	}{
		"an idle table":           {[]attempt{{Ready: 0, Answered: 2}, {Ready: 100, Answered: 103}}, 3, 100},
		"verdicts meanwhile":      {[]attempt{{Ready: 0, Answered: 30}, {Ready: 9, Answered: 10}, {Ready: 21, Answered: 22}}, 12, 10},
		"another table's verdict": {[]attempt{{Table: 1, Ready: 5, Answered: 30}, {Ready: 9, Answered: 10}, {Table: 2, Ready: 1, Answered: 3}}, 25, 5},
	} {
		if stall, from := longestStall(test.attempts); int64(stall) != test.stall || from != test.from {
			t.Errorf("%s: got %d from %d, want %d from %d", name, stall, from, test.stall, test.from)
		}
	}
}

func TestTheLedgerNoticesAWrongListing(t *testing.T) {
	run := func(window int64, digest uint64) *tampv1.Run {
		return &tampv1.Run{Window: window, Files: []*tampv1.File{{Rows: 5, Digest: &digest}}}
	}
	var ledger table
	ledger.add(contentsOf([]*tampv1.Run{run(0, 11), run(1, 22)}))
	info := &tampv1.Table{Files: 2, Rows: 10}
	if err := ledger.compare(info, contentsOf([]*tampv1.Run{run(1, 22), run(0, 11)})); err != nil {
		t.Errorf("the right listing: %v", err)
	}
	for name, runs := range map[string][]*tampv1.Run{
		"a lost run":          {run(0, 11)},
		"a repeated run":      {run(0, 11), run(1, 22), run(1, 22)},
		"other rows":          {run(0, 11), run(1, 23)},
		"runs in wrong cells": {run(1, 11), run(0, 22)},
	} {
		if ledger.compare(info, contentsOf(runs)) == nil {
			t.Errorf("%s passed", name)
		}
	}
}
