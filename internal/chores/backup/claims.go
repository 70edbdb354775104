package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Claims says which of a shard's files are needed although no hold covers them. There are two kinds:
//
//   - Those of a backup that is in the store, and that the catalog has no hold for. An override can forget a backup,
//     and a store that is rolled back can bring one back.
//   - Those that a restored cluster shares with the one that it came from. What was garbage when the backup was made may
//     still be pinned there. They stay until an operator has deleted that cluster's backups, and so said that it is gone.
type Claims struct {
	env     chores.Env
	genesis *tampv1.Genesis
	id      uint32
	shard   chores.Shard
	open    func(*tampv1.Settings) (*Vault, error)
	last    atomic.Pointer[look]
}

// A look is what the store had at one time. It never changes.
type look struct {
	at time.Time
	// It holds only for this series of stamps.
	incarnation   uint32
	storeAccepted uint64
	stored        []Info
	// The files that this shard's part names, for each backup that has no hold.
	files map[ID]map[string]bool
}

// NewClaims returns the claims on the files of one replica's shard.
func NewClaims(env chores.Env, genesis *tampv1.Genesis, id uint32, shard chores.Shard, open func(*tampv1.Settings) (*Vault, error)) *Claims {
	return &Claims{env: env, genesis: genesis, id: id, shard: shard, open: open}
}

var errShared = errors.New("the cluster that this one was restored from may need them, until its backups are deleted")

// Needed returns a function that says why a file must not be deleted, or else nil. Unless fresh is set, it may go by a recent listing.
func (c *Claims) Needed(ctx context.Context, fresh bool) (func(path string) error, error) {
	var (
		holds        []*wire.BackupHold
		settings     *tampv1.Settings
		incarnations []uint32
	)
	err := c.shard.Inspect(ctx, func(cat *catalog.Catalog) {
		holds, settings, incarnations = cat.Backups().GetHolds(), cat.Settings(), cat.Incarnations()
	})
	if err != nil {
		return nil, err
	}
	vault, err := c.open(settings)
	if err != nil {
		return nil, err
	}
	now := &look{at: c.env.Now(), incarnation: incarnations[len(incarnations)-1], storeAccepted: settings.GetStoreAccepted()}
	last := cmp.Or(c.last.Load(), &look{})
	if !fresh && now.at.Sub(last.at).Abs() < tidyEvery && now.incarnation == last.incarnation && now.storeAccepted == last.storeAccepted {
		now.at, now.stored = last.at, last.stored
	} else if now.stored, err = vault.ListOf(ctx, c.genesis.GetClusterId()); err != nil {
		return nil, err
	}
	now.files = map[ID]map[string]bool{}
	var forgotten []ID
	for _, in := range now.stored {
		held := slices.ContainsFunc(holds, func(h *wire.BackupHold) bool { return IDOf(h) == in.ID })
		if held || !in.hasParts() || !in.marked && !in.Claimed() {
			continue
		}
		files := last.files[in.ID]
		if files == nil {
			if files, err = c.filesOf(ctx, vault, in); err != nil {
				return nil, err
			}
		}
		now.files[in.ID], forgotten = files, append(forgotten, in.ID)
	}
	c.last.Store(now)

	shared := slices.ContainsFunc(holds, func(h *wire.BackupHold) bool { return h.Cluster != c.genesis.GetClusterId() })
	own := incarnations[max(0, slices.Index(incarnations, rules.FirstIncarnation(c.genesis, c.id))):]
	return func(path string) error {
		if shared {
			if name, ok := rules.ParsePath(settings.GetRoot(), path); !ok || !slices.Contains(own, name.Incarnation) {
				return errShared
			}
		}
		for _, id := range forgotten {
			if now.files[id][path] {
				return fmt.Errorf("backup %s names them; this shard has no record of it, so delete it once it is not wanted", id)
			}
		}
		return nil
	}, nil
}

// filesOf returns the files that this shard's part of a backup names. They are nil if the backup has gone since it was listed.
func (c *Claims) filesOf(ctx context.Context, vault *Vault, in Info) (map[string]bool, error) {
	saved, err := vault.Load(ctx, in, c.id)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf(`backup %s may name the files, so nothing is deleted until it can be read or "tamp backup delete" removes it: %w`, in.ID, err)
	}
	files := map[string]bool{}
	for t := range saved.TablesAfter(0) {
		for f := range t.Image().LiveFiles {
			files[f.Path] = true
		}
	}
	return files, nil
}
