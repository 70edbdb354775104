package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Times only choose the order and the pace. One that is lost or damaged costs nothing but time.

func defaultTimes() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	return filepath.Join(cache, "tamp-ci", "times")
}

// A file for each test lets several runs share the folder without a lock.
func (t *test) timeFile(o options) string {
	return filepath.Join(o.times, url.PathEscape(fmt.Sprintf("%s,race=%t,short=%t", t.importPath, o.race, o.short)), t.name)
}

// longestFirst puts the tests that have no time yet at the front, and those take turns by package,
// since one package's tests tend to be alike in load.
func longestFirst(o options, tests []*test) {
	turn, seen := map[*test]int{}, map[*suite]int{}
	for _, t := range tests {
		text, _ := os.ReadFile(t.timeFile(o))
		var took, cpu time.Duration
		t.expected, t.millicores = math.MaxInt64, 0
		if _, err := fmt.Sscan(string(text), &took, &cpu); err == nil && took > 0 {
			t.expected, t.millicores = took, max(int64(1000*cpu/took), 1)
		}
		turn[t] = seen[t.suite]
		seen[t.suite]++
	}
	slices.SortStableFunc(tests, func(a, b *test) int {
		return cmp.Or(cmp.Compare(b.expected, a.expected), cmp.Compare(turn[a], turn[b]))
	})
}

func remember(o options, tests []*test) error {
	for _, t := range tests {
		file := t.timeFile(o)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, fmt.Appendf(nil, "%d %d", t.took, t.cpu), 0o644)); err != nil {
			return err
		}
	}
	return nil
}
