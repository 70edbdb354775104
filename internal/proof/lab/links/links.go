// Package links puts a TCP proxy on each directed link between nodes, so that
// a test can cut the network without privileges.
//
// A cut is silent, as a lost route is: bytes wait, and neither end sees an
// error. Healing delivers them, as TCP's retransmission would.
package links

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// Network holds the proxies between some nodes, which are counted from 0.
type Network struct {
	targets   []string
	addresses map[link]string
	ctx       context.Context
	close     context.CancelFunc
	running   sync.WaitGroup

	mu     sync.Mutex
	cut    map[link]chan struct{} // Closed when the link is healed.
	delays map[link]time.Duration
}

type link struct{ from, to int }

// Open listens on loopback, once for each ordered pair of the nodes at these addresses.
func Open(targets []string) (*Network, error) {
	n := &Network{targets: targets, addresses: map[link]string{}, cut: map[link]chan struct{}{}, delays: map[link]time.Duration{}}
	n.ctx, n.close = context.WithCancel(context.Background())
	for from := range targets {
		for to, target := range targets {
			if from == to {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				n.Close()
				return nil, fmt.Errorf("open a link's proxy: %w", err)
			}
			context.AfterFunc(n.ctx, func() { _ = listener.Close() })
			n.addresses[link{from, to}] = listener.Addr().String()
			n.running.Go(func() { n.accept(listener, link{from, to}, target) })
		}
	}
	return n, nil
}

// Address returns what one node must dial to reach another.
func (n *Network) Address(from, to int) string { return n.addresses[link{from, to}] }

// Cut stops the bytes that one node sends to another, whichever of them dialled.
func (n *Network) Cut(from, to int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := (link{from, to}); n.cut[l] == nil {
		n.cut[l] = make(chan struct{})
	}
}

// Isolate cuts a node off from all the others, both ways.
func (n *Network) Isolate(node int) {
	for other := range n.targets {
		n.Cut(node, other)
		n.Cut(other, node)
	}
}

// Delay has the bytes that one node sends to another take some time, however many they are.
func (n *Network) Delay(from, to int, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[link{from, to}] = delay
}

func (n *Network) delay(l link) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.delays[l]
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, healed := range n.cut {
		close(healed)
	}
	clear(n.cut)
}

// Close ends every connection and returns once the proxies have stopped.
func (n *Network) Close() {
	n.close()
	n.running.Wait()
}

func (n *Network) accept(listener net.Listener, l link, target string) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		n.running.Go(func() { n.join(caller, l, target) })
	}
}

func (n *Network) join(caller net.Conn, l link, target string) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	n.waitUntilWhole(ctx, l)
	time.Sleep(n.delay(l) + n.delay(link{l.to, l.from})) // TCP's handshake.
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = callee.Close() })
	n.running.Go(func() {
		defer hangUp()
		n.pump(ctx, callee, caller, link{l.to, l.from})
	})
	n.pump(ctx, caller, callee, l)
}

// A packet is what one read brought.
type packet struct {
	data []byte
	last bool
	due  time.Time
}

// A connection holds this many packets, once it has been delayed.
const packetsInFlight = 1024

func (n *Network) pump(ctx context.Context, from, to net.Conn, l link) {
	buffer := make([]byte, 64<<10)
	read := func() packet {
		size, err := from.Read(buffer)
		return packet{buffer[:size], err != nil, time.Now().Add(n.delay(l))}
	}
	for next, delayed := read, false; ; {
		p := next()
		if wait := time.Until(p.due); wait > 0 {
			if !delayed {
				p.data, delayed = bytes.Clone(p.data), true
				next = n.readAhead(ctx, read)
			}
			time.Sleep(wait)
		}
		// The end of a connection crosses a cut no more than its bytes do.
		n.waitUntilWhole(ctx, l)
		if ctx.Err() != nil {
			return
		}
		if _, err := to.Write(p.data); err != nil || p.last {
			return
		}
	}
}

func (n *Network) readAhead(ctx context.Context, read func() packet) (next func() packet) {
	packets := make(chan packet, packetsInFlight)
	n.running.Go(func() {
		defer close(packets)
		for p := (packet{}); !p.last && ctx.Err() == nil; {
			p = read()
			p.data = bytes.Clone(p.data)
			select {
			case packets <- p:
			case <-ctx.Done():
			}
		}
	})
	return func() packet { return <-packets }
}

func (n *Network) waitUntilWhole(ctx context.Context, l link) {
	n.mu.Lock()
	healed := n.cut[l]
	n.mu.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
}
