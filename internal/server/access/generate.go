package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/quarrystone/tamp/internal/secret"
)

const (
	authorityLife = 10 * 365 * 24 * time.Hour
	// Apple's systems refuse a server certificate that lasts longer.
	serverLife = 825 * 24 * time.Hour
	// Certificates start in the past, for machines whose clocks are behind.
	clockSlack = 24 * time.Hour
)

var hostName = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Folder is where Generate puts everything. It stays with the operator.
type Folder string

// CA returns the certificate that clients trust. It is no secret.
func (f Folder) CA() string { return filepath.Join(string(f), "ca.crt") }

// Root returns the file of the root credential.
func (f Folder) Root() string { return filepath.Join(string(f), "root.credential") }

// Node returns the folder that every coordinator gets.
func (f Folder) Node() string { return filepath.Join(string(f), "node") }

// Store returns the folder for "tamp store".
func (f Folder) Store() string { return filepath.Join(string(f), "store") }

// Iceberg holds the certificate of "tamp iceberg".
func (f Folder) Iceberg() string { return filepath.Join(string(f), "iceberg") }

// IssueIceberg makes that certificate, unless there are no hosts.
func (f Folder) IssueIceberg(hosts []string) error {
	server, err := serverTemplate(hosts)
	if err != nil {
		return err
	}
	return f.issue(f.Iceberg(), server)
}

// Generate makes what the folder lacks and keeps what it has, except that it issues a new server
// certificate for each list of hosts that is not empty.
func (f Folder) Generate(nodeHosts, storeHosts []string) error {
	node, err := serverTemplate(nodeHosts)
	if err != nil {
		return err
	}
	store, err := serverTemplate(storeHosts)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.Node(), 0o700); err != nil {
		return err
	}
	if err := f.generateRoot(); err != nil {
		return err
	}
	member := template("Tamp member", authorityLife, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	member.DNSNames = []string{memberName}
	if _, err := keepOrMake(filepath.Join(f.Node(), memberCertFile), filepath.Join(f.Node(), memberKeyFile), member); err != nil {
		return err
	}
	if err := f.issue(f.Node(), node); err != nil {
		return err
	}
	return f.issue(f.Store(), store)
}

func (f Folder) generateRoot() error {
	if err := secret.WritePrivate(f.Root(), []byte(secret.New()+"\n")); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	root, err := secret.Read(f.Root())
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.Node(), rootDigestFile), fmt.Appendf(nil, "%x\n", secret.Digest(root)), 0o600)
}

func (f Folder) issue(dir string, server *x509.Certificate) error {
	if server == nil {
		return nil
	}
	authority := template("Tamp authority", authorityLife)
	authority.IsCA, authority.MaxPathLenZero, authority.KeyUsage = true, true, x509.KeyUsageCertSign
	ca, err := keepOrMake(f.CA(), filepath.Join(string(f), "ca.key"), authority)
	if err != nil {
		return err
	}
	if time.Now().After(ca.Leaf.NotAfter) {
		return fmt.Errorf(`%s expired on %s, so no client would accept what it signs: see "Replacing keys" in the guide to security`, f.CA(), ca.Leaf.NotAfter.Format(time.DateOnly))
	}
	// A node warns of its own certificate's end, and does not have the authority's.
	if server.NotAfter.After(ca.Leaf.NotAfter) {
		server.NotAfter = ca.Leaf.NotAfter
	}
	certFile, keyFile := filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile)
	if old, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil && old.Leaf.CheckSignatureFrom(ca.Leaf) != nil {
		return fmt.Errorf("%s is from another authority, and was left alone; to replace it, move it and %s away", certFile, KeyFile)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, file := range []string{certFile, keyFile} {
		if err := os.Remove(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return makePair(certFile, keyFile, server, &ca)
}

func serverTemplate(hosts []string) (*x509.Certificate, error) {
	if len(hosts) == 0 {
		return nil, nil
	}
	cert := template("Tamp server", serverLife, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		if bare, _, err := net.SplitHostPort(host); err == nil {
			host = bare
		}
		if ip := net.ParseIP(host); ip != nil {
			cert.IPAddresses = append(cert.IPAddresses, ip)
		} else if hostName.MatchString(host) {
			cert.DNSNames = append(cert.DNSNames, host)
		} else {
			return nil, fmt.Errorf("%q is neither a host name nor an IP address", host)
		}
	}
	return cert, nil
}

func template(name string, life time.Duration, uses ...x509.ExtKeyUsage) *x509.Certificate {
	start := time.Now().Add(-clockSlack)
	return &x509.Certificate{
		// Verifiers find an issuer by name, so two clusters' certificates must not share one.
		Subject:   pkix.Name{CommonName: name + " " + rand.Text()[:8]},
		NotBefore: start, NotAfter: start.Add(life),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: uses, BasicConstraintsValid: true,
	}
}

// keepOrMake makes a self-signed pair only if both files are missing: half a pair may be in use.
func keepOrMake(certFile, keyFile string, cert *x509.Certificate) (tls.Certificate, error) {
	_, certErr := os.Lstat(certFile)
	_, keyErr := os.Lstat(keyFile)
	if errors.Is(certErr, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		if err := makePair(certFile, keyFile, cert, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	return secret.ReadKeyPair(certFile, keyFile)
}

// makePair signs with the new key itself if there is no issuer.
func makePair(certFile, keyFile string, cert *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: cert, PrivateKey: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, cert, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := secret.WritePrivate(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})); err != nil {
		return err
	}
	return os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644)
}
