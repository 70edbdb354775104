package takeover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A clone is born empty, as a restored cluster is, and a takeover gives it its first state. But the chain that it takes is
// its own, under its own root. The parent's is only read, and must show that the backup is kept for this clone.

func checkClonesGenesis(genesis *tampv1.Genesis) error {
	if genesis.GetRestoredFrom() != "" {
		return Refusal("a cluster is either restored or cloned")
	}
	if _, err := backup.ParseID(genesis.GetClonedFrom().GetBackup()); err != nil {
		return Refusal(err.Error())
	}
	return checkPlaces(genesis.GetSettings(), genesis.GetClonedFrom())
}

func checkPlaces(settings *tampv1.Settings, parent *tampv1.Parent) error {
	if settings.GetStore().GetEndpoint() == "" || settings.GetRoot() == "" || parent.GetRoot() == "" {
		return Refusal("a clone needs its parent's store, its parent's root, and a root of its own")
	}
	err := cmp.Or(rules.CheckSettings(settings), rules.CheckSettings(&tampv1.Settings{Root: parent.GetRoot()}), rules.CheckRootsApart(settings.GetRoot(), parent.GetRoot()))
	if err != nil {
		return Refusal(err.Error())
	}
	return nil
}

// CheckClone finds what a clone would start from, and refuses one that would fail. It only reads.
// With no backup it checks only where the clone is to be, and the plan is empty.
func (o Operator) CheckClone(ctx context.Context, req *tampv1.CheckCloneRequest) (*tampv1.ClonePlan, error) {
	if err := checkPlaces(req.GetSettings(), req.GetParent()); err != nil {
		return nil, err
	}
	own, err := o.open(req.GetSettings().GetStore(), req.GetSettings().GetRoot(), 0)
	if err != nil {
		return nil, err
	}
	if ids, err := chain.IDs(ctx, own.store, own.Root); err != nil {
		return nil, own.cannotRead(err)
	} else if len(ids) > 0 {
		return nil, refusef("cluster %s has used the root %q: give the clone another", tampv1.FormatClusterID(ids[0]), own.Root)
	}
	if req.GetParent().GetBackup() == "" {
		return &tampv1.ClonePlan{}, nil
	}
	vault := o.vaultOf(req.GetParent(), own)
	in, err := vault.Find(ctx, req.GetParent().GetBackup())
	if err != nil {
		return nil, Refusal(err.Error())
	}
	first, err := vault.Load(ctx, in, catalog.ClusterShard)
	if err == nil {
		err = first.Reader().CheckClonesRoot(own.Root)
	}
	if err == nil && !req.GetAllowMissing() {
		err = lackOf(ctx, vault, in)
	}
	if err == nil {
		err = refuseTables(ctx, vault, in, req.GetDroppedAfterExport())
	}
	if err != nil {
		return nil, refusef("cannot clone %s: %v", in.ID, err)
	}
	return &tampv1.ClonePlan{
		Settings: clonesSettings(first.Reader().Settings(), req.GetSettings()), Shards: in.Shards, Marks: in.Chain == 0,
		Parent: &tampv1.Parent{Root: req.GetParent().GetRoot(), Backup: in.ID.String()},
	}, nil
}

func (o Operator) vaultOf(parent *tampv1.Parent, own place) *backup.Vault {
	return backup.NewVault(o.Env, own.store, &tampv1.Settings{Root: parent.GetRoot()})
}

func refuseTables(ctx context.Context, vault *backup.Vault, in backup.Info, exported []uint64) error {
	for shard := uint32(0); shard < in.Shards && len(exported) > 0; shard++ {
		state, err := vault.Load(ctx, in, shard)
		if err != nil {
			return err
		}
		for t := range state.Reader().TablesAfter(0) {
			if !t.Dropped() && slices.Contains(exported, uint64(t.ID())) {
				return fmt.Errorf("the parent has exported and dropped table %q, so an importer may delete its files under the clone. "+
					"Clone a later backup, or if the clone can do without that table, add --allow-missing", t.Spec().GetName())
			}
		}
	}
	return nil
}

func lackOf(ctx context.Context, vault *backup.Vault, in backup.Info) error {
	path, err := vault.Lack(ctx, in)
	if path != "" {
		return errors.New("the store lacks some of its files, such as " + path + ". Put them back, or to do without them add --allow-missing")
	}
	return err
}

// clonesSettings keeps of the parent's all that does not describe its own past. Of its store, that is the encryption.
func clonesSettings(parents, given *tampv1.Settings) *tampv1.Settings {
	settings := proto.CloneOf(parents)
	settings.Store = &tampv1.Store{Encryption: parents.GetStore().GetEncryption(), EncryptionKey: parents.GetStore().GetEncryptionKey()}
	if given.GetStore().GetEncryption() != "" {
		settings.Store = nil
	}
	proto.Merge(settings, given)
	settings.Revision, settings.StoreFence, settings.StoreMove, settings.BalancerPaused = 0, 0, nil, nil
	return settings
}

// findClonesBackup refuses a backup that could still expire.
func (p *plan) findClonesBackup(ctx context.Context) error {
	parent := p.Genesis.GetClonedFrom()
	id, err := backup.ParseID(parent.GetBackup())
	if err == nil {
		p.backup, err = p.vaultOf(parent, p.target).FindKeptFor(ctx, id, p.Genesis.GetClusterId())
	}
	switch {
	case errors.Is(err, backup.ErrNoBackup):
		return refusef("%v. The clone cannot be finished: empty its data folders, and start again", err)
	case err != nil:
		return Refusal(err.Error())
	case p.backup.Shards != p.Genesis.GetShards():
		return refusef("the backup has %d shards, and the clone has %d", p.backup.Shards, p.Genesis.GetShards())
	}
	return nil
}

// clone returns the state from which a clone's shard starts, given that of its own chain's head.
func (p *plan) clone(ctx context.Context, s *shardPlan, head *catalog.Catalog) (*catalog.Catalog, error) {
	if head != nil {
		return head, nil
	}
	var state *catalog.Catalog
	vault := p.vaultOf(p.Genesis.GetClonedFrom(), p.target)
	// The parent's head is recent, since each of its shards has settled a link for the promise to this clone.
	present, err := vault.PresentDeletions(ctx, p.backup, s.shard)
	if err == nil {
		state, err = vault.Load(ctx, p.backup, s.shard)
	}
	if err == nil {
		s.report.Undone = state.Reader().UndoneByGoingBack(present)
		state, err = state.Offline().Clone(p.Genesis)
	}
	if err != nil {
		return nil, refusef("cannot clone shard %d of %s: %v", s.shard, p.backup.ID, err)
	}
	return state, nil
}
