package catalog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func declareLength(t *testing.T, c *Catalog, seconds int64) {
	applyLines(t, c, fmt.Sprintf(`alter_table {table: "t" id: 64 revision: %d retention {window_seconds: %d}}`, c.Reader().Table("t").state.Revision, seconds))
}

// Each partition has windows of its own length and zone, and the test knows where they end.
func TestNoRangeThatCutsAWindowIsListedInANewTable(t *testing.T) {
	t.Parallel()
	const midnight = 1_799_366_400
	random := rand.New(rand.NewPCG(3, 4))
	lengths := []int64{10, 420, table.HourSeconds, 6 * table.HourSeconds, table.DaySeconds, listing.WeekSeconds, 30 * table.DaySeconds}
	refused, passed := 0, 0
	for range 300 {
		c, unit := addWindows(t, New(0, 1, nil), 0, nil), []int64{1, 1, 1000, 1_000_000}[random.IntN(4)]
		var windows [][2]int64
		longest := int64(0)
		for partition := range 1 + random.IntN(3) {
			length, zone := lengths[random.IntN(len(lengths))], random.Int64N(3)*table.HourSeconds
			for _, n := range random.Perm(5)[:1+random.IntN(3)] {
				start := midnight + zone + int64(n)*length
				applyLines(t, c, fmt.Sprintf(`commit {#%d@0 runs {partition: "%d" window: %d file(%[1]d, a, 1, a, z)}}`, 2+len(windows), partition, start*unit))
				windows, longest = append(windows, [2]int64{start, start + length}), max(longest, length)
			}
		}
		if random.IntN(2) == 0 {
			declareLength(t, c, longest)
		}
		for _, around := range windows {
			for _, start := range []int64{around[0], around[0] + 1, around[1] - 1, around[1]} {
				doubt, err := judgeStart(c, start*unit)
				if doubt != "" {
					t.Fatalf("a new table only warns: %s", doubt)
				} else if err != nil {
					refused++
					continue
				}
				passed++
				for _, w := range windows {
					if w[0] < start && start < w[1] {
						t.Fatalf("a range from %d leaves out the window %v, among %v in units of 1/%d s", start, w, windows, unit)
					}
				}
			}
		}
	}
	if refused == 0 || passed == 0 {
		t.Errorf("%d ranges were refused, and %d passed", refused, passed)
	}
}

func TestEveryWindowsStartPassesOnceTheLengthIsDeclared(t *testing.T) {
	t.Parallel()
	for length, grid := range map[int64]windowGrid{
		table.HourSeconds: evenGrid(table.HourSeconds, 0), table.DaySeconds: evenGrid(table.DaySeconds, 5*table.HourSeconds), listing.WeekSeconds: evenGrid(listing.WeekSeconds, 0),
		31 * table.DaySeconds: monthlyGrid(1), 92 * table.DaySeconds: monthlyGrid(3), 366 * table.DaySeconds: monthlyGrid(12),
	} {
		c := addWindows(t, New(0, 1, nil), 0, []int64{grid(0), grid(1), grid(3), grid(10)})
		if _, err := judgeStart(c, grid(1)); err == nil || !strings.Contains(err.Error(), "--window-length") {
			t.Errorf("with no length, got %v", err)
		}
		declareLength(t, c, length)
		for n := range 14 {
			if _, err := judgeStart(c, grid(n)); err != nil {
				t.Errorf("window %d of %d s: %v", n, length, err)
			}
		}
	}
}

func TestTheCalendarAndCountersExcuseOnlyStartsThatCutNothing(t *testing.T) {
	t.Parallel()
	const midnight, hour, day = 1_799_366_400, table.HourSeconds, table.DaySeconds
	march, april := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC).Unix(), time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC).Unix()
	for name, test := range map[string]struct {
		length, from int64
		windows      []int64
		start        int64
		passes       bool
	}{
		"the first window":               {0, midnight, []int64{0, hour}, 0, true},
		"a table's only day":             {0, midnight, []int64{0}, 12 * hour, false},
		"a short day, and its next":      {day, midnight, []int64{5 * hour, 28 * hour}, 28 * hour, true},
		"midnight in the next zone":      {day, midnight, []int64{5 * hour}, 28 * hour, false},
		"a usual day, declared as long":  {25 * hour, midnight, []int64{5 * hour, 29 * hour}, 29 * hour, true},
		"hours after a longer window":    {6 * hour, midnight, []int64{0, 3 * hour}, 3 * hour, false},
		"a month whose clocks change":    {31 * day, 0, []int64{march - hour, april - 2*hour}, april - 2*hour, true},
		"a month's end in the next zone": {31 * day, 0, []int64{march - hour}, april - 2*hour, false},
		"counters":                       {0, 0, []int64{1, 2, 7}, 3, true},
		"a gap in small numbers":         {0, 0, []int64{0, 3600}, 1800, false},
		"windows that are only names":    {1, midnight, []int64{0}, 1, true},
	} {
		c := addWindows(t, New(0, 1, nil), test.from, test.windows)
		if test.length != 0 {
			declareLength(t, c, test.length)
		}
		if _, err := judgeStart(c, test.from+test.start); (err == nil) != test.passes {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The table is of level 4, so its listing only warns.
func TestAReplacementFromInsideAWindowIsRefusedInAnOldTableToo(t *testing.T) {
	const midnight = 1_799_366_400
	for level, want := range map[uint32]int{wire.Level4: 2, wire.Level5: 1} {
		c := withWindows(t, midnight, []int64{0})
		applyOne(c, &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: &wire.ClusterRecord{Level: level}}})
		applyLines(t, c, fmt.Sprintf(`commit {#3@0 runs {window: %d file(3, a, 1, a, z)} replace {table_id: 64 incarnation: 1 version: 1 cells {min_window: %[1]d}}}`, midnight+3*table.HourSeconds))
		if runs := int(c.Reader().Table("t").Info().GetRuns()); runs != want {
			t.Errorf("at level %d the table has %d runs, want %d", level, runs, want)
		}
	}
}

func TestOnlyNewTablesAndClustersStartWithTheSafeDefaults(t *testing.T) {
	for name, test := range map[string]struct {
		level   uint32
		cluster bool
		request string
		want    bool
	}{
		"a new table":                     {wire.Level5, false, `spec {name: "t" format: "f"}`, true},
		"one during an upgrade":           {wire.Level4, false, `spec {name: "t" format: "f"}`, false},
		"the restore of an old one":       {wire.Level5, false, `spec {name: "t" format: "f" restoring: "r"}`, false},
		"the import of an old one":        {wire.Level5, false, `spec {name: "t" format: "f"} import_name: "i"`, false},
		"the import of a new one":         {wire.Level5, false, `spec {name: "t" format: "f" safe_defaults: true} import_name: "i"`, true},
		"a restore after the change-over": {wire.Level5, true, `spec {name: "t" format: "f" restoring: "r"}`, true},
	} {
		c := NewAtLevel(test.level, 0, 1, &tampv1.Settings{SafeDefaults: test.cluster})
		applyLines(t, c, "create_table {"+test.request+"}")
		if got := c.Reader().Table("t").Spec().GetSafeDefaults(); got != test.want {
			t.Errorf("%s has the safe defaults: %t", name, got)
		}
	}
	for genesis, want := range map[*tampv1.Genesis]bool{
		{Level: wire.Level5}: true, {Level: wire.Level4}: false,
		{Level: wire.Level5, RestoredFrom: "latest"}: false, {Level: wire.Level5, ClonedFrom: &tampv1.Parent{}}: false,
	} {
		if got := FirstSettings(genesis).GetSafeDefaults(); got != want {
			t.Errorf("a cluster from %v has the safe defaults: %t", genesis, got)
		}
	}
}

// The windows are of up to six hours. One starts at midnight, and one at 03:00.
func TestOneWindowAloneIsRefusedIfItIsInsideAnother(t *testing.T) {
	t.Parallel()
	const midnight, hour = 1_799_366_400, table.HourSeconds
	c := addWindows(t, New(0, 1, nil), midnight, []int64{0, 3 * hour})
	declareLength(t, c, 6*hour)
	for offset, passes := range map[int64]bool{-1: true, 0: true, hour: false, 3 * hour: true, 9*hour - 1: false, 9 * hour: true} {
		filter := &tampv1.ListFilesRequest{MinWindow: new(midnight + offset), MaxWindow: new(midnight + offset)}
		if _, err := listing.Judge(c.Reader().Table("t").ImageFor(filter), filter); (err == nil) != passes {
			t.Errorf("the window %d s after midnight: got %v", offset, err)
		}
	}
}
