package server_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// creationOf returns an error unless a Parquet table with such a spec is refused as a bad request.
func creationOf(t *testing.T, spec *tampv1.TableSpec) (wrong error) {
	spec.Name, spec.Format, spec.MergeRule = "rows", "parquet", tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	_, err := startSecured(t, 1, client.InitOptions{Shards: 1}).root.CreateTable(t.Context(), spec)
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST) {
		return nil
	}
	check(t, err)
	return errors.New("the table was made")
}

func TestKnownBugANewTablePassesTheLimitOnColumns(t *testing.T) {
	var more strings.Builder
	for i := range columns.MaxColumns {
		fmt.Fprintf(&more, `,"c%d":"INT64"`, i)
	}
	known.Bug(t, creationOf(t, &tampv1.TableSpec{FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64"` + more.String() + "}}"}))
}

func TestKnownBugATableThatIsPartitionedByAListIsPublished(t *testing.T) {
	const options = `{"sort_by":["k"],"partition_by":"tags","columns":{"k":"INT64","tags":"LIST<INT64>"}}`
	known.Bug(t, creationOf(t, &tampv1.TableSpec{FormatOptions: options, Iceberg: &tampv1.Iceberg{}}))
}
