package parquet_test

import (
	"os"
	"testing"
)

// DuckDB 1.5 wrote the file:
//
//	copy (select (i * 8000000 - 2000000000)::int as k, (i * 2654435761 % 4294967296 - 2147483648)::int as signed,
//	  nullif((i + 1) * 2654435761 % 4294967296, 2 * 2654435761 % 4294967296)::uinteger as unsigned from range(500) t(i))
//	to 'wide-deltas.parquet' (parquet_version v2)
func TestDeltasOfOver32BitsKeepTheirValues(t *testing.T) {
	type row struct {
		K        int32   `parquet:"k,optional"`
		Signed   int32   `parquet:"signed,optional"`
		Unsigned *uint32 `parquet:"unsigned,optional"`
	}
	data, err := os.ReadFile("testdata/wide-deltas.parquet")
	if err != nil {
		t.Fatal(err)
	}
	for _, sortBy := range [][]string{{"k"}, {"k", "signed", "unsigned"}} {
		tb := newTable(sortBy...)
		tb.mustIngest(t, data)
		rows := rowsOf[row](t, tb.merge(t, 1)...)
		for i, got := range rows {
			const step = 2654435761
			unsigned := got.Unsigned == nil && i == 1 || got.Unsigned != nil && *got.Unsigned == uint32(i+1)*step
			if got.K != int32(i*8_000_000-2_000_000_000) || got.Signed != int32(uint32(i)*step-1<<31) || !unsigned {
				t.Fatalf("row %d is %+v", i, got)
			}
		}
		if len(rows) != 500 {
			t.Fatalf("there are %d rows", len(rows))
		}
	}
}
