package parquet_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
)

// tableWithANullArray has a file of DuckDB's, as an earlier release took it. The samples' column v has arrays of type INT[2].
func tableWithANullArray(t *testing.T, sample string) *table {
	data, err := os.ReadFile("testdata/null-array-" + sample + ".parquet")
	if err != nil {
		t.Fatal(err)
	}
	tb := newTable("k")
	if err := tb.ingest(data); err == nil || !strings.Contains(err.Error(), "cast it to a list") {
		t.Errorf("an ingest gave %v", err)
	}
	tb.mustIngest(t, withFooter(t, data, func(metadata *footer.FileMetaData) { metadata.CreatedBy = "other" }))
	if err := tb.scanStrictly(t); err == nil || !strings.Contains(err.Error(), "null array") {
		t.Errorf("a strict scan gave %v", err)
	}
	return tb
}

func TestAMergeMendsANullArrayOfDuckDBs(t *testing.T) {
	tb := tableWithANullArray(t, "flat")
	tb.runs = append(tb.runs, tb.runs[0])
	before := tb.scan(t, format.KeyRange{})
	tb.merge(t, 2)
	if after := tb.scan(t, format.KeyRange{}); after != before || strings.Count(after, `"v":[3,4]`) != 2 {
		t.Errorf("the rows were\n%sand are\n%s", before, after)
	}
	if err := tb.scanStrictly(t); err != nil {
		t.Error(err)
	}
}

func TestANullArrayInAListHidesNoValueAndDoesNotSpread(t *testing.T) {
	tb := tableWithANullArray(t, "nested")
	if rows := tb.scan(t, format.KeyRange{}); rows != `{"k":1,"v":[null,[5,6],[7,8]]}`+"\n" {
		t.Errorf("the rows are %s", rows)
	}
	if _, err := tb.tryMerge(tb.runs); !errors.Is(err, format.ErrUnsupported) {
		t.Errorf("a merge gave %v", err)
	}
}
