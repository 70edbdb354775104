package samples

import "testing"

func TestPortionsMustAddUpAndBeInOrder(t *testing.T) {
	cell := NewCell(Kind{Parquet, TimeFirst, AppendOnly}, 1, 5000, 0)
	var written, read []Portion
	for i := range 3 {
		one := cell.Only(i)
		data, err := one.encodeParquet(one.nextFile())
		if err != nil {
			t.Fatal(err)
		}
		portion, err := cell.ReadPortion(data)
		if err != nil {
			t.Fatal(err)
		}
		written, read = append(written, one.Written()), append(read, portion)
	}
	if rows, err := cell.CheckPortions(written, [][]Portion{read[2:], read[:2]}); err != nil || rows != 3*written[0].Rows {
		t.Errorf("the cell has %d rows: %v", rows, err)
	}
	for name, runs := range map[string][][]Portion{
		"a missing file":             {read[:2]},
		"a file in place of another": {read[:2], read[:1]},
		"files out of order":         {{read[1], read[0], read[2]}},
	} {
		if _, err := cell.CheckPortions(written, runs); err == nil {
			t.Errorf("the check passed with %s", name)
		}
	}
}
