package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestOnePieceThatRotsSpoilsAtMostOneBackup(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.keepBackups(3)
		w.Ingest(2)
		var ids []backup.ID
		for range 3 {
			time.Sleep(2 * time.Minute) // A checkpoint is then due.
			ids = append(ids, w.backUp())
		}
		time.Sleep(aWhile)
		w.wantBackups(ids...)
		var tags []*wire.TagLink
		w.Look(w.Shard, func(c *catalog.Reader) { tags = chain.TagsOf(c) })
		w.Stop() // No leader is left to write a piece again.

		pieces := 0
		for _, path := range w.Store.Paths(w.folder().Prefix()) {
			if !strings.Contains(path, ".piece") {
				continue
			}
			pieces++
			flip := func(d onebox.Disk) { d[path][len(d[path])/2] ^= 1 }
			w.Store.Edit(flip)
			spoilt := 0
			for _, tag := range tags {
				if _, err := w.folder().LoadTag(t.Context(), tag); err != nil {
					spoilt++
				}
			}
			if w.Store.Edit(flip); spoilt > 1 {
				t.Errorf("%s spoils %d of %d backups", path, spoilt, len(tags))
			}
		}
		if pieces == 0 || len(tags) != 3 {
			t.Errorf("there are %d pieces and %d tags", pieces, len(tags))
		}
	})
}
