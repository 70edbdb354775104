package parquet_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	footer "github.com/parquet-go/parquet-go/format"
	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// deleteRows has the next merge delete from the runs so far. The predicate, and both keys, may be empty.
func (tb *table) deleteRows(t fataler, where, least, most string) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatalf("%v", err)
		}
	}
	filter := &tampv1.RowFilter{Through: uint64(len(tb.runs))}
	if least != "" {
		keys, err := parquet.KeyRange(tb.spec, least, most)
		must(err)
		filter.Keys = []*tampv1.KeyRange{{MinKey: keys.Min, MaxKey: keys.Max}}
	}
	if where != "" {
		parsed, err := predicate.Parse(where)
		must(err)
		schema, err := columns.Load(tb.spec)
		must(err)
		filter.Condition, err = schema.Bind(parsed)
		must(err)
	}
	tb.rewrite = &tampv1.Rewrite{Deletes: append(tb.rewrite.GetDeletes(), filter)}
}

func (tb *table) rewriteAll(t fataler) {
	t.Helper()
	for i, run := range tb.runs {
		run.Position = uint64(i + 1)
	}
	tb.merge(t, len(tb.runs))
	checkBoundaries(t, tb.runs[0].Files, nil)
	tb.rewrite = nil
}

func linesOf[T any](rows []T) string {
	var lines bytes.Buffer
	for _, row := range rows {
		_ = json.NewEncoder(&lines).Encode(row)
	}
	return lines.String()
}

func TestKnownBugADeletionWaitsForAFileThatCannotBeMerged(t *testing.T) {
	tb := newestWinsTable("")
	index := pq.KeyValueMetadata("pandas", `{"index_columns":["k"],"columns":[{"name":"k","field_name":"k"}]}`)
	tb.mustIngest(t, fileWith(t, []correction{{K: 1}, {K: 2}}, index), fileOf(t, correction{K: 2}))
	tb.runs[0].Position, tb.runs[1].Position = 1, 2
	tb.deleteRows(t, "k = 1", "", "")
	_, wrong := tb.tryMerge(tb.runs)
	if wrong != nil && (!errors.Is(wrong, worker.ErrUnfit) || !strings.Contains(wrong.Error(), "with an index")) {
		t.Fatal(wrong)
	}
	known.Bug(t, wrong)
}

// tableWithOlderTimes is a newest-wins table whose first file has only TIMESTAMP_MILLIS, and whose second has a logical type too.
func tableWithOlderTimes(t *testing.T) *table {
	older := withFooter(t, fileOf(t, timed{1, 10}, timed{2, 20}, timed{3, 30}), func(metadata *footer.FileMetaData) {
		metadata.Schema[2].LogicalType.Value = nil
	})
	tb := newestWinsTable("")
	tb.mustIngest(t, older, fileOf(t, timed{3, 31}, timed{4, 41}))
	tb.runs[0].Position, tb.runs[1].Position = 1, 2
	return tb
}

type timed struct {
	K    int64 `parquet:"k"`
	Time int64 `parquet:"time,timestamp(millisecond)"`
}

func TestADeletionDoesNotWaitForAFileWithOlderTimes(t *testing.T) {
	tb := tableWithOlderTimes(t)
	if _, err := tb.tryMerge(tb.runs); !errors.Is(err, worker.ErrUnfit) {
		t.Errorf("a plain merge gave %v", err)
	}
	tb.deleteRows(t, "k = 2", "", "")
	if rows, want := rowsOf[timed](t, tb.merge(t, 2)...), []timed{{1, 10}, {3, 31}, {4, 41}}; !slices.Equal(rows, want) {
		t.Errorf("got %v, want %v", rows, want)
	}
}

func TestKnownBugADeletionGivesOlderTimesAZone(t *testing.T) {
	tb := tableWithOlderTimes(t)
	tb.deleteRows(t, "k = 2", "", "")
	var wrong error
	withFooter(t, tb.merge(t, 2)[0], func(metadata *footer.FileMetaData) {
		if metadata.Schema[2].LogicalType.Value != nil {
			wrong = errors.New("the row with the key 1 now has a time that DuckDB reads with a zone")
		}
	})
	known.Bug(t, wrong)
}

func TestOneRewriteEqualsItsDeletesInTurn(t *testing.T) {
	rank := func(c correction) int32 { return *cmp.Or(c.Version, new(int32(-9))) }
	predicates := []struct {
		where string
		holds func(correction) bool
	}{
		{"", func(correction) bool { return true }},
		{"version = 1", func(c correction) bool { return rank(c) == 1 }},
		{"version != 1", func(c correction) bool { return c.Version != nil && rank(c) != 1 }},
		{"version IS NULL", func(c correction) bool { return c.Version == nil }},
		{"k IN (3, 4, 50)", func(c correction) bool { return c.K == 3 || c.K == 4 || c.K == 50 }},
		{"k < 20 OR version = 0", func(c correction) bool { return c.K < 20 || rank(c) == 0 }},
		{"k >= 10 AND version >= 0", func(c correction) bool { return c.K >= 10 && rank(c) >= 0 }},
	}
	rapid.Check(t, func(t *rapid.T) {
		random, rule := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.SampledFrom([]string{"append", "newest", "version"}).Draw(t, "rule")
		tb := map[string]*table{"append": newTable("k"), "newest": newestWinsTable(""), "version": newestWinsTable(`,"version":"version"`)}[rule]
		tb.spec.Policy.TargetFileBytes = rapid.SampledFrom([]uint64{1, 2000, 1 << 20}).Draw(t, "target")
		var model []correction
		for step := range rapid.IntRange(1, 6).Draw(t, "ingests") {
			var rows []correction
			for k := random.Int64N(5); k < 60; k += 1 + random.Int64N(4) {
				row := correction{K: k, Notes: slices.Repeat([]string{fmt.Sprint(step)}, random.IntN(3))}
				if random.IntN(4) > 0 {
					row.Version = new(random.Int32N(3) - 1)
				}
				if i := slices.IndexFunc(model, func(old correction) bool { return old.K == k }); i < 0 || rule == "append" {
					model = append(model, row)
				} else if rule == "newest" || rank(row) >= rank(model[i]) {
					model[i] = row
				}
				rows = append(rows, row)
			}
			tb.mustIngest(t, fileOf(t, rows...))
			for range random.IntN(3) {
				p, least, most := predicates[random.IntN(len(predicates))], int64(0), int64(60)
				if p.where == "" || random.IntN(3) == 0 {
					least = random.Int64N(60)
					most = least + random.Int64N(20)
					tb.deleteRows(t, p.where, fmt.Sprint(least), fmt.Sprint(most))
				} else {
					tb.deleteRows(t, p.where, "", "")
				}
				model = slices.DeleteFunc(model, func(c correction) bool { return least <= c.K && c.K <= most && p.holds(c) })
			}
		}
		tb.rewriteAll(t)
		slices.SortStableFunc(model, func(a, b correction) int { return cmp.Compare(a.K, b.K) })
		if got, want := tb.scan(t, format.KeyRange{}), linesOf(model); got != want {
			t.Fatalf("got\n%swant\n%s", got, want)
		}
	})
}

type visit struct {
	K    int64  `parquet:"k" json:"k"`
	User string `parquet:"user,dict" json:"user"`
}

func TestDeletesThatEmptyWholeRowGroups(t *testing.T) {
	defer parquet.ShrinkWindows()()
	rows := make([]visit, 120_000)
	for i := range rows {
		rows[i] = visit{int64(i / 7000), fmt.Sprint("u", i%5)}
		if i < 20_000 || i > 45_000 && i < 95_000 || i > 110_000 {
			rows[i].User = "u3"
		}
	}
	tb := newTable("k")
	tb.spec.Policy.TargetFileBytes = 5000
	tb.mustIngest(t, fileWith(t, rows))
	tb.deleteRows(t, "user = 'u3'", "", "")
	tb.rewriteAll(t)
	if tb.scan(t, format.KeyRange{}) != linesOf(slices.DeleteFunc(rows, func(v visit) bool { return v.User == "u3" })) {
		t.Error("the other users' rows have changed")
	}
}

func TestADeleteGoesByTheTablesColumnsAsTheyAreNow(t *testing.T) {
	t.Parallel()
	type bare struct {
		K int64 `parquet:"k"`
	}
	tb := newTable("k")
	tb.mustIngest(t, fileOf(t, bare{1}, bare{2}), fileOf(t, withVersion[int32]{3, 7}, withVersion[int32]{4, -7}))
	tb.deleteRows(t, "version < 0 OR (version IS NULL AND k = 1)", "", "")
	tb.mustIngest(t, fileOf(t, withVersion[int64]{5, -1 << 40}))
	tb.rewriteAll(t)
	if got, want := tb.scan(t, format.KeyRange{}), `{"k":2}`+"\n"+`{"k":3,"version":7}`+"\n"+`{"k":5,"version":-1099511627776}`+"\n"; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestOnlyAFileWithADeletedRowIsWrittenAgain(t *testing.T) {
	t.Parallel()
	rows := make([]visit, 50_000)
	rows[len(rows)-1].User = "last"
	for user, unchanged := range map[string]bool{"last": false, "absent": true} {
		tb := newTable("k")
		tb.mustIngest(t, fileWith(t, rows))
		tb.deleteRows(t, "user = '"+user+"'", "", "")
		if result, err := tb.tryMerge(tb.runs); err != nil || result.Unchanged != unchanged || (len(result.Files) == 0) != unchanged {
			t.Errorf("%s: got %v and %v", user, result, err)
		}
	}
}
