package disaster

import (
	"os"
	"path/filepath"
	"testing"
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

func TestASalvageHidesNoNewerRowThoughBothHistoriesIngestedAsManyBytes(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "v0")
	r.loseTo(func() { r.add("t", "k", "v1") }, func() {
		r.tamp("table", "drop", "t", "--yes")
		r.add(r.createTable("t"), "k", "v2")
	})
	r.wantFailure("1 ingest could not be committed", "salvage")
	r.wantValues("t", "v2")
}

func TestASalvageUndoesNoErasure(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "v0")
	r.loseTo(func() { r.add("t", "k", "v1") }, func() {
		guard, none := filepath.Join(t.TempDir(), "guard"), filepath.Join(t.TempDir(), "none.json")
		must(t, os.WriteFile(none, []byte("[]"), 0o600))
		r.tamp("scan", "t", "--guard", guard)
		r.tamp("put", "t", none, "--replace", guard, "--yes")
	})
	r.wantFailure("1 ingest could not be committed", "salvage")
	r.wantValues("t")
}
