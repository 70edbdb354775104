package node

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
)

// upgrade migrates a folder from below level 3. That cannot be undone, and the releases on either side cannot work
// together, so a node that finds a peer still on an earlier one stops before it has changed anything.
func (n *Node) upgrade(identity *wire.Identity) error {
	if identity.Level < wire.BaseLevel {
		addresses := transport.NewAddressBook(identity, n.cfg.PeerAddresses, nil)
		if peer := transport.FindEarlierPeer(n.ctx, identity.Genesis.GetClusterId(), addresses, n.cfg.DialOptions); peer != "" {
			return fmt.Errorf("%s still runs an earlier release, and this upgrade cannot roll. "+
				"Stop every member, replace the program on each, and then start them all. Nothing has been changed here", peer)
		}
		n.cfg.Logger.Info("migrating the data folder; earlier releases will refuse it from now on", "from", identity.Level, "to", wire.BaseLevel)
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
