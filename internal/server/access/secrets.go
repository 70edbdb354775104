package access

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/secret"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// memberName is in every member's certificate, and is the server name that a member asks for. So
// membership depends on no address, and on no authority that also signs for others.
const memberName = "member.tamp.invalid"

// The files of a node's folder. A store's has the first two.
const (
	CertFile       = "tls.crt"
	KeyFile        = "tls.key"
	memberCertFile = "member.crt"
	memberKeyFile  = "member.key"
	rootDigestFile = "root.sha256"
)

// Secrets are a node's keys, as its folder last had them.
type Secrets struct {
	dir         string
	keys        atomic.Pointer[keys]
	trouble     atomic.Pointer[string]
	reloading   sync.Mutex
	memberConns sync.Map // Its keys are the open *memberConn.
}

// keys are one reading of the folder.
type keys struct {
	sum              digest
	clients, members *tls.Config
	// chain is what clients are shown, from the node's own certificate on.
	chain    []*x509.Certificate
	loadedAt time.Time
	root     digest
	// rootValid ends when the root credential is replaced.
	rootValid *lifetime
}

// LoadSecrets reads a node's folder.
func LoadSecrets(dir string) (*Secrets, error) {
	s := &Secrets{dir: dir}
	first, err := s.load()
	if err != nil {
		return nil, fmt.Errorf("cannot load the node's secrets: %w; --secrets takes the folder \"node\" that \"tamp secure\" made", err)
	}
	s.keys.Store(first)
	return s, nil
}

func (s *Secrets) path(name string) string { return filepath.Join(s.dir, name) }

func (s *Secrets) load() (*keys, error) {
	// The sum comes first, so that a change during the rest is noticed.
	sum, path := s.sumOfFiles(), s.path
	public, err := readCurrentPair(path(CertFile), path(KeyFile))
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(bytes.Join(public.Certificate, nil))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path(CertFile), err)
	}
	member, err := readCurrentPair(path(memberCertFile), path(memberKeyFile))
	if err != nil {
		return nil, err
	}
	if err := member.Leaf.VerifyHostname(memberName); err != nil {
		return nil, fmt.Errorf("%s: %w", path(memberCertFile), err)
	}
	// The first certificate of the file is this node's. All are trusted, which lets a key be replaced node by node.
	trusted, err := secret.ReadPool(path(memberCertFile))
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path(rootDigestFile))
	if err != nil {
		return nil, err
	}
	root, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(root) != len(digest{}) {
		return nil, fmt.Errorf("%s must hold 64 hex digits", path(rootDigestFile))
	}
	return &keys{
		sum: sum, chain: chain, loadedAt: time.Now(), root: digest(root), rootValid: newLifetime(),
		clients: &tls.Config{
			MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{public},
			// A browser offers both and gets the first. A gRPC client offers only the second.
			NextProtos: []string{"http/1.1", "h2"},
		},
		members: &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{member}, NextProtos: []string{"h2"},
			ServerName: memberName, RootCAs: trusted,
			ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: trusted,
			VerifyConnection: func(state tls.ConnectionState) error { return state.PeerCertificates[0].VerifyHostname(memberName) },
			// A member proves its key on every connection.
			SessionTicketsDisabled: true,
		},
	}, nil
}

func readCurrentPair(certFile, keyFile string) (tls.Certificate, error) {
	pair, err := secret.ReadKeyPair(certFile, keyFile)
	if err == nil && time.Now().After(pair.Leaf.NotAfter) {
		err = fmt.Errorf("%s expired on %s", certFile, pair.Leaf.NotAfter.Format(time.DateOnly))
	}
	return pair, err
}

// checkSuccessor refuses keys that would lock out those whom the node now serves. A start has no others to prefer.
func (k *keys) checkSuccessor() error {
	check := func(file string, certs ...*x509.Certificate) error {
		for i, cert := range certs {
			if k.loadedAt.Before(cert.NotBefore) {
				return fmt.Errorf("%s is valid only from %s", file, cert.NotBefore.Format(time.RFC3339))
			} else if i == 1 && k.loadedAt.After(cert.NotAfter) {
				return fmt.Errorf("the issuer in %s expired on %s", file, cert.NotAfter.Format(time.DateOnly))
			}
		}
		return nil
	}
	return errors.Join(check(CertFile, k.chain...), check(memberCertFile, k.members.Certificates[0].Leaf))
}

// refuseRootsSecret refuses to create a credential that would pass for root, whatever its role, and even once it is revoked.
func (s *Secrets) refuseRootsSecret(request any) error {
	if req, ok := request.(*tampv1.CreateCredentialRequest); ok && bytes.Equal(req.Digest, s.keys.Load().root[:]) {
		return codec.Refused(codes.AlreadyExists, &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_EXISTS, Reason: "that secret is the root credential's: give a new one"})
	}
	return nil
}

// Expiry returns when the first of the node's certificates expires, and the name of its file.
func (s *Secrets) Expiry() (at time.Time, file string) {
	now := s.keys.Load()
	public, member := now.clients.Certificates[0].Leaf.NotAfter, now.members.Certificates[0].Leaf.NotAfter
	for _, cert := range now.chain {
		// Some authorities append one that has expired, and that clients do without.
		if cert.NotAfter.After(now.loadedAt) && cert.NotAfter.Before(public) {
			public = cert.NotAfter
		}
	}
	if member.Before(public) {
		return member, memberCertFile
	}
	return public, CertFile
}

// ServerTLS serves both clients and members. IsMember tells their connections apart.
func (s *Secrets) ServerTLS() *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if ClaimsMembership(hello) {
			return s.keys.Load().members, nil
		}
		return s.keys.Load().clients, nil
	}}
}

// ClaimsMembership reports whether a hello asks for the members' handshake. It has proved nothing yet.
func ClaimsMembership(hello *tls.ClientHelloInfo) bool { return hello.ServerName == memberName }

// IsMember reports whether the far end of a connection accepted with ServerTLS has proved membership.
// Nobody else is asked for a certificate.
func IsMember(state tls.ConnectionState) bool {
	return state.ServerName == memberName && len(state.VerifiedChains) > 0
}

// DialMembers makes both ends of a connection prove membership.
func (s *Secrets) DialMembers() grpc.DialOption {
	return grpc.WithTransportCredentials(memberDialer{secret.DialWith(func() *tls.Config { return s.keys.Load().members }), s})
}
