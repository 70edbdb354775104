package sim

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An archivist is an operator who asks for backups, exports some and deletes some. The shipped keepers do the rest.
// Once the faults have ended it deletes them all, so that the store can end with just the live files.
type archivist struct {
	*client
	vault *backup.Vault
}

// A savedBackup is one that has been complete in the store.
type savedBackup struct {
	paths map[string]bool
	// What it names must stay while it is complete, and from an export until an operator begins to delete it.
	complete, exported bool
	// confirmed is set once the export has succeeded. From then on nothing is excused.
	confirmed bool
	// unmarkedUntil is when the store last lacked the mark of an export that had not succeeded, with no stamp to show that.
	unmarkedUntil time.Duration
}

func (w *world) vault() *backup.Vault {
	return backup.NewVault(operatorEnv{w: w}, bucket{w.store, w, true}, w.plan.genesis.GetSettings())
}

func startArchivist(c *client) {
	a := archivist{c, c.vault()}
	c.spawn(func(ctx context.Context) {
		for a.sleep(a.between(50*ms, 600*ms)) == nil {
			if a.plan.archiving || a.weather.healed {
				a.act(ctx)
			}
		}
	})
}

// act ignores errors, since what counts is what the store then holds.
func (a archivist) act(ctx context.Context) {
	if !a.weather.healed && a.oneIn(2) {
		now, err := a.vault.Now(ctx)
		if err != nil {
			return
		}
		begin, n := backup.Begin(a.plan.genesis.GetClusterId(), a.Uint64()|1, now), pick(a.world, a.nodes...)
		commandTo(a.process, n.server, new(uint32(catalog.BackupShard)), &wire.Command{Op: &wire.Command_Backup{Backup: begin}}, func(*wire.Outcome) {})
	}
	stored, _ := a.vault.List(ctx)
	for _, in := range stored {
		if a.weather.healed || a.oneIn(20) {
			step, n := backup.Delete(in.ID, nil), pick(a.world, a.nodes...)
			commandTo(a.process, n.server, new(uint32(catalog.BackupShard)), &wire.Command{Op: &wire.Command_Backup{Backup: step}}, func(*wire.Outcome) {})
		}
	}
}

// Parallel implements chores.Env.
func (operatorEnv) Parallel(int) int { return 1 }

// An operatorEnv is the chores.Env of a command.
type operatorEnv struct {
	chores.Machine
	w *world
}

func (e operatorEnv) Now() time.Time { return choreEpoch.Add(e.w.now) }

func (e operatorEnv) Sleep(_ context.Context, d time.Duration) bool { return e.w.sleep(d) == nil }

// reviewBackups follows a change to one of the coordinators' own objects.
func (w *world) reviewBackups(changed string) {
	if !strings.HasPrefix(changed, root+"/backups/") {
		return
	}
	stored, _ := w.vault().List(context.Background())
	was := map[backup.ID]bool{}
	for id, saved := range w.store.backups {
		was[id], saved.complete = saved.complete, false
	}
	defer w.excuseUnmarked(was)
	for _, in := range stored {
		if !in.Complete() {
			continue
		}
		if w.store.backups[in.ID] == nil {
			w.reach("backup complete")
			w.store.backups[in.ID] = &savedBackup{paths: w.pathsIn(in)}
		}
		saved := w.store.backups[in.ID]
		saved.complete = true
		if was[in.ID] {
			continue
		}
		for path := range saved.paths {
			if w.store.objects[path] == nil && w.store.lost[path] == nil {
				w.fail("backup %v is complete, although it names files that have been deleted", in.ID)
			}
		}
	}
}

func (w *world) pathsIn(in backup.Info) map[string]bool {
	paths := map[string]bool{}
	for shard := range in.Shards {
		saved, err := w.vault().Load(context.Background(), in, shard)
		if err != nil {
			w.fail("backup %v is complete, and does not load: %w", in.ID, err)
			break
		}
		for t := range saved.TablesAfter(0) {
			t.Image().List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
				for _, f := range run.GetFiles() {
					paths[f.GetPath()] = true
				}
				return true
			})
		}
	}
	return paths
}

// excuseUnmarked lets a backup expire in a round that began while the store had lost the mark of an unfinished export.
func (w *world) excuseUnmarked(wasComplete map[backup.ID]bool) {
	for id, saved := range w.store.backups {
		if wasComplete[id] && !saved.complete && saved.exported && !saved.confirmed && w.store.roundBegan <= saved.unmarkedUntil {
			w.reach("export lost with its mark")
			saved.exported = false
		}
	}
}

// unmarkedExports returns the backups of which a rollback takes the mark of an unfinished export, and no stamp.
func (w *world) unmarkedExports() (unmarked []*savedBackup) {
	hidden := w.store.loss.hidden
	for path := range hidden {
		name, isAmongStamps := strings.CutPrefix(path, fmt.Sprintf("%s/stamps/%016x/0/", root, w.plan.genesis.GetClusterId()))
		// The export leaves its own note there, whose loss shows the cluster nothing.
		if _, stored := w.store.own[path]; stored && isAmongStamps && !strings.HasPrefix(name, "watched-") {
			return nil
		}
	}
	for id, saved := range w.store.backups {
		if !saved.confirmed && hidden[fmt.Sprintf("%s/backups/%v/exported", root, id)] {
			unmarked = append(unmarked, saved)
		}
	}
	return unmarked
}

// checkNotBackedUp precedes a deletion.
func (w *world) checkNotBackedUp(path string) {
	for id, saved := range w.store.backups {
		if !saved.complete && !saved.exported {
			continue
		}
		w.reach("checked: deletes beside a backup")
		if saved.paths[path] {
			w.fail("%s is deleted, although backup %v names it", path, id)
		}
	}
}
