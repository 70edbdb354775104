package takeover_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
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

// A heckler is a cluster that calls a function just before a shard is first halted.
type heckler struct {
	chores.Logger
	shard  uint32
	before func()
}

func (h heckler) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if id == h.shard && commands[0].GetChain().GetEnter() == chainstate.AwaitingTakeover {
		h.before()
	}
	return h.Logger.Log(ctx, id, commands...)
}

func TestATakeoverInACopyOfTheBucketLooksForTheFilesThatCameBeforeItStoppedWrites(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.enterAll(chainstate.Copy)
		e.other.Mount(e.old.Copy())
		o, req := e.Operator(), &tampv1.TakeoverRequest{MovedTo: otherStore, AcceptDataLoss: true}
		o.Cluster = heckler{e, 1, sync.OnceFunc(func() { e.acknowledged = e.acknowledged.with(e.tableIn(1).Name, e.tableIn(1).Ingest(1)...) })}
		_, err := o.Takeover(e.T.Context(), req)
		wantRefusal(e.T, err, "--allow-missing")
		wantRefusal(e.T, err, "stopped serving")
		e.other.Mount(e.old.Copy())
		must(e.T, e.takeOver(req))
		e.wantOneOf(e.acknowledged)
	})
}
