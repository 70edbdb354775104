package takeover_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// loseAWrite has a restore leave out an acknowledged ingest, and goes back to the cluster that has it.
func (e *estate) loseAWrite() (upload string) {
	e.old.Before(e.noLinksOf(0, 1, 2))
	upload = e.tableIn(0).Ingest(1)[0]
	e.loseToARestore()
	return upload
}

func (e *estate) loseToARestore() {
	image := e.Image()
	e.cutPower()
	must(e.T, e.restore(e.latest()))
	e.Stop()
	e.Cluster = image.Start(e.T)
}

func TestARecoveryInAnotherStoreLooksForTheUploadsOfASalvage(t *testing.T) {
	t.Parallel()
	for name, ready := range map[string]func(*estate) (movedTo string){
		"that it leaves out": func(*estate) string { return otherStore },
		"that an earlier one left out": func(e *estate) string {
			must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
			e.loseToARestore()
			return otherStore
		},
		"as a restore": func(e *estate) string {
			must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
			e.loseDisks(otherStore, e.latest())
			return ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEstate(t, func(e *estate) {
				upload := e.loseAWrite()
				req := &tampv1.TakeoverRequest{MovedTo: ready(e)}
				time.Sleep(aMoment)
				e.other.Mount(e.old.Copy())
				e.other.Edit(func(d onebox.Disk) { delete(d, upload) })
				_, refusal := e.Operator().Takeover(e.T.Context(), req)
				wantRefusal(e.T, refusal, upload)
				e.other.Mount(e.old.Copy())
				must(e.T, e.takeOver(req))
			})
		})
	}
}
