package catalog

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestKnownBugALoadKeepsDeletedRowsThatWereWrittenAfterIt(t *testing.T) {
	t.Parallel()
	c := &backedUp{Catalog: New(0, 1, nil)}
	applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "parquet" merge_rule: MERGE_RULE_APPEND_ONLY iceberg {keep_ms: 86400000}}}`,
		`begin_edition {table: "t"}`, `alter_table {table: "t" iceberg {off: true}}`)
	c.Apply(&wire.Entry{TimeMs: 20 * 3_600_000}) // No load can use the edition any more.
	c.act(t, "write delete drop1 finish")
	var wrong error
	if strings.Contains(c.lastDeletion().KeptBy, "load") {
		wrong = errors.New("a load keeps a file that it cannot have listed")
	}
	known.Bug(t, wrong)
}
