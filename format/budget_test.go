package format_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAMergeOfLargeRowsStaysWithinItsWorkersMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, grant := &memstore.Store{}, scripted.Grant(1)
		grant.Lease.Table.Format, grant.Lease.Job.Inputs = sstable.Name, nil
		for i := range 10 {
			w, err := format.NewRunWriter(t.Context(), worker.NewTask(&tampv1.Lease{Table: grant.Lease.Table, Prefix: fmt.Sprint(i, "-")}, store, nil), sstable.Format)
			if err != nil {
				t.Fatal(err)
			}
			files, err := w.WriteRun([]format.Row{{Key: []byte{byte(i)}, Value: make([]byte, 4<<20)}})
			if w.Close(); err != nil {
				t.Fatal(err)
			}
			grant.Lease.Job.Inputs = append(grant.Lease.Job.Inputs, &tampv1.Run{Files: files})
		}
		cluster := scripted.New(t, 1)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		c := cluster.Client()
		go func() {
			_ = worker.Run(ctx, c, worker.Config{Store: store, Slots: 1, MemoryBytes: 32 << 20, Mergers: map[string]worker.Merger{sstable.Name: format.Merger(sstable.Format)}})
		}()
		cluster.Expect("poll").Answer(grant)
		frame, _ := cluster.Within(time.Minute)
		if len(frame.Calls) == 0 || !strings.Contains(frame.Calls[0].GetRelease().GetReason(), "the job needs") || frame.Calls[0].GetRelease().GetBadPath() != "" {
			t.Errorf("got %.200v, want a failure that says how much memory the job needs", frame.Calls)
		}
	})
}
