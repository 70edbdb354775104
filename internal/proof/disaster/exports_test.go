package disaster

import (
	"encoding/json"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestABackupStaysUntilEachOfItsExportsHasEnded(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	id := r.tamp("backup", "create")
	// An earlier release's export gives no time.
	must(t, r.Client.KeepBackup(r.ctx, &tampv1.KeepBackupRequest{Id: id, Uses: &tampv1.BackupUses{Exported: true}}))
	r.tamp("export", "--backup", id)
	r.tamp("export", "--backup", id)
	var listed struct{ Exports []string }
	must(t, json.Unmarshal([]byte(r.tamp("backup", "list", "--json")), &listed))
	if len(listed.Exports) != 3 {
		t.Fatalf("the exports are %v", listed.Exports)
	}
	r.wantFailure(strings.Join(listed.Exports, " and "), "backup", "delete", id, "--exported")
	r.wantOutput("for 2 other exports", "backup", "delete", id, "--export", listed.Exports[1])
	r.wantOutput("for 1 other export", "backup", "delete", id, "--export", listed.Exports[2])
	r.wantFailure("--exported", "backup", "delete", id, "--export", listed.Exports[2])
	r.wantRows("t", 1, "--backup", id)
	r.wantOutput("Deleted", "backup", "delete", id, "--exported")
}

func TestTwoExportsThatGiveNoTimeDoNotEndTogether(t *testing.T) {
	r := start(t, oneNode)
	id := r.tamp("backup", "create")
	for range 2 {
		must(t, r.Client.KeepBackup(r.ctx, &tampv1.KeepBackupRequest{Id: id, Uses: &tampv1.BackupUses{Exported: true}}))
	}
	r.wantError(r.Client.DeleteBackup(r.ctx, &tampv1.DeleteBackupRequest{Id: id, Exported: true}), "has 2 exports")
	var listed struct{ Exports []string }
	must(t, json.Unmarshal([]byte(r.tamp("backup", "list", "--json")), &listed))
	r.wantOutput("Deleted", "backup", "delete", id, "--export", listed.Exports[0], "--export", listed.Exports[1])
}

func TestAChainThatWasCopiedUnderAnotherRootIsRefused(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	id, copied := r.tamp("backup", "create"), contents{}
	r.takeDisks()
	for path, data := range r.store.contents("tamp/chain/") {
		copied["copy"+strings.TrimPrefix(path, "tamp")] = data
	}
	r.store.put(copied)
	const why = `belongs under the root "tamp"`
	restored := r.spare()
	restored.wantFailure(why, r.store.alone("backup", "check", id, "--root", "copy")...)
	restored.wantFailure(why, restored.restore("latest", r.store, "--root", "copy")...)
	restored.tamp(restored.restore("latest", r.store)...)
}
