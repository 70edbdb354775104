package catalog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestATableWithOldDefaultsRefusesARangeThatVeryLikelyStartsInsideAWindow(t *testing.T) {
	t.Parallel()
	const midnight, minute, hour, day = 1_799_366_400, table.MinuteSeconds, table.HourSeconds, table.DaySeconds
	const accepted = -1
	for name, test := range map[string]struct {
		retention     string
		windows       []int64 // From midnight.
		start, inside int64
		// The windows fit a table for which the start is sound too, and are no unit of the calendar.
		doubted bool
	}{
		"hours":                          {windows: []int64{10 * hour, 11 * hour}, start: 10*hour + 1, inside: 10 * hour},
		"one hour":                       {windows: []int64{10 * hour}, start: 11*hour - 1, inside: 10 * hour},
		"the start of an hour":           {windows: []int64{10 * hour, 11 * hour}, start: 11 * hour, inside: accepted},
		"an hour with no rows":           {windows: []int64{2 * hour, 4 * hour}, start: 3 * hour, inside: accepted},
		"inside an hour with no rows":    {windows: []int64{2 * hour, 4 * hour}, start: 3*hour + minute, inside: accepted},
		"days":                           {windows: []int64{-day, 0}, start: 10 * hour, inside: 0},
		"the first hour of a day":        {windows: []int64{0}, start: hour, inside: accepted},
		"five minutes":                   {windows: []int64{hour, hour + 5*minute}, start: hour + 6*minute, inside: hour + 5*minute},
		"the start of five minutes":      {windows: []int64{hour - 5*minute, hour}, start: hour + 5*minute, inside: accepted},
		"any times":                      {windows: []int64{30, 60}, start: 31, inside: accepted},
		"no times":                       {windows: []int64{hour - midnight, 2*hour - midnight}, start: hour + 1 - midnight, inside: accepted},
		"declared days of another zone":  {retention: "window_seconds: 86400", windows: []int64{5 * hour}, start: day, inside: 5 * hour},
		"weeks":                          {windows: []int64{-4 * day, 3 * day}, start: 0, inside: -4 * day},
		"the latest week":                {windows: []int64{-13 * day, -6 * day}, start: 0, inside: -6 * day},
		"the start of a week":            {windows: []int64{-14 * day, -7 * day}, start: 0, inside: accepted},
		"six hours":                      {windows: []int64{0, 6 * hour, 12 * hour}, start: 15 * hour, inside: 12 * hour, doubted: true},
		"days of another zone":           {windows: []int64{-43 * hour, -19 * hour, 5 * hour}, start: 0, inside: -19 * hour, doubted: true},
		"ten seconds":                    {windows: []int64{10, 20, 30}, start: 25, inside: 20, doubted: true},
		"a first day":                    {windows: []int64{0}, start: 12 * hour, inside: 0, doubted: true},
		"months":                         {windows: []int64{-38 * day, -7 * day}, start: 20 * day, inside: -7 * day},
		"months that are declared":       {retention: "window_seconds: 2678400", windows: []int64{-68 * day, -38 * day, -7 * day}, start: 7 * day, inside: -7 * day},
		"the first of March":             {retention: "window_seconds: 2678400", windows: []int64{-7 * day, 24 * day}, start: 52 * day, inside: accepted},
		"that of another zone":           {retention: "window_seconds: 2678400", windows: []int64{-7*day - hour, 24*day - hour}, start: 52*day - hour, inside: accepted},
		"thirty days from 1 February":    {retention: "window_seconds: 2592000", windows: []int64{-6 * day, 24 * day}, start: 52 * day, inside: 24 * day},
		"the last hour of a whole day":   {retention: "window_seconds: 86400", windows: []int64{5 * hour, 29 * hour}, start: 28 * hour, inside: 5 * hour},
		"the 29th of January":            {retention: "window_seconds: 2678400", windows: []int64{-7 * day, 24 * day}, start: 21 * day, inside: -7 * day},
		"the day after a short one":      {retention: "window_seconds: 86400", windows: []int64{-19 * hour, 5 * hour}, start: 28 * hour, inside: 5 * hour, doubted: true},
		"days around a change of clocks": {retention: "window_seconds: 86400", windows: []int64{-43 * hour, -20 * hour, 4 * hour}, start: 12 * hour, inside: 4 * hour, doubted: true},
		"declared days, a week apart":    {retention: "window_seconds: 86400", windows: []int64{-11 * day, -4 * day}, start: 0, inside: accepted},
		"the start of a month":           {windows: []int64{-38 * day, -7 * day}, start: 24 * day, inside: accepted},
		"evenly spaced hours":            {windows: []int64{0, 5 * hour, 10 * hour}, start: hour, inside: accepted},
		"days, lately a week apart":      {windows: []int64{-100 * day, -11 * day, -4 * day}, start: 0, inside: accepted},
		"days with gaps":                 {windows: []int64{-7 * day, -2 * day}, start: 0, inside: accepted},
		"declared weeks":                 {retention: "window_seconds: 604800", windows: []int64{-4 * day, 3 * day}, start: 0, inside: -4 * day},
		"shorter than they are declared": {retention: "window_seconds: 86400", windows: []int64{hour, 2 * hour}, start: 3 * hour, inside: accepted},
		"named by their end":             {retention: "window_seconds: 0", windows: []int64{hour, 2 * hour}, start: hour + 1, inside: accepted},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := withWindows(t, midnight, test.windows)
			if test.retention != "" {
				applyLines(t, c, fmt.Sprintf(`alter_table {table: "t" id: 64 retention {seconds: 1 cutoff: 1 %s}}`, test.retention))
			}
			filter := &tampv1.ListFilesRequest{MinWindow: new(midnight + test.start)}
			doubt, err := listing.Judge(c.Reader().Table("t").ImageFor(filter), filter)
			if test.doubted {
				if err != nil || doubt == "" {
					t.Errorf("got %v, and the doubt %q", err, doubt)
				}
			} else if want := fmt.Sprint("inside the window from ", midnight+test.inside); test.inside != accepted && (err == nil || !strings.Contains(err.Error(), want)) {
				t.Errorf("got %v, want %q", err, want)
			} else if test.inside == accepted && err != nil {
				t.Error(err)
			}
		})
	}
}

// withWindows makes a table of level 4, which lacks the safe defaults.
func withWindows(t *testing.T, from int64, windows []int64) *Catalog {
	return addWindows(t, NewAtLevel(wire.Level4, 0, 1, nil), from, windows)
}

func withOldDefaults(t *Table) *table.Image {
	old := t.state
	old.Spec = table.CloneMessage(old.Spec)
	old.Spec.SafeDefaults = false
	return old.ImageWith(t.state.RunList.Frozen())
}

func addWindows(t *testing.T, c *Catalog, from int64, windows []int64) *Catalog {
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, "take_block {count: 20}")
	for i, window := range windows {
		applyLines(t, c, fmt.Sprintf(`commit {#%d@0 runs {window: %d file(%[1]d, a, 1, a, z)}}`, 2+i, from+window))
	}
	return c
}

func TestTheStartsOfJoinedWindowsShowNoLength(t *testing.T) {
	const midnight, joined = 1_799_366_400, 4 * table.HourSeconds
	c := NewAtLevel(wire.Level4, 0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, "take_block {count: 3}",
		fmt.Sprintf(`alter_table {table: "t" joining {steps {seconds: %d} keys_decide_windows: true}}`, joined))
	for i := range 3 {
		applyLines(t, c, fmt.Sprintf(`commit {#%d@0 runs {window: %d file(%[1]d, a, 1, a, z)}}`, 2+i, midnight+i*joined))
	}
	hour := &tampv1.ListFilesRequest{MinWindow: new(int64(midnight + 2*joined + table.HourSeconds))}
	if _, err := listing.Judge(c.Reader().Table("t").ImageFor(hour), hour); err != nil {
		t.Error(err)
	}
}

func TestAnotherPartitionsWindowsExcuseNoStart(t *testing.T) {
	const midnight = 1_799_366_400
	c := withWindows(t, midnight, []int64{-table.DaySeconds, 0})
	applyLines(t, c, fmt.Sprintf(`commit {#4@0 runs {partition: "other" window: %d file(4, a, 1, a, z)}}`, midnight+5*table.HourSeconds))
	filter := &tampv1.ListFilesRequest{Partition: new(""), MinWindow: new(int64(midnight + 5*table.HourSeconds))}
	if _, err := listing.Judge(c.Reader().Table("t").ImageFor(filter), filter); err == nil {
		t.Error("a listing of one partition may start inside its day")
	}
	applyLines(t, c, `alter_table {table: "t" id: 64 retention {window_seconds: 86400}}`)
	if _, err := judgeStart(c, filter.GetMinWindow()); err == nil {
		t.Error("a listing of all may start inside a declared day")
	}
}

// twoZones has one tenant's day, which starts five hours before another's. It returns the start of that.
func twoZones(t *testing.T) (*Catalog, int64) {
	const midnight = 1_799_366_400
	c := withWindows(t, midnight, []int64{0})
	applyLines(t, c, fmt.Sprintf(`commit {#4@0 runs {partition: "other" window: %d file(4, a, 1, a, z)}}`, midnight+5*table.HourSeconds))
	return c, midnight + 5*table.HourSeconds
}

func TestADeclaredWindowThatMayReachAStartIsNamed(t *testing.T) {
	c, start := twoZones(t)
	applyLines(t, c, `alter_table {table: "t" id: 64 retention {window_seconds: 86400}}`)
	if doubt, err := judgeStart(c, start); doubt == "" || err != nil {
		t.Errorf("got %q and %v", doubt, err)
	}
}

func TestOtherWindowsDoNotHideThatARangeMayStartInsideOne(t *testing.T) {
	if doubt, err := judgeStart(twoZones(t)); doubt == "" && err == nil {
		t.Error("one tenant's day is left out in silence")
	}
}

// A windowGrid gives the start of a table's nth window.
type windowGrid func(n int) int64

func evenGrid(length, offset int64) windowGrid {
	return func(n int) int64 { return 1_799_366_400 + offset + int64(n)*length }
}

func monthlyGrid(months int) windowGrid {
	return func(n int) int64 { return time.Date(2010, time.Month(1+n*months), 1, 0, 0, 0, 0, time.UTC).Unix() }
}

func judgeStart(c *Catalog, start int64) (doubt string, err error) {
	filter := &tampv1.ListFilesRequest{MinWindow: &start}
	return listing.Judge(c.Reader().Table("t").ImageFor(filter), filter)
}

// eachSparseTable calls visit with tables that have some of a grid's first 12 windows, and the numbers of those.
func eachSparseTable(t *testing.T, grid windowGrid, visit func(c *Catalog, numbers []int)) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		numbers, windows := random.Perm(12)[:1+random.IntN(5)], []int64(nil)
		for _, n := range numbers {
			windows = append(windows, grid(n))
		}
		visit(withWindows(t, 0, windows), numbers)
	}
}

func TestNoStartInsideAnUndeclaredWindowPassesInSilence(t *testing.T) {
	t.Parallel()
	grids := []windowGrid{monthlyGrid(1), monthlyGrid(3), monthlyGrid(12)}
	for _, length := range []int64{10, 420, table.HourSeconds, 6 * table.HourSeconds, table.DaySeconds, 3 * table.DaySeconds, listing.WeekSeconds, 30 * table.DaySeconds} {
		grids = append(grids, evenGrid(length, 0), evenGrid(length, 5*table.HourSeconds))
	}
	for i, grid := range grids {
		eachSparseTable(t, grid, func(c *Catalog, numbers []int) {
			for _, n := range numbers {
				for _, start := range []int64{grid(n) + 1, (grid(n) + grid(n+1)) / 2, max(grid(n)+1, grid(n+1)-table.DaySeconds), grid(n+1) - 1} {
					if doubt, err := judgeStart(c, start); doubt == "" && err == nil {
						t.Fatalf("with windows %v of grid %d, a start %d s into window %d gives %q and %v", numbers, i, start-grid(n), n, doubt, err)
					}
				}
			}
		})
	}
}

func TestNoStartOfAnHourIsRefusedHoweverFewHaveRows(t *testing.T) {
	t.Parallel()
	grid := evenGrid(table.HourSeconds, 0)
	eachSparseTable(t, grid, func(c *Catalog, numbers []int) {
		for n := range 24 {
			if _, err := judgeStart(c, grid(n)); err != nil {
				t.Fatalf("with the hours %v: %v", numbers, err)
			}
		}
	})
}

func TestTwoWindowsInARowLetTheOthersStartsPass(t *testing.T) {
	t.Parallel()
	for _, length := range []int64{10, table.HourSeconds, 6 * table.HourSeconds, table.DaySeconds, listing.WeekSeconds} {
		grid := evenGrid(length, 0)
		c := withWindows(t, 0, []int64{grid(0), grid(1), grid(20)})
		for n := range 40 {
			if doubt, err := judgeStart(c, grid(n)); err != nil {
				t.Errorf("the start of window %d, of %d s, gives %q and %v", n, length, doubt, err)
			}
		}
	}
}

// Its catalog is that of a table of hours, which a listing from noon must leave out. From level 6, the API refuses a listing with a doubt.
func TestATableWithoutTheSafeDefaultsDoubtsARangeThatMayCutAWindow(t *testing.T) {
	const firstDay = 1_799_366_400
	if doubt, err := judgeStart(withWindows(t, firstDay, []int64{0}), firstDay+table.DaySeconds/2); err == nil && doubt == "" {
		t.Error("the listing passes with no doubt")
	}
}

// The hour's rows are in files that have the whole day's, and this reader does not say that it filters them.
func TestKnownBugAfterAJoinAListingOfOneHourIsRefused(t *testing.T) {
	const day = 1_799_366_400
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, fmt.Sprintf(
		`import {table: "t" id: 64 joining {keys_decide_windows: true joined {seconds: 86400 before: %d}} runs {window: %d old(a)}}`, day+table.DaySeconds, day+table.HourSeconds))
	hour := &tampv1.ListFilesRequest{MinWindow: new(int64(day + table.HourSeconds)), MaxWindow: new(int64(day + table.HourSeconds))}
	_, err := listing.Judge(c.Reader().Table("t").ImageFor(hour), hour)
	if err != nil && !strings.Contains(err.Error(), "are joined in one cell") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}
