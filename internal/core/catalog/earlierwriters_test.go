package catalog

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestATableThatIsPublishedAtLevel4TakesNoWriterOfTheLastRelease(t *testing.T) {
	t.Parallel()
	const create = `create_table {spec {name: "t" format: "parquet" format_options: '{"sort_by":["k"]}' `
	for _, publishing := range [][]string{{create + `iceberg {}}}`}, {create + `}}`, `alter_table {table: "t" iceberg {}}`}} {
		for _, level := range []uint32{wire.BaseLevel, wire.Level4} {
			c := NewAtLevel(level, 0, 1, nil)
			applyLines(t, c, publishing...)
			raiseToLevel4(c)
			if repeat := applyLines(t, c, `alter_table {table: "t" iceberg {}}`, create+`iceberg {}}}`); repeat.GetRefusal() != nil {
				t.Fatal(repeat)
			}
			takes := func(capabilities string) bool {
				return strings.HasPrefix(describe(applyLines(t, c, `begin_ingest {table: "t" capabilities: [`+capabilities+`]}`)), "token")
			}
			// Release dc786b82 declares only the first, and stores files that engines cannot read.
			if old, present := takes(`"parquet+cells"`), takes(`"parquet+cells", "parquet+engines"`); old != (level < wire.Level4) || !present {
				t.Errorf("after %q at level %d, the last release's writer gets a lease: %t, and this one's: %t", publishing, level, old, present)
			}
		}
	}
}
