package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// logText collects what a node logs.
type logText struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logText) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logText) has(words string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(l.text.String(), words)
}

// twin prepares a node with another's name and an empty folder, at an address of its own.
func (c *testCluster) twin(of *testNode) (*testNode, *logText) {
	log := &logText{}
	n := &testNode{cfg: of.cfg, member: &tampv1.Member{Id: of.member.Id, Name: of.member.Name, Address: "twin-" + of.member.Address}}
	n.cfg.DataDir, n.cfg.Logger = filepath.Join(c.t.TempDir(), "data"), slog.New(slog.NewTextHandler(log, nil))
	c.reboot(n)
	c.t.Cleanup(func() { c.crash(n) })
	return n, log
}

func TestAReplacementWithTheWrongNameEvictsNobody(t *testing.T) {
	c := threeNodes(t)
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	c.crash(c.nodes[2])
	twin, log := c.twin(c.nodes[1])
	twin.cfg.Advertise = twin.member.Address
	c.start(twin)
	c.eventually("the newcomer is told why", func() bool { return log.has("member n2 is running at") })
	if twin.Genesis() != nil {
		t.Error("the newcomer became a member")
	}
	c.write(c.nodes[1], 5)
}

func TestACopyOfAFolderDoesNotDisturbItsOriginal(t *testing.T) {
	for _, advertise := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			c := threeNodes(t)
			c.needMarkers()
			c.write(c.nodes[0], 5)
			c.check(c.nodes...)
			original := c.nodes[1]
			twin, log := c.twin(original)
			c.crash(original, c.nodes[2])
			must(t, os.CopyFS(twin.cfg.DataDir, os.DirFS(original.cfg.DataDir)))
			c.start(original)
			if advertise {
				twin.cfg.Advertise = twin.member.Address
			}
			c.start(twin)
			c.eventually("the copy is told why", func() bool { return log.has("member n2 is already running at") })
			// Had n1 heard the copy, the original would have to recover, and would wait for n3.
			c.write(original, 5)
		})
	}
}

func TestAMemberThatWasReplacedByMistakeTakesItsPlaceBack(t *testing.T) {
	c := threeNodes(t)
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	original := c.nodes[1]
	c.crash(original)
	twin, _ := c.twin(original)
	twin.cfg.Advertise = twin.member.Address
	c.start(twin)
	c.check(twin)
	c.crash(twin)
	original.cfg.Advertise = original.member.Address
	c.start(original)
	c.write(original, 5)
	c.check(original)
}

func TestAMemberThatHadAlreadyMovedTakesItsPlaceBack(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3)
	original := c.nodes[1]
	twin, _ := c.twin(original)
	log := &logText{}
	original.cfg.Advertise, original.cfg.Logger = original.member.Address, slog.New(slog.NewTextHandler(log, nil))
	c.found().write(c.nodes[0], 5)
	c.check(c.nodes...)
	c.crash(original)
	twin.cfg.Advertise = twin.member.Address
	c.start(twin)
	c.check(twin)

	c.start(original)
	c.eventually("it is refused while its replacement runs", func() bool { return log.has("so this node has been replaced") })
	c.write(twin, 5)
	c.crash(original, twin)
	c.start(original)
	c.write(original, 5)
	c.check(original)
}

// cutOff keeps one node from reaching another.
func (c *testCluster) cutOff(from, to *testNode) {
	c.crash(from)
	from.cfg.PeerAddresses = map[string]string{to.member.Name: "127.0.0.1:0"}
	c.start(from)
}

func TestANewcomerEvictsNoMemberThatOnlyOnePeerCannotReach(t *testing.T) {
	c := threeNodes(t)
	c.needMarkers()
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	c.cutOff(c.nodes[0], c.nodes[1])
	twin, log := c.twin(c.nodes[1])
	twin.cfg.Advertise, twin.cfg.Join = twin.member.Address, []string{c.nodes[0].member.Address}
	c.start(twin)
	c.eventually("the newcomer is let in or refused", func() bool { return twin.Genesis() != nil || log.has("member n2 is running at") })
	if twin.Genesis() != nil {
		t.Error("the newcomer became a member")
	}
}

func TestAReplacedMachineEvictsNoSuccessorThatOnlyOnePeerCannotReach(t *testing.T) {
	c := threeNodes(t)
	c.needMarkers()
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	original := c.nodes[1]
	c.crash(original)
	twin, _ := c.twin(original)
	twin.cfg.Advertise = twin.member.Address
	c.start(twin)
	c.check(twin)
	c.cutOff(c.nodes[0], twin)
	c.start(original)
	m := original.Node.member.Load()
	m.addresses.Settle(original.member.Address, 1)
	original.claimPlace(m, original.member.Address)
	if own := m.addresses.Moves()[0]; own.GetNumber() != 1 {
		t.Errorf("it has claimed its place: %v", own)
	}
}

func TestACopiedFolderAnnouncesNoAddressWhileAPeerReachesItsOriginal(t *testing.T) {
	c := threeNodes(t)
	c.needMarkers()
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	original := c.nodes[1]
	twin, log := c.twin(original)
	c.crash(original)
	must(t, os.CopyFS(twin.cfg.DataDir, os.DirFS(original.cfg.DataDir)))
	c.start(original)
	c.cutOff(c.nodes[0], original)
	twin.cfg.Advertise = twin.member.Address
	c.start(twin)
	announces := func() bool { return twin.AdvertisedAddress(twin.ID()) == twin.cfg.Advertise }
	c.eventually("the copy is refused or let in", func() bool { return announces() || log.has("member n2 is already running at") })
	if announces() {
		t.Fatal("the copy has announced its address")
	}
	c.crash(original)
	c.eventually("the folder's move counts once the original has stopped", announces)
}

func TestOnlyAnotherProcessOfTheSameClusterKeepsAPlaceTaken(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3)
	asker := c.nodes[1]
	asker.cfg.Advertise = asker.member.Address
	c.found().check(c.nodes...)
	m := asker.Node.member.Load()
	stranger := &Node{ctx: asker.ctx, cfg: Config{Advertise: "elsewhere:1", DialOptions: asker.cfg.DialOptions}}
	for name, ask := range map[string]struct {
		node             *Node
		cluster, process uint64
		taken            bool
	}{
		"another process":   {stranger, m.genesis.ClusterId, 0, true},
		"another cluster's": {stranger, m.genesis.ClusterId + 1, 0, false},
		"itself":            {asker.Node, m.genesis.ClusterId, m.transport.Process(m.id), false},
	} {
		_, err := transport.AskWhetherVacant(t.Context(), m.addresses, &wire.Process{ClusterId: ask.cluster, Member: m.id, Id: ask.process}, ask.node.cfg.DialOptions)
		if taken := err != nil; taken != ask.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAMemberThatTookItsPlaceBackRecoversFromAnOlderDisk(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3)
	original, older := c.nodes[1], t.TempDir()
	twin, _ := c.twin(original)
	original.cfg.Advertise, twin.cfg.Advertise = original.member.Address, twin.member.Address
	c.found().write(c.nodes[0], 5)
	c.check(c.nodes...)
	c.crash(original)
	must(t, os.CopyFS(older, os.DirFS(original.cfg.DataDir)))
	c.start(twin)
	c.check(twin)
	c.crash(twin)
	c.start(original)
	c.check(original)

	c.crash(original)
	must(t, os.RemoveAll(original.cfg.DataDir))
	must(t, os.CopyFS(original.cfg.DataDir, os.DirFS(older)))
	c.start(original)
	c.write(original, 5)
}

func TestAMembersStatusNamesThePeersThatItCannotReach(t *testing.T) {
	c := threeNodes(t)
	c.check(c.nodes...)
	c.crash(c.nodes[2])
	c.eventually("n1 names n3", func() bool { return slices.Equal(c.nodes[0].Status().Unreached, []uint64{3}) })
	c.crash(c.nodes[1])
	c.start(c.nodes[1])
	if unconnected := c.nodes[1].Status().Unconnected; !slices.Contains(unconnected, 3) {
		t.Errorf("n2 has just started, and names %v as unconnected", unconnected)
	}
	c.start(c.nodes[2])
	c.eventually("n1 names nobody", func() bool { s := c.nodes[0].Status(); return len(s.Unreached)+len(s.Unconnected) == 0 })
}

func TestAWipedMemberRecoversThoughItJoinsThroughAReplacedMachine(t *testing.T) {
	c := threeNodes(t)
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	wiped, replaced := c.nodes[1], c.nodes[2]
	c.crash(replaced)
	successor, _ := c.twin(replaced)
	successor.cfg.Advertise = successor.member.Address
	c.start(successor)
	c.check(successor)
	c.crash(wiped)
	wiped.cfg.Advertise = wiped.member.Address
	c.start(wiped)
	c.eventually("n1 has heard n2's address", func() bool { return len(c.nodes[0].Node.member.Load().addresses.Moves()) == 2 })
	c.crash(wiped)
	must(t, os.RemoveAll(wiped.cfg.DataDir))
	c.reboot(wiped)
	wiped.cfg.Advertise, wiped.cfg.Join = "", []string{replaced.member.Address}
	c.start(replaced, wiped)
	c.write(wiped, 5)
	c.check(wiped)
}

// lateCopy starts a copy of n2's folder beside n2, with an address of its own and no network. connect gives it one.
func (c *testCluster) lateCopy() (twin *testNode, connect func()) {
	c.needMarkers()
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	original := c.nodes[1]
	twin, _ = c.twin(original)
	c.crash(original)
	must(c.t, os.CopyFS(twin.cfg.DataDir, os.DirFS(original.cfg.DataDir)))
	c.start(original)
	var connected atomic.Bool
	twin.cfg.Advertise = twin.member.Address
	twin.cfg.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if !connected.Load() {
			return nil, errors.New("the network is down")
		}
		return c.dial(ctx, address)
	})}
	c.start(twin)
	c.eventually("the copy has asked in vain", twin.announces)
	return twin, func() { connected.Store(true) }
}

// announces reports whether a node's folder has its --advertise, so that a crash changes nothing.
func (n *testNode) announces() bool {
	n.savingIdentity.Lock()
	defer n.savingIdentity.Unlock()
	identity, _ := n.folder.Identity()
	return slices.ContainsFunc(identity.GetMoves(), func(move *wire.Move) bool { return move.Address == n.cfg.Advertise })
}

func TestACopyThatStartedBeforeItsNetworkWithdrawsItsAddress(t *testing.T) {
	c := threeNodes(t)
	twin, connect := c.lateCopy()
	connect()
	c.eventually("the copy withdraws its address", func() bool { return !twin.announces() })
	c.crash(twin)
	c.start(twin)
	if twin.announces() {
		t.Fatal("the copy's folder has kept the address")
	}
	c.crash(c.nodes[1])
	c.eventually("the folder's move counts once the original has stopped", twin.announces)
}

func TestACopyThatHasKeptAnAddressEvictsNobodyThroughOneDeadLink(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3)
	first, original := c.nodes[0], c.nodes[1]
	var cut atomic.Bool
	first.cfg.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if cut.Load() && address == original.member.Address {
			return nil, errors.New("the link is down")
		}
		return c.dial(ctx, address)
	})}
	c.found()
	twin, connect := c.lateCopy()
	c.crash(twin)
	c.write(original, 5)
	cut.Store(true)
	connect()
	log := &logText{}
	twin.cfg.Logger = slog.New(slog.NewTextHandler(log, nil))
	c.start(twin)
	c.eventually("the copy is told why", func() bool {
		if first.Address(original.member.Id) != original.member.Address {
			t.Fatal("the copy has evicted its original")
		}
		return log.has(`peer=n1 address=` + first.member.Address + ` cause="member n2 is already running at`)
	})
}
