package exec

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The group is killed by that id, so no other process may have it by then.
func TestAProgramKeepsItsIDUntilItsGroupIsKilled(t *testing.T) {
	m, scratch := &Merger{command: []string{"sh", "-c", `printf $$ >"$TMPDIR/id"`}, timeout: time.Minute}, t.TempDir()
	stat := func() string {
		id, _ := os.ReadFile(filepath.Join(scratch, "id"))
		stat, _ := os.ReadFile(filepath.Join("/proc", string(id), "stat"))
		return string(stat)
	}
	var atExit string
	_, err := m.run(t.Context(), nil, scratch, func() {}, func() { atExit = stat() })
	if err != nil || !strings.Contains(atExit, "(sh) Z") {
		t.Errorf("before the kill its id belonged to %q (%v)", atExit, err)
	}
}
