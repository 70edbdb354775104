// Package server assembles one coordinator process: a node, its API and its collector, on one address.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
)

// Config describes one coordinator.
type Config struct {
	// Dir is the data folder. It is made if it is missing.
	Dir string
	// Listen is the host and port for clients, peers and HTTP. Port 0 takes a free one.
	Listen string
	// Insecure allows an address other than loopback, where anyone who can connect is an admin.
	Insecure bool
	// Build names this binary in status.
	Build string
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Listening, if set, is called once with the bound address when the node starts to serve.
	Listening func(net.Addr)
}

// Run serves until ctx ends, then hands over leadership and returns nil. It returns early only on a fault.
func Run(_ context.Context, _ Config) error {
	return errors.New("server: the node is not wired in yet")
}
