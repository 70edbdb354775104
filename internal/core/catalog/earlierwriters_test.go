package catalog

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

func TestKnownBugAPublishedTableTakesAWriterOfTheLastRelease(t *testing.T) {
	t.Parallel()
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "parquet" format_options: '{"sort_by":["k"]}' iceberg {}}}`)
	var wrong error
	// Release dc786b82 declares this, and stores files that engines cannot read.
	if strings.HasPrefix(describe(applyLines(t, c, `begin_ingest {table: "t" capabilities: "parquet+cells"}`)), "token") {
		wrong = errors.New("the writer got a lease")
	}
	known.Bug(t, wrong)
}
