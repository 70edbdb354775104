package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	appendOnlySstables = `create_table {spec {name: "t" format: "sstable" merge_rule: MERGE_RULE_APPEND_ONLY}}`
	// Key h has the files A, B and c of one run, and d, E and F of the next. The first and the last have other keys too.
	runsOfAHotKey = `commit {#1 runs {file(1, A, 5, a, h) file(1, B, 5, h, h) file(1, c, 1, h, h)} runs {file(1, d, 1, h, h) file(1, E, 5, h, h) file(1, F, 5, h, z)}}`
)

// partOfKey names the files from one to another, each given as its run's position and its name.
func partOfKey(first, last, rest string) string {
	named := func(f string) string {
		return fmt.Sprintf(`{position: %c incarnation: 1 counter: 1 name: "%s"}`, f[0], f[1:])
	}
	return fmt.Sprintf(`parts {first_file %s last_file %s %s}`, named(first), named(last), rest)
}

const ofKeyH = `min_key: "h" max_key: "h"`

func withHotKey(t *testing.T, parts ...string) (*Catalog, *wire.Outcome) {
	c := New(0, 1, nil)
	return c, applyLines(t, c, appendOnlySstables, `begin_ingest {table: "t"}`, runsOfAHotKey,
		fmt.Sprintf(`grant {table: 64 positions: [1, 2] call: 1 round {%s}}`, strings.Join(parts, " ")))
}

func TestAPartTakesThePlaceOfTheFilesThatItNames(t *testing.T) {
	t.Parallel()
	for want, test := range map[string]struct{ part, output string }{
		"ABxEF":   {partOfKey("1c", "2d", ofKeyH), "file(2, x, 2, h, h)"},
		"ABcxF":   {partOfKey("2d", "2E", ofKeyH), "file(2, x, 6, h, h)"},
		"AxycdEF": {partOfKey("1B", "1B", "position: 1 "+ofKeyH), "file(2, x, 2, h, h) file(2, y, 3, h, h)"},
		"ABcdExy": {partOfKey("2F", "2F", `position: 2 min_key: "h" max_key: "z"`), "file(2, x, 2, h, h) file(2, y, 3, i, z)"},
	} {
		c, _ := withHotKey(t, test.part)
		c = reloaded(t, c)
		applyLines(t, c, fmt.Sprintf(`commit {#2 runs {%s}}`, test.output), `merge_step {table: 64 merge: 1 round {number: 1}}`)
		if c = reloaded(t, c); namesIn(c) != want || c.Reader().Table("t").state.Size.Runs != 1 {
			t.Errorf("the table has %q in %d runs, want %q in one", namesIn(c), c.Reader().Table("t").state.Size.Runs, want)
		}
	}
}

func TestNoRoundReordersAKeysRowsOrTakesAFileTwice(t *testing.T) {
	t.Parallel()
	for name, parts := range map[string][]string{
		"backwards":               {partOfKey("2d", "1c", ofKeyH)},
		"with other keys":         {partOfKey("1A", "1c", `min_key: "a" max_key: "h"`)},
		"with other keys unsaid":  {partOfKey("2d", "2F", ofKeyH)},
		"no such file":            {partOfKey("1c", "2q", ofKeyH)},
		"two files in place":      {partOfKey("1B", "1c", "position: 1 "+ofKeyH)},
		"in place of another run": {partOfKey("1B", "1B", "position: 2 "+ofKeyH)},
		"a file in two":           {partOfKey("1B", "1c", ofKeyH), partOfKey("1c", "2d", ofKeyH)},
		"by keys alone":           {"parts {" + ofKeyH + "}"},
	} {
		if _, granted := withHotKey(t, parts...); granted.GetLease() != nil {
			t.Errorf("%s: the grant gave %v", name, granted)
		}
	}
	if _, granted := withHotKey(t, partOfKey("1B", "1c", ofKeyH), partOfKey("2d", "2E", ofKeyH)); granted.GetLease() == nil {
		t.Errorf("two sound parts gave %v", granted)
	}
}

func TestAMoveKeepsTheOlderRowsOfAKeyFirst(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		format, runs string
		want         uint64
	}{
		{"sstable", `runs {file(1, A, 5, a, h)} runs {file(1, B, 5, h, z)}`, 1},
		{"sstable", `runs {file(1, A, 5, h, z)} runs {file(1, B, 5, a, h)}`, 2},
		{"own", `runs {file(1, A, 5, a, h)} runs {file(1, B, 5, h, z)}`, 2},
	} {
		c := New(0, 1, nil)
		applyLines(t, c, strings.Replace(appendOnlySstables, "sstable", test.format, 1), `begin_ingest {table: "t"}`, `commit {#1 `+test.runs+`}`,
			`merge_step {table: 64 positions: [1, 2] round {}}`)
		if runs := c.Reader().Table("t").state.Size.Runs; runs != test.want || namesIn(c) != "AB" {
			t.Errorf("%v: the table has %q in %d runs", test, namesIn(c), runs)
		}
	}
}

func TestOnlyAnAppendOnlyTableAtLevel5TakesASplitKey(t *testing.T) {
	t.Parallel()
	const newestWins = `create_table {spec {name: "t" format: "sstable"}}`
	for _, door := range [][]string{
		{`begin_ingest {table: "t"}`, runsOfAHotKey},
		{`import {table: "t" id: 64 runs {files {path: "a" bytes: 1 rows: 1 min_key: "a" max_key: "h"} files {path: "b" bytes: 1 rows: 1 min_key: "h" max_key: "z"}}}`},
	} {
		for _, level := range []uint32{wire.Level4, wire.Level5} {
			for _, create := range []string{appendOnlySstables, newestWins} {
				c := NewAtLevel(level, 0, 1, nil)
				answer := applyLines(t, c, append([]string{create}, door...)...)
				if taken := namesIn(c) != ""; taken != (level == wire.Level5 && create == appendOnlySstables) || !taken && !strings.Contains(answer.String(), "key-disjoint") {
					t.Errorf("at level %d, after %s, %s gave %v", level, create, door, answer)
				}
			}
		}
	}
}

func TestAnUnsortedTableNeedsLevel5AndItsWorkersAndKeepsItsLackOfOrder(t *testing.T) {
	t.Parallel()
	const create = `create_table {spec {name: "t" format: "parquet" merge_rule: MERGE_RULE_APPEND_ONLY format_options: "{\"unsorted\":true}"}}`
	for _, cmd := range entryOf(t, create, `alter_table {table: "t" format_options: "{\"unsorted\":true}"}`).Commands {
		if StateLevel(cmd); NewAtLevel(wire.Level4, 0, 1, nil).Reader().RefuseAboveLevel(cmd) == nil {
			t.Errorf("%v may be logged at level 4", cmd)
		}
	}
	c := New(0, 1, nil)
	altered := applyLines(t, c, create, `begin_ingest {table: "t"}`, `commit {#1 runs {file(1, A, 5, a, a)}}`, `alter_table {table: "t" format_options: "{\"sort_by\":[\"k\"]}"}`)
	if table := c.Reader().Table("t"); altered.GetRefusal() == nil || table.NeededOfWorkers() != "parquet+unsorted" || !table.Spec().SplitsKeys() {
		t.Errorf("a sort order gave %v, and workers need %q", altered, table.NeededOfWorkers())
	}
}
