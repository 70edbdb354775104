package disaster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAReplacementRemovesRowsOnlyWithYes(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	guard, short := filepath.Join(t.TempDir(), "guard"), filepath.Join(t.TempDir(), "short.jsonl")
	first, _, _ := strings.Cut(r.tamp("scan", "t", "--json", "--guard", guard), "\n")
	must(t, os.WriteFile(short, []byte(first+"\n"), 0o600))
	r.wantFailure("add --yes", "put", "t", short, "--replace", guard)
	r.wantRows("t", 2)
	r.tamp("put", "t", short, "--replace", guard, "--yes")
	if left := r.tamp("scan", "t", "--json"); left != first {
		t.Errorf("the table has %q", left)
	}
}

// Such a cluster saves nothing to the store, so it could never acknowledge a deletion or an export.
func TestWhatAClusterOnCopiedDisksRefusesChangesNothing(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	r.createCredential("leaked")
	r.rehearse()
	r.wantFailure("the data folders are copies", "table", "delete-rows", "t", "--min-key", "\x00", "--yes")
	r.tamp("pause", "t", "--merging", "--deleting")
	r.wantFailure("the data folders are copies", "export", "t")
	time.Sleep(time.Second)
	if table := r.table("t"); table.GetLastDeletion() != 0 || table.GetExported() {
		t.Errorf("the refused calls left %v", table)
	}
	r.wantRows("t", 2)
	// A revocation takes effect all the same, and so is not called refused.
	if _, err := r.run("", "credential", "revoke", "leaked"); err == nil || strings.Contains(err.Error(), "refused") {
		t.Errorf("the revocation gives %v", err)
	}
	r.wantCredential("leaked", "revoked")
}
