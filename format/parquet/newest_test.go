package parquet_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func newestWinsTable(more string) *table {
	tb := newTable()
	tb.spec.MergeRule, tb.spec.FormatOptions = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, `{"sort_by":["k"],"newest_wins":true`+more+`}`
	return tb
}

type correction struct {
	K       int64    `parquet:"k" json:"k"`
	Notes   []string `parquet:"notes,list" json:"notes"`
	Version *int32   `parquet:"version,optional" json:"version,omitempty"`
}

func TestANewestWinsTableMatchesAMapWhateverIsMerged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random, versioned := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.Bool().Draw(t, "versioned")
		tb, model := newestWinsTable(map[bool]string{true: `,"version":"version"`}[versioned]), map[int64]correction{}
		rank := func(c correction) int32 { return *cmp.Or(c.Version, new(int32(-9))) }
		for step := range rapid.IntRange(1, 8).Draw(t, "ingests") {
			var rows []correction
			for k := random.Int64N(5); k < 60; k += 1 + random.Int64N(4) {
				row := correction{K: k, Notes: slices.Repeat([]string{fmt.Sprint(step)}, random.IntN(3))}
				if random.IntN(4) > 0 {
					row.Version = new(random.Int32N(3) - 1)
				}
				if old, known := model[k]; !known || !versioned || rank(row) >= rank(old) {
					model[k] = row
				}
				rows = append(rows, row)
			}
			tb.mustIngest(t, fileOf(t, rows...))
			if rapid.Bool().Draw(t, "merge") {
				// Any neighbouring runs may be merged.
				from := rapid.IntRange(0, len(tb.runs)-1).Draw(t, "from")
				older := slices.Clone(tb.runs[:from])
				tb.runs, tb.spec.Policy.TargetFileBytes = tb.runs[from:], rapid.SampledFrom([]uint64{1, 2000, 1 << 20}).Draw(t, "target")
				tb.merge(t, rapid.IntRange(1, len(tb.runs)).Draw(t, "runs"))
				checkBoundaries(t, tb.runs[0].Files, nil)
				tb.runs = append(older, tb.runs...)
			}
			var want bytes.Buffer
			for _, k := range slices.Sorted(maps.Keys(model)) {
				_ = json.NewEncoder(&want).Encode(model[k])
			}
			if got := tb.scan(t, format.KeyRange{}); got != want.String() {
				t.Fatalf("got\n%swant\n%s", got, &want)
			}
		}
	})
}

func TestANewestWinsTableRefusesWithTheCause(t *testing.T) {
	appendOnly := newestWinsTable("")
	appendOnly.spec.MergeRule = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	for want, err := range map[string]error{
		"row 3 has the same key as row 2": newestWinsTable("").ingest(fileOf(t, base{1, 0}, base{2, 0}, base{2, 1})),
		`lacks version column "x"`:        newestWinsTable(`,"version":"x"`).ingest(fileOf(t, base{})),
		"must be an integer":              newestWinsTable(`,"version":"note"`).ingest(fileOf(t, withNote[string]{})),
		"is append only":                  appendOnly.ingest(fileOf(t, base{})),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q in it", err, want)
		}
	}
}

type withVersion[T any] struct {
	K       int64 `parquet:"k"`
	Version T     `parquet:"version"`
}

func TestAnUnsignedVersionKeepsItsOrderAsItWidens(t *testing.T) {
	t.Parallel()
	tb := newestWinsTable(`,"version":"version"`)
	tb.mustIngest(t, fileOf(t, withVersion[uint32]{1, 1 << 31}), fileOf(t, withVersion[uint64]{1, 1 << 32}), fileOf(t, withVersion[uint32]{1, 1<<32 - 1}))
	before := tb.scan(t, format.KeyRange{})
	tb.merge(t, len(tb.runs))
	if want, after := `{"k":1,"version":4294967296}`+"\n", tb.scan(t, format.KeyRange{}); before != want || after != want {
		t.Errorf("got %s before the merge, and %s after it", before, after)
	}
}
