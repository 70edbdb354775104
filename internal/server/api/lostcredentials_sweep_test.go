package api

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Nothing else reads the copies here.
func TestShard0sLeaderSuspendsACopyThatItLacks(t *testing.T) {
	r, log := &seatRig{t: t}, slog.New(slog.DiscardHandler)
	n, err := node.Open(node.Config{DataDir: t.TempDir(), MarkerDir: t.TempDir(), Logger: log})
	r.check(err)
	var sweeping sync.WaitGroup
	t.Cleanup(func() {
		sweeping.Wait()
		r.check(n.Close())
	})
	r.service = New(n, NoCertificate, log)
	members := []*tampv1.Member{{Id: 1, Name: "n1", Address: "127.0.0.1:0"}}
	r.check(n.Init(&tampv1.Genesis{ClusterId: 1, Incarnation: 1, Shards: 2, Replicas: 1, Members: members, Level: wire.BaseLevel}, 1))
	r.await(func(s *tampv1.NodeStatus) bool { return s.Ready })
	_, err = r.service.CreateCredential(t.Context(), &tampv1.CreateCredentialRequest{Name: "good", Role: tampv1.Role_ROLE_READER, Digest: bytes.Repeat([]byte{1}, 32)})
	r.check(err)
	lost := &tampv1.Credential{Name: "lost", Role: tampv1.Role_ROLE_ADMIN, Digest: bytes.Repeat([]byte{2}, 32)}
	_, err = r.service.exchange(t.Context(), 0, []door.Call{{Shard: 1, Command: &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: lost}}}})
	r.check(err)

	sweeping.Go(func() { r.service.EndLostCredentials(t.Context()) })
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		copies := r.service.ownCredentials(t.Context(), 1, &tampv1.ListCredentialsRequest{}).GetCredentials()
		if len(copies) == 2 && !copies[0].Suspended && copies[1].Suspended {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("shard 1 has %v", copies)
		}
	}
}
