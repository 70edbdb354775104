package format_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	pebblesst "github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAMergeOfLargeRowsStaysWithinItsWorkersMemory(t *testing.T) {
	expectTooLittleMemory(t, func(t *testing.T, store *memstore.Store, table *tampv1.TableSpec, row format.Row) []*tampv1.File {
		w, err := format.NewRunWriter(t.Context(), worker.NewTask(&tampv1.Lease{Table: table, Prefix: fmt.Sprint(row.Key[0], "-")}, store, nil), sstable.Format)
		if err != nil {
			t.Fatal(err)
		}
		files, err := w.WriteRun([]format.Row{row})
		if w.Close(); err != nil {
			t.Fatal(err)
		}
		return files
	})
}

func TestLargeRowsInPebblesNewestLayoutCountByTheirPlainSize(t *testing.T) {
	expectTooLittleMemory(t, func(t *testing.T, store *memstore.Store, _ *tampv1.TableSpec, row format.Row) []*tampv1.File {
		var object objstorage.MemObj
		w := pebblesst.NewWriter(&object, pebblesst.WriterOptions{TableFormat: pebblesst.TableFormatMax})
		if err := errors.Join(w.Set(row.Key, row.Value), w.Close()); err != nil {
			t.Fatal(err)
		}
		file := &tampv1.File{Path: fmt.Sprint(row.Key[0]), Bytes: uint64(object.Size()), Rows: 1, MinKey: row.Key, MaxKey: row.Key}
		store.SetObject(file.Path, object.Data())
		return []*tampv1.File{file}
	})
}

// expectTooLittleMemory merges ten runs, each of one large row that compresses well.
func expectTooLittleMemory(t *testing.T, write func(*testing.T, *memstore.Store, *tampv1.TableSpec, format.Row) []*tampv1.File) {
	store, grant := &memstore.Store{}, scripted.Grant(1)
	grant.Lease.Table.Format, grant.Lease.Job.Inputs = sstable.Name, nil
	for i := range 10 {
		files := write(t, store, grant.Lease.Table, format.Row{Key: []byte{byte(i)}, Value: make([]byte, 4<<20)})
		grant.Lease.Job.Inputs = append(grant.Lease.Job.Inputs, &tampv1.Run{Files: files})
	}
	synctest.Test(t, func(t *testing.T) {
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
