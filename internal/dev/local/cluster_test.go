package local_test

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestNodeKeepsItsAddressThroughFaultsAndCloseLeavesNothing(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, MetadataOnly: true})
	must(t, err)
	defer cluster.Close()
	node := cluster.Nodes[0]

	if _, err := local.Start(ctx, local.Config{Dir: cluster.Dir}); err == nil || !strings.Contains(err.Error(), "cannot lock") {
		t.Errorf("a second cluster in the same folder: %v", err)
	}
	_, err = os.Stat(cluster.MarkerDir(0))
	must(t, err)

	node.Kill()
	if _, err := net.Dial("tcp", node.Address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dialling a dead node: %v, want a refusal", err)
	}
	must(t, node.Start(ctx))
	must(t, cluster.WaitReady(ctx))

	node.Pause()
	if err := node.Stop(); err != nil {
		t.Errorf("a paused node did not stop cleanly: %v", err)
	}
	must(t, node.Restart(ctx))
	node.Pause()
	must(t, cluster.Close())
	if node.Running() || node.Start(ctx) == nil {
		t.Error("a node runs after Close")
	}
	for _, dir := range []string{cluster.Dir, cluster.MarkerDir(0)} {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s is left: %v", dir, err)
		}
	}
}

func TestFailedStartQuotesTheLogAndLeavesNothing(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	_, err := local.Start(t.Context(), local.Config{StoreArgs: []string{"--no-such-flag"}})
	if err == nil || !strings.Contains(err.Error(), "unknown flag --no-such-flag") {
		t.Errorf("got %v, want the store's own complaint", err)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestTheEndOfAChildIsToldWithItsSignal(t *testing.T) {
	cluster, err := local.Start(t.Context(), local.Config{Nodes: 1, MetadataOnly: true})
	must(t, err)
	defer cluster.Close()
	node := cluster.Nodes[0]
	if node.Kill(); !strings.Contains(node.Ending(), "n1 ended (signal: killed)") {
		t.Error(node.Ending())
	}
}
