package server_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// overwrite gives files of a folder of keys the contents that they have in another.
func overwrite(t *testing.T, folder, from access.Folder, names ...string) {
	t.Helper()
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(string(from), name))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(string(folder), name), data, 0o600))
	}
}

func TestAnotherAuthorityNeedsNoRestartOfNodesOrClients(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1, client.InitOptions{})
	next, _ := newFolder(t)
	credential, err := client.LoadCredential(s.folder.Root(), s.folder.CA())
	check(t, err)
	connects := func() bool {
		c, err := client.New(client.Config{Addresses: s.addresses, Credential: credential})
		check(t, err)
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err = c.NodeStatus(ctx, s.addresses[0])
		return err == nil
	}
	warns := func() bool {
		node, err := s.root.NodeStatus(t.Context(), s.addresses[0])
		check(t, err)
		return slices.ContainsFunc(node.Warnings, func(w string) bool { return strings.Contains(w, "keeps its earlier keys") })
	}

	overwrite(t, s.folder, next, "node/tls.crt")
	check(t, os.WriteFile(s.folder.CA(), nil, 0o600))
	eventually(t, "a warning of the certificate that lacks its key", warns)
	eventually(t, "a connection while both ends' files are half copied", connects)

	overwrite(t, s.folder, next, "ca.crt")
	if connects() {
		t.Fatal("the client still trusts the authority that has left its file")
	}
	open := tampv1.NewTampClient(s.dial(0, withTLS(s.tls)))
	_, err = open.Status(s.as("reader"), &tampv1.StatusRequest{})
	check(t, err)
	overwrite(t, s.folder, next, "node/tls.key")
	eventually(t, "a connection under the new authority", connects)
	eventually(t, "the warning to end, as seen on a connection that stayed open", func() bool {
		node, err := open.Status(s.as("reader"), &tampv1.StatusRequest{})
		check(t, err)
		return !strings.Contains(strings.Join(node.Warnings, ""), "keeps its earlier keys")
	})
}

func TestTheMembersKeyAndTheRootCredentialAreReplacedWithNoRestart(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1, client.InitOptions{})
	next, _ := newFolder(t)
	stale, err := access.LoadSecrets(s.folder.Node())
	check(t, err)
	dialsAsTheNode := s.keys.DialMembers()
	calls := tampv1.NewTampClient(s.dial(0, withTLS(s.tls)))
	session, err := calls.Session(s.as("root"))
	check(t, err)

	overwrite(t, s.folder, next, "node/member.crt", "node/root.sha256", "node/member.key")
	for err == nil {
		_, err = session.Recv()
	}
	if status.Code(err) != codes.Unauthenticated {
		t.Fatalf("the old root credential's session ended with %v", err)
	}
	s.secrets["next"], err = secret.Read(next.Root())
	check(t, err)
	_, err = calls.ListCredentials(s.as("next"), &tampv1.ListCredentialsRequest{})
	check(t, err)
	_, err = wire.NewPeerClient(s.dial(0, dialsAsTheNode)).Identify(s.as(""), &wire.IdentifyRequest{})
	check(t, err)
	if _, err = wire.NewPeerClient(s.dial(0, stale.DialMembers())).Identify(s.as(""), &wire.IdentifyRequest{}); err == nil {
		t.Error("the old key still proves membership")
	}
}
