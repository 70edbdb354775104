package collector

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestInputsStayUntilTheirRowsAreSoundInALiveFile(t *testing.T) {
	for _, fault := range []string{"missing", "damaged"} {
		t.Run(fault, func(t *testing.T) {
			inWorld(t, func(w *world) {
				inputs, first := w.ingest("t", 2), w.merge("t")
				inputs = append(inputs, w.ingest("t", 1)...)
				second := w.merge("t")
				w.with(func() {
					delete(w.objects, first)
					if w.damaged = second; fault == "missing" {
						delete(w.objects, second)
					}
				})
				time.Sleep(time.Minute)
				w.wantGarbage("t", 4, 4)
				if fault == "damaged" {
					inputs = append(inputs, second)
				}
				w.wantObjects(inputs...)

				w.put(second)
				w.with(func() { w.damaged = "" })
				time.Sleep(time.Minute)
				w.wantObjects(second)
			})
		})
	}
}

func TestInputsFollowTheirRowsIntoAnOlderRun(t *testing.T) {
	inWorld(t, func(w *world) {
		inputs := w.ingest("t", 3)
		job := heldOf(w.apply(&wire.Command{Op: &wire.Command_Grant{Grant: &wire.Grant{Table: w.info("t").GetId(), Session: 2, Call: 1, Positions: []uint64{2, 3}}}}))
		w.commit(job, 2, job.prefix+"never-stored")
		lost := w.merge("t")
		w.with(func() { delete(w.objects, lost) })
		time.Sleep(time.Minute)
		w.wantObjects(inputs...)

		// Rows that are dropped need no copy.
		w.apply(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: w.info("t").GetId()}}})
		time.Sleep(time.Minute)
		w.wantObjects()
	})
}

// An export pauses deleting for good.
func TestFilesStopCountingAsHeldOnceTheCauseIsMendedThoughDeletingIsPaused(t *testing.T) {
	inWorld(t, func(w *world) {
		inputs, output := w.ingest("t", 2), w.merge("t")
		lose := func() { w.with(func() { delete(w.objects, output) }) }
		lose()
		time.Sleep(time.Minute)
		w.pauseDeleting(true)
		time.Sleep(time.Minute)
		w.wantGarbage("t", 2, 2)
		w.put(output)
		time.Sleep(heldRest + time.Second)
		w.wantGarbage("t", 2, 0)
		w.wantObjects(append(inputs, output)...)
		// They are checked again before they go.
		lose()
		w.pauseDeleting(false)
		time.Sleep(time.Minute)
		w.wantGarbage("t", 2, 2)
		w.wantObjects(inputs...)
		w.put(output)
		time.Sleep(time.Minute)
		w.wantGarbage("t", 0, 0)
		w.look(func(c *catalog.Catalog) {
			if err := c.Reader().Check(); err != nil {
				t.Error(err)
			}
		})
	})
}
