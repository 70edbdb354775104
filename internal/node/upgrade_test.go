package node

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestANodeMigratesOnlyOnceNoPeerRunsAnEarlierRelease(t *testing.T) {
	for level := range uint32(wire.BaseLevel) {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { migrateBesideAnEarlierRelease(t, level) })
	}
}

type earlierRelease struct {
	wire.UnimplementedLevelsServer
	level uint32
}

func (r earlierRelease) StoreLevel(context.Context, *wire.StoreLevelRequest) (*wire.MemberLevels, error) {
	return &wire.MemberLevels{Known: r.level, Stored: r.level}, nil
}

func migrateBesideAnEarlierRelease(t *testing.T, level uint32) {
	c := emptyCluster(t, 3, 1, 3)
	c.genesis.Level = level
	n := c.nodes[0]
	identity, err := (&wire.Identity{Genesis: c.genesis, Id: 1, Level: level}).MarshalVT()
	must(t, err)
	var old bytes.Buffer
	must(t, logstore.WriteFramed(&old, "TAMPMEMB", bytes.NewReader(identity)))
	must(t, os.Mkdir(n.cfg.DataDir, 0o700))
	member := filepath.Join(n.cfg.DataDir, "member")
	must(t, os.WriteFile(member, old.Bytes(), 0o600))
	unchanged := func() bool {
		now, err := os.ReadFile(member)
		return err == nil && bytes.Equal(now, old.Bytes())
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	peer := grpc.NewServer()
	if level > 0 {
		wire.RegisterLevelsServer(peer, earlierRelease{level: level})
	}
	defer peer.Stop()
	go func() { _ = peer.Serve(listener) }()
	c.ports.Store(c.nodes[2].member.Address, listener.Addr().String())
	if _, err := Open(n.cfg); err == nil || !strings.Contains(err.Error(), "n3 at n3.invalid:1 still runs an earlier release") || !unchanged() {
		t.Fatalf("opening gave %v", err)
	}

	c.ports.Delete(c.nodes[2].member.Address)
	c.start(n)
	if unchanged() {
		t.Error("the folder was not migrated")
	}
}

// The second member holds no replica that could show it the level.
func TestANewFolderTakesItsPeersLevel(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1)
	c.genesis.Level = wire.BaseLevel
	first := c.found().nodes[0]
	_, err := first.StoreLevel(t.Context(), 1, wire.Level)
	must(t, err)
	second := c.addMember(func(*tampv1.Placement) {})
	c.write(second, 1)
	if got := second.Status().StoredLevel; got != wire.Level {
		t.Errorf("its folder is at level %d, so an earlier release could open it, or be added through it", got)
	}
}
