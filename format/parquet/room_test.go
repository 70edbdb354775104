package parquet_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAListTooLongForAWorkerAsksForALargerOne(t *testing.T) {
	type row struct {
		K    int64  `parquet:"k"`
		List []bool `parquet:"list,list"`
	}
	tb, grant := newTable("k"), scripted.Grant(1)
	tb.mustIngest(t, fileOf(t, row{1, make([]bool, 1<<20)}))
	grant.Lease.Table, grant.Lease.Job.Inputs = tb.spec, tb.runs
	synctest.Test(t, func(t *testing.T) {
		calls := answerTo(t, tb, grant, format.Merger(parquet.Format))
		if len(calls) == 0 || calls[0].GetRelease().GetCause() != tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM {
			t.Errorf("got %.200v, want a release for lack of room", calls)
		}
	})
}

// answerTo returns the first calls that a worker of 100 MiB makes after a grant.
func answerTo(t *testing.T, tb *table, grant *tampv1.Answer, merger worker.Merger) []*tampv1.Call {
	cluster := scripted.New(t, 1)
	c, mergers := cluster.Client(), map[string]worker.Merger{parquet.Name: merger}
	go func() {
		_ = worker.Run(t.Context(), c, worker.Config{Store: tb.store, Slots: 1, MemoryBytes: 100 << 20, Mergers: mergers})
	}()
	cluster.Expect("poll").Answer(grant)
	frame, _ := cluster.Within(time.Minute)
	return frame.Calls
}
