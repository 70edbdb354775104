package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOptionsThatATableCouldNotHonourAreRefusedAtFirstAndLater(t *testing.T) {
	root := startSecured(t, 1, client.InitOptions{Shards: 1}).root
	var more strings.Builder
	for i := range columns.MaxColumns {
		fmt.Fprintf(&more, `,"c%d":"INT64"`, i)
	}
	for name, test := range map[string]struct {
		options, why string
		published    *tampv1.Iceberg
	}{
		"wide":   {`{"sort_by":["k"],"columns":{"k":"INT64"` + more.String() + "}}", "the limit is 10000", nil},
		"lists":  {`{"sort_by":["k"],"partition_by":"tags","columns":{"k":"INT64","tags":"LIST<INT64>"}}`, "its partition", &tampv1.Iceberg{}},
		"floats": {`{"sort_by":["k"],"window_by":"x","window_seconds":3600,"columns":{"k":"INT64","x":"DOUBLE"}}`, "its window", &tampv1.Iceberg{}},
	} {
		spec := &tampv1.TableSpec{Name: name, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: test.options, Iceberg: test.published}
		_, atFirst := root.CreateTable(t.Context(), spec)
		spec.FormatOptions = `{"sort_by":["k"]}`
		_, err := root.CreateTable(t.Context(), spec)
		check(t, err)
		_, later := root.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: name, FormatOptions: test.options})
		for _, err := range []error{atFirst, later} {
			if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST) || !strings.Contains(err.Error(), test.why) {
				t.Errorf("table %s: got %v, want a refusal with %q", name, err, test.why)
			}
		}
	}
}
