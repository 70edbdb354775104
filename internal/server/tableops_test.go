package server_test

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/server/servertest"
)

// These rules hold for any caller, and not only for package tableops.

func TestATableThatIsBeingRestoredTakesNoImport(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	expect(t, n, 200, `"64"`, "POST", "/v1/tables", `{"name": "t", "format": "f", "restoring": "restore x"}`)
	for _, fields := range []string{
		`"runs": [{"files": [{"path": "old/a", "bytes": 1, "rows": 1}]}]`,
		`"sequences": [{"producer": "restore x", "last": 1}]`, // The restore would leave out its first batch.
		`"sequences": [{"producer": "p", "last": 9}], "name": "another"`,
	} {
		t.Run("", func(t *testing.T) {
			expect(t, n, 400, "being restored", "POST", "/v1/tables/t/imports", `{"id": 64, `+fields+`}`)
		})
	}
	// The restore itself gives the table its writers' sequences.
	expect(t, n, 200, "", "POST", "/v1/tables/t/imports", `{"id": 64, "sequences": [{"producer": "p", "last": 3}]}`)
}

func TestATableWithAnOpenDeletionIsNotListedForACopy(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	const files = "/v1/tables/t/files?sequences=true"
	expect(t, n, 200, `"64"`, "POST", "/v1/tables", `{"name": "t", "format": "sstable"}`)
	expect(t, n, 200, "", "POST", "/v1/tables/t/imports", `{"id": 64, "runs": [{"files": [{"path": "old/a", "bytes": 1, "rows": 9, "min_key": "YQ==", "max_key": "eg=="}]}]}`)
	expect(t, n, 200, "old/a", "GET", files+"&copies_joining=true", "")
	expect(t, n, 200, "", "POST", "/v1/tables/t/deletions", `{"id": 64, "request": 1, "keys": [{"min_key": "Yg==", "max_key": "Yw=="}]}`)
	expect(t, n, 400, "a deletion is open", "GET", files+"&copies_joining=true", "")
	expect(t, n, 200, "old/a", "GET", files, "")
}

func TestAnImportOrAnUndoIsRefusedOnceAnotherHasOvertakenItsChecks(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	send := func(status int, want, fields string) {
		t.Helper()
		expect(t, n, status, want, "POST", "/v1/tables/t/imports", `{"id": 64, `+fields+`}`)
	}
	run := func(path string) string {
		return `"runs": [{"files": [{"path": "` + path + `", "bytes": 1, "rows": 1}]}]`
	}
	expect(t, n, 200, `"64"`, "POST", "/v1/tables", `{"name": "t", "format": "f"}`)
	send(200, "false", run("old/a")+`, "checked_runs": 0`)
	send(200, "true", run("old/a")+`, "checked_runs": 0`) // A retry.
	send(400, "another import", run("old/b")+`, "checked_runs": 0`)
	send(400, "another import", `"sequences": [{"producer": "p", "last": 1}], "name": "x", "more": true, "checked_runs": 0`)
	// An import's own earlier requests do not count against it.
	send(200, "", run("old/b")+`, "name": "x", "more": true, "checked_runs": 1`)
	send(200, "", run("old/c")+`, "name": "x", "checked_runs": 1`)
	send(400, "another import", `"undo": true, "checked_runs": 1`)
	send(200, "", `"undo": true, "checked_runs": 3`)
	send(200, "", `"undo": true, "checked_runs": 3`)
}

func TestNoParquetTableIsMadeThatNothingCouldWriteOrMerge(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	for fields, want := range map[string]string{
		`"merge_rule": 1`: "unusable format options",
		`"merge_rule": 1, "format_options": "{\"sort_by\":[\"k\"],\"order\":1}"`:          "unusable format options",
		`"format_options": "{\"sort_by\":[\"k\"]}"`:                                       "is not append only",
		`"merge_rule": 1, "format_options": "{\"sort_by\":[\"k\"],\"newest_wins\":true}"`: "have newest_wins",
	} {
		t.Run("", func(t *testing.T) {
			spec := fmt.Sprintf(`{"name": "t%d", "format": "parquet", %s`, len(fields), fields)
			expect(t, n, 400, want, "POST", "/v1/tables", spec+"}")
			// A backup may have such a table.
			expect(t, n, 200, "", "POST", "/v1/tables", spec+`, "restoring": "restore x"}`)
		})
	}
}
