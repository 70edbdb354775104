package links

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

// Hosts gives each node of a Network a name, and a loopback IP address that can change. It needs all of 127.0.0.0/8, as Linux has.
type Hosts struct {
	network *Network
	server  net.PacketConn

	mu    sync.Mutex
	hosts []host
	// lookupTime is how long the name server takes to answer.
	lookupTime time.Duration
}

type host struct {
	seat *seat
	// Its name gives the former address until then.
	former     netip.Addr
	staleUntil time.Time
}

// A seat is a node's time at one address.
type seat struct {
	ip   netip.Addr
	left chan struct{}
	heir int // The node that has the address once left is closed, or Nobody.
}

// Nobody is the heir of an address that falls silent.
const Nobody = -1

// Name starts a name server for the nodes. It stops with the network.
func (n *Network) Name() (*Hosts, error) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(n.ctx, func() { _ = server.Close() })
	h := &Hosts{network: n, server: server, hosts: make([]host, len(n.targets))}
	for node := range h.hosts {
		if h.hosts[node].seat, err = h.listen(node, netip.AddrFrom4([4]byte{127, byte(1 + node), 0, 1})); err != nil {
			return nil, err
		}
	}
	n.running.Go(h.serveNames)
	return h, nil
}

// Domain ends every node's name.
const Domain = "tamp.test"

func nameOf(node int) string { return fmt.Sprintf("n%d.%s", node+1, Domain) }

// Address is [Network.Address] by name.
func (h *Hosts) Address(from, to int) string {
	return fmt.Sprint(nameOf(to), ":", h.port(from, to))
}

func (h *Hosts) port(from, to int) uint16 {
	return netip.MustParseAddrPort(h.network.Address(from, to)).Port()
}

// Move gives a node a new address. Its connections fall silent for good, and its old address passes to the heir.
// Its name still gives the old address for a time.
func (h *Hosts) Move(node, heir int, stale time.Duration) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	old := h.hosts[node].seat
	next, err := h.listen(node, old.ip.Next())
	if err != nil {
		return err
	}
	h.hosts[node], old.heir = host{next, old.ip, time.Now().Add(stale)}, heir
	close(old.left)
	return nil
}

func (h *Hosts) seatOf(node int) *seat {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.hosts[node].seat
}

func (h *Hosts) listen(node int, ip netip.Addr) (*seat, error) {
	n, s := h.network, &seat{ip: ip, left: make(chan struct{})}
	for from := range n.targets {
		if from == node {
			continue
		}
		listener, err := net.Listen("tcp", netip.AddrPortFrom(ip, h.port(from, node)).String())
		if err != nil {
			return nil, fmt.Errorf("give %s an address: %w", nameOf(node), err)
		}
		context.AfterFunc(n.ctx, func() { _ = listener.Close() })
		n.running.Go(func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				n.running.Go(func() { h.join(caller, link{from, node}, s) })
			}
		})
	}
	return s, nil
}

func (h *Hosts) join(caller net.Conn, l link, dialled *seat) {
	n := h.network
	forget := context.AfterFunc(n.ctx, func() { _ = caller.Close() })
	if dialled.isLeft() {
		l.to = dialled.heir
	}
	if l.to != Nobody {
		n.join(&seatedConn{Conn: caller, ends: [2]*seat{h.seatOf(l.from), h.seatOf(l.to)}, over: n.ctx.Done(), forget: forget}, l, n.targets[l.to])
	}
}

func (s *seat) isLeft() bool {
	select {
	case <-s.left:
		return true
	default:
		return false
	}
}

// A seatedConn passes nothing, not even its end, once the node at either end has moved.
type seatedConn struct {
	net.Conn
	ends   [2]*seat
	over   <-chan struct{} // The network has closed, and that closes Conn unless forget was called.
	forget func() bool
}

func (c *seatedConn) silent() bool { return c.ends[0].isLeft() || c.ends[1].isLeft() }

func (c *seatedConn) Read(b []byte) (int, error) {
	size, err := c.Conn.Read(b)
	if c.silent() {
		<-c.over
		return 0, net.ErrClosed
	}
	return size, err
}

func (c *seatedConn) Write(b []byte) (int, error) {
	if c.silent() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *seatedConn) Close() error {
	if c.silent() {
		return nil
	}
	c.forget()
	return c.Conn.Close()
}
