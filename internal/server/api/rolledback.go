package api

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A store that does not answer so soon has not been shown to be rolled back.
const rollbackCheckTimeout = time.Second

// doubtErasures takes "erased" back if the store lacks the shard's last settled link. The store was then rolled back, and may have
// the rows again. An idle leader would notice that only at its next look, up to a minute later.
func (s *Service) doubtErasures(ctx context.Context, shard uint32, deletions []*tampv1.Deletion) {
	if !slices.ContainsFunc(deletions, func(d *tampv1.Deletion) bool { return d.State == tampv1.DeletionState_DELETION_STATE_ERASED }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rollbackCheckTimeout)
	defer cancel()
	location, link := s.lastSettledLink(ctx, shard)
	store, err := s.OpenStore(location)
	if link == "" || err != nil {
		return
	}
	if _, err := store.Stat(ctx, link); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	// If another link has settled meanwhile, this one may only have been trimmed.
	if _, now := s.lastSettledLink(ctx, shard); now == link {
		catalog.AlsoKeptBy(deletions, &tampv1.TableCopy{KeptBy: "perhaps objects that a rollback of the store has brought back, until it has been searched again"})
	}
}

// lastSettledLink returns no path if the shard has none, or cannot be read.
func (s *Service) lastSettledLink(ctx context.Context, shard uint32) (location *tampv1.Store, path string) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, ""
	}
	_ = s.withTables(ctx, shard, func(c *catalog.Reader) {
		if name := c.Chain().GetSettledName(); name != "" && c.HasStore() {
			folder := chain.Folder{Root: c.Settings().GetRoot(), ID: cmp.Or(c.Chain().GetId(), genesis.GetClusterId()), Shard: shard}
			location, path = c.ChainStore(), folder.Prefix()+name
		}
	})
	return location, path
}
