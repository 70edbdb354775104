package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// A Web is a process other than a coordinator that serves HTTP, and is as closed as one.
type Web struct {
	Listen string
	// Without TLS, only Insecure allows an address other than loopback.
	TLS      *tls.Config
	Insecure bool
	// Timeout bounds each request.
	Timeout time.Duration
	Log     *slog.Logger
}

// Serve returns once ctx has ended, and the requests under way have had some seconds to finish.
func (w Web) Serve(ctx context.Context, handler http.Handler) error {
	addr, err := resolve(w.Listen, w.Insecure || w.TLS != nil)
	if err != nil {
		return err
	}
	var listener net.Listener
	if listener, err = net.ListenTCP("tcp", addr); err != nil {
		return fmt.Errorf("%w; stop what is using the address, or choose another with --listen", err)
	}
	scheme := "http://"
	if w.TLS != nil {
		scheme, listener = "https://", tls.NewListener(listener, w.TLS)
	}
	web := &http.Server{
		Handler:           guard(handler, addr.IP.IsLoopback() && w.TLS == nil),
		ReadHeaderTimeout: greetingLimit,
		IdleTimeout:       2 * time.Minute,
		WriteTimeout:      w.Timeout,
		ReadTimeout:       w.Timeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(w.Log.Handler(), slog.LevelWarn),
	}
	w.Log.Info("serving", "address", scheme+listener.Addr().String())
	ended := make(chan error, 1)
	go func() { ended <- web.Serve(listener) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	if err := web.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return web.Close()
}
