package parquet_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"
)

type sparseRow struct {
	K int64 `parquet:"k"`
	// Every file has Rare, and seldom a value in it. Only some have each of the others.
	Rare  *string `parquet:"rare,optional"`
	Own   *int64  `parquet:"own,optional"`
	Inner *struct {
		X *float64 `parquet:"x,optional"`
	} `parquet:"inner,optional"`
}

func TestSparseColumnsKeepEachValueInItsRow(t *testing.T) {
	t.Parallel()
	type narrowRow struct {
		K    int64   `parquet:"k"`
		Rare *string `parquet:"rare,optional"`
	}
	rapid.Check(t, func(t *rapid.T) {
		random, tb, model := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), newestWinsTable(""), map[int64]sparseRow{}
		for run := range 5 {
			var rows []sparseRow
			var narrow []narrowRow
			hasOwn := run == 1 || run == 3
			for k := random.Int64N(9); k < 2000; k += 1 + random.Int64N(map[bool]int64{true: 80, false: 7}[hasOwn]) {
				row := sparseRow{K: k}
				if random.IntN(30) == 0 {
					row.Rare = new(fmt.Sprint(k))
				}
				if hasOwn && random.IntN(4) > 0 {
					row.Own, row.Inner = new(random.Int64()), &struct {
						X *float64 `parquet:"x,optional"`
					}{[]*float64{nil, new(float64(k))}[random.IntN(2)]}
				}
				rows, narrow, model[k] = append(rows, row), append(narrow, narrowRow{k, row.Rare}), row
			}
			if hasOwn {
				tb.mustIngest(t, fileOf(t, rows...))
			} else {
				tb.mustIngest(t, fileWith(t, narrow, pq.MaxRowsPerRowGroup(300), pq.PageBufferSize(64)))
			}
		}
		tb.merge(t, 3)
		want := slices.SortedFunc(maps.Values(model), func(a, b sparseRow) int { return int(a.K - b.K) })
		if got := rowsOf[sparseRow](t, tb.merge(t, 3)...); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %d rows and want %d, or they differ", len(got), len(want))
		}
	})
}

func TestASparseColumnHasFewPages(t *testing.T) {
	t.Parallel()
	rows := make([]sparseRow, 200_000)
	for i := range rows {
		if rows[i].K = int64(i); i%100 == 0 {
			rows[i].Own = new(int64(i) * 0x9e3779b97f4a7c1)
		}
	}
	tb := newTable("k")
	tb.mustIngest(t, fileWith(t, rows))
	output := tb.merge(t, 1)[0]
	f, err := pq.OpenFile(bytes.NewReader(output), int64(len(output)))
	if err != nil || len(f.OffsetIndexes()[2].PageLocations) != 1 {
		t.Errorf("2,000 values are in the pages %v: %v", f.OffsetIndexes()[2].PageLocations, err)
	}
}
