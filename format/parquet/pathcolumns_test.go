package parquet_test

import (
	"bytes"
	"testing"

	"github.com/quarrystone/tamp/format/parquet"
)

// Any path is either refused, or gives a copy that is sound and lacks nothing.
func FuzzPathColumns(f *testing.F) {
	for _, declared := range []string{"INT32/INT8", "INT64/UINT64", "FIXED(3)/DECIMAL(6,2)", "INT64/TIMESTAMP(MICROS,UTC)", "BOOLEAN", "DOUBLE"} {
		for _, value := range []string{"1", "-1.5", "2026-01-05 10%3A00%3A00+01", "__HIVE_DEFAULT_PARTITION__"} {
			f.Add("old/c="+value+"/other="+value+"/0.parquet", declared)
		}
	}
	f.Fuzz(func(t *testing.T, path, declared string) {
		original := fileOf(t, withNote[int64]{K: 1}, withNote[int64]{K: 2})
		table := newTable("k").spec
		table.FormatOptions = `{"sort_by":["k"],"columns":{"c":"` + declared + `"}}`
		types, err := parquet.NewPathColumns(table)
		if err != nil {
			return
		}
		lack, err := parquet.Lacks(path, bytes.NewReader(original), int64(len(original)))
		if err != nil || len(lack.Names()) == 0 {
			return
		}
		types.Add(lack)
		completed, err := types.Complete(lack, bytes.NewReader(original), int64(len(original)))
		if err != nil {
			return
		}
		file := completed.Over(bytes.NewReader(original))
		if lack, err := parquet.Lacks(path, file, file.Size()); err != nil || len(lack.Names()) > 0 {
			t.Fatalf("the copy lacks %q, with %v", lack.Names(), err)
		}
		if _, err := parquet.InspectColumns(table, file, file.Size()); err != nil {
			return // No table takes a column of that name.
		}
		if described, _, err := parquet.Describe(table, file, file.Size()); err != nil || described.Rows != 2 {
			t.Fatalf("the copy is %v, with %v", described, err)
		}
	})
}
