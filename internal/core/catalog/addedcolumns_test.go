package catalog

import (
	"fmt"
	"testing"
)

func TestOnlyANewColumnOfAPublishedTableHasItsFilesRewritten(t *testing.T) {
	c := New(0, 1, nil)
	options := func(columns string) string {
		return fmt.Sprintf("format_options: %q", `{"sort_by":["a"],"columns":{`+columns+`}}`)
	}
	alter := func(change string) string { return `alter_table {table: "t" ` + change + `}` }
	want := func(before uint64, line string) {
		t.Helper()
		if refusal := applyLines(t, c, line).GetRefusal(); refusal != nil {
			t.Fatal(line, refusal)
		}
		for _, each := range []*Catalog{c, reloaded(t, c)} {
			got, indexed := uint64(0), false
			for table := range each.Reader().AddingColumnsAfter(0) {
				got, indexed = table.AddColumnsBefore(), true
			}
			if got != before || indexed != (before != 0) {
				t.Errorf("after %s, files before %d need columns (indexed: %t), want %d", line, got, indexed, before)
			}
		}
	}
	want(0, `create_table {spec {name: "t" format: "parquet" merge_rule: MERGE_RULE_APPEND_ONLY `+options(`"a":"INT64"`)+`}}`)
	want(0, alter(options(`"a":"INT64","b":"INT64"`)))
	want(0, alter(`iceberg {}`))
	want(1, alter(options(`"a":"INT64","b":"INT64","c":"INT64"`)))
	want(1, `take_block {count: 5}`)
	want(1, alter(options(`"a":"INT64","b":"INT64"`)))
	second := c.state.lastCounter + 1
	want(second, alter(options(`"a":"INT64","b":"INT64","d":"INT64"`)))
	want(second, `start_rewrites {table: 64 columns_added_before: 1}`)
	want(0, fmt.Sprintf(`start_rewrites {table: 64 columns_added_before: %d}`, second))
	want(second, alter(options(`"a":"INT64","b":"INT64","d":"INT64","e":"INT64"`)))
	want(0, `drop_table {table: "t" id: 64}`)
	if second == 1 {
		t.Error("no token was issued between the two columns")
	}
}
