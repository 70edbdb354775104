package node

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rebuild must know where the chain is now, and the entries between one of its links and the snapshot.
// The snapshot may be damaged, or older than a move of the store, so both are kept beside it.

const unreadableAid = "a file that only a rebuild from the store needs cannot be read"

// A notedSite is where the chain was when the replica was last up to date.
type notedSite struct {
	latest atomic.Pointer[catalog.ChainSite]
	saving sync.Mutex
}

func sameSite(a, b catalog.ChainSite) bool {
	return a == b || a.Root == b.Root && a.ID == b.ID && proto.Equal(a.Store, b.Store)
}

func (h *shardHost) siteOf(settings *tampv1.Settings, chain uint64) catalog.ChainSite {
	return catalog.ChainSite{Store: settings.GetStore(), Root: settings.GetRoot(), ID: chain, Shard: h.id}
}

// loadRebuildAids goes on without any that is missing or damaged.
func (h *shardHost) loadRebuildAids(boot *replica.Boot) {
	usable := func(err error) bool {
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			h.logger.Warn(unreadableAid, "cause", err)
		}
		return err == nil
	}
	if saved := (&wire.CatalogHeader{}); usable(h.snapshots.Site().Load(saved)) {
		h.site.latest.Store(new(h.siteOf(saved.GetSettings(), saved.GetChain().GetId())))
	}
	file := boot.State.GetSnapshot().GetFile()
	h.annexes.Hold(file)
	usable(h.annexes.Release())
	if annex := (&wire.Unshipped{}); usable(h.annexes.Whole(file).Load(annex)) && annex.GetLink() != "" {
		shard.UseAnnex(boot, annex)
	}
}

// noteSite follows publish and each apply, since the node may be stopped just after a move.
func (h *shardHost) noteSite() {
	site, noted := h.shard.Catalog().Reader().ChainSite(), h.site.latest.Load()
	if noted != nil && site == *noted || h.view.Load().settings == nil || site.Store.GetEndpoint() == "" || h.shard.LostTo() != nil {
		return
	}
	if h.site.latest.Store(new(site)); noted != nil && sameSite(site, *noted) {
		return
	}
	h.inBackground(func() {
		for err := h.saveSite(); err != nil && h.outlast("note where its store is", err); {
			err = h.saveSite()
		}
	})
}

func (h *shardHost) saveSite() error {
	h.site.saving.Lock()
	defer h.site.saving.Unlock()
	site := h.site.latest.Load()
	data, err := (&wire.CatalogHeader{Settings: &tampv1.Settings{Store: site.Store, Root: site.Root}, Chain: &wire.Chain{Id: site.ID}}).MarshalVT()
	if err == nil {
		err = h.snapshots.Site().Save(bytes.NewReader(data))
	}
	return err
}

// chainSites lists where the chain may be, likeliest first, given what the replica's state or snapshot says. It is never empty.
func (h *shardHost) chainSites(known catalog.ChainSite) (sites []catalog.ChainSite) {
	add := func(site catalog.ChainSite) {
		if !slices.ContainsFunc(sites, func(other catalog.ChainSite) bool { return sameSite(site, other) }) {
			sites = append(sites, site)
		}
	}
	if noted := h.site.latest.Load(); noted != nil {
		add(*noted)
	} else if settings := h.node.Settings(); settings != nil { // Earlier releases noted none, but another shard may know of a move.
		add(h.siteOf(settings, known.ID))
	}
	if known.Store != nil {
		add(known)
	} else if len(sites) == 0 {
		add(catalog.New(h.id, 1, h.member.genesis.GetSettings()).Reader().ChainSite()) // That fills in the defaults.
	}
	return sites
}
