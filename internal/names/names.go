// Package names dials hosts by name, however slow or broken the name servers are.
//
// Callers give a connection about a second, and a lookup takes five when the first name server is down. So a lookup
// outlasts the dial that began it, and its answer serves the next.
package names

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Every dial looks its name up again, and waits this long before it makes do with the last answer.
	freshPatience = 100 * time.Millisecond
	lookupLimit   = time.Minute
	// An address that has not answered by now is joined by the name's next.
	addressPatience = 250 * time.Millisecond
)

// A dialer remembers the last answer for each name. It is safe for concurrent use.
type dialer struct {
	lookUp  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)

	mu    sync.Mutex
	hosts map[string]*host
}

type host struct {
	addresses []netip.Addr
	err       error // Of the latest lookup.
	// looking is set during a lookup, and closed at its end.
	looking chan struct{}
	turn    int
}

var system = &dialer{lookUp: net.DefaultResolver.LookupNetIP, connect: new(net.Dialer).DialContext, hosts: map[string]*host{}}

// Dial opens a TCP connection to a host and port. A name's addresses take turns, so that a caller which
// gives up on one machine reaches another.
func Dial(ctx context.Context, address string) (net.Conn, error) { return system.dial(ctx, address) }

func (d *dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(name); err != nil || notIP == nil || name == "" {
		return d.connect(ctx, "tcp", address)
	}
	addresses, err := d.resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	return d.connectToAny(ctx, addresses, port)
}

func (d *dialer) resolve(ctx context.Context, name string) ([]netip.Addr, error) {
	d.mu.Lock()
	h := d.hosts[name]
	if h == nil {
		h = &host{turn: rand.IntN(1 << 16)}
		d.hosts[name] = h
	}
	if h.looking == nil {
		h.looking = make(chan struct{})
		go d.refresh(context.WithoutCancel(ctx), name, h)
	}
	var makeDo <-chan time.Time
	if len(h.addresses) > 0 {
		makeDo = time.After(freshPatience)
	}
	looking := h.looking
	d.mu.Unlock()
	select {
	case <-looking:
	case <-makeDo:
	case <-ctx.Done():
		return nil, fmt.Errorf("the lookup of %s has had no answer: %w", name, ctx.Err())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(h.addresses) == 0 {
		return nil, h.err
	}
	h.turn++
	return inTurn(h.addresses, h.turn), nil
}

// refresh keeps the last answer after a failure. That is safe, since whoever answers at an address must still prove who it is.
func (d *dialer) refresh(ctx context.Context, name string, h *host) {
	ctx, cancel := context.WithTimeout(ctx, lookupLimit)
	defer cancel()
	addresses, err := d.lookUp(ctx, "ip", name)
	d.mu.Lock()
	defer d.mu.Unlock()
	if h.err = cmp.Or(err, fmt.Errorf("%s has no address", name)); len(addresses) > 0 {
		h.addresses = addresses
	}
	close(h.looking)
	h.looking = nil
}

// inTurn rotates the addresses of the kind, IPv4 or IPv6, that the system prefers. Name servers shuffle them, so it sorts them first.
func inTurn(addresses []netip.Addr, turn int) []netip.Addr {
	var preferred, others []netip.Addr
	for _, a := range addresses {
		if a = a.Unmap(); a.Is4() == addresses[0].Unmap().Is4() {
			preferred = append(preferred, a)
		} else {
			others = append(others, a)
		}
	}
	slices.SortFunc(preferred, netip.Addr.Compare)
	turn %= len(preferred)
	return slices.Concat(preferred[turn:], preferred[:turn], others)
}

// connectToAny returns the first connection to be made, or else the first failure.
func (d *dialer) connectToAny(ctx context.Context, addresses []netip.Addr, port string) (_ net.Conn, first error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	made, failed := make(chan net.Conn), make(chan error, len(addresses))
	for trying := 0; trying > 0 || len(addresses) > 0; {
		if len(addresses) > 0 {
			address := net.JoinHostPort(addresses[0].String(), port)
			addresses, trying = addresses[1:], trying+1
			go func() {
				conn, err := d.connect(ctx, "tcp", address)
				if err != nil {
					failed <- err
					return
				}
				select {
				case made <- conn:
				case <-ctx.Done():
					failed <- cmp.Or(ctx.Err(), conn.Close())
				}
			}()
		}
		select {
		case conn := <-made:
			return conn, nil
		case err := <-failed:
			first, trying = cmp.Or(first, err), trying-1
		case <-time.After(addressPatience):
		}
	}
	return nil, first
}
