package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Earlier releases kept each backup in a folder of its own:
//
//	ROOT/backups/ID/shard-K-of-N       one shard's catalog
//	ROOT/backups/ID/saved-K-BYTES      the store has acknowledged that part
//	ROOT/backups/ID/complete           written last and deleted first
//	ROOT/backups/ID/restored-CLUSTER   a cluster was restored from it
//	ROOT/backups/ID/copying-HASH       a table is being restored from it
//	ROOT/backups/ID/exported           a manifest names its files
//	ROOT/backups/ID/missing            a cluster holds its files, and cannot find it
//	ROOT/backups/ID/deleted            it was deleted or has expired; this outlasts the rest
const (
	completeName   = "complete"
	deletedName    = "deleted"
	missingName    = "missing"
	exportedName   = "exported"
	receiptPrefix  = "saved-"
	restoredPrefix = "restored-"
	copyingPrefix  = "copying-"

	// A part is framed as a node's own files are, with a version and a checksum for each block.
	partMagic = "TAMPBACK"
)

// Old is what the store holds of one backup of the old layout.
type Old struct {
	ID     ID
	Shards uint32
	Bytes  int64
	// The ids of the clusters that were restored from it.
	RestoredAs []string
	// How many tables are being restored from it.
	Copies                          int
	Exported, NotedMissing, Deleted bool

	parts  uint32
	marked bool
	// All its objects, but for the record of its deletion.
	paths []string
}

// Complete reports whether the backup can be restored.
func (b Old) Complete() bool { return b.marked && b.parts > 0 && b.parts == b.Shards && !b.Deleted }

// uses takes a cluster that was restored from it for a clone, since the two share its files in the same way.
func (b Old) uses() *tampv1.BackupUses {
	uses := &tampv1.BackupUses{Exported: b.Exported}
	for _, cluster := range b.RestoredAs {
		var id uint64
		_, _ = fmt.Sscanf(cluster, "%x", &id)
		uses.Clones = append(uses.Clones, id)
	}
	return uses
}

func partName(shard, shards uint32) string { return fmt.Sprintf("shard-%d-of-%d", shard, shards) }

// add ignores an object that Tamp did not name.
func (b *Old) add(name string, object s3store.Entry) {
	var shard, shards uint32
	_, _ = fmt.Sscanf(name, "shard-%d-of-%d", &shard, &shards)
	switch cluster, restored := strings.CutPrefix(name, restoredPrefix); {
	case name == completeName:
		b.marked = true
	case name == deletedName:
		b.Deleted = true
		return
	case name == missingName:
		b.NotedMissing = true
	case name == exportedName:
		b.Exported = true
	case strings.HasPrefix(name, copyingPrefix):
		b.Copies++
	case restored:
		if !slices.Contains(b.RestoredAs, cluster) {
			b.RestoredAs = append(b.RestoredAs, cluster)
		}
	case shard < shards && name == partName(shard, shards):
		b.parts, b.Shards, b.Bytes = b.parts+1, shards, b.Bytes+object.Bytes
	case !strings.HasPrefix(name, receiptPrefix):
		return
	}
	b.paths = append(b.paths, object.Path)
}

func (v *Vault) oldFolder() string { return v.root + "/backups/" }

func (v *Vault) oldPath(id ID, name string) string { return v.oldFolder() + id.String() + "/" + name }

// ListOld returns every cluster's backups of the old layout, oldest first. Of some, only the record of their deletion is left.
func (v *Vault) ListOld(ctx context.Context) ([]Old, error) { return v.listOld(ctx, v.oldFolder()) }

func (v *Vault) listOld(ctx context.Context, prefix string) ([]Old, error) {
	var all []Old
	err := v.store.WalkAfter(ctx, prefix, "", func(object s3store.Entry) {
		folder, name, _ := strings.Cut(strings.TrimPrefix(object.Path, v.oldFolder()), "/")
		id, err := ParseID(folder)
		if err != nil {
			return
		}
		if len(all) == 0 || all[len(all)-1].ID != id {
			all = append(all, Old{ID: id})
		}
		all[len(all)-1].add(OldMarkOf(name), object)
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(all, func(a, b Old) int { return cmp.Compare(a.ID.Number, b.ID.Number) })
	return slices.DeleteFunc(all, func(b Old) bool { return len(b.paths) == 0 && !b.Deleted }), nil
}

// findOld returns a backup, or what there is of it.
func (v *Vault) findOld(ctx context.Context, id ID) (Old, error) {
	found, err := v.listOld(ctx, v.oldPath(id, ""))
	return append(found, Old{ID: id})[0], err
}

func (v *Vault) lookForOld(ctx context.Context, infos []*Info, d depth) error {
	if len(infos) == 0 {
		return nil
	}
	all, err := v.ListOld(ctx)
	for _, in := range infos {
		if i := slices.IndexFunc(all, func(b Old) bool { return b.ID == in.ID }); i >= 0 {
			in.whole, in.Shards, in.Bytes = all[i].Complete(), all[i].Shards, all[i].Bytes
		}
		for shard := uint32(0); d == byReading && err == nil && in.whole && shard < in.Shards; shard++ {
			in.whole, err = v.isSoundPart(ctx, v.oldPath(in.ID, partName(shard, in.Shards)))
		}
	}
	return err
}

func (v *Vault) isSoundPart(ctx context.Context, path string) (bool, error) {
	r, err := v.store.Get(ctx, path, 0, math.MaxInt64)
	if err == nil {
		defer r.Close()
		err = logstore.ReadFramed(r, partMagic, func(io.Reader) error { return nil })
	}
	if errors.Is(err, logstore.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (v *Vault) markOld(ctx context.Context, id ID, name string) error {
	return PutOldMark(ctx, v.env, v.store, v.oldPath(id, name), id.String()+"\n")
}

// removeOld deletes a backup's objects. guard must pass before each request that does.
func (v *Vault) removeOld(ctx context.Context, id ID, guard func() error) error {
	b, err := v.findOld(ctx, id)
	if err != nil || len(b.paths) == 0 {
		return err
	}
	for _, paths := range [][]string{{v.oldPath(id, completeName)}, b.paths} {
		if err := guard(); err != nil {
			return err
		}
		if err := chain.Delete(s3store.BeforeRetry(ctx, guard), v.store, paths); err != nil {
			return err
		}
	}
	return nil
}

func decodePart(from io.Reader, want *wire.BackupHeader, load func(io.Reader) (*catalog.Catalog, error)) (c *catalog.Catalog, err error) {
	err = logstore.ReadFramed(from, partMagic, func(content io.Reader) error {
		r, header := bufio.NewReader(content), &wire.BackupHeader{}
		if err := protodelim.UnmarshalFrom(r, header); err != nil || !proto.Equal(header, want) {
			return cmp.Or(err, errors.New("it belongs to another backup or shard"))
		}
		c, err = load(r)
		return err
	})
	return c, err
}

func (v *Vault) loadOld(ctx context.Context, in Info, shard uint32, past bool) (*catalog.Catalog, error) {
	path, load := v.oldPath(in.ID, partName(shard, in.Shards)), legacy.Load
	if past {
		load = legacy.LoadPast
	}
	r, err := v.store.Get(ctx, path, 0, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	c, err := decodePart(r, &wire.BackupHeader{Cluster: in.ID.Cluster, Number: in.ID.Number, Shard: shard, Shards: in.Shards}, load)
	if err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", path, err)
	}
	return c, nil
}
