package access

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rolled returns a node's secrets after its certificate was replaced by one with an intermediate.
func rolled(t *testing.T, change func(leaf, intermediate *x509.Certificate)) *Secrets {
	folder := Folder(filepath.Join(t.TempDir(), "keys"))
	must(t, folder.Generate([]string{"127.0.0.1"}, nil))
	s, err := LoadSecrets(folder.Node())
	must(t, err)
	leaf, intermediate := template("leaf", 48*time.Hour), template("intermediate", 48*time.Hour)
	intermediate.IsCA, intermediate.KeyUsage = true, x509.KeyUsageCertSign
	change(leaf, intermediate)
	issuer, err := keepOrMake(s.path("issuer.crt"), s.path("issuer.key"), intermediate)
	must(t, errors.Join(err, os.Remove(s.path(CertFile)), os.Remove(s.path(KeyFile))))
	must(t, makePair(s.path(CertFile), s.path(KeyFile), leaf, &issuer))
	first, err := os.ReadFile(s.path(CertFile))
	must(t, err)
	second, err := os.ReadFile(s.path("issuer.crt"))
	must(t, errors.Join(err, os.WriteFile(s.path(CertFile), append(first, second...), 0o600)))
	s.reload(s.sumOfFiles(), slog.New(slog.DiscardHandler))
	return s
}

func TestACertificateExpiresWithItsIntermediate(t *testing.T) {
	soon := time.Now().Add(time.Hour).Truncate(time.Second)
	s := rolled(t, func(_, intermediate *x509.Certificate) { intermediate.NotAfter = soon })
	if at, file := s.Expiry(); !at.Equal(soon) || file != CertFile {
		t.Errorf("%s expires at %v; trouble: %q", file, at, s.Trouble())
	}
}

func TestACertificateThatIsNotYetValidReplacesNone(t *testing.T) {
	later := time.Now().Add(time.Hour)
	for _, change := range []func(leaf, intermediate *x509.Certificate){
		func(leaf, _ *x509.Certificate) { leaf.NotBefore = later },
		func(_, intermediate *x509.Certificate) { intermediate.NotBefore = later },
	} {
		if s := rolled(t, change); s.Trouble() == "" || len(s.keys.Load().clients.Certificates[0].Leaf.IPAddresses) == 0 {
			t.Errorf("the node serves the new certificate; trouble: %q", s.Trouble())
		}
	}
}

type receivedStream struct{ grpc.ServerStream }

func (receivedStream) RecvMsg(any) error { return nil }

func (receivedStream) Context() context.Context {
	return metadata.NewIncomingContext(context.Background(), metadata.Pairs("authorization", "Bearer root"))
}

func TestNoCredentialMayHaveTheRootsSecret(t *testing.T) {
	k := NewKeyring(onlyRoot("root"), &cluster{}, slog.New(slog.DiscardHandler))
	for text, refused := range map[string]bool{"root": true, "other": false} {
		sum := sha256.Sum256([]byte(text))
		err := k.checkStream(nil, receivedStream{}, &grpc.StreamServerInfo{FullMethod: tampv1.Tamp_CreateCredential_FullMethodName}, func(_ any, stream grpc.ServerStream) error {
			return stream.RecvMsg(&tampv1.CreateCredentialRequest{Name: "r", Role: tampv1.Role_ROLE_READER, Digest: sum[:]})
		})
		if (err != nil) != refused {
			t.Errorf("the secret %q gave %v", text, err)
		}
	}
}
