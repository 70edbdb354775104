package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARangeThatStartsInsideAWindowIsRefused(t *testing.T) {
	t.Parallel()
	const midnight, minute, hour, day = 1_799_366_400, minuteSeconds, hourSeconds, daySeconds
	const accepted = -1
	for name, test := range map[string]struct {
		retention     string
		windows       []int64 // From midnight.
		start, inside int64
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
		"six hours":                      {windows: []int64{0, 6 * hour, 12 * hour}, start: 15 * hour, inside: 12 * hour},
		"days of another zone":           {windows: []int64{-43 * hour, -19 * hour, 5 * hour}, start: 0, inside: -19 * hour},
		"ten seconds":                    {windows: []int64{10, 20, 30}, start: 25, inside: 20},
		"days with gaps":                 {windows: []int64{-7 * day, -2 * day}, start: 0, inside: accepted},
		"declared weeks":                 {retention: "window_seconds: 604800", windows: []int64{-4 * day, 3 * day}, start: 0, inside: -4 * day},
		"shorter than they are declared": {retention: "window_seconds: 86400", windows: []int64{hour, 2 * hour}, start: 3 * hour, inside: accepted},
		"named by their end":             {retention: "window_seconds: 0", windows: []int64{hour, 2 * hour}, start: hour + 1, inside: accepted},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := New(0, 1, nil)
			applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, "take_block {count: 20}")
			for i, window := range test.windows {
				applyLines(t, c, fmt.Sprintf(`commit {#%d@0 runs {window: %d file(%[1]d, a, 1, a, z)}}`, 2+i, midnight+window))
			}
			if test.retention != "" {
				applyLines(t, c, fmt.Sprintf(`alter_table {table: "t" id: 64 retention {seconds: 1 cutoff: 1 %s}}`, test.retention))
			}
			filter := &tampv1.ListFilesRequest{MinWindow: new(midnight + test.start)}
			err := c.Table("t").ImageFor(filter).CheckRangeStart(filter)
			if want := fmt.Sprint("inside the window from ", midnight+test.inside); test.inside != accepted && (err == nil || !strings.Contains(err.Error(), want)) {
				t.Errorf("got %v, want %q", err, want)
			} else if test.inside == accepted && err != nil {
				t.Error(err)
			}
		})
	}
}

func TestKnownBugARangeMayStartInsideAWindowWhoseLengthNothingShows(t *testing.T) {
	const firstDay = 1_799_366_400
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, "take_block {count: 1}", fmt.Sprintf(`commit {#2@0 runs {window: %d file(2, a, 1, a, z)}}`, firstDay))
	var wrong error
	if noon := (&tampv1.ListFilesRequest{MinWindow: new(int64(firstDay + daySeconds/2))}); c.Table("t").ImageFor(noon).CheckRangeStart(noon) == nil {
		wrong = errors.New("a listing from noon leaves out a table's only day")
	}
	known.Bug(t, wrong)
}

func TestTheStartsOfJoinedWindowsShowNoLength(t *testing.T) {
	const midnight, joined = 1_799_366_400, 4 * hourSeconds
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, "take_block {count: 3}",
		fmt.Sprintf(`alter_table {table: "t" joining {steps {seconds: %d} keys_decide_windows: true}}`, joined))
	for i := range 3 {
		applyLines(t, c, fmt.Sprintf(`commit {#%d@0 runs {window: %d file(%[1]d, a, 1, a, z)}}`, 2+i, midnight+i*joined))
	}
	hour := &tampv1.ListFilesRequest{MinWindow: new(int64(midnight + 2*joined + hourSeconds))}
	if err := c.Table("t").ImageFor(hour).CheckRangeStart(hour); err != nil {
		t.Error(err)
	}
}

func TestKnownBugEvenlySpacedHoursPassForLongerWindows(t *testing.T) {
	const midnight = 1_799_366_400
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, "take_block {count: 3}")
	for i := range 3 {
		applyLines(t, c, fmt.Sprintf(`commit {#%d@0 runs {window: %d file(%[1]d, a, 1, a, z)}}`, 2+i, midnight+i*5*hourSeconds))
	}
	hour := &tampv1.ListFilesRequest{MinWindow: new(int64(midnight + hourSeconds))}
	known.Bug(t, c.Table("t").ImageFor(hour).CheckRangeStart(hour))
}
