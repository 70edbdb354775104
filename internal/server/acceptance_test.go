package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Shard 1's folder is copied before an operator accepts the store, and shard 0's after.
func TestACopyPassesOnItsSettingsButNotItsOriginalsAcceptance(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	store, dirs := storetest.Start(t).Store, []string{t.TempDir(), t.TempDir()}
	run := func(dir, address string) *servertest.Node {
		n := servertest.Run(t, server.Config{Listen: address, Node: node.Config{DataDir: dir}})
		n.TampClient = servertest.Dial(t, n.Address)
		return n
	}
	stopAndCopy := func(n *servertest.Node, dir string) (copied string) {
		eventually(t, "the folder's mark", func() bool { _, err := os.Stat(filepath.Join(dir, "home")); return err == nil })
		n.Stop()
		copied = t.TempDir()
		check(t, os.CopyFS(copied, os.DirFS(dir)))
		return copied
	}
	first, second := run(dirs[0], ""), run(dirs[1], "")
	servertest.Init(t, []*servertest.Node{first, second}, 2, 1, &tampv1.Settings{Store: store})
	_, err := first.Configure(t.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{LeaseMs: 7000}}) // Each shard has then logged its start.
	check(t, err)
	early := stopAndCopy(second, dirs[1])
	second = run(dirs[1], second.Address)
	eventually(t, "the acceptance", func() bool {
		_, err := first.Configure(t.Context(), &tampv1.ConfigureRequest{AcceptStore: true})
		return err == nil
	})
	second.Stop()
	late := stopAndCopy(first, dirs[0])

	first = run(late, first.Address)
	second = run(early, second.Address)
	waits := func(s *tampv1.NodeStatus) bool {
		return s.GetSettings().GetStoreAccepted() != 0 && len(s.Shards) > 0 && strings.Contains(s.Shards[0].StoreTrouble, "were copied")
	}
	second.Await(t, "shard 1 to have the settings, and to wait as a copy", waits)
	time.Sleep(2 * time.Second) // An acceptance that counted would have ended the wait.
	if status, err := second.Status(t.Context(), &tampv1.StatusRequest{}); err != nil || !waits(status) {
		t.Errorf("shard 1 no longer waits: %v", err)
	}
	eventually(t, "the copy's own acceptance", func() bool {
		_, err := first.Configure(t.Context(), &tampv1.ConfigureRequest{AcceptStore: true})
		return err == nil
	})
	second.Await(t, "shard 1 to go on", func(s *tampv1.NodeStatus) bool { return s.Shards[0].StoreTrouble == "" })
}
