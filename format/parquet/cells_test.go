package parquet_test

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type reading struct {
	Tenant  *string `parquet:"tenant,optional,dict"`
	Time    int64   `parquet:"time,timestamp(millisecond)"`
	Host    string  `parquet:"host"`
	Version int32   `parquet:"version"`
	Serial  int64   `parquet:"serial"`
	Points  []point `parquet:"points,list"`
}

const ties = `"partition_by":"tenant","window_by":"time","window_seconds":2`

func tiedTable(newestWins bool) *table {
	tb := newTable("host")
	tb.spec.FormatOptions = `{"sort_by":["host"],` + ties + `}`
	if newestWins {
		tb.spec.MergeRule, tb.spec.FormatOptions = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, `{"sort_by":["host"],"newest_wins":true,"version":"version",`+ties+`}`
	}
	return tb
}

func (r reading) cell() parquet.Cell {
	const before = 1_000_000
	return parquet.Cell{Partition: *r.Tenant, Window: (r.Time+before)/2000*2 - before/1000}
}

func randomReadings(random *rand.Rand, count int) []reading {
	rows := make([]reading, count)
	for i := range rows {
		rows[i] = reading{
			new([]string{"", "a", "é"}[random.IntN(3)]), random.Int64N(8001) - 4000, strings.Repeat("h", random.IntN(20)), random.Int32N(3), int64(i), make([]point, random.IntN(3)),
		}
		for j := range rows[i].Points {
			rows[i].Points[j] = point{new(random.Int32()), []string{"x", "y"}[:random.IntN(3)]}
		}
	}
	return rows
}

func checkSplit(t fataler, rows []reading, newestWins bool) {
	tb, want := tiedTable(newestWins), map[parquet.Cell][]reading{}
	tb.mustPut(t, fileWith(t, rows, pq.MaxRowsPerRowGroup(7000)))
	for _, row := range rows {
		own := want[row.cell()]
		if i := slices.IndexFunc(own, func(r reading) bool { return newestWins && r.Host == row.Host }); i < 0 {
			want[row.cell()] = append(own, row)
		} else if row.Version >= own[i].Version {
			own[i] = row
		}
	}
	if len(tb.runs) != len(want) {
		t.Fatalf("%d runs for %d cells", len(tb.runs), len(want))
	}
	for _, run := range tb.runs {
		own := want[parquet.Cell{Partition: run.Partition, Window: run.Window}]
		slices.SortStableFunc(own, func(a, b reading) int { return cmp.Compare(a.Host, b.Host) })
		if got := rowsOf[reading](t, tb.store.Object(run.Files[0].Path)); !reflect.DeepEqual(got, own) {
			t.Fatalf("%v has %d rows and should have %d, or they differ", run, len(got), len(own))
		}
		if _, err := tb.tryMerge([]*tampv1.Run{run, run}); err != nil {
			t.Fatalf("%v", err)
		}
	}
}

func TestATiedTablesRowsAreSortedIntoTheirCells(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		checkSplit(t, randomReadings(random, 1+random.IntN(60)), rapid.Bool().Draw(t, "newestWins"))
	})
}

func TestAFileOfSeveralSlicesIsSortedAsAWhole(t *testing.T) {
	defer parquet.ShrinkWindows()()
	for _, newestWins := range []bool{false, true} {
		checkSplit(t, randomReadings(rand.New(rand.NewPCG(1, 1)), 35_000), newestWins)
	}
}

func TestRowsThatHaveNoCellAreRefused(t *testing.T) {
	t.Parallel()
	type untimed struct {
		Tenant string `parquet:"tenant"`
		Time   int64  `parquet:"time"`
		Host   string `parquet:"host"`
	}
	for want, data := range map[string][]byte{
		`"tenant" has a null`:    fileOf(t, reading{Tenant: new("a")}, reading{}),
		"at most 256 bytes":      fileOf(t, reading{Tenant: new(strings.Repeat("a", 257))}),
		"cast it to a timestamp": fileOf(t, untimed{}),
		`lacks column "tenant"`:  fileOf(t, event{Host: new("a")}),
		"and the limit is 4096":  fileOf(t, reading{Tenant: new("a"), Host: strings.Repeat("h", 5000)}),
	} {
		if err := tiedTable(false).put(data); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q in it", err, want)
		}
	}
}

func TestAFileWithRowsOfAnotherCellIsNeitherTakenNorMerged(t *testing.T) {
	t.Parallel()
	first := reading{Tenant: new("a"), Time: 2000}
	for name, rows := range map[string][]reading{
		"partition": {first, {Tenant: new("c"), Time: 2000}}, "window": {first, {Tenant: new("a"), Time: 4000}}, "all": {{Tenant: new("a"), Time: 1999}},
	} {
		tb, data := tiedTable(false), fileOf(t, rows...)
		if err := parquet.CheckCell(t.Context(), tb.spec, bytes.NewReader(data), int64(len(data)), first.cell()); err == nil || !strings.Contains(err.Error(), "has rows of") {
			t.Errorf("%s: the check gave %v", name, err)
		}
		tb.mustPut(t, fileOf(t, first))
		tb.mustIngest(t, data)
		_, err := tb.tryMerge(tb.runs)
		if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != tb.runs[1].Files[0].Path || !errors.Is(err, worker.ErrUnfit) {
			t.Errorf("%s: the merge gave %v", name, err)
		}
	}
}
