package disaster

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// Only the backup names the file, and no recovery has looked for it.
func TestKnownBugABackupIsListedAsCompleteThoughItsFileIsLost(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	inputs, id := r.liveFiles("t"), r.tamp("backup", "create")
	r.merge("t")
	r.store.remove(inputs[0])
	r.wantFailure("", "backup", "check", id)
	var wrong error
	if !strings.Contains(r.tamp("backup", "list"), "lacks files") {
		wrong = errors.New("the list does not say that the backup lacks a file")
	}
	known.Bug(t, wrong)
}

func TestKnownBugARestoreFromACopyGivesUpAFileThatTheOriginalStoreHas(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	file := r.liveFiles("t")
	r.awaitShipped()
	r.takeDisks()
	lagging := r.store.copy()
	lagging.remove(file...)
	r.boot(nil)
	var wrong error
	if _, err := r.run("", r.restore("latest", lagging, "--allow-missing")...); err == nil {
		wrong = errors.New("the restore has gone on without a file that could have been copied")
	} else {
		r.wantError(err, "still has")
	}
	known.Bug(t, wrong)
}
