package server_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// secured is a cluster with a credential named after each role, and a table "t".
type secured struct {
	t         *testing.T
	folder    access.Folder
	keys      *access.Secrets
	tls       *tls.Config
	nodes     []*servertest.Node
	addresses []string
	root      *client.Client
	secrets   map[string]string
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFolder(t *testing.T) (access.Folder, *access.Secrets) {
	t.Helper()
	folder := access.Folder(t.TempDir())
	check(t, folder.Generate([]string{"127.0.0.1"}, nil))
	keys, err := access.LoadSecrets(folder.Node())
	check(t, err)
	return folder, keys
}

func startSecured(t *testing.T, members int, options client.InitOptions) *secured {
	t.Helper()
	return startLogged(t, members, options, nil)
}

func startLogged(t *testing.T, members int, options client.InitOptions, log *slog.Logger) *secured {
	t.Helper()
	folder, keys := newFolder(t)
	roots, err := secret.ReadPool(folder.CA())
	check(t, err)
	s := &secured{t: t, folder: folder, keys: keys, tls: &tls.Config{RootCAs: roots}, secrets: map[string]string{"stranger": secret.New()}}
	for range members {
		n := servertest.Run(t, server.Config{Secrets: keys, Node: node.Config{Logger: log}})
		s.nodes, s.addresses = append(s.nodes, n), append(s.addresses, n.Address)
	}
	s.secrets["root"], err = secret.Read(folder.Root())
	check(t, err)
	s.root = s.client("root", s.addresses...)
	_, err = s.root.Init(t.Context(), options)
	check(t, err)
	check(t, admin.WaitReady(t.Context(), s.root, s.addresses...))
	for role := tampv1.Role_ROLE_READER; role <= tampv1.Role_ROLE_ADMIN; role++ {
		s.create(access.RoleName(role), role)
	}
	_, err = s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{FanIn: 2}})
	check(t, err)
	return s
}

func (s *secured) create(name string, role tampv1.Role) { s.createLimited(name, role, "") }

func (s *secured) createLimited(name string, role tampv1.Role, tables string) {
	s.secrets[name] = client.NewSecret()
	check(s.t, s.root.CreateLimitedCredential(s.t.Context(), name, role, tables, s.secrets[name]))
}

func (s *secured) client(name string, addresses ...string) *client.Client {
	credential, err := client.NewCredential(s.secrets[name], s.tls)
	check(s.t, err)
	c, err := client.New(client.Config{Addresses: addresses, Credential: credential})
	check(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s *secured) dial(node int, option grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+s.addresses[node], option)
	check(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func withTLS(config *tls.Config) grpc.DialOption {
	return grpc.WithTransportCredentials(credentials.NewTLS(config))
}

// as sends no secret for a name that has none.
func (s *secured) as(name string) context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	s.t.Cleanup(cancel)
	if s.secrets[name] == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+s.secrets[name])
}

// browse logs in as a browser does, and offers HTTP/2 as one does. Headers come in pairs.
func (s *secured) browse(name, method, path string, headers ...string) (code int, challenge string) {
	req, err := http.NewRequestWithContext(s.t.Context(), method, "https://"+s.addresses[0]+path, nil)
	check(s.t, err)
	if s.secrets[name] != "" {
		req.SetBasicAuth("anyone", s.secrets[name])
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := (&http.Transport{TLSClientConfig: s.tls.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}).RoundTrip(req)
	check(s.t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		if body, _ := io.ReadAll(resp.Body); s.secrets[name] != "" && strings.Contains(string(body), s.secrets[name]) {
			s.t.Errorf("%s %s shows the secret", method, path)
		}
	}
	return resp.StatusCode, resp.Header.Get("WWW-Authenticate")
}

func TestOnlyTheMembersKeyReachesThePeerService(t *testing.T) {
	s := startSecured(t, 3, client.InitOptions{})
	join := func(option grpc.DialOption) error {
		_, err := wire.NewPeerClient(s.dial(0, option)).Identify(s.as("root"), &wire.IdentifyRequest{})
		return err
	}
	own, err := access.LoadSecrets(s.folder.Node())
	check(t, err)
	check(t, join(own.DialMembers()))

	if err := join(withTLS(s.tls)); status.Code(err) != codes.Unimplemented {
		t.Errorf("with the root credential: %v", err)
	}
	other, otherKeys := newFolder(t)
	if err := join(otherKeys.DialMembers()); status.Code(err) != codes.Unavailable {
		t.Errorf("from a member of another cluster: %v", err)
	}
	members, err := secret.ReadPool(filepath.Join(s.folder.Node(), "member.crt"))
	check(t, err)
	for name, stem := range map[string]string{
		"no certificate":               "",
		"the clients' certificate":     filepath.Join(s.folder.Node(), "tls"),
		"another cluster's member key": filepath.Join(other.Node(), "member"),
	} {
		var pair tls.Certificate
		if stem != "" {
			pair, err = secret.ReadKeyPair(stem+".crt", stem+".key")
			check(t, err)
		}
		config := &tls.Config{
			ServerName: "member.tamp.invalid", RootCAs: members,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
		}
		if err := join(withTLS(config)); status.Code(err) != codes.Unavailable {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if _, err := servertest.Dial(t, s.addresses[0]).Status(s.as("root"), &tampv1.StatusRequest{}); status.Code(err) != codes.Unavailable {
		t.Errorf("without TLS: %v", err)
	}
	expect(t, s.nodes[0], 400, "https", "GET", "/healthz", "")
}

func TestALeaseWorksOnlyForTheCredentialThatTookIt(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	s.create("other-writer", tampv1.Role_ROLE_WRITER)
	s.create("other-worker", tampv1.Role_ROLE_WORKER)
	node := tampv1.NewTampClient(s.dial(0, withTLS(s.tls)))
	commit := func(name string, lease *tampv1.Lease) (*tampv1.Verdict, error) {
		file := &tampv1.File{Path: lease.Prefix + "0", Rows: 1, Bytes: 1}
		return node.Commit(s.as(name), &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}})
	}
	onlyFor := func(owner string, lease *tampv1.Lease, err error) {
		t.Helper()
		check(t, err)
		for _, name := range []string{"reader", "writer", "other-writer", "worker", "other-worker", "admin", "root"} {
			_, renewErr := node.Renew(s.as(name), &tampv1.RenewRequest{Token: lease.Token})
			if name == owner {
				check(t, renewErr)
				continue
			}
			_, releaseErr := node.Release(s.as(name), &tampv1.ReleaseRequest{Token: lease.Token, Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
			_, commitErr := commit(name, lease)
			for _, err := range []error{renewErr, releaseErr, commitErr} {
				if status.Code(err) != codes.PermissionDenied {
					t.Errorf("%s used the lease of %s: %v", name, owner, err)
				}
			}
		}
	}
	for range 2 {
		ingest, err := node.BeginIngest(s.as("writer"), &tampv1.BeginIngestRequest{Table: "t"})
		onlyFor("writer", ingest, err)
		if verdict, err := commit("writer", ingest); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
			t.Fatalf("the owner's commit: %v %v", verdict, err)
		}
	}
	pin, err := node.Pin(s.as("reader"), &tampv1.PinRequest{Table: "t"})
	onlyFor("reader", pin, err)
	// Through a session, so that both ways in are seen to name the same owner.
	attempt, err := s.client("worker", s.addresses...).Poll(t.Context(), &tampv1.PollRequest{Formats: []string{"f"}, Worker: "w", WaitMs: 30_000})
	onlyFor("worker", attempt, err)
}

// Of these four nodes only one holds shard 0, and one holds no shard at all.
func TestRevocationEndsOpenStreamsOnEveryNode(t *testing.T) {
	s := startSecured(t, 4, client.InitOptions{Shards: 3, Replicas: 1})
	var nodes []tampv1.TampClient
	var streams []tampv1.Tamp_SessionClient
	open := func(node tampv1.TampClient, name string) tampv1.Tamp_SessionClient {
		stream, err := node.Session(s.as(name))
		check(t, err)
		check(t, stream.Send(&tampv1.SessionRequest{Session: uint64(len(streams) + 1)}))
		_, err = stream.Recv()
		check(t, err)
		return stream
	}
	for i := range s.nodes {
		node := tampv1.NewTampClient(s.dial(i, withTLS(s.tls)))
		// A new credential works at once, and a read is relayed to the table's node.
		name := "new" + s.addresses[i][len("127.0.0.1:"):]
		s.create(name, tampv1.Role_ROLE_READER)
		_, err := node.GetTable(s.as(name), &tampv1.GetTableRequest{Table: "t"})
		check(t, err)
		silent, err := node.Session(s.as("worker"))
		check(t, err)
		nodes, streams = append(nodes, node), append(streams, open(node, "worker"), silent)
	}
	bystander := open(nodes[3], "writer")
	polled := make(chan error, 1)
	go func(ctx context.Context) {
		_, err := nodes[3].Poll(ctx, &tampv1.PollRequest{Formats: []string{"f"}, Worker: "w", WaitMs: 50_000})
		polled <- err
	}(s.as("worker"))

	check(t, s.root.RevokeCredential(t.Context(), "worker"))
	for i, stream := range streams {
		var err error
		for err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.Unauthenticated {
			t.Errorf("stream %d ended with %v", i, err)
		}
	}
	if err := <-polled; status.Code(err) != codes.Unauthenticated {
		t.Errorf("the waiting poll ended with %v", err)
	}
	check(t, bystander.Send(&tampv1.SessionRequest{}))
	_, err := bystander.Recv()
	check(t, err)
	if err := s.root.CreateCredential(t.Context(), "worker", tampv1.Role_ROLE_WORKER, s.secrets["worker"]); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_EXISTS) {
		t.Errorf("a late retry of the creation: %v", err)
	}
}
