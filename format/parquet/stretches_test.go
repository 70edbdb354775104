package parquet_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type sampled struct {
	Tenant string  `parquet:"tenant,dict"`
	Series string  `parquet:"series,dict"`
	Time   int64   `parquet:"time"`
	Value  float64 `parquet:"value"`
}

// stretchyTable has keys that repeat, and rise, for stretches of every length.
type stretchyTable struct {
	*table
	random  *rand.Rand
	compare func(a, b sampled) int
}

func newStretchyTable(seed uint64) stretchyTable {
	tb := stretchyTable{newTable("series", "time"), rand.New(rand.NewPCG(seed, 1)), func(a, b sampled) int {
		return cmp.Or(strings.Compare(a.Series, b.Series), cmp.Compare(a.Time, b.Time))
	}}
	if seed%2 == 0 {
		tb.table, tb.compare = newTable("time", "series"), func(a, b sampled) int {
			return cmp.Or(cmp.Compare(a.Time, b.Time), strings.Compare(a.Series, b.Series))
		}
	}
	if seed%4 >= 2 {
		tb.spec.MergeRule = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
		tb.spec.FormatOptions = strings.Replace(tb.spec.FormatOptions, "{", `{"newest_wins":true,`, 1)
	}
	return tb
}

// rows returns a grid of series and times, and a few rows elsewhere.
func (tb stretchyTable) rows() (rows []sampled) {
	add := func(series, time int) {
		value := float64(tb.random.IntN(1 + series%3*500))
		rows = append(rows, sampled{fmt.Sprint(series / 70), fmt.Sprintf("series-%04d", series), int64(time), value})
	}
	series := 1 + tb.random.IntN(1<<tb.random.IntN(10))
	times, first := 1+tb.random.IntN(4000/series), tb.random.IntN(4)*tb.random.IntN(100)
	for i := range series * times {
		add(i%series, first+i/series)
	}
	for range tb.random.IntN(20) {
		add(tb.random.IntN(100), tb.random.IntN(100))
	}
	slices.SortStableFunc(rows, tb.compare)
	return tb.survivors(rows)
}

func (tb stretchyTable) survivors(sorted []sampled) []sampled {
	if tb.spec.MergeRule == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return sorted
	}
	slices.Reverse(sorted)
	sorted = slices.CompactFunc(sorted, func(a, b sampled) bool { return tb.compare(a, b) == 0 })
	slices.Reverse(sorted)
	return sorted
}

func TestLongStretchesMergeAsASortWould(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		tb := newStretchyTable(seed)
		var want []sampled
		for range 2 + tb.random.IntN(4) {
			rows := tb.rows()
			want = append(want, rows...)
			tb.mustIngest(t, fileWith(t, rows, pq.Compression(&pq.Zstd)))
		}
		slices.SortStableFunc(want, tb.compare)
		merged := tb.merge(t, len(tb.runs))
		if !slices.Equal(rowsOf[sampled](t, merged...), tb.survivors(want)) {
			t.Fatalf("seed %d: the merge has other rows", seed)
		}
	}
}

func TestARowOutOfOrderIsFoundInAnyStretch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		tb := newStretchyTable(seed)
		rows := tb.rows()
		at := tb.random.IntN(len(rows))
		other := min(at+1+tb.random.IntN(1<<tb.random.IntN(8)), len(rows)-1)
		if tb.compare(rows[at], rows[other]) == 0 {
			continue
		}
		if rows[at] = rows[other]; other == at+1 && tb.spec.MergeRule == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY || slices.IsSortedFunc(rows, tb.compare) && other > at+1 {
			continue
		}
		if err := tb.ingest(fileWith(t, rows)); err == nil || !strings.Contains(err.Error(), fmt.Sprint("row ", at+2)) {
			t.Fatalf("seed %d: row %d is out of order, and Describe gave %v", seed, at+2, err)
		}
	}
}
