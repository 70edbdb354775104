package links

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// NameServer returns the address for [Resolver].
func (h *Hosts) NameServer() string { return h.server.LocalAddr().String() }

// Resolver returns one that asks only this name server.
func Resolver(server string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", server)
	}}
}

// SlowLookups has the name server take some time over each answer.
func (h *Hosts) SlowLookups(delay time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lookupTime = delay
}

func (h *Hosts) serveNames() {
	buffer := make([]byte, 2048)
	for {
		size, asker, err := h.server.ReadFrom(buffer)
		if err != nil {
			return
		}
		var m dnsmessage.Message
		if m.Unpack(buffer[:size]) != nil || len(m.Questions) != 1 {
			continue
		}
		q := m.Questions[0]
		ip, delay := h.lookUp(q.Name.String())
		m.Response, m.Authoritative, m.Additionals = true, true, nil
		if !ip.IsValid() {
			m.RCode = dnsmessage.RCodeNameError
		} else if q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: ip.As4()}}}
		}
		if answer, err := m.Pack(); err == nil {
			time.AfterFunc(delay, func() { _, _ = h.server.WriteTo(answer, asker) }) // It fails only once the server has closed.
		}
	}
}

func (h *Hosts) lookUp(name string) (ip netip.Addr, delay time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for node, host := range h.hosts {
		if name != nameOf(node)+"." {
			continue
		}
		if ip = host.seat.ip; time.Now().Before(host.staleUntil) {
			ip = host.former
		}
	}
	return ip, h.lookupTime
}
