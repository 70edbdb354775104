package secret

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// Trusting returns a source of configs that trust what the file holds at that moment, or the system's authorities if there is
// no file. While the file cannot be read, as in the middle of a copy, they trust what it held last.
func Trusting(path string) (func() *tls.Config, error) {
	roots, err := ReadPool(path)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	return func() *tls.Config {
		mu.Lock()
		defer mu.Unlock()
		if newer, err := ReadPool(path); err == nil {
			roots = newer
		}
		return &tls.Config{RootCAs: roots}
	}, nil
}

// DialWith returns credentials that take a new config for each connection that they make.
func DialWith(config func() *tls.Config) credentials.TransportCredentials {
	return changing{credentials.NewTLS(config()), config}
}

type changing struct {
	credentials.TransportCredentials
	config func() *tls.Config
}

func (c changing) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(c.config()).ClientHandshake(ctx, authority, conn)
}

func (c changing) Clone() credentials.TransportCredentials { return DialWith(c.config) }
