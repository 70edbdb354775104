package server_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/home"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A tool such as rsync replaces only the files that differ from the backup's.
func TestABackupThatIsCopiedBackOverATrustedFolderIsNoticed(t *testing.T) {
	dir := t.TempDir()
	n := servertest.Run(t, server.Config{Node: node.Config{DataDir: dir, TrustDisk: true}})
	n.TampClient = servertest.Dial(t, n.Address)
	servertest.Init(t, []*servertest.Node{n}, 1, 1, nil)
	mark := filepath.Join(dir, "home")
	var backedUp []byte
	n.Await(t, "the folder's mark to differ from a backup's", func(*tampv1.NodeStatus) bool {
		now, _ := os.ReadFile(mark) // It is absent at first.
		if len(backedUp) == 0 {
			backedUp = now
		}
		return !bytes.Equal(now, backedUp)
	})
	if n.Stop(); home.IsCopy(dir) {
		t.Fatal("the folder counts as a copy of itself")
	}
	if check(t, os.WriteFile(mark, backedUp, 0o600)); !home.IsCopy(dir) {
		t.Error("the backup is not noticed")
	}
}
