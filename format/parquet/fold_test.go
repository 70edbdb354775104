package parquet_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type gauge struct {
	Host  string   `parquet:"host"`
	Time  int64    `parquet:"time,timestamp(millisecond)"`
	Tags  []string `parquet:"tags,list"`
	Bytes *int32   `parquet:"bytes,optional"`
	Load  float64  `parquet:"load"`
	N     *int64   `parquet:"n,optional"`
	Least *uint32  `parquet:"least,optional"`
	Most  *string  `parquet:"most,optional"`
	Last  []int64  `parquet:"last,list"`
}

const gaugeStepMs = 60_000

func gaugeTable(newestWins bool) *table {
	tb := newTable()
	tb.spec.FormatOptions = fmt.Sprintf(`{"sort_by":["host","time"],"newest_wins":%t,"window_by":"time","window_seconds":3600}`, newestWins)
	if newestWins {
		tb.spec.MergeRule = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
	}
	rule := &tampv1.Downsampling{StepSeconds: gaugeStepMs / 1000}
	for name, aggregate := range map[string]tampv1.Aggregate{
		"bytes": tampv1.Aggregate_AGGREGATE_SUM, "load": tampv1.Aggregate_AGGREGATE_SUM, "n": tampv1.Aggregate_AGGREGATE_COUNT,
		"least": tampv1.Aggregate_AGGREGATE_MIN, "most": tampv1.Aggregate_AGGREGATE_MAX, "last": tampv1.Aggregate_AGGREGATE_LAST,
	} {
		rule.Columns = append(rule.Columns, &tampv1.FoldedColumn{Column: name, Aggregate: aggregate})
	}
	tb.rewrite = &tampv1.Rewrite{Fold: rule}
	return tb
}

func byGaugeKey(a, b gauge) int {
	return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Time, b.Time))
}

func randomGauges(random *rand.Rand, count, hosts int) (rows []gauge) {
	for range count {
		g := gauge{Host: fmt.Sprint(random.IntN(hosts)), Time: random.Int64N(30)*20_000 + 19_999*random.Int64N(2), Tags: []string{"a"}, Load: float64(random.IntN(99))}
		g.Last = slices.Repeat([]int64{random.Int64()}, random.IntN(3))
		if random.IntN(10) == 0 {
			g.Tags = slices.Repeat(g.Tags, random.IntN(3))
		}
		if random.IntN(3) > 0 {
			g.Bytes, g.Least, g.Most = new(int32(random.Uint32())>>random.IntN(32)), new(random.Uint32()), new(fmt.Sprint(random.IntN(99)))
		}
		rows = append(rows, g)
	}
	slices.SortStableFunc(rows, byGaugeKey)
	return rows
}

func combined[T any](a, b *T, combine func(T, T) T) *T {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return new(combine(*a, *b))
}

func foldGauges(rows []gauge) (folded []gauge) {
	var magnitudes int64
	for _, g := range rows {
		g.N = cmp.Or(g.N, new(int64(1)))
		size, last := int64(math.Abs(float64(*cmp.Or(g.Bytes, new(int32))))), len(folded)-1
		if magnitudes += size; last < 0 || magnitudes > math.MaxInt32 ||
			folded[last].Host != g.Host || folded[last].Time/gaugeStepMs != g.Time/gaugeStepMs || !slices.Equal(folded[last].Tags, g.Tags) {
			folded, magnitudes = append(folded, g), size
			continue
		}
		earlier := folded[last]
		g.Load, g.N = g.Load+earlier.Load, new(*g.N+*earlier.N)
		g.Bytes = combined(g.Bytes, earlier.Bytes, func(a, b int32) int32 { return a + b })
		g.Least = combined(g.Least, earlier.Least, func(a, b uint32) uint32 { return min(a, b) })
		g.Most = combined(g.Most, earlier.Most, func(a, b string) string { return max(a, b) })
		folded[last] = g
	}
	return folded
}

func TestAFoldIsThatOfAModelAndTakesLateRowsIn(t *testing.T) {
	defer parquet.ShrinkWindows()()
	rapid.Check(t, func(t *rapid.T) {
		random, newestWins := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.Bool().Draw(t, "newest wins")
		lastOfEachKey := func(rows []gauge) []gauge {
			if slices.SortStableFunc(rows, byGaugeKey); newestWins {
				slices.Reverse(rows)
				rows = slices.CompactFunc(rows, func(a, b gauge) bool { return byGaugeKey(a, b) == 0 })
				slices.Reverse(rows)
			}
			return rows
		}
		tb := gaugeTable(newestWins)
		tb.spec.Policy.TargetFileBytes = rapid.SampledFrom([]uint64{3000, 1 << 20}).Draw(t, "target")
		var model []gauge
		for range 2 {
			for range 1 + random.IntN(3) {
				rows := lastOfEachKey(randomGauges(random, 1+random.IntN(150), 3))
				tb.mustIngest(t, fileOf(t, rows...))
				model = append(model, rows...)
			}
			model = foldGauges(lastOfEachKey(model))
			if got := rowsOf[gauge](t, tb.merge(t, len(tb.runs))...); linesOf(got) != linesOf(model) {
				t.Fatalf("got\n%s\nwant\n%s", linesOf(got), linesOf(model))
			}
			checkBoundaries(t, tb.runs[0].Files, nil)
		}
	})
}

func TestDoublesWhoseSumWouldBeInfiniteStayApart(t *testing.T) {
	var rows []gauge
	for i, load := range []float64{1e308, 1e308, -1e308, -1e308, 1} {
		rows = append(rows, gauge{Time: int64(i), Load: load})
	}
	tb := gaugeTable(false)
	tb.mustIngest(t, fileOf(t, rows...))
	var loads []float64
	for _, g := range rowsOf[gauge](t, tb.merge(t, 1)...) {
		loads = append(loads, g.Load)
	}
	if !slices.Equal(loads, []float64{1e308, 1e308, -1e308, -1e308}) {
		t.Errorf("the sums are %v", loads)
	}
}

func TestAFoldTakesNestedColumnsThatNeedSeveralFiles(t *testing.T) {
	defer parquet.ShrinkWeights()()
	const count = 4000
	var rows []gauge
	for i := range count {
		rows = append(rows, gauge{Host: fmt.Sprintf("%02d", i/100), Time: int64(i), Tags: []string{strings.Repeat("x", 1000)}, Load: 2, Last: []int64{}})
	}
	tb := gaugeTable(false)
	tb.mustIngest(t, fileOf(t, rows...))
	folded := rowsOf[gauge](t, tb.merge(t, 1)...)
	if got, want := foldGauges(folded), foldGauges(rows); len(folded) > 50 || linesOf(got) != linesOf(want) {
		t.Errorf("%d rows are left, whose steps are not those of the inputs", len(folded))
	}
}

func BenchmarkFold(b *testing.B) {
	tb, random := gaugeTable(false), rand.New(rand.NewPCG(1, 1))
	const runs, rowsEach = 4, 250_000
	for range runs {
		tb.mustIngest(b, fileOf(b, randomGauges(random, rowsEach, 3000)...))
	}
	for name, rewrite := range map[string]*tampv1.Rewrite{"merge": nil, "fold": tb.rewrite} {
		b.Run(name, func(b *testing.B) {
			for tb.rewrite = rewrite; b.Loop(); {
				if _, err := tb.tryMerge(tb.runs); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(runs*rowsEach*float64(b.N)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
