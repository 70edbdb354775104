package disaster

import "testing"

// The table that a cluster's restore brings back has a lower id than the one that it follows.
func TestADeletionInARevivedTableCountsForItsLaterNamesake(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "secret")
	first := r.tamp("backup", "create")
	r.tamp("table", "drop", "t", "--yes")
	r.tamp("table", "restore", "t", "--backup", first)
	second := r.tamp("backup", "create")
	r.goBackTo(first)
	must(t, r.AddWorkers(1))
	r.tamp("resume", "--all", "--merging", "--deleting")
	r.tamp("table", "delete-rows", "t", "--key", "k", "--yes", "--wait")
	r.tamp("table", "drop", "t", "--yes")
	r.wantFailure("--undo-deletions", "table", "restore", "t", "--backup", second)
}
