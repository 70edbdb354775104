package server_test

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// pods is a cluster of three whose members can start again elsewhere.
type pods struct {
	*testing.T
	nodes   []*servertest.Node
	folders []string
}

func startPods(t *testing.T) *pods {
	t.Parallel()
	p := &pods{T: t}
	for i := range 3 {
		p.folders = append(p.folders, t.TempDir())
		p.nodes = append(p.nodes, nil)
		p.run(i, server.Config{})
	}
	servertest.Init(t, p.nodes, 2, 3, nil)
	return p
}

func (p *pods) run(i int, cfg server.Config) {
	cfg.Node.DataDir = p.folders[i]
	p.nodes[i] = servertest.Run(p, cfg)
	p.nodes[i].TampClient = servertest.Dial(p, p.nodes[i].Address)
}

func (p *pods) startAt(i int, address string, hints ...string) {
	p.run(i, server.Config{Listen: address, Node: node.Config{Advertise: address, Name: "n" + string('1'+rune(i)), Join: hints}})
}

func (p *pods) addresses() (addresses []string) {
	for _, n := range p.nodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

func (p *pods) stopAll() {
	for _, n := range p.nodes {
		n.Stop()
	}
}

// awaitWhole requires every node to be ready, and to show each member where it is.
func (p *pods) awaitWhole() {
	for _, n := range p.nodes {
		eventually(p.T, "every member to be found", func() bool {
			overview, err := n.Overview(p.Context(), &tampv1.OverviewRequest{})
			return err == nil && slices.EqualFunc(overview.Members, p.nodes, func(m *tampv1.MemberStatus, n *servertest.Node) bool {
				return m.Address == n.Address && m.Status.GetId() == m.Id && m.Status.GetReady()
			})
		})
	}
}

func TestMembersThatTakeEachOthersAddressesFindEachOther(t *testing.T) {
	p := startPods(t)
	addresses := p.addresses()
	p.stopAll()
	for i := range p.nodes {
		p.startAt(i, addresses[(i+1)%3])
	}
	p.awaitWhole()
}

func TestMembersThatAllHaveNewAddressesMeetThroughOne(t *testing.T) {
	p := startPods(t)
	p.stopAll()
	addresses := []string{servertest.HoldPort(t), servertest.HoldPort(t), servertest.HoldPort(t)}
	for i := range p.nodes {
		p.startAt(i, addresses[i], addresses[0])
	}
	p.awaitWhole()
}

func TestAMemberDoesNotAnswerForTheOneWhoseAddressItHas(t *testing.T) {
	p := startPods(t)
	p.nodes[2].Stop()
	p.nodes[1].Stop()
	p.startAt(1, p.nodes[2].Address)
	eventually(t, "the member to be found", func() bool {
		overview, err := p.nodes[0].Overview(t.Context(), &tampv1.OverviewRequest{})
		check(t, err)
		if dead := overview.Members[2]; dead.Status != nil {
			t.Fatalf("a dead member is shown with the status of member %d", dead.Status.Id)
		}
		return overview.Members[1].Status.GetReady()
	})
}

func TestAClientFollowsMembersThatMoveInTurn(t *testing.T) {
	p := startPods(t)
	c := connectTo(t, client.Config{}, p.nodes...)
	stopAndCheck := keepWriting(t, c, c)
	for i := range p.nodes {
		p.nodes[i].Stop()
		p.startAt(i, servertest.HoldPort(t))
		p.awaitWhole()
		eventually(t, "the client to hear of the move", func() bool { return slices.Contains(c.Addresses(), p.nodes[i].Address) })
	}
	stopAndCheck()
}
