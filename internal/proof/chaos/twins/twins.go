// Package twins runs one disaster after another on real processes under load: images, copies, takeovers, overrides,
// restores, moves and rollbacks. Those may lose acknowledged commits, which package check does not allow for, so it
// keeps a ledger of rows instead. internal/proof/chaos/README.md describes it.
package twins

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	shards = 2
	// patience is how long any one step may take.
	patience = 2 * time.Minute
)

// A Config describes one run.
type Config struct {
	// Dir gets the data and the logs.
	Dir  string
	Seed uint64
	// Each round has every kind of disaster once, in an order of its own.
	Rounds int
	// With Packs, each write is two ingests whose files share one.
	Packs bool
	// Log gets a line for each.
	Log io.Writer
}

// A violation is a broken promise.
type violation string

func (v violation) Error() string { return string(v) }

type run struct {
	Config
	random *rand.Rand
	keys   local.Credentials
	sites  [2]site
	// The owner runs at one site, and the other is spare. It may use either one's store.
	owner        *history
	spare, inUse site
	histories    int
	stops        []func()
	store        *s3store.Store
	tables       []string
	// exported is a backup that must outlast every disaster.
	exported string
	ledger   ledger
	checked  map[string]int
}

// Run returns how often each disaster and each check came. The first broken promise ends it.
func Run(ctx context.Context, config Config) (checked map[string]int, err error) {
	r := &run{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), keys: local.NewCredentials(), checked: map[string]int{}}
	r.ledger.owed = map[string]owedRow{}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	began := time.Now()
	for range config.Rounds {
		for _, i := range r.random.Perm(len(disasters)) {
			fmt.Fprintf(r.Log, "%6.1fs  %s, with %v as the owner\n", time.Since(began).Seconds(), disasters[i].kind, r.owner)
			if err := r.survive(ctx, disasters[i]); err != nil {
				return r.checked, fmt.Errorf("%s: %w", disasters[i].kind, err)
			}
		}
	}
	return r.checked, r.settle(ctx)
}

func (r *run) prepare(ctx context.Context) (err error) {
	settings := &tampv1.Settings{LeaseMs: 2000, DeleteDelayMs: 500, ShipEveryMs: 500, StoreLeaseMs: new(uint64(3000)), BackupsKept: 1}
	for i := range r.sites {
		config := local.Config{Dir: filepath.Join(r.Dir, fmt.Sprint("site", i+1)), Shards: shards, Settings: settings, Credentials: r.keys}
		if r.sites[i], err = startSite(ctx, config); err != nil {
			return err
		}
	}
	r.inUse, r.spare = r.sites[0], r.sites[1]
	if r.store, err = r.open(r.inUse.location()); err != nil {
		return err
	}
	for name := "t"; len(r.tables) < shards; name += "t" {
		if int(rules.ShardOf(name, shards)) == len(r.tables) {
			r.tables = append(r.tables, name)
			_, created := r.inUse.Client.CreateTable(ctx, &tampv1.TableSpec{
				Name: name, Format: sstable.Format.Name(), MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Policy: &tampv1.Policy{FanIn: 4, QuietMs: 500},
				Packs: r.packs(),
			})
			err = errors.Join(err, created)
		}
	}
	if err = errors.Join(err, r.spare.wipe()); err != nil {
		return err
	}
	if r.owner, err = r.begin(ctx, r.inUse); err != nil {
		return err
	}
	if err := r.owner.live(ctx); err != nil {
		return err
	}
	return await(ctx, "no export", func(ctx context.Context) (err error) {
		if r.exported, err = r.owner.client.CreateBackup(ctx); err == nil {
			err = r.owner.client.KeepBackup(ctx, &tampv1.KeepBackupRequest{Id: r.exported, Uses: &tampv1.BackupUses{Exported: true}})
		}
		return err
	})
}

func (r *run) close() (err error) {
	for _, stop := range r.stops {
		stop()
	}
	if r.store != nil {
		r.store.Close()
	}
	for _, s := range r.sites {
		if s.Cluster != nil {
			err = errors.Join(err, s.Close())
		}
	}
	return err
}

// survive strikes, lets the new owner merge and delete for a while, and then checks every row and the export.
func (r *run) survive(ctx context.Context, d disaster) error {
	excuse, err := d.strike(r, ctx)
	if err != nil {
		return err
	}
	r.count(d.kind)
	if err := errors.Join(r.owner.resumeDeleting(ctx), r.owner.live(ctx)); err != nil {
		return err
	}
	return errors.Join(r.owner.verify(ctx, excuse), r.checkExport(ctx))
}

// checkExport asks the store alone, as a restore would.
func (r *run) checkExport(ctx context.Context) error {
	store, err := r.open(r.inUse.location())
	if err != nil {
		return err
	}
	defer store.Close()
	vault, lack := backup.NewVault(chores.Machine{}, store, &tampv1.Settings{Root: "tamp"}), ""
	in, err := vault.Find(ctx, r.exported)
	if err == nil {
		lack, err = vault.Lack(ctx, in)
	}
	if r.count("exports"); err != nil || lack != "" {
		return violation(fmt.Sprintf("the exported backup %s lacks %q: %v", r.exported, lack, err))
	}
	return nil
}

// settle stops the writers, and demands that all garbage go and every row stay.
func (r *run) settle(ctx context.Context) error {
	r.owner.writing.Lock()
	err := await(ctx, "garbage left", func(ctx context.Context) error {
		tables, err := r.owner.client.ListTables(ctx, "")
		if i := slices.IndexFunc(tables, func(t *tampv1.Table) bool { return t.GetGarbageFiles()+t.GetJobs()+t.GetBacklogRuns() > 0 }); i >= 0 {
			return fmt.Errorf("there is work left in %v", tables[i])
		}
		return err
	})
	r.owner.writing.Unlock()
	return errors.Join(err, r.owner.verify(ctx, none), r.checkExport(ctx))
}

func (r *run) count(what string) { r.checked[what]++ }

func (r *run) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.random.Int64N(int64(most-least)))
}

func pause(ctx context.Context, d time.Duration) bool { return chores.Machine{}.Sleep(ctx, d) }

// await tries again and again, until there is no error or a violation. Running out of patience is one too.
func await(ctx context.Context, what string, try func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var last error
	for {
		err := try(limited)
		if err == nil || errors.As(err, new(violation)) {
			return err
		}
		if last == nil || limited.Err() == nil {
			last = err
		}
		if !pause(limited, 100*time.Millisecond) {
			return cmp.Or[error](ctx.Err(), violation(fmt.Sprintf("%s after %v: %v", what, patience, last)))
		}
	}
}
