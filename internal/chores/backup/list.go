package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Info is what is known of one backup.
type Info struct {
	ID ID
	// Chain is the id of the one whose register has it. It is 0 for one of the old layout that none has.
	Chain     uint64
	OldLayout bool
	Epoch     bool
	// Recovery is set if the epoch was a recovery's, so that it never expires.
	Recovery bool
	// LacksFiles is set if it names files that were given up. Its other tables can still be restored.
	LacksFiles bool
	Uses       *tampv1.BackupUses
	Shards     uint32
	// Bytes is what a restore of it reads.
	Bytes int64

	// It was finished, and the store has all of it.
	finished, whole bool
	parts           []*wire.TagLink
}

// Complete reports whether the backup can be restored.
func (in Info) Complete() bool { return in.finished && in.whole }

// Missing reports whether a cluster holds the files of a backup of which the store has lost some part.
func (in Info) Missing() bool { return in.finished && !in.whole }

// A depth is how closely the store is searched for a backup.
type depth bool

const (
	// A listing shows an object that is absent or has another size.
	byListing depth = false
	// Only reading shows one that was altered.
	byReading depth = true
)

// List returns the backups, complete or not, oldest first. It reads every object of their states, so it can take long.
// With ErrOutdated, it returns those that it can find.
func (v *Vault) List(ctx context.Context) ([]Info, error) { return v.list(ctx, byReading) }

// ListUnread is List by the word of the store's listings. A backup that it calls complete may yet fail to load.
func (v *Vault) ListUnread(ctx context.Context) ([]Info, error) { return v.list(ctx, byListing) }

func (v *Vault) list(ctx context.Context, d depth) ([]Info, error) {
	infos, _, err := v.known(ctx)
	if err != nil && !errors.Is(err, ErrOutdated) {
		return nil, err
	}
	return infos, cmp.Or(v.lookFor(ctx, infos, d), err)
}

// Latest returns the newest complete backup. An epoch's, or another cluster's, will do only if there is no other.
// With no cluster, it fails unless the root leaves no doubt which is meant.
func (v *Vault) Latest(ctx context.Context) (Info, error) {
	infos, clusters, err := v.known(ctx)
	if err != nil {
		return Info{}, err
	}
	if clusters > 1 {
		return Info{}, errors.New(`several clusters have used this root, so "latest" could be the wrong one's; give an id from "tamp backup list"`)
	}
	for _, lastResort := range []bool{false, true} {
		for i, in := range slices.Backward(infos) {
			if lastResort != (in.Epoch || in.Chain != 0 && in.ID.Cluster != in.Chain) {
				continue
			}
			if err := v.lookFor(ctx, infos[i:i+1], byListing); err != nil || infos[i].Complete() {
				return infos[i], err
			}
		}
	}
	if v.Register != nil {
		return Info{}, errors.New(`the cluster has no complete backup: see "tamp backup list"`)
	}
	return Info{}, errors.New("found no complete backup; check --store-endpoint, --bucket and --root")
}

// FindComplete fails unless the backup is finished, and the store lists all of it. Load verifies the rest.
func (v *Vault) FindComplete(ctx context.Context, id ID) (Info, error) {
	return v.find(ctx, id, byListing)
}

// FindSound is FindComplete for a caller that will not load the backup. It reads every object of its states.
func (v *Vault) FindSound(ctx context.Context, id ID) (Info, error) {
	return v.find(ctx, id, byReading)
}

func (v *Vault) find(ctx context.Context, id ID, d depth) (Info, error) {
	infos, _, err := v.known(ctx)
	if infos = slices.DeleteFunc(infos, func(in Info) bool { return in.ID != id }); err == nil || errors.Is(err, ErrOutdated) && len(infos) > 0 && infos[0].finished {
		err = v.lookFor(ctx, infos, d)
	}
	switch {
	case err != nil:
		return Info{}, err
	case len(infos) == 0 || !infos[0].finished:
		return Info{}, fmt.Errorf("%w %s: see \"tamp backup list\"", ErrNoBackup, id)
	case infos[0].Missing():
		return Info{}, fmt.Errorf("%w %s: the store has lost part of it", ErrNoBackup, id)
	}
	return infos[0], nil
}

// ErrNoBackup means that a backup has ended, is unfinished or is missing.
var ErrNoBackup = errors.New("there is no complete backup")

// Find is FindComplete for an id, or Latest for "latest".
func (v *Vault) Find(ctx context.Context, name string) (Info, error) {
	if name == "latest" {
		return v.Latest(ctx)
	}
	id, err := ParseID(name)
	if err != nil {
		return Info{}, err
	}
	return v.FindComplete(ctx, id)
}

// known returns the backups, oldest first, and how many clusters may have made them. It has yet to look for those of a register.
// It returns them with ErrOutdated too.
func (v *Vault) known(ctx context.Context) (infos []Info, clusters int, err error) {
	if v.Register != nil {
		held, err := v.Register(ctx)
		if err != nil {
			return nil, 0, err
		}
		infos, err = infosOf(held)
		return infos, 1, err
	}
	chains, err := chain.IDs(ctx, v.store, v.root)
	if err != nil {
		return nil, 0, err
	}
	var outdated error
	for _, id := range chains {
		f := v.folder(id, catalog.BackupShard)
		c, head, err := f.LoadHead(ctx)
		if err == nil {
			err = checkLast(ctx, f, head)
		}
		if err != nil && !errors.Is(err, ErrOutdated) {
			return nil, 0, err
		}
		if outdated = cmp.Or(outdated, err); c != nil {
			some, _ := infosOf(Held(id, c.Reader().Backups())) // Held writes what it reads.
			infos = append(infos, some...)
		}
	}
	infos, clusters, err = v.withUnregistered(ctx, infos, chains)
	slices.SortStableFunc(infos, func(a, b Info) int { return cmp.Compare(a.ID.Number, b.ID.Number) })
	return infos, clusters, cmp.Or(err, outdated)
}

// ErrOutdated means that a register can be read only as it was at some earlier time.
var ErrOutdated = errors.New("later backups cannot be found")

// checkLast fails if a chain has gone on from its head, beyond a gap or in another store.
func checkLast(ctx context.Context, f chain.Folder, head *chain.Head) error {
	if head.Gap != "" {
		return fmt.Errorf(`the store %s, so %w. Put it back, or to give up what followed, restore the cluster with "tamp recover", or with "tamp init --restore" and --give-up-commits`, f.DescribeGap(head), ErrOutdated)
	}
	to, err := f.LeftFor(ctx, head)
	if err == nil && to != "" {
		return fmt.Errorf("%w in this store, since its cluster has moved to %s: give that store", ErrOutdated, to)
	}
	return err
}

// withUnregistered adds the backups of the old layout that no chain has taken over.
func (v *Vault) withUnregistered(ctx context.Context, infos []Info, chains []uint64) (_ []Info, clusters int, err error) {
	old, err := v.ListOld(ctx)
	if err != nil {
		return nil, 0, err
	}
	owners := slices.Clone(chains)
	for _, b := range old {
		if len(b.paths) > 0 && !slices.ContainsFunc(infos, func(in Info) bool { return in.ID == b.ID }) {
			infos = append(infos, Info{ID: b.ID, OldLayout: true, Uses: b.uses(), finished: b.Complete()})
			if b.Complete() {
				owners = append(owners, b.ID.Cluster)
			}
		}
	}
	// An earlier release's cluster that has made no backup yet may be the one that is meant.
	lineages := 0
	err = v.store.WalkAfter(ctx, v.root+"/lineages/", "", func(s3store.Entry) { lineages++ })
	slices.Sort(owners)
	return infos, max(len(slices.Compact(owners)), lineages), err
}

func infosOf(held *tampv1.HeldBackups) (infos []Info, err error) {
	for _, b := range held.GetBackups() {
		id, err := ParseID(b.GetId())
		record := &wire.BackupHold{}
		if err := cmp.Or(err, record.UnmarshalVT(b.GetRecord())); err != nil {
			return nil, err
		}
		infos = append(infos, Info{
			ID: id, Chain: held.GetChain(), OldLayout: record.OldLayout, Epoch: b.GetEpoch(), Recovery: catalog.IsOfRecovery(record), Uses: b.GetUses(),
			LacksFiles: catalog.LacksFiles(record), Shards: uint32(len(record.Parts)), finished: b.GetComplete(), parts: record.Parts,
		})
	}
	return infos, nil
}

// lookFor fills in what the store has of some backups. It lists each shard's chain once.
func (v *Vault) lookFor(ctx context.Context, infos []Info, d depth) error {
	var old []*Info
	var byChain [][]*Info
	for i := range infos {
		switch in := &infos[i]; {
		case in.OldLayout:
			old = append(old, in)
		case len(in.parts) > 0:
			k := slices.IndexFunc(byChain, func(same []*Info) bool { return same[0].Chain == in.Chain && same[0].Shards == in.Shards })
			if k < 0 {
				k, byChain = len(byChain), append(byChain, nil)
			}
			byChain[k] = append(byChain[k], in)
		}
	}
	for _, same := range byChain {
		if err := v.lookForLinks(ctx, same, d); err != nil {
			return err
		}
	}
	return v.lookForOld(ctx, old, d)
}

func (v *Vault) lookForLinks(ctx context.Context, infos []*Info, d depth) error {
	tagSizes := chain.Folder.TagSizes
	if d == byReading {
		tagSizes = chain.Folder.SoundTagSizes
	}
	sizes := make([][]int64, infos[0].Shards)
	err := eachShard(v.env, infos[0].Shards, func(shard uint32) (err error) {
		var tags []*wire.TagLink
		for _, in := range infos {
			tags = append(tags, in.parts[shard])
		}
		sizes[shard], err = tagSizes(v.folder(infos[0].Chain, shard), ctx, tags)
		return err
	})
	if err != nil {
		return err
	}
	for i, in := range infos {
		in.whole, in.Bytes = true, 0
		for _, ofShard := range sizes {
			in.whole, in.Bytes = in.whole && ofShard[i] > 0, in.Bytes+ofShard[i]
		}
	}
	return nil
}
