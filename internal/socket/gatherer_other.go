//go:build !linux

package socket

import (
	"net"
	"time"
)

// A Gatherer is always off: it needs Linux's epoll.
type Gatherer struct{}

// Start reports that the gatherer stays off.
func (*Gatherer) Start() bool { return false }

// Stop has nothing to stop.
func (*Gatherer) Stop() {}

// Gather has no connection to wake.
func (*Gatherer) Gather(<-chan time.Time) (woken int) { return 0 }

// Wrap changes nothing.
func (*Gatherer) Wrap(conn net.Conn) net.Conn { return conn }

// Enlist changes nothing.
func Enlist(net.Addr) {}
