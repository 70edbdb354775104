package collector

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnEarlierUploadOutlastsTheLoadsFromBeforeTheRecovery(t *testing.T) {
	inWorld(t, func(w *world) {
		spec := &tampv1.TableSpec{
			Name: "p", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Iceberg: &tampv1.Iceberg{KeepMs: 100_000},
		}
		w.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
		load := &wire.Command{Op: &wire.Command_BeginEdition{BeginEdition: &tampv1.BeginEditionRequest{Table: "p"}}}
		w.apply(load)
		begin := &tampv1.BeginIngestRequest{Table: "p", Capabilities: []string{"parquet+cells", "parquet+engines"}}
		upload := w.put(heldOf(w.apply(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: begin}})).prefix + "lost")
		w.override()
		w.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}})
		w.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{2}}}})
		w.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "p", DeletingPaused: new(false)}}})
		remove := func(pass uint64) {
			step := &wire.EarlierStep{Kind: wire.EarlierStep_KIND_REMOVE, Pass: pass}
			w.look(func(c *catalog.Catalog) { step.FirstCounter = c.Reader().Chain().FirstSwept() })
			w.apply(&wire.Command{Op: &wire.Command_Earlier{Earlier: step}})
			time.Sleep(time.Minute)
		}
		remove(1)
		w.wantObjects(upload)
		time.Sleep(5 * time.Minute)
		w.apply(load)
		remove(2)
		w.wantObjects()
	})
}

// After a store was slow during a backfill, status reported 37,000 such files as uploads that needed a salvage.
func TestAnObjectThatIsDeletedAfterItWasListedIsNotCountedAsAnUpload(t *testing.T) {
	inWorld(t, func(w *world) {
		prefix := w.beginIngest("t").prefix
		w.put(prefix + "stays")
		gone := w.put(prefix + "gone")
		w.override()
		w.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}})
		w.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{2}}}})
		c := &collector{env: chores.Machine{}, shard: replica{world: w}}
		var root string
		w.look(func(cat *catalog.Catalog) { root = cat.Reader().Settings().GetRoot() })
		seen := (&earlierUploads{collector: c}).seenOf(root, false)
		if _, err := seen.list(w.Context(), w.bucket, 0, "", ""); err != nil {
			w.Fatal(err)
		}
		w.with(func() { delete(w.objects, gone) })
		var left tampv1.EarlierUploads
		if err := c.countOrphans(w.Context(), w.bucket, seen, &left); err != nil || left.Objects != 1 || left.Bytes != 100 {
			w.Errorf("it counted %v: %v", &left, err)
		}
	})
}
