package disaster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// Programs that follow the manual's "a file with no rows erases the cells" give no --yes.
func TestKnownBugAReplacementRemovesRowsWithoutYes(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	guard, empty := filepath.Join(t.TempDir(), "guard"), filepath.Join(t.TempDir(), "empty.json")
	must(t, os.WriteFile(empty, []byte("[]"), 0o600))
	r.tamp("scan", "t", "--guard", guard)
	r.tamp("put", "t", empty, "--replace", guard)
	var wrong error
	if r.tamp("scan", "t", "--json") == "" {
		wrong = errors.New("the rows are gone")
	}
	known.Bug(t, wrong)
}
