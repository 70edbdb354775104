package node

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
)

// upgrade migrates a folder of level 0. That cannot be undone, and the two releases cannot work
// together, so a node that finds a peer still on the old one stops before it has changed anything.
func (n *Node) upgrade(identity *wire.Identity) error {
	if identity.Level == 0 {
		addresses := transport.NewAddressBook(identity, n.cfg.PeerAddresses, nil)
		if peer := transport.FindLevel0Peer(n.ctx, addresses, n.cfg.DialOptions); peer != "" {
			return fmt.Errorf("%s still runs the previous release, and this upgrade cannot roll. "+
				"Stop every member, replace the program on each, and then start them all. Nothing has been changed here", peer)
		}
		n.cfg.Logger.Info("migrating the data folder; the previous release will refuse it from now on", "level", wire.BaseLevel)
	}
	damaged, err := n.folder.Migrate(identity, n.markers)
	if errors.Is(err, logstore.ErrCorrupt) {
		err = withoutOtherReplica(err)
	}
	if err != nil {
		return fmt.Errorf("cannot migrate %s: %w", n.cfg.DataDir, err)
	}
	for _, cause := range damaged {
		n.cfg.Logger.Error("a shard's old log is damaged; it is set aside, and the shard recovers from its other replicas", "cause", cause)
	}
	return nil
}
