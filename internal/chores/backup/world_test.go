package backup_test

import (
	"cmp"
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
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Within this, whatever may be deleted has been, and a chain has been trimmed.
	aWhile        = 20 * time.Minute
	kept, deleted = true, false
)

// A world is a cluster of two shards that keeps one backup. Its table is not in the shard that has the register.
type world struct {
	onebox.Table
	chain uint64
}

func inWorld(t *testing.T, test func(*testing.T, world)) {
	t.Helper()
	inWorldOf(t, onebox.Options{}, test)
}

func inWorldOf(t *testing.T, o onebox.Options, test func(*testing.T, world)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o.Shards, o.Settings = 2, &tampv1.Settings{BackupsKept: 1, StoreLeaseMs: cmp.Or(o.Settings, &tampv1.Settings{}).StoreLeaseMs}
		o.Shipper = func(cfg *shipper.Config) { cfg.CheckpointEvery = time.Minute }
		c, name := onebox.New(t, o), "t"
		for c.Table(name).Shard == catalog.BackupShard {
			name += "t"
		}
		test(t, world{c.Create(name), c.Genesis.GetClusterId()})
	})
}

func (w world) must(err error) {
	w.T.Helper()
	if err != nil {
		w.T.Fatal(err)
	}
}

// in returns the world as another history of the cluster has it.
func (w world) in(c *onebox.Cluster) world { return world{c.Table(w.Name), w.chain} }

// restore stops the cluster, and returns one that has gone on from a backup, with deleting on.
func (w world) restore(id backup.ID) world { return w.restoreFrom(id.String()) }

func (w world) restoreLatest() world { return w.restoreFrom(fmt.Sprintf("%016x-latest", w.chain)) }

func (w world) restoreFrom(point string) world {
	w.T.Helper()
	w.Stop()
	w = w.in(w.Restore(point, &tampv1.TakeoverRequest{}))
	if w.Info() != nil && !w.Info().GetExported() {
		w.PauseDeleting(false)
	}
	return w
}

// alone returns the backups as a command with no cluster finds them.
func (w world) alone() *backup.Vault {
	return backup.NewVault(chores.Machine{}, w.Store, w.Genesis.GetSettings())
}

func (w world) list() []backup.Info {
	w.T.Helper()
	infos, err := w.alone().List(w.T.Context())
	w.must(err)
	return infos
}

func (w world) find(id backup.ID) backup.Info {
	w.T.Helper()
	in, err := w.alone().FindComplete(w.T.Context(), id)
	w.must(err)
	return in
}

func (w world) begin() *wire.BackupStep {
	return backup.Begin(w.chain, backup.NewRequest(), time.Now())
}

func (w world) backUp() backup.ID {
	w.T.Helper()
	hold, err := backup.Create(w.T.Context(), chores.Machine{}, w, w.begin())
	w.must(err)
	return backup.IDOf(hold)
}

func (w world) promise(step *wire.BackupStep) {
	w.T.Helper()
	_, err := backup.Promise(w.T.Context(), w, step)
	w.must(err)
}

func (w world) export(id backup.ID) {
	w.T.Helper()
	_, err := backup.Lend(w.T.Context(), chores.Machine{}, w, id, &tampv1.BackupUses{Exported: true})
	w.must(err)
}

func (w world) deleteBackup(id backup.ID) {
	w.T.Helper()
	w.promise(backup.Delete(id, &tampv1.DeleteBackupRequest{Exported: true}))
}

// deleteAllBut leaves nothing else that could hold a file, such as an epoch's backup.
func (w world) deleteAllBut(ids ...backup.ID) {
	w.T.Helper()
	time.Sleep(time.Minute)
	for _, in := range w.list() {
		if !slices.Contains(ids, in.ID) {
			w.deleteBackup(in.ID)
		}
	}
}

func (w world) configure(settings *tampv1.Settings) {
	w.T.Helper()
	_, err := w.Log(w.T.Context(), catalog.BackupShard, &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: settings}}})
	w.must(err)
}

func (w world) keepBackups(n uint32) { w.configure(&tampv1.Settings{BackupsKept: n}) }

func (w world) wantAfterAWhile(present bool, paths ...string) {
	w.T.Helper()
	time.Sleep(aWhile)
	w.WantFiles(present, paths...)
}

// wantBackup reads a backup back, and wants the table to have just these files, and the store to have them.
func (w world) wantBackup(id backup.ID, files ...string) {
	w.T.Helper()
	past, err := w.alone().LoadTable(w.T.Context(), w.find(id), w.Name)
	w.must(err)
	var got []string
	for f := range listing.Files(past.Image) {
		got = append(got, f.GetPath())
	}
	if !slices.Equal(got, files) {
		w.T.Fatalf("backup %s names %v, not %v", id, got, files)
	}
	w.WantFiles(kept, files...)
}

func (w world) wantIDs(what string, counts func(backup.Info) bool, want ...backup.ID) {
	w.T.Helper()
	var got []backup.ID
	for _, in := range w.list() {
		if counts(in) {
			got = append(got, in.ID)
		}
	}
	if !slices.Equal(got, want) {
		w.T.Fatalf("the %s are %v, not %v", what, got, want)
	}
}

func (w world) wantBackups(ids ...backup.ID) {
	w.T.Helper()
	w.wantIDs("backups", func(backup.Info) bool { return true }, ids...)
}

func (w world) wantMissing(ids ...backup.ID) {
	w.T.Helper()
	w.wantIDs("missing backups", backup.Info.Missing, ids...)
}

func (w world) folder() chain.Folder {
	return chain.Folder{Env: chores.Machine{}, Store: w.Store, Root: "tamp", ID: w.chain, Shard: w.Shard}
}

// linkOf returns the path of the link that has the table's shard of a backup.
func (w world) linkOf(id backup.ID) (path string) {
	w.Look(w.Shard, func(c *catalog.Reader) {
		for _, h := range c.Backups().GetHolds() {
			if backup.IDOf(h) == id {
				path = w.folder().Prefix() + h.GetAt().GetLink()
			}
		}
	})
	if path == "" {
		w.T.Fatalf("the table's shard has no tag of %s", id)
	}
	return path
}

// take removes objects, as a fault of the store would, and returns them.
func (w world) take(goes func(path string) bool) onebox.Disk {
	taken := onebox.Disk{}
	w.Store.Edit(func(d onebox.Disk) {
		for path, data := range d {
			if goes(path) {
				taken[path] = data
				delete(d, path)
			}
		}
	})
	if len(taken) == 0 {
		w.T.Fatal("there is nothing to take")
	}
	return taken
}

// takeAway removes the link of a backup, and all that lies beside it.
func (w world) takeAway(id backup.ID) onebox.Disk {
	link := w.linkOf(id)
	return w.take(func(path string) bool { return strings.HasPrefix(path, link) })
}

func (w world) putBack(objects onebox.Disk) {
	w.Store.Edit(func(d onebox.Disk) { maps.Copy(d, objects) })
}

// moveOn gives the table's shard a later checkpoint, so that its head no longer rests on the links of the backups so far.
func (w world) moveOn() {
	w.T.Helper()
	time.Sleep(2 * time.Minute)
	w.must(chores.Settle(w.T.Context(), w, w.Shard))
	time.Sleep(time.Minute)
}

// blockLinks makes the store refuse every write to one shard's chain, until it is given another hook.
func (w world) blockLinks(shard uint32) {
	w.Store.Before(func(r onebox.Request) error {
		if r.Verb == "PUT" && strings.HasPrefix(r.Path, w.folder().OfShard(shard).Prefix()) {
			return onebox.ErrDown
		}
		return nil
	})
}
