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

// Times only choose the order. One that is lost or damaged costs nothing but time.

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
	took, turn, seen := map[*test]time.Duration{}, map[*test]int{}, map[*suite]int{}
	for _, t := range tests {
		text, _ := os.ReadFile(t.timeFile(o))
		var err error
		if took[t], err = time.ParseDuration(string(text)); err != nil {
			took[t] = math.MaxInt64
		}
		turn[t] = seen[t.suite]
		seen[t.suite]++
	}
	slices.SortStableFunc(tests, func(a, b *test) int { return cmp.Or(cmp.Compare(took[b], took[a]), cmp.Compare(turn[a], turn[b])) })
}

func remember(o options, tests []*test) error {
	for _, t := range tests {
		file := t.timeFile(o)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(t.took.String()), 0o644)); err != nil {
			return err
		}
	}
	return nil
}
