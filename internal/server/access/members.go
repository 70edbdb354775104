package access

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
)

// A member proves its key only as it connects, and its connections last for months. So each is judged again when the keys change.

type memberConn struct {
	net.Conn
	of       *Secrets
	shown    []*x509.Certificate
	provedAt time.Time
}

// WhileTrusted takes a connection whose far end has proved membership. That is closed once its key is no longer trusted.
func (s *Secrets) WhileTrusted(conn net.Conn, state tls.ConnectionState) net.Conn {
	c := &memberConn{conn, s, state.PeerCertificates, time.Now()}
	s.memberConns.Store(c, nil)
	c.closeUnlessTrusted() // The keys may have changed during the handshake.
	return c
}

func (s *Secrets) closeDistrusted() {
	for c := range s.memberConns.Range {
		c.(*memberConn).closeUnlessTrusted()
	}
}

func (c *memberConn) closeUnlessTrusted() {
	options := x509.VerifyOptions{
		Roots: c.of.keys.Load().members.RootCAs, Intermediates: x509.NewCertPool(), CurrentTime: c.provedAt, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	}
	for _, issuer := range c.shown[1:] {
		options.Intermediates.AddCert(issuer)
	}
	if _, err := c.shown[0].Verify(options); err != nil {
		go func() { _ = c.Close() }() // TLS may wait for the far end.
	}
}

func (c *memberConn) Close() error {
	c.of.memberConns.Delete(c)
	return c.Conn.Close()
}

// memberDialer is WhileTrusted for the connections that this node makes.
type memberDialer struct {
	credentials.TransportCredentials
	of *Secrets
}

func (d memberDialer) ClientHandshake(ctx context.Context, authority string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := d.TransportCredentials.ClientHandshake(ctx, authority, plain)
	if err != nil {
		return nil, nil, err
	}
	return d.of.WhileTrusted(conn, info.(credentials.TLSInfo).State), info, nil
}

func (d memberDialer) Clone() credentials.TransportCredentials {
	return memberDialer{d.TransportCredentials.Clone(), d.of}
}
