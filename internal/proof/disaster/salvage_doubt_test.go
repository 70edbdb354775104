package disaster

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

func TestASalvageDoesNotPassOverASequenceThatItCannotCompare(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.loseTo(func() {
		_, err := r.run(`{"key": "other", "value": "rows"}`, "put", "t", "--producer", "p", "--sequence", "2")
		must(t, err)
	}, func() { r.write("t", 2, 40) })
	r.wantFailure("1 ingest could not be committed", "salvage")
	r.wantOutput("nothing shows that it had the same rows", "salvage", "--dry-run")
}

// Salvage tells a table's histories apart by how many bytes each has ingested.
func TestKnownBugASalvageHidesANewerRowIfBothHistoriesIngestedAsManyBytes(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "v0")
	r.loseTo(func() { r.add("t", "k", "v1") }, func() {
		r.tamp("table", "drop", "t", "--yes")
		r.add(r.createTable("t"), "k", "v2")
	})
	r.wantValues("t", "v2")
	_, _ = r.run("", "salvage")
	var wrong error
	if rows := r.tamp("scan", "t", "--json"); !strings.Contains(rows, `"v2"`) {
		wrong = errors.New("after a salvage without --as-newest, the table has " + rows)
	}
	known.Bug(t, wrong)
}
