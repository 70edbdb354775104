package collector

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAShortEditionGoesOnTimeBesideALongOne(t *testing.T) {
	inWorld(t, func(w *world) {
		load := func(table string, keep time.Duration) (manifest string) {
			spec := &tampv1.TableSpec{Name: table, Format: "f", Iceberg: &tampv1.Iceberg{KeepMs: uint64(keep.Milliseconds())}}
			w.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
			edition := w.apply(&wire.Command{Op: &wire.Command_BeginEdition{BeginEdition: &tampv1.BeginEditionRequest{Table: table}}}).Edition
			return w.put(edition.Folder + "manifest")
		}
		long := load("long", 24*time.Hour)
		time.Sleep(20 * time.Minute)
		load("short", 10*time.Second)
		time.Sleep(time.Minute)
		w.wantObjects(long)
	})
}
