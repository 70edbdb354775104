package takeover_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	estateShards = 3
	// Long enough for every commit to be saved, and for an epoch's backup.
	aMoment = 15 * time.Second
)

// An estate is a cluster of several shards, whose settings are not the defaults, with a second store. It follows the cluster through its recoveries.
type estate struct {
	*onebox.Cluster
	chain      uint64
	old, other *onebox.Store
	// What write has been told is saved.
	acknowledged ledger
}

func estateSettings() *tampv1.Settings {
	return &tampv1.Settings{DeleteDelayMs: 86_400_000, BackupsKept: 96, Store: &tampv1.Store{Encryption: "aws:kms", EncryptionKey: "key"}}
}

// inEstate gives each shard a table with one file.
func inEstate(t *testing.T, test func(*estate)) {
	t.Helper()
	inEstateWith(t, estateSettings(), test)
}

func inEstateWith(t *testing.T, settings *tampv1.Settings, test func(*estate)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		e := &estate{old: onebox.NewStore(), other: onebox.NewStore(), acknowledged: ledger{}}
		options := onebox.Options{Shards: estateShards, Settings: settings, Stores: map[string]*onebox.Store{onebox.Endpoint: e.old, otherStore: e.other}}
		if settings.StoreLeaseMs == nil { // A recovery that waited out the default store lease would pass takeOver's time limit.
			options = options.WithoutStoreLease()
		}
		e.Cluster = onebox.New(t, options)
		e.chain = e.Genesis.GetClusterId()
		for shard := range uint32(estateShards) {
			e.Create(e.tableIn(shard).Name)
		}
		e.write()
		test(e)
	})
}

func (e *estate) tableIn(shard uint32) onebox.Table {
	for i := 0; ; i++ {
		if table := e.Table(fmt.Sprint("t", i)); table.Shard == shard {
			return table
		}
	}
}

// write adds a file to each table that there is, and returns once that is saved.
func (e *estate) write() {
	for shard := range uint32(estateShards) {
		if table := e.tableIn(shard); table.Info() != nil {
			e.acknowledged = e.acknowledged.with(table.Name, table.Ingest(1)...)
		}
		must(e.T, chores.Settle(e.T.Context(), e, shard))
	}
}

func (e *estate) backUp() backup.ID {
	hold, err := backup.Create(e.T.Context(), chores.Machine{}, e, backup.Begin(e.chain, backup.NewRequest(), time.Now()))
	must(e.T, err)
	return backup.IDOf(hold)
}

// backups returns the complete ones, oldest first.
func (e *estate) backups() (holds []*wire.BackupHold) {
	e.Look(catalog.BackupShard, func(c *catalog.Reader) {
		holds = catalog.BackupsIn(c.Backups(), wire.BackupState_BACKUP_STATE_COMPLETE)
	})
	return holds
}

// tables returns the files of each, and its last deletion of rows.
func (e *estate) tables() map[string]string {
	all := map[string]string{}
	for shard := range uint32(estateShards) {
		e.Look(shard, func(c *catalog.Reader) {
			live, _ := tablesOf(c)
			for name, files := range live {
				all[name] = fmt.Sprint(files, " after deletion ", c.Table(name).Info().GetLastDeletion())
			}
		})
	}
	return all
}

func (e *estate) wantTables(oneOf ...map[string]string) {
	e.T.Helper()
	if got := e.tables(); !slices.ContainsFunc(oneOf, func(want map[string]string) bool { return maps.Equal(got, want) }) {
		e.T.Errorf("the tables are %v, want one of %v", got, oneOf)
	}
}

func (e *estate) wantItsSettings() {
	e.T.Helper()
	want := estateSettings()
	for shard := range uint32(estateShards) {
		e.Look(shard, func(c *catalog.Reader) {
			if got := c.Settings(); got.GetDeleteDelayMs() != want.DeleteDelayMs || got.GetBackupsKept() != want.BackupsKept || got.GetStore().GetEncryptionKey() != want.Store.EncryptionKey {
				e.T.Errorf("shard %d has the settings %v", shard, got)
			}
		})
	}
}

func (e *estate) latest() string { return fmt.Sprintf("%016x-latest", e.chain) }

func (e *estate) at(then time.Time) string {
	return fmt.Sprintf("%016x-at-%d", e.chain, then.UnixMilli())
}

// loseDisks stops the cluster, and begins a restore on empty ones.
func (e *estate) loseDisks(endpoint, point string) {
	e.Stop()
	e.Cluster = e.BeginRestoreIn(endpoint, point)
}

func (e *estate) enterAll(phase tampv1.ChainPhase) {
	for shard := range uint32(estateShards) {
		now, err := chores.AskChain(e.T.Context(), e, shard)
		must(e.T, err)
		_, err = chores.LogChain(e.T.Context(), e, shard, &wire.ChainStep{Tenure: now.GetTenure(), Step: &wire.ChainStep_Enter{Enter: phase}})
		must(e.T, err)
	}
}

// takeOver adds the consent that every recovery needs. It fails if some shard has yet to arrive.
func (e *estate) takeOver(req *tampv1.TakeoverRequest) error {
	ctx, cancel := context.WithTimeout(e.T.Context(), 2*aMoment)
	defer cancel()
	req.AcceptDataLoss = true
	report, err := e.Operator().Takeover(ctx, req)
	if err == nil && report.GetWaiting() != "" {
		return fmt.Errorf("it waits: %s", report.GetWaiting())
	}
	return err
}

// restore gives nothing up.
func (e *estate) restore(point string) error {
	e.loseDisks(onebox.Endpoint, point)
	return e.takeOver(&tampv1.TakeoverRequest{})
}

func (e *estate) move() error { return e.moveWith(&tampv1.ConfigureRequest{}) }

func (e *estate) moveWith(req *tampv1.ConfigureRequest) error {
	ctx, cancel := context.WithTimeout(e.T.Context(), aMoment)
	defer cancel()
	req.Settings = inOtherStore()
	_, err := e.Operator().Move(ctx, req)
	return err
}

// copyBucket copies the chain, and after one more write, the files.
func (e *estate) copyBucket() {
	e.other.Mount(e.old.Copy())
	e.write()
	files := e.old.Copy()
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.HasPrefix(path, chain.Prefix("tamp")) })
	e.other.Edit(func(d onebox.Disk) { maps.Copy(d, files) })
}

func (e *estate) folder(shard uint32) string {
	return chain.Folder{Root: "tamp", ID: e.chain, Shard: shard}.Prefix()
}

func (e *estate) lastLink(shard uint32) string {
	return e.folder(shard) + e.Status(shard).GetChain().GetSettledLink()
}

// noLinksOf is the hook of a store that fails the writes of some shards.
func (e *estate) noLinksOf(shards ...uint32) onebox.Hook {
	return func(r onebox.Request) error {
		if r.Verb == "PUT" && slices.ContainsFunc(shards, func(shard uint32) bool { return strings.HasPrefix(r.Path, e.folder(shard)) }) {
			return onebox.ErrDown
		}
		return nil
	}
}

// cutPower stops the cluster, and then mends both stores.
func (e *estate) cutPower() {
	e.Stop()
	e.mendStores()
}

func (e *estate) mendStores() {
	for _, store := range []*onebox.Store{e.old, e.other} {
		store.Before(nil)
		store.Spoil(nil)
		store.Garble(nil)
	}
}

func wantRefusal(t *testing.T, err error, advice string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), advice) {
		t.Fatalf("got %v, want a refusal with %q", err, advice)
	}
}

func flipABit(s *onebox.Store, path string) {
	s.Edit(func(d onebox.Disk) {
		if data := slices.Clone(d[path]); len(data) > 0 {
			data[len(data)/2] ^= 1
			d[path] = data
		}
	})
}
