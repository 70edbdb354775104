package demo

import (
	"cmp"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// merge is a scan of one cell's runs, taken in the order given.
func merge(runs [][]format.Row) []format.Row {
	var rows []format.Row
	for _, row := range slices.Concat(runs...) {
		rows = slices.DeleteFunc(rows, func(old format.Row) bool { return slices.Equal(old.Key, row.Key) })
		if !row.Deleted {
			rows = append(rows, row)
		}
	}
	return rows
}

func TestCheckNoticesEachKindOfWrongScan(t *testing.T) {
	check := func(rows []format.Row) (err error) {
		e := expect(3, 1)
		for _, row := range rows {
			err = cmp.Or(err, e.visit(&tampv1.Run{}, &row))
		}
		return cmp.Or(err, e.finish())
	}
	runs := cell{table: 3}.runs()
	right := merge(runs)
	if err := check(right); err != nil {
		t.Fatal(err)
	}
	for name, rows := range map[string][]format.Row{
		"a lost row":           right[1:],
		"a repeated row":       slices.Concat(right, right[:1]),
		"a skipped run":        merge(runs[:runsPerCell-1]),
		"two runs swapped":     merge(slices.Concat(runs[:8], runs[9:], runs[8:9])),
		"another table's rows": merge(cell{table: 4}.runs()),
	} {
		if check(rows) == nil {
			t.Errorf("%s passed the check", name)
		}
	}
}
