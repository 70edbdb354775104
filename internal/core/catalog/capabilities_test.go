package catalog

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In this package's tests, a table with a weight of 999 needs the capability "f+new".
func init() {
	usual := table.CapabilitiesOf
	table.CapabilitiesOf = func(spec *tampv1.TableSpec) table.Capabilities {
		if spec.GetPolicy().GetWeight() == 999 {
			return table.Capabilities{OfWriters: "f+new", OfWorkers: "f+new"}
		}
		return usual(spec)
	}
}

func TestAProgramGetsNoLeaseThatNeedsWhatItHasNotDeclared(t *testing.T) {
	t.Parallel()
	c := New(0, 1, nil)
	applyLines(t, c,
		`create_table {spec {name: "t" format: "f"}}`,
		`take_block {count: 9}`,
		`take_block {count: 9 capabilities: "other" capabilities: "f+new"}`,
		`commit {#2@0 runs {file(2, a, 1, k, k)}}`,
		`begin_ingest {table: "t"}`,
		`grant {table: 64 positions: [1] call: 1}`,
		`alter_table {table: "t" policy {weight: 999}}`)
	for _, step := range [][2]string{
		{`commit {#21 runs {file(21, a, 1, k, k)}}`, "LATE"},
		{`commit {#22 runs {file(22, a, 1, k, k)}}`, "LATE"},
		{`commit {#3@1 runs {file(3, a, 1, k, k)}}`, `LATE v0 table "t" takes files only from writers that declare the capability "f+new"`},
		{`begin_ingest {table: "t" capabilities: "other"}`, "CONFLICT"},
		{`grant {table: 64 job: 1 call: 2}`, "NO_JOB"},
		{`pin {table: "t"}`, "token"},
		{`commit {#12@1 runs {file(12, a, 1, k, k)}}`, "COMMITTED"},
		{`begin_ingest {table: "t" capabilities: "f+new"}`, "token"},
		{`grant {table: 64 job: 1 call: 3 capability: "f+new"}`, "token 25: job 1"},
	} {
		c = reloaded(t, c)
		if got := describe(applyLines(t, c, step[0])); !strings.HasPrefix(got, step[1]) {
			t.Errorf("%s got %s", step[0], got)
		}
	}
}
