// Package links puts a TCP proxy on each directed link between nodes, so that
// a test can cut the network without privileges.
//
// A cut is silent, as a lost route is: bytes wait, and neither end sees an
// error. Healing delivers them, as TCP's retransmission would.
package links

import (
	"context"
	"fmt"
	"net"
	"sync"
)

// Network holds the proxies between some nodes, which are counted from 0.
type Network struct {
	nodes     int
	addresses map[link]string
	ctx       context.Context
	close     context.CancelFunc
	running   sync.WaitGroup

	mu  sync.Mutex
	cut map[link]chan struct{} // Closed when the link is healed.
}

type link struct{ from, to int }

// Open listens on loopback, once for each ordered pair of the nodes at these addresses.
func Open(targets []string) (*Network, error) {
	n := &Network{nodes: len(targets), addresses: map[link]string{}, cut: map[link]chan struct{}{}}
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
	for other := range n.nodes {
		n.Cut(node, other)
		n.Cut(other, node)
	}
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

func (n *Network) pump(ctx context.Context, from, to net.Conn, l link) {
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := from.Read(buffer)
		// The end of a connection crosses a cut no more than its bytes do.
		n.waitUntilWhole(ctx, l)
		if ctx.Err() != nil {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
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
