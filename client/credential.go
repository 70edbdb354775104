package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/secret"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Credential lets a client into a secured cluster. It is sent only over TLS, and printing it shows no secret.
type Credential struct {
	bearer bearer
	tls    func() *tls.Config
}

// LoadCredential reads a file that "tamp credential create" wrote. caFile holds the certificates to
// trust; if it is empty, the system's are. It is read again for each connection, so an authority can be replaced with no restart.
func LoadCredential(file, caFile string) (*Credential, error) {
	text, err := secret.Read(file)
	if err != nil {
		return nil, fmt.Errorf("cannot load the credential: %w", err)
	}
	config, err := secret.Trusting(caFile)
	if err != nil {
		return nil, fmt.Errorf("cannot load the certificates to trust: %w", err)
	}
	return NewCredentialFunc(text, config)
}

// NewCredential is for a secret that is kept elsewhere than in a file. A nil config trusts the system's certificates.
func NewCredential(text string, config *tls.Config) (*Credential, error) {
	return NewCredentialFunc(text, config.Clone)
}

// NewCredentialFunc is [NewCredential] for authorities that may change. It calls config for each connection.
func NewCredentialFunc(text string, config func() *tls.Config) (*Credential, error) {
	if err := secret.Check(text); err != nil {
		return nil, err
	}
	header := "Bearer " + text
	return &Credential{bearer: func() string { return header }, tls: config}, nil
}

// RoundTrip makes one HTTPS request of a node, such as for a profile, on a connection of its own.
func (c *Credential) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" {
		return nil, errors.New("a credential is sent only over https")
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", c.bearer())
	return (&http.Transport{TLSClientConfig: c.tls(), DisableKeepAlives: true}).RoundTrip(request)
}

func (c *Credential) dialOptions(received *atomic.Int64) []grpc.DialOption {
	if c == nil {
		return nil
	}
	return []grpc.DialOption{grpc.WithTransportCredentials(directSockets{secret.DialWith(c.tls), received}), grpc.WithPerRPCCredentials(c.bearer)}
}

// bearer is a function so that no formatting verb or encoder can reach the secret.
type bearer func() string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": b()}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }

// NewSecret returns a random secret for [Client.CreateCredential]. Store it first: the cluster cannot give it back.
func NewSecret() string { return secret.New() }

// CreateCredential gives a secret a name and a role. Only its digest is sent. Repeating the call is safe.
func (c *Client) CreateCredential(ctx context.Context, name string, role tampv1.Role, text string) error {
	return c.CreateLimitedCredential(ctx, name, role, "", text)
}

// CreateLimitedCredential is [Client.CreateCredential] for only the tables whose names start with a prefix.
func (c *Client) CreateLimitedCredential(ctx context.Context, name string, role tampv1.Role, prefix, text string) error {
	if err := secret.Check(text); err != nil {
		return err
	}
	_, err := change(ctx, c, tampv1.TampClient.CreateCredential,
		&tampv1.CreateCredentialRequest{Name: name, Role: role, Tables: prefix, Digest: secret.Digest(text)})
	return err
}

// ResumeCredential ends the suspension that an override puts on a credential from ListDecidedCredentials. Be sure that it was never revoked.
func (c *Client) ResumeCredential(ctx context.Context, listed *tampv1.Credential) error {
	_, err := change(ctx, c, tampv1.TampClient.CreateCredential,
		&tampv1.CreateCredentialRequest{Name: listed.GetName(), Role: listed.GetRole(), Tables: listed.GetTables(), Digest: listed.GetDigest()})
	return err
}

// RevokeCredential ends a credential for good, with its open calls. Its leases are left to expire.
func (c *Client) RevokeCredential(ctx context.Context, name string) error {
	_, err := change(ctx, c, tampv1.TampClient.RevokeCredential, &tampv1.RevokeCredentialRequest{Name: name})
	return err
}

// ListCredentials returns every credential but the root one, oldest first.
func (c *Client) ListCredentials(ctx context.Context) ([]*tampv1.Credential, error) {
	list, err := unary(ctx, c, tampv1.TampClient.ListCredentials, &tampv1.ListCredentialsRequest{})
	return list.GetCredentials(), err
}

// ListDecidedCredentials is ListCredentials, but waits for shard 0. The other shards' copies may lack a credential, or have one that an override has lost.
func (c *Client) ListDecidedCredentials(ctx context.Context) (decided []*tampv1.Credential, err error) {
	err = c.retry(ctx, func(ctx context.Context, n *node, _ func()) error {
		list, err := n.ListCredentials(ctx, &tampv1.ListCredentialsRequest{})
		if list.GetFromCopies() {
			return status.Error(codes.Unavailable, "shard 0, which decides on credentials, has no leader")
		}
		decided = list.GetCredentials()
		return err
	})
	return decided, err
}
