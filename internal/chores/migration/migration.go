// Package migration reads, once, what the releases before the chain kept in the store, and then lets a shard's chain begin.
//
// Until then the shard commits, but ships, promises and deletes nothing. Its leader:
//
//  1. gives way if the chain has begun, since that was another copy's doing;
//  2. waits for an operator's takeover if its stamps show trouble, or its folders are copies;
//  3. in shard 0, watches whether a copy or a related cluster still runs an earlier release, and in the others waits for shard 0;
//  4. leaves a last stamp, which stops any such copy's deleting, and looks at the stamps again;
//  5. logs the backups, exports, marks of restores and revocations that it has read, in the entry that opens it.
//
// Each step may be repeated. Two copies that both get through are told apart by the chain.
package migration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/legacy"
	old "github.com/quarrystone/tamp/internal/legacy/level2/wire"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// How often a leader looks at its own catalog, or asks again while it waits for shard 0 or its members.
	rest = 500 * time.Millisecond
	// How often it reads the store while it waits for an operator.
	heldUpRest = 5 * time.Second
)

// Config has the hints, on which the chain's safety does not rest.
type Config struct {
	// Watch is the shipper's. Shard 0 watches the stamps of a cluster of the third release for half as long again.
	Watch time.Duration
	// MayClaim, if it is set, is the shipper's check before a claim.
	MayClaim func(context.Context) error
}

// A Shard is a replica that can log.
type Shard interface {
	chores.Shard
	chores.Logger
}

type migrator struct {
	env     chores.Env
	cfg     Config
	genesis *tampv1.Genesis
	id      uint32
	shard   Shard
	open    func(*tampv1.Store) (backup.Store, error)
	log     *slog.Logger

	strangers   map[uint64]bool
	failedLoads int
	// When it last read the store, and in which tenure.
	readAt    time.Time
	readIn    uint64
	watch     watch
	startedAt time.Time
}

// Chores returns the chore of one replica of a shard. A cluster without a store has none.
func Chores(env chores.Env, cfg Config, genesis *tampv1.Genesis, id uint32, shard Shard, open func(*tampv1.Store) (backup.Store, error), log *slog.Logger) []chores.Chore {
	if genesis.GetSettings().GetStore().GetEndpoint() == "" || genesis.GetLevel() >= wire.BaseLevel && genesis.GetRestoredFrom() == "" {
		return nil
	}
	m := &migrator{env: env, cfg: cfg, genesis: genesis, id: id, shard: shard, open: open, log: log, strangers: map[uint64]bool{}, startedAt: env.Now()}
	return []chores.Chore{{Name: "reading an earlier release's records", Step: m.step, Idle: rest}}
}

// A view is what the migrator takes from the catalog, with the store that it names.
type view struct {
	chainstate.State
	chainID uint64
	had     *old.CatalogHeader
	// A takeover has said that this is the cluster, and no cold start has put that in doubt since.
	accepted, forgetful bool
	holds               []*wire.BackupHold
	tables              []table
	digests             [][]byte
	root                string
	store               backup.Store
	vault               *backup.Vault
}

type table struct {
	id                uint64
	name              string
	dropped, exported bool
}

func (m *migrator) view(ctx context.Context) (v view, err error) {
	// A new leader's first entry may begin an epoch.
	if _, err := chores.AskChain(ctx, m.shard, m.id); err != nil {
		return v, err
	}
	var inheritance *wire.Inheritance
	var settings *tampv1.Settings
	var location *tampv1.Store
	err = m.shard.Read(ctx, func(c *catalog.Reader) {
		inheritance, settings, location = c.Inheritance(), c.Settings(), c.ChainStore()
		epoch := c.Chain().GetEpoch().GetNumber()
		v = view{
			State: c.Chain(), chainID: backup.ChainOf(m.genesis, c), holds: c.Backups().GetHolds(), root: settings.GetRoot(),
			accepted: epoch != 0 && epoch == c.Recovery().GetTakenEpoch(), forgetful: inheritance.GetForgetful(),
		}
		for t := range c.TablesAfter(0) {
			v.tables = append(v.tables, table{uint64(t.ID()), t.Spec().GetName(), t.Dropped(), t.Phase() == coretable.PhaseExported})
		}
		for _, credential := range c.Credentials().GetCredentials() {
			if !credential.GetRevoked() {
				v.digests = append(v.digests, credential.GetDigest())
			}
		}
	})
	if err == nil {
		v.had, err = legacy.Inherited(inheritance)
	}
	if err == nil {
		v.store, err = m.open(location)
	}
	v.vault = backup.NewVault(m.env, v.store, settings)
	return v, err
}

func (m *migrator) step(ctx context.Context) (time.Duration, error) {
	var now chainstate.State
	if err := m.shard.Inspect(ctx, func(c *catalog.Reader) { now = c.Chain() }); err != nil || now.Phase() != chainstate.Migrating {
		return rest, err
	}
	if now.GetTenure() == m.readIn && m.env.Now().Sub(m.readAt).Abs() < heldUpRest && m.waits(ctx, now) {
		return rest, nil
	}
	v, err := m.view(ctx)
	if err != nil || v.Phase() != chainstate.Migrating {
		return rest, err
	}
	m.readAt, m.readIn = m.env.Now(), v.GetTenure()
	return rest, m.migrate(ctx, v)
}

// waits reports whether reading the store again would be too soon to help.
func (m *migrator) waits(ctx context.Context, now chainstate.State) bool {
	if m.id == catalog.ClusterShard {
		return now.GetHeldUp() != "" || m.env.Now().Before(m.watch.until)
	}
	return now.GetHeldUp() != "" || !m.firstIsOpen(ctx)
}

func (m *migrator) firstIsOpen(ctx context.Context) bool {
	first, err := chores.AskChain(ctx, m.shard, catalog.ClusterShard)
	return err == nil && first.MayClaim()
}

func (m *migrator) migrate(ctx context.Context, v view) error {
	if begun, err := m.giveWay(ctx, v); begun || err != nil {
		return err
	}
	r, relatives, err := m.read(ctx, v)
	if err != nil {
		return err
	}
	if why := m.doubt(v, r, relatives); why != "" {
		return m.logStep(ctx, v, &wire.MigrationStep{HeldUp: why})
	}
	var why string
	var ready bool
	if m.id == catalog.ClusterShard {
		why, ready = m.isAlone(v, r, relatives)
	} else {
		ready = m.firstIsOpen(ctx)
	}
	if m.cfg.MayClaim != nil {
		err = m.cfg.MayClaim(ctx)
	}
	if !ready || err != nil {
		step := &wire.MigrationStep{HeldUp: why}
		if v.forgetful { // Writes need not wait for the rest.
			step.Records = m.translate(v, r, relatives)
		}
		return errors.Join(err, m.logStep(ctx, v, step))
	}
	if err := backup.PutOldMark(ctx, m.env, v.store, stampFolder(v.root, v.chainID, m.id)+lastStamp.String(), ""); err != nil {
		return err
	}
	// Of this shard and a copy that each stamp and then list, at least one sees the other.
	if r, relatives, err = m.read(ctx, v); err != nil {
		return err
	}
	if why := m.doubt(v, r, relatives); why != "" {
		return m.logStep(ctx, v, &wire.MigrationStep{HeldUp: why})
	}
	return m.logStep(ctx, v, &wire.MigrationStep{Records: m.translate(v, r, relatives), Last: true})
}

// giveWay logs that the shard has lost, if its chain has a link. It has written none itself.
func (m *migrator) giveWay(ctx context.Context, v view) (begun bool, err error) {
	head, err := chain.Folder{Env: m.env, Store: v.store, Root: v.root, ID: v.chainID, Shard: m.id}.Head(ctx)
	if err != nil || head.Link.Name == "" || v.Owns(string(head.Link.Name)) {
		return false, err
	}
	rival := &tampv1.Rival{Link: string(head.Link.Name), Writer: head.Link.Header.GetWriter(), SinceUnixMs: uint64(head.Link.Header.GetTimeMs())}
	_, err = chores.LogChain(ctx, m.shard, m.id, &wire.ChainStep{Tenure: v.GetTenure(), Step: &wire.ChainStep_Lost{Lost: rival}})
	return true, err
}

func (m *migrator) read(ctx context.Context, v view) (r *records, relatives map[uint64]uint64, err error) {
	if r, err = readRecords(ctx, v.store, v.vault, v.root, m.id); err == nil {
		relatives, err = m.relatives(ctx, v, r)
	}
	return r, relatives, err
}

func (m *migrator) doubt(v view, r *records, relatives map[uint64]uint64) string {
	switch {
	case v.accepted:
		return ""
	case v.GetId() != 0:
		return "every member has restarted since a restore or a takeover, so this may be a copy" + ifTheOnlyOne
	}
	if ids := estranged(v, r, relatives); len(ids) > 0 && newestComplete(m.translate(v, r, relatives)) == nil {
		return fmt.Sprintf("cluster %016x shares this one's files, and takes this one for gone", ids[0]) + ifTheOnlyOne
	}
	return doubt(m.genesis, m.id, v.had, r.of(v.chainID))
}

func (m *migrator) logStep(ctx context.Context, v view, step *wire.MigrationStep) error {
	if step.GetRecords() == nil && step.GetHeldUp() == v.GetHeldUp() {
		return nil
	}
	step.Tenure = v.GetTenure()
	outcome, err := m.shard.Log(ctx, m.id, &wire.Command{Op: &wire.Command_Migration{Migration: step}})
	switch now := (chainstate.State{Chain: outcome.GetChain()}); {
	case err != nil:
	case now.GetHeldUp() != "":
		m.log.Error("after the upgrade, nothing is saved to the store or deleted from it", "cause", now.GetHeldUp())
	case now.Phase() == chainstate.Open:
		m.log.Info("has read the earlier release's records, and begins its chain", "backups", len(step.GetRecords().GetBackups()), "claims", len(step.GetRecords().GetClaims()))
	}
	return err
}
