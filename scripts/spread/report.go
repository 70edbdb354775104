package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// A report prints each failure as it comes, and go test's line for a package once its last test has ended.
type report struct {
	out     io.Writer
	verbose bool

	mu              sync.Mutex
	left            map[*suite]int
	began           map[*suite]time.Time
	ended, failed   []*test
	passed, skipped int
}

func newReport(out io.Writer, verbose bool, tests []*test) *report {
	r := &report{out: out, verbose: verbose, left: map[*suite]int{}, began: map[*suite]time.Time{}}
	for _, t := range tests {
		r.left[t.suite]++
	}
	return r
}

func (r *report) add(t *test) {
	r.mu.Lock()
	defer r.mu.Unlock()
	says := func(verdict string) bool { return bytes.Contains(t.output, []byte("--- "+verdict+": "+t.name+" (")) }
	switch {
	case t.err != nil:
	case says("PASS"):
		r.passed++
	case says("SKIP"):
		r.skipped++
	default:
		t.err = errors.New("it ended without a verdict")
	}
	if t.err != nil || r.verbose {
		fmt.Fprintf(r.out, "%s", t.output)
		fmt.Fprintf(r.out, "ended: %s\n", t)
	}
	if t.err != nil {
		r.failed = append(r.failed, t)
	}
	r.ended = append(r.ended, t)
	if first, ok := r.began[t.suite]; !ok || t.began.Before(first) {
		r.began[t.suite] = t.began
	}
	if r.left[t.suite]--; r.left[t.suite] == 0 {
		verdict := "ok  "
		if slices.ContainsFunc(r.failed, func(f *test) bool { return f.suite == t.suite }) {
			verdict = "FAIL"
		}
		fmt.Fprintf(r.out, "%s\t%s\t%.3fs\n", verdict, t.importPath, time.Since(r.began[t.suite]).Seconds())
	}
}

func (r *report) finish() error {
	slices.SortFunc(r.ended, func(a, b *test) int { return cmp.Compare(b.took, a.took) })
	for _, t := range r.ended[:min(len(r.ended), 5)] {
		fmt.Fprintf(r.out, "slowest: %s\n", t)
	}
	for _, t := range r.failed {
		fmt.Fprintf(r.out, "failed: %s: %v\n%s", t, t.err, causes(string(t.output)))
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", r.passed, len(r.failed), r.skipped)
	switch {
	case len(r.failed) > 0:
		return errors.New("tests failed")
	case len(r.ended) == 0:
		return errors.New("there is no such test")
	}
	return nil
}

func (t *test) String() string {
	return fmt.Sprintf("%s %s (%.1f s from %s, %.1f s of CPU)", t.importPath, t.name, t.took.Seconds(), t.began.Format(time.TimeOnly), t.cpu.Seconds())
}
