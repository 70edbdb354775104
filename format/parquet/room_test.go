package parquet_test

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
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
		calls := answerTo(t, tb.store, grant, format.Merger(parquet.Format))
		if len(calls) == 0 || calls[0].GetRelease().GetCause() != tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM {
			t.Errorf("got %.200v, want a release for lack of room", calls)
		}
	})
}

// A silentStore counts the reads that wait for it.
type silentStore struct {
	worker.Store
	waiting atomic.Int32
}

func (s *silentStore) Get(ctx context.Context, _ string, _, _ int64) (io.ReadCloser, error) {
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

// Each copy keeps a MiB outside the budget, of which this worker has 75 MiB for merging.
func TestASmallWorkerCopiesFewInputsAtOnce(t *testing.T) {
	grant, store := scripted.Grant(1), &silentStore{}
	grant.Lease.Table, grant.Lease.Job.Inputs = newTable("k").spec, nil
	for range 20 {
		grant.Lease.Job.Inputs = append(grant.Lease.Job.Inputs, &tampv1.Run{Files: []*tampv1.File{{Path: "f", Bytes: 1 << 20, Checksum: new(uint32)}}})
	}
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(100*time.Millisecond, func() {
			if copies := store.waiting.Load(); copies == 0 || copies > 75/16 {
				t.Errorf("it copies %d at once", copies)
			}
		})
		answerTo(t, store, grant, format.Merger(parquet.Format))
	})
}

// answerTo returns the first calls that a worker of 100 MiB makes after a grant.
func answerTo(t *testing.T, store worker.Store, grant *tampv1.Answer, merger worker.Merger) []*tampv1.Call {
	cluster := scripted.New(t, 1)
	c, mergers := cluster.Client(), map[string]worker.Merger{parquet.Name: merger}
	go func() {
		_ = worker.Run(t.Context(), c, worker.Config{Store: store, Slots: 1, MemoryBytes: 100 << 20, Mergers: mergers})
	}()
	cluster.Expect("poll").Answer(grant)
	frame, _ := cluster.Within(time.Minute)
	return frame.Calls
}

// A quarter of this worker's 100 MiB is for what copies keep outside the budget.
func TestManySlotsCopyFewInputsAtOnce(t *testing.T) {
	store, budget, merger := &silentStore{}, worker.NewBudget(100<<20), format.Merger(parquet.Format)
	file := &tampv1.File{Path: "f", Bytes: 1 << 20, Checksum: new(uint32)}
	lease := &tampv1.Lease{Table: newTable("k").spec, Job: &tampv1.Job{Inputs: slices.Repeat([]*tampv1.Run{{Files: []*tampv1.File{file}}}, 4)}}
	synctest.Test(t, func(t *testing.T) {
		for range 50 {
			go func() { _, _ = merger.Merge(t.Context(), budget.Within(worker.NewTask(lease, store, nil))) }()
		}
		if synctest.Wait(); store.waiting.Load() == 0 || store.waiting.Load() > 25 {
			t.Errorf("they copy %d at once", store.waiting.Load())
		}
	})
}
