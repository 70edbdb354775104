package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/server/api"
)

// security is what a node with secrets adds to its servers. The zero value adds nothing.
type security struct {
	secrets *access.Secrets
	tls     *tls.Config
	keyring *access.Keyring
}

func newSecurity(secrets *access.Secrets, source access.Source, log *slog.Logger) security {
	if secrets == nil {
		return security{}
	}
	return security{secrets: secrets, tls: newHandshakeTurns().limit(secrets.ServerTLS()), keyring: access.NewKeyring(secrets, source, log)}
}

func (s security) run(ctx context.Context) {
	if s.keyring != nil {
		s.keyring.Run(ctx)
	}
}

func (s security) serverOptions() []grpc.ServerOption {
	if s.keyring == nil {
		return nil
	}
	return s.keyring.ServerOptions()
}

func (s security) pages(mux *http.ServeMux) http.Handler {
	if s.keyring == nil {
		return mux
	}
	return s.keyring.Pages(mux)
}

// accept does the handshake, and reports whether the far end gets the members' server. Without TLS, all do.
func (s security) accept(conn net.Conn) (_ net.Conn, member bool, err error) {
	if s.tls == nil {
		return conn, true, nil
	}
	if err := conn.SetDeadline(time.Now().Add(greetingLimit)); err != nil {
		return nil, false, err
	}
	greeter := &greeter{Conn: conn}
	defer greeter.endTurn()
	secured := tls.Server(greeter, s.tls)
	if err := secured.Handshake(); err != nil {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis node is secured. Use https, with a credential.\n")
		}
		return nil, false, err
	}
	if state := secured.ConnectionState(); access.IsMember(state) {
		return s.secrets.WhileTrusted(secured, state), true, conn.SetDeadline(time.Time{})
	}
	return secured, false, conn.SetDeadline(time.Time{})
}

func certificateOf(secrets *access.Secrets) func() api.Certificate {
	if secrets == nil {
		return api.NoCertificate
	}
	return func() api.Certificate {
		expiry, file := secrets.Expiry()
		return api.Certificate{Expiry: expiry, File: file, Trouble: secrets.Trouble()}
	}
}

// announceExpiry logs a warning every hour once a certificate is about to expire.
func announceExpiry(ctx context.Context, certificate func() api.Certificate, log *slog.Logger) {
	for {
		if warning := certificate().Warning(time.Now()); warning != "" {
			log.Warn("this node " + warning)
		}
		select {
		case <-time.After(time.Hour):
		case <-ctx.Done():
			return
		}
	}
}
