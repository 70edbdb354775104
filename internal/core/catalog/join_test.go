package catalog

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func joiningOf(lengths ...int64) *tampv1.Joining {
	joining := &tampv1.Joining{KeysDecideWindows: true}
	for _, seconds := range lengths {
		joining.Steps = append(joining.Steps, &tampv1.JoinStep{Seconds: seconds})
	}
	return joining
}

func alterCommand(t *Table, req *tampv1.AlterTableRequest) *wire.Command {
	req.Table, req.Id, req.Revision = t.state.Spec.GetName(), uint64(t.state.TableID), t.state.Revision
	return &wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}}
}

// joinCommand goes by a clock that passes a window every few seconds of the shard's. It may return nil.
func (s *scrambler) joinCommand(t *Table) *wire.Command {
	now := s.c.Reader().TimeMs() / 6000
	switch n := s.IntN(100); {
	case t.state.Joining == nil && t.state.Size.Runs == 0:
		return alterCommand(t, &tampv1.AlterTableRequest{Joining: joiningOf(2, 8)})
	case n < 1:
		return alterCommand(t, &tampv1.AlterTableRequest{Retention: &tampv1.Retention{Seconds: 1, Cutoff: s.Int64N(4)}})
	case n < 10 && t.state.Retention != nil:
		return alterCommand(t, &tampv1.AlterTableRequest{Retention: &tampv1.Retention{}})
	case n < 30:
		return t.Image().NextJoin(now)
	}
	return nil
}

func joiningScrambler(seed uint64, c *Catalog) *scrambler {
	return &scrambler{Rand: rand.New(rand.NewPCG(seed, 2)), c: c, moreWindows: int64(2 + seed%4*4), blobBytes: 1 << (5 + seed%6), joins: true}
}

func TestAColdFollowerJoinsAlikeAndNeverWaits(t *testing.T) {
	t.Parallel()
	stacked := 0
	for seed := range uint64(20) {
		s, r := joiningScrambler(seed, New(0, 1, nil)), onDisk(t, New(0, 1, nil))
		for i := range 500 {
			data := s.next()
			r.replay(data)
			for range s.IntN(4) {
				r.sweep()
			}
			if _, stalls := r.state.pager.Counts(); stalls > 0 || r.Storage().Digest() != s.c.Storage().Digest() {
				entry, _ := wire.DecodeEntry(data)
				t.Fatalf("seed %d, entry %d: there were %d stalls, or the digests differ: %.2000v", seed, i, stalls, entry)
			}
			if s.IntN(30) > 0 {
				continue
			}
			r.restart()
			r.must(r.Reader().Check())
			for tbl := range s.c.Reader().TablesAfter(0) {
				for run := range tbl.Runs {
					stacked += int(table.FlagBits(run.Facts().Stacked))
				}
			}
		}
	}
	if stacked == 0 {
		t.Error("no run was stacked")
	}
}

// A mirror keeps a listing current, as the API says to.
type mirror struct {
	filter *tampv1.ListFilesRequest
	cursor table.Cursor
	runs   []*tampv1.Run
}

func (m *mirror) update(c *Catalog, t *Table) { m.apply(c.Reader().FollowFor(t, m.cursor, m.filter)) }

func (m *mirror) apply(u table.Update) {
	if m.cursor = u.Cursor; !u.ChangesOnly {
		m.runs = nil
	}
	var added []*tampv1.Run
	listing.Changes(u, m.filter, func(s *tampv1.Span) bool {
		m.runs = slices.DeleteFunc(m.runs, func(run *tampv1.Run) bool {
			return run.Partition == s.Partition && run.Window == s.Window && s.First <= run.Position && run.Position <= s.Last
		})
		return true
	}, func(run *tampv1.Run) bool {
		added = append(added, run)
		return true
	})
	m.runs = slices.SortedFunc(slices.Values(append(added, m.runs...)), func(a, b *tampv1.Run) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Window, b.Window), cmp.Compare(a.Position, b.Position))
	})
}

// check compares it with the runs of a whole listing whose cells overlap its range.
func (m *mirror) check(t *testing.T, c *Catalog, table *Table) {
	t.Helper()
	m.update(c, table)
	var want []*tampv1.Run
	listing.Runs(table.Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		if run.LastWindow() >= m.filter.GetMinWindow() && run.Window <= m.filter.GetMaxWindow() {
			want = append(want, run)
		}
		return true
	})
	if !slices.EqualFunc(m.runs, want, func(a, b *tampv1.Run) bool { return proto.Equal(a, b) }) {
		t.Fatalf("a follower of %v has %d runs, which are not the %d that overlap it", m.filter, len(m.runs), len(want))
	}
}

func TestFollowersAndTheCollectorFindRunsThatWereJoined(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := joiningScrambler(seed, New(0, 1, nil))
		s.blobBytes = 0
		first := s.Int64N(4)
		m := &mirror{filter: &tampv1.ListFilesRequest{MinWindow: &first, MaxWindow: new(first + s.Int64N(6))}}
		for i := range 500 {
			s.next()
			tbl := s.c.Reader().Table([]string{"newest", "appended"}[seed%2])
			if tbl == nil || s.IntN(5) > 0 {
				continue
			}
			m.check(t, s.c, tbl)
			g, live := collect.OpenGarbage([]*table.GarbageFacts{s.c.reader.garbageOf(tbl)})[0], map[Origin]int{}
			for run := range tbl.Runs {
				for f := range run.EachFile() {
					live[f.Origin]++
				}
			}
			for record := range tbl.state.Garbage.All {
				if got := len(g.Removal(0, record).Outputs); record.By.Exists() && got != live[record.By.From] {
					t.Fatalf("seed %d, entry %d: a removal waits for %d outputs, and %d are live", seed, i, got, live[record.By.From])
				}
			}
		}
	}
}

func TestAJoinHasAWayBackToTheStartOfItsEpoch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newBackedUp()
		s := joiningScrambler(seed, c.Catalog)
		for range 30 + s.IntN(100) {
			s.next()
		}
		c.do(c.coldStart(1))
		want := describeTables(c.Catalog)
		for range 200 {
			s.next()
		}
		past := reloaded(t, s.c)
		if err := past.Offline().BackToEpoch(1); err != nil || describeTables(past) != want {
			t.Fatalf("seed %d: the tag has\n%s\nand its epoch began with\n%s\n%v", seed, describeTables(past), want, err)
		}
		wantRestorable(t, s.c, past)
	}
}

const someWeek = 2975 * 7 * table.DaySeconds

// withCells returns a catalog whose table t has so many runs, and joins to some lengths.
func withCells(t testing.TB, runs int, cell func(int) Cell, lengths ...int64) (*Catalog, *Table) {
	c := withImported(runs, func(i int) *tampv1.Run {
		return &tampv1.Run{Partition: cell(i).Partition, Window: cell(i).Window, Files: []*tampv1.File{{Path: fmt.Sprint("old/", i), Bytes: 1, Rows: 1}}}
	})
	if o := applyOne(c, alterCommand(c.Reader().Table("t"), &tampv1.AlterTableRequest{Joining: joiningOf(lengths...), MergingPaused: new(false)})); o.GetRefusal() != nil {
		t.Fatal(o)
	}
	return c, c.Reader().Table("t")
}

func TestAPassThroughManyPartitionsTakesSmallStepsAndIsRightAfterEach(t *testing.T) {
	t.Parallel()
	const partitions, hours = 200, 48
	c, tbl := withCells(t, partitions*hours, func(i int) Cell {
		return Cell{Partition: fmt.Sprint("p", i%partitions), Window: someWeek + int64(i/partitions)*table.HourSeconds}
	}, table.DaySeconds)
	m := &mirror{filter: &tampv1.ListFilesRequest{MinWindow: new(int64(someWeek + 5*table.HourSeconds)), MaxWindow: new(int64(someWeek + 30*table.HourSeconds))}}
	steps := 0
	for ; ; steps++ {
		m.check(t, c, tbl)
		next := tbl.Image().NextJoin(someWeek + table.DaySeconds)
		if next == nil {
			break
		}
		applyOne(c, next)
		if before := c.Storage().Digest(); applyOne(c, next).GetRefusal() != nil || reloaded(t, c).Storage().Digest() != before {
			t.Fatal("a step that was sent again changed something")
		}
	}
	if cells := tbl.scanCells(&tampv1.Cells{}, 1e6, 1e6).versions; steps < 10 || steps > 30 || len(cells) != partitions*25 {
		t.Errorf("%d steps left %d cells", steps, len(cells))
	}
}

func TestACellThatWouldHaveTooManyRunsWaitsAndHoldsUpNoShorterStep(t *testing.T) {
	t.Parallel()
	c, tbl := withCells(t, table.MaxJoinedRuns+1, func(i int) Cell { return Cell{Window: someWeek + int64(i)} }, table.HourSeconds, table.DaySeconds)
	joinAll := func() string {
		for next := tbl.Image().NextJoin(someWeek + table.DaySeconds); next != nil; next = tbl.Image().NextJoin(someWeek + table.DaySeconds) {
			applyOne(c, next)
		}
		return fmt.Sprint(len(tbl.scanCells(&tampv1.Cells{}, 1e6, 1e6).versions), tbl.state.Joining.Joined[1].Crowded)
	}
	if got := joinAll(); got != "5 true" {
		t.Fatalf("the cells, and whether the day is crowded: %s", got)
	}
	applyOne(c, alterCommand(tbl, &tampv1.AlterTableRequest{Remove: &tampv1.FileRemoval{Path: "old/0", Force: true}}))
	if got := joinAll(); got != "1 false" {
		t.Fatalf("with one run less: %s", got)
	}
}

func TestAListingThatCutsAJoinedCellIsOnlyForAReaderThatFiltersRows(t *testing.T) {
	t.Parallel()
	c, tbl := withCells(t, 48, func(i int) Cell { return Cell{Window: someWeek + int64(i)*table.HourSeconds} }, table.DaySeconds)
	applyOne(c, tbl.Image().NextJoin(someWeek+table.DaySeconds))
	hours := func(first, last float64, filters bool) *tampv1.ListFilesRequest {
		return &tampv1.ListFilesRequest{MinWindow: new(someWeek + int64(first*table.HourSeconds)), MaxWindow: new(someWeek + int64(last*table.HourSeconds)), FiltersRows: filters}
	}
	const cut, inside = "are joined in one cell", "is inside the window"
	cases := []struct {
		filter       *tampv1.ListFilesRequest
		untied, tied string
	}{
		{&tampv1.ListFilesRequest{}, "", ""},
		{hours(0, 24, false), "", ""},
		{hours(24, 30, false), "", ""},
		{hours(-5, -3, false), "", ""},
		{hours(0, 23, false), cut, ""},
		{hours(0, 0, false), cut, cut},
		{hours(5, 30, false), cut, cut},
		{hours(5, 5, true), cut, ""},
		{hours(5.5, 30, true), cut, inside},
		{hours(23.5, 30, true), cut, inside},
		{&tampv1.ListFilesRequest{Sequences: true}, "upgrade", "upgrade"},
		{&tampv1.ListFilesRequest{Sequences: true, CopiesJoining: true}, "", ""},
	}
	for _, tied := range []int64{0, table.HourSeconds} {
		for _, each := range cases {
			state := tbl.state
			state.SetSpec(withOldDefaults(tbl).Spec())
			state.CachedSpec.WindowSeconds = tied
			image, want := state.ImageWith(tbl.state.RunList.Frozen()), each.untied
			if tied != 0 {
				want = each.tied
			}
			if _, err := listing.Judge(image, each.filter); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("with tied windows of %d s, %v gets %v, and should get %q", tied, each.filter, err, want)
			}
		}
	}
}

func TestJoinedDaysAreNotTakenForTheLengthOfLaterWindows(t *testing.T) {
	t.Parallel()
	c, tbl := withCells(t, 25, func(i int) Cell { return Cell{Window: someWeek + int64(i)*table.HourSeconds} }, table.DaySeconds)
	applyOne(c, tbl.Image().NextJoin(someWeek+table.DaySeconds))
	if _, err := listing.Judge(withOldDefaults(tbl), &tampv1.ListFilesRequest{MinWindow: new(int64(someWeek + 25*table.HourSeconds))}); err != nil {
		t.Error(err)
	}
}

func TestASalvagedIngestAndAClonesWriteGoToTheJoinedCell(t *testing.T) {
	t.Parallel()
	write := func(c *Catalog) {
		lease := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
		file := &tampv1.File{Path: rules.Prefix(lease.Root, TableID(lease.TableId), lease.Lease.Token) + "0", Bytes: 1, Rows: 1}
		commit := &tampv1.CommitRequest{Token: lease.Lease.Token, Runs: []*tampv1.Run{{Window: someWeek + table.HourSeconds, Files: []*tampv1.File{file}}}}
		c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: rules.ResultOf(commit)}}}})
	}
	wantRuns := func(c *Catalog, n int) {
		t.Helper()
		if got := len(c.Reader().Table("t").Around(Span{Cell: Cell{Window: someWeek}, Last: 99}, 0, nil)); got != n {
			t.Fatalf("the joined cell has %d runs, not %d", got, n)
		}
	}
	loser := newBackedUp()
	loser.do(loser.coldStart(1))
	head := loser.fork(t)
	write(loser.Catalog)
	head.do(head.coldStart(2))
	head.do(alterCommand(head.Reader().Table("t"), &tampv1.AlterTableRequest{Joining: joiningOf(table.DaySeconds)}))
	head.do(head.Reader().Table("t").Image().NextJoin(someWeek + table.DaySeconds))
	head.applier.inheritLost(loser.Catalog)
	list := salvage.get(head.state.parts).Lists[0]
	step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_BEGIN, List: list.Number, Id: list.Ingests[0].Id, Terms: head.applier.termsOf(list)}
	cmd := &wire.Command{Op: &wire.Command_Salvage{Salvage: step}}
	step.Token = head.do(cmd).GetLease().GetToken()
	step.Kind = wire.SalvageStep_KIND_COMMIT
	head.do(cmd)
	wantRuns(head.Catalog, 1)

	cloned, err := head.Offline().Clone(&tampv1.Genesis{Incarnation: 7, Shards: 1, Settings: &tampv1.Settings{Root: "clone"}, ClonedFrom: &tampv1.Parent{Root: "tamp"}})
	if err != nil {
		t.Fatal(err)
	}
	cloned = reloaded(t, cloned)
	write(cloned)
	wantRuns(cloned, 2)
}

// BenchmarkJoin joins one day, in tables of so many partitions that have ten days each.
func BenchmarkJoin(b *testing.B) {
	for _, partitions := range []int{1000, 10_000} {
		b.Run(fmt.Sprint(partitions), func(b *testing.B) {
			var all, longest time.Duration
			for b.Loop() {
				c, tbl := withCells(b, partitions*240, func(i int) Cell {
					return Cell{Partition: fmt.Sprint("p", i/240), Window: someWeek + int64(i%240)*table.HourSeconds}
				}, table.DaySeconds)
				tbl.state.RunList.FlushAll()
				runtime.GC()
				for next := tbl.Image().NextJoin(someWeek + table.DaySeconds); next != nil; next = tbl.Image().NextJoin(someWeek + table.DaySeconds) {
					start := time.Now()
					applyOne(c, next)
					all, longest = all+time.Since(start), max(longest, time.Since(start))
				}
			}
			b.ReportMetric(float64(all)/float64(b.N*partitions*24), "ns/run")
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
