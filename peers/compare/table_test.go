package main

import (
	"strings"
	"testing"
)

func TestRatiosAreTakenWithinARoundAndShowTheWorst(t *testing.T) {
	run := func(jobsPerS, p99 float64) (f figures) {
		f.JobsPerS, f.Commit.P99 = jobsPerS, p99
		return f
	}
	got := table([]*system{
		{name: "postgres", runs: []figures{run(100, 10), run(200, 10), run(400, 20)}},
		{name: "tamp-commit", runs: []figures{run(400, 5), run(600, 20), run(800, 20)}},
	})
	want := "| tamp-commit | 400 / 600 / 800 | 5.0 / 20.0 / 20.0 | 3.00 (2.00) | 1.00 (2.00) |\n"
	if !strings.Contains(got, want) {
		t.Errorf("got\n%swant a row\n%s", got, want)
	}
}
