package chaos

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/proof/lab/links"
)

// With --names, the nodes, workers and writers find nodes through a name server of the lab's own.
// The clients inside the lab's process keep addresses that never change.

// nameServerVariable gives the lab's children a file that has that server's address.
const nameServerVariable = "CHAOS_NAME_SERVER_FILE"

var nameFaults = []fault{
	{kind: "new-address", effect: failover, inject: func(v victim) (func() error, error) { return v.move(links.Nobody) }},
	{kind: "pass-address", effect: failover, inject: func(v victim) (func() error, error) {
		nodes := len(v.cluster.Nodes)
		return v.move((v.node + 1 + v.random.IntN(nodes-1)) % nodes)
	}},
	{kind: "slow-names", effect: check.Effect_EFFECT_OVERLOAD, everyNode: true, inject: victim.slowNames},
}

// useNameServer has this process ask only the lab's name server, if there is one.
func useNameServer() {
	if file := os.Getenv(nameServerVariable); file != "" {
		address, _ := os.ReadFile(file) // Without it, every lookup fails.
		net.DefaultResolver.PreferGo, net.DefaultResolver.Dial = true, links.Resolver(string(address)).Dial
	}
}

func (c *cluster) startNames(file string) (err error) {
	if c.hosts, err = c.network.Name(); err != nil {
		return err
	}
	return os.WriteFile(file, []byte(c.hosts.NameServer()), 0o600)
}

// route returns what another process must dial to reach a node.
func (c *cluster) route(from, to int) string {
	if c.hosts != nil {
		return c.hosts.Address(from, to)
	}
	return c.network.Address(from, to)
}

// move changes a node's address. Half of the time it also reboots, as when a pod returns on another machine.
func (v victim) move(heir int) (func() error, error) {
	stale := between(v.random, 0, 5*time.Second)
	fresh := time.After(stale)
	start, err := func() error { return nil }, v.cluster.hosts.Move(v.node, heir, stale)
	if err == nil && v.random.IntN(2) == 0 {
		start, err = v.reboot()
	}
	return func() error {
		defer func() { <-fresh }()
		return start()
	}, err
}

// slowNames ends only once a node that was restarted meanwhile, and so remembers no answer, has rejoined.
func (v victim) slowNames() (func() error, error) {
	v.cluster.hosts.SlowLookups(between(v.random, 2*time.Second, 4*time.Second))
	start, err := v.kill()
	return func() error {
		defer v.cluster.hosts.SlowLookups(0)
		startErr := start()
		_, err := v.cluster.awaitWhole(v.ctx)
		return errors.Join(startErr, err)
	}, err
}
