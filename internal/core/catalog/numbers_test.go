package catalog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/datadriven"
)

func TestAJobAroundARunThatHasGoneCommitsAlikeAfterALoad(t *testing.T) {
	apply := func(c *Catalog, commands string) {
		t.Helper()
		for _, outcome := range c.Apply(parseEntry(t, &datadriven.TestData{Input: commands})) {
			if outcome.GetRefusal() != nil || outcome.GetVerdict().GetReason() != "" {
				t.Fatal(outcome)
			}
		}
	}
	c := New(0, 1, nil)
	apply(c, `create_table {spec {name: "t" format: "f" merge_rule: MERGE_RULE_APPEND_ONLY}}
		begin_ingest {table: "t"}
		commit {#1 runs {file(1, a, 1, a, a)} runs {file(1, b, 1, b, b)} runs {file(1, c, 1, c, c)} runs {file(1, d, 1, d, d)}}
		grant {table: 64 positions: [1, 3]}
		alter_table {table: "t" id: 64 remove {path: "tamp/00000001/64/1-b"}}`)
	loaded := reloaded(t, c)
	for _, replica := range []*Catalog{c, loaded} {
		apply(replica, `commit {#2 runs {file(2, x, 2, a, c)}}`)
	}
	if info := c.Reader().Table("t").Info(); info.GetRuns() != 2 {
		t.Fatalf("the job did not commit: %v", info)
	}
	if !bytes.Equal(snapshotOf(t, c), snapshotOf(t, loaded)) || c.Storage().Digest() != loaded.Storage().Digest() {
		t.Error("the replicas differ")
	}
}
