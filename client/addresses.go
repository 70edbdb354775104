package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A node holds a question about addresses for this long, unless the members change.
	addressWait = 20 * time.Second
	// A member that did not answer at its address is tried again after this long, and later less often.
	firstProbeRetry = 250 * time.Millisecond
	// Questions are at least this far apart, whatever a node answers.
	addressRest = 50 * time.Millisecond
	// Clients move to new members at random moments within this time, and not all at once.
	spreadOver = 5 * time.Second
)

var errSpreading = errors.New("the client moves to a new member")

// An addressBook holds the nodes that a client uses. They are those that it was given until the cluster's members change or move.
// From then on it adds each member that answers for the client's cluster at its address, and leaves out those that have left.
// So a client that can reach the cluster only through a proxy goes on using only that.
type addressBook struct {
	// inUse is never empty, and is in the order in which to try the nodes.
	inUse atomic.Pointer[[]*node]
	given []*node

	mu       sync.Mutex
	watching bool
	// learnt holds a node for each other address that the cluster has named.
	learnt map[string]*node
}

// nodes returns the nodes in use now. The list never changes.
func (c *Client) nodes() []*node { return *c.book.inUse.Load() }

// after returns the node to try after another, which may no longer be in use.
func (c *Client) after(n *node) *node {
	nodes := c.nodes()
	return nodes[(slices.Index(nodes, n)+1)%len(nodes)]
}

// inUseOr returns n if it is in use, and otherwise the first node that is.
func (c *Client) inUseOr(n *node) *node {
	nodes := c.nodes()
	return nodes[max(slices.Index(nodes, n), 0)]
}

// Addresses returns those of the nodes that the client uses now.
func (c *Client) Addresses() []string {
	var addresses []string
	for _, n := range c.nodes() {
		addresses = append(addresses, n.address)
	}
	return addresses
}

// AddNodes makes running nodes with empty data folders members of the cluster. It returns once that is recorded.
// Replicas then move to them, until the placement in [Client.Status] is Settled. It is safe to repeat.
func (c *Client) AddNodes(ctx context.Context, addresses ...string) (*tampv1.Placement, error) {
	return change(ctx, c, tampv1.TampClient.AddNodes, &tampv1.AddNodesRequest{Addresses: addresses})
}

// AddReplicas is AddNodes that also has every shard grow to so many replicas. Only three can grow, to five, and that cannot be undone.
func (c *Client) AddReplicas(ctx context.Context, replicas uint32, addresses ...string) (*tampv1.Placement, error) {
	return change(ctx, c, tampv1.TampClient.AddNodes, &tampv1.AddNodesRequest{Addresses: addresses, Replicas: replicas})
}

// RemoveNodes takes the named members out of the cluster, even dead ones. It returns once that is recorded.
// They leave when their replicas have moved, and the placement in [Client.Status] is then Settled. It is safe to repeat.
func (c *Client) RemoveNodes(ctx context.Context, names ...string) (*tampv1.Placement, error) {
	return change(ctx, c, tampv1.TampClient.RemoveNodes, &tampv1.RemoveNodesRequest{Names: names})
}

// startWatching is called whenever the client finds which cluster it belongs to.
func (c *Client) startWatching() {
	b := &c.book
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.watching && !c.config.FixedAddresses && c.ctx.Err() == nil {
		b.watching = true
		c.background.Go(c.watchAddresses)
	}
}

// watchAddresses keeps one question open at a node, so that even an idle client hears of a change of members at once.
func (c *Client) watchAddresses() {
	var (
		list    *tampv1.AddressList
		cluster uint64
		wait    = addressWait
	)
	n := c.nodes()[0]
	for failures := 0; c.ctx.Err() == nil; {
		if id := c.membership.id.Load(); id != cluster {
			cluster, list = id, nil // A restored cluster counts its versions anew.
		}
		latest, err := c.askAddresses(n, &tampv1.ListAddressesRequest{AfterVersion: list.GetVersion(), WaitMs: uint64(wait.Milliseconds())})
		if err != nil {
			if failures++; failures >= len(c.nodes()) {
				c.use(c.nodes(), nil) // The cluster may have been restored at its first addresses.
				sleep(c.ctx, time.Second/2)
			}
			sleep(c.ctx, rand.N(time.Second)) // All of a node's clients have lost it at the same moment.
			if st, _ := c.session.state(); st != nil && st.node != n && failures%2 == 1 {
				n = st.node // That needs no further connection.
			} else {
				n = c.after(n)
			}
			continue
		}
		if latest.Version > 0 && latest.Version >= list.GetVersion() {
			if latest.Version > list.GetVersion() {
				wait = firstProbeRetry / 2
			}
			list, wait = latest, min(2*wait, addressWait)
			if c.learn(list) {
				wait = addressWait
			}
		}
		n, failures = c.inUseOr(n), 0
		sleep(c.ctx, addressRest)
	}
}

func (c *Client) askAddresses(n *node, request *tampv1.ListAddressesRequest) (*tampv1.AddressList, error) {
	ctx, cancel := context.WithTimeout(unhurried(c.ctx), time.Duration(request.WaitMs)*time.Millisecond+2*silenceLimit)
	defer cancel()
	return n.ListAddresses(c.named(ctx, c.membership.id.Load()), request)
}

// learn starts to use the members that answer. It reports whether all did.
func (c *Client) learn(list *tampv1.AddressList) (all bool) {
	current := c.Addresses()
	members := make([]*node, len(list.Addresses))
	var probing sync.WaitGroup
	for i, address := range list.Addresses {
		n := c.book.nodeAt(c.config, address)
		if n == nil || slices.Contains(current, address) {
			members[i] = n
			continue
		}
		probing.Go(func() {
			// A copy of a cluster lists its original's addresses.
			own, err := c.askAddresses(n, &tampv1.ListAddressesRequest{})
			if err == nil && (i >= len(list.Processes) || own.Process == 0 || own.Process == list.Processes[i]) {
				members[i] = n
			}
		})
	}
	probing.Wait()
	all = !slices.Contains(members, nil)
	c.use(slices.DeleteFunc(members, func(n *node) bool { return n == nil }), list.FormerAddresses)
	// Each client moves with the chance that evens out the members. If it stayed, new members would get only new clients.
	nodes := c.nodes()
	if n := nodes[rand.IntN(len(nodes))]; !c.config.InOrder && !slices.Contains(current, n.address) {
		c.background.Go(func() { c.moveTo(n) })
	}
	return all
}

func (c *Client) moveTo(n *node) {
	if !sleep(c.ctx, rand.N(spreadOver)) {
		return
	}
	c.preferred.Store(n)
	if st, _ := c.session.state(); st != nil {
		c.session.destination.Store(n)
		st.end(errSpreading)
	}
}

// nextNode returns the node that a session tries after another.
func (s *session) nextNode(last *node) *node {
	if n := s.destination.Swap(nil); n != nil {
		return n
	}
	return s.client.after(last)
}

// use replaces the nodes in use by the members and the given nodes, apart from those at former addresses. Those that
// stay keep their order. The others follow in a random one, so that clients which lose their node spread over them.
func (c *Client) use(members []*node, former []string) {
	wanted := slices.Concat(members, c.book.given)
	if len(members) > 0 {
		wanted = slices.DeleteFunc(wanted, func(n *node) bool { return slices.Contains(former, n.address) })
	}
	rand.Shuffle(len(wanted), func(i, j int) { wanted[i], wanted[j] = wanted[j], wanted[i] })
	var nodes []*node
	for _, n := range slices.Concat(c.nodes(), wanted) {
		if slices.Contains(wanted, n) && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) > 0 {
		c.book.inUse.Store(&nodes)
	}
}

// nodeAt returns the one node for an address, or nil if it cannot be dialled.
func (b *addressBook) nodeAt(config Config, address string) *node {
	if i := slices.IndexFunc(b.given, func(n *node) bool { return n.address == address }); i >= 0 {
		return b.given[i]
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.learnt[address] == nil {
		b.learnt[address], _ = config.dial(address)
	}
	return b.learnt[address]
}

// stopWatching is called once the client's context has ended. No watcher starts after it.
func (b *addressBook) stopWatching() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watching = true
}

// close is called once nothing runs in the background.
func (b *addressBook) close() {
	for _, n := range slices.AppendSeq(slices.Clone(b.given), maps.Values(b.learnt)) {
		if n != nil {
			n.close()
		}
	}
}
