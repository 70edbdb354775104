package parquet

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestNoFileIsReadForColumnsThatAnotherWriterHasDeclared(t *testing.T) {
	remembered := &tampv1.TableSpec{Name: "t", Format: Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by": ["k"]}`}
	current := &tampv1.TableSpec{Name: "t", Format: Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by": ["k"], "columns": {"k": "INT64"}}`}
	got, err := WithStoredColumns(t.Context(), nil, remembered, func() (*tampv1.Listing, error) {
		merged := &tampv1.Run{Files: []*tampv1.File{{Path: "merged-and-deleted.parquet"}}}
		return &tampv1.Listing{Table: &tampv1.Table{Spec: current}, Runs: []*tampv1.Run{merged}}, nil
	})
	if err != nil || got != remembered {
		t.Fatal(got, err)
	}
}
