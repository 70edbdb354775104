package backup_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

// A cache remembers what each version of each table held, by the last file that was written to it.
type cache map[[2]uint64]string

func (seen cache) note(table onebox.Table, contents string) {
	table.T.Helper()
	key := [2]uint64{table.Info().GetId(), table.Info().GetVersion()}
	if earlier, found := seen[key]; found && earlier != contents {
		table.T.Errorf("version %d of table %d had %s, and now has %s", key[1], key[0], earlier, contents)
	}
	seen[key] = contents
}

// write adds files to the world's table, and to one that it may have to create.
func (seen cache) write(w world) {
	for _, table := range []onebox.Table{w.Table, w.Create("later")} {
		for range 4 {
			seen.note(table, table.Ingest(1)[0])
		}
	}
}

func TestNoVersionRecursWithOtherContentsAfterARecovery(t *testing.T) {
	for name, recovery := range map[string]func(world, backup.ID) world{
		"the last state": func(w world, _ backup.ID) world { return w.restoreLatest() },
		"a backup":       world.restore,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(_ *testing.T, w world) {
				seen := cache{}
				seen.note(w.Table, w.Ingest(1)[0])
				id := w.backUp()
				time.Sleep(time.Minute)
				saved := w.Store.Copy()
				// The second recovery knows nothing of the first.
				for range 2 {
					seen.write(w)
					w.Stop()
					w.Store.Mount(saved)
					saved = w.Store.Copy()
					w = recovery(w, id)
					seen.note(w.Table, seen[[2]uint64{w.Info().GetId(), 1}])
				}
				seen.write(w)
			})
		})
	}
}
