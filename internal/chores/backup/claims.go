package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Claims says which of a shard's files are needed although no hold covers them. There are three kinds:
//
//   - Those of a backup that is in the store, and that the catalog has no hold for. An override can forget a backup, a store
//     that is rolled back can bring one back, and a related cluster makes its own. If a relative's exported one goes
//     missing, every file that it may have named is needed.
//   - Those of a table that a related cluster has exported.
//   - Those that a restored cluster shares with the one that it came from. What was garbage when the backup was made may
//     still be pinned there. They stay until an operator has deleted that cluster's backups, and so said that it is gone.
type Claims struct {
	env     chores.Env
	genesis *tampv1.Genesis
	id      uint32
	shard   chores.Shard
	stamper Stamper
	open    func(*tampv1.Settings) (*Vault, error)
	last    atomic.Pointer[look]
}

// A look is what the store had at one time. It never changes.
type look struct {
	at time.Time
	basis
	// A stamp with a higher counter was written after the look.
	stamp uint64
	// The backups that have no hold, oldest first.
	unheld []namedFiles
	// The clusters whose backups name no file of this one's.
	unrelated []uint64
	exports   map[catalog.TableID][]stamp.Export
	missing   []missingBackup
}

// A missingBackup has no hold. Of the files that this cluster wrote, it names none with a later token than through.
type missingBackup struct {
	id      ID
	through uint64
}

// A basis is what must stay the same for a look to be used again: the series of stamps, and the holds.
type basis struct {
	incarnation   uint32
	storeAccepted uint64
	lastBackup    uint64
	holds         int
}

// namedFiles are the sorted hashes of the paths in this shard's part of a backup. A collision only keeps a file for longer.
type namedFiles struct {
	id     ID
	hashes []uint64
}

// A claimsView is what Claims takes from the catalog.
type claimsView struct {
	backups      *wire.Backups
	settings     *tampv1.Settings
	stamps       *wire.Stamps
	incarnations []uint32
}

func (v *claimsView) take(c *catalog.Catalog) {
	*v = claimsView{c.Backups(), c.Settings(), c.Stamps(), c.Incarnations()}
}

func (v claimsView) basis() basis {
	return basis{v.incarnations[len(v.incarnations)-1], v.settings.GetStoreAccepted(), v.backups.GetLast(), len(v.backups.GetHolds())}
}

// NewClaims returns the claims on the files of one replica's shard.
func NewClaims(env chores.Env, genesis *tampv1.Genesis, id uint32, shard chores.Shard, stamper Stamper, open func(*tampv1.Settings) (*Vault, error)) *Claims {
	return &Claims{env: env, genesis: genesis, id: id, shard: shard, stamper: stamper, open: open}
}

var errShared = errors.New("the cluster that this one was restored from may need them, until its backups are deleted")

// Needed returns a function that says why a file must not be deleted, or else nil. It fails unless the store is the shard's own.
// Unless fresh is set, it may go by a recent listing.
func (c *Claims) Needed(ctx context.Context, fresh bool) (func(path string) error, error) {
	var v claimsView
	if err := c.shard.Inspect(ctx, v.take); err != nil {
		return nil, err
	}
	if err := c.stamper.Check(ctx); err != nil {
		return nil, err
	}
	// Without a stamp after it, a rollback could have brought back a backup that the look lacks, and pass the check.
	seen := cmp.Or(c.last.Load(), &look{})
	recent := c.env.Now().Sub(seen.at).Abs() < tidyEvery && seen.basis == v.basis()
	if fresh || !recent || v.stamps.GetWritten().GetCounter() <= seen.stamp {
		var err error
		if seen, err = c.look(ctx, v, seen); err != nil {
			return nil, err
		}
		// A later look would need a later stamp, and in a busy shard there would always be one.
		if !recent || !seen.addsNothingTo(c.last.Load()) {
			c.last.Store(seen)
			c.stamper.Hurry()
		}
	}

	shared := slices.ContainsFunc(v.backups.GetHolds(), func(h *wire.BackupHold) bool { return h.Cluster != c.genesis.GetClusterId() })
	own := v.incarnations[max(0, slices.Index(v.incarnations, rules.FirstIncarnation(c.genesis, c.id))):]
	return func(path string) error {
		name, named := rules.ParsePath(v.settings.GetRoot(), path)
		if !named {
			name = rules.ObjectName{}
		}
		isOwn := named && slices.Contains(own, name.Incarnation)
		if shared && !isOwn {
			return errShared
		}
		for _, e := range seen.exports[name.Table] {
			switch {
			case isOwn && name.Counter > e.Through:
			case e.Proven:
				return fmt.Errorf(`a related cluster has exported them; once nothing needs that, run "tamp resume --deleting --exported" on the table, or delete %s`, e.Path)
			default:
				return fmt.Errorf("a cluster of an earlier release, which may be related, has exported a table of this name and id; once nothing needs that, delete %s", e.Path)
			}
		}
		for _, m := range seen.missing {
			if !isOwn || name.Counter <= m.through {
				return fmt.Errorf(`backup %s may name them, and is missing; put it back, or run "tamp backup delete" on it`, m.id)
			}
		}
		return seen.inBackup(path)
	}, nil
}

func (l *look) inBackup(path string) error {
	for _, files := range l.unheld {
		if _, found := slices.BinarySearch(files.hashes, xxhash.Sum64String(path)); found {
			return fmt.Errorf("backup %s names them; this shard has no record of it, so delete it once it is not wanted", files.id)
		}
	}
	return nil
}

// addsNothingTo reports whether an earlier look finds the same claims.
func (l *look) addsNothingTo(earlier *look) bool {
	return l.basis == earlier.basis && len(l.unrelated) == len(earlier.unrelated) && maps.EqualFunc(l.exports, earlier.exports, slices.Equal) &&
		slices.Equal(l.missing, earlier.missing) &&
		slices.EqualFunc(l.unheld, earlier.unheld, func(a, b namedFiles) bool { return a.id == b.id })
}

// look lists the store, and reads only the backups that the last look did not.
func (c *Claims) look(ctx context.Context, v claimsView, last *look) (*look, error) {
	vault, err := c.open(v.settings)
	if err != nil {
		return nil, err
	}
	now := &look{at: c.env.Now(), basis: v.basis(), unrelated: slices.Clip(last.unrelated), exports: map[catalog.TableID][]stamp.Export{}}
	stored, err := vault.List(ctx)
	if err != nil {
		return nil, err
	}
	records := vault.records(c.genesis.GetClusterId())
	for _, in := range stored {
		// A restore keeps the number of shards.
		if v.holds(in.ID) || !in.needsFiles() || in.parts > 0 && in.Shards != c.genesis.GetShards() || slices.Contains(now.unrelated, in.ID.Cluster) {
			continue
		}
		if i := slices.IndexFunc(last.unheld, func(files namedFiles) bool { return files.id == in.ID }); i >= 0 {
			now.unheld = append(now.unheld, last.unheld[i])
			continue
		}
		switch saved, err := vault.Load(ctx, in, c.id); {
		case errors.Is(err, fs.ErrNotExist) && !in.Claimed(): // It has gone since it was listed.
		case err != nil:
			family := FamilyOf(c.genesis, c.id, c.open)(v.settings, v.incarnations[0])
			if stranger, kinErr := records.IsStranger(ctx, c.id, in.ID.Cluster, family); !stranger || kinErr != nil {
				return nil, fmt.Errorf(`backup %s may name the files, so nothing is deleted until it can be read or "tamp backup delete" removes it: %w`, in.ID, errors.Join(err, kinErr))
			}
			now.unrelated = append(now.unrelated, in.ID.Cluster)
		case saved.Incarnations()[0] != v.incarnations[0]:
			now.unrelated = append(now.unrelated, in.ID.Cluster)
		default:
			now.unheld = append(now.unheld, namedFiles{in.ID, v.filesOf(saved)})
		}
	}
	if now.missing, err = c.missing(ctx, vault, v, stored); err != nil {
		return nil, err
	}
	exports, err := records.RelatedExports(ctx, c.id)
	if err != nil {
		return nil, err
	}
	err = c.shard.Inspect(ctx, func(cat *catalog.Catalog) {
		now.stamp = max(cat.Stamps().GetWritten().GetCounter(), cat.Stamps().GetNamed().GetCounter())
		for _, e := range exports {
			if e.Of(cat.TableByID(e.Table)) {
				// An imported object's path names no table, so it is judged by the exports of all.
				now.exports[e.Table], now.exports[0] = append(now.exports[e.Table], e), []stamp.Export{e}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	// Another store may have answered the listings.
	return now, c.stamper.Check(ctx)
}

func (v claimsView) holds(id ID) bool {
	return slices.ContainsFunc(v.backups.GetHolds(), func(h *wire.BackupHold) bool { return IDOf(h) == id })
}

// needsFiles is also true of a claimed backup that has lost a part, since a manifest still names them. A deletion takes the mark first.
func (in Info) needsFiles() bool {
	return in.Complete() || in.Claimed() && (in.hasParts() || in.marked && !in.deleted)
}

// missing returns the watched or noted backups whose files neither a hold nor the listing accounts for.
func (c *Claims) missing(ctx context.Context, vault *Vault, v claimsView, stored []Info) (missing []missingBackup, err error) {
	missable, err := vault.missable(ctx, c.genesis.GetClusterId(), stored)
	for _, in := range missable {
		if err == nil && !v.holds(in.ID) && !in.needsFiles() {
			m := missingBackup{id: in.ID, through: math.MaxUint64}
			if in.ID.Cluster != c.genesis.GetClusterId() {
				m.through, err = vault.records(in.ID.Cluster).Inherited(ctx, c.id)
			}
			missing = append(missing, m)
		}
	}
	return missing, err
}

// filesOf leaves out the files of incarnations that this shard never had, since it cannot delete those.
func (v claimsView) filesOf(saved *catalog.Catalog) (hashes []uint64) {
	for t := range saved.TablesAfter(0) {
		for f := range t.Image().LiveFiles {
			if name, ok := rules.ParsePath(v.settings.GetRoot(), f.Path); !ok || slices.Contains(v.incarnations, name.Incarnation) {
				hashes = append(hashes, xxhash.Sum64String(f.Path))
			}
		}
	}
	slices.Sort(hashes)
	return hashes
}
