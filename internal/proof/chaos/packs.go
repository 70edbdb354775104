package chaos

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// A packReader is a merger that says it reads packs, as format.Merger does.
type packReader struct{ worker.Merger }

func (packReader) ReadsPacks() {}
func (cutter) ReadsPacks()     {}

// keptRows has the rows of the files that a writer's open ingests keep for packs, in order, by their tokens' counters.
// Such a file has no path until its commit is sent, so its put is recorded then.
type keptRows struct{ byCounter sync.Map }

type keptPut struct {
	sent  int64
	files [][]*check.Row
}

// keepRun is writeRun for an ingest into a table with packs.
func (h *recorder) keepRun(ingest *client.Ingest, w *format.RunWriter, rows []format.Row) ([]*tampv1.File, error) {
	kept, _ := h.kept.byCounter.LoadOrStore(keyOf(ingest.GetToken()), &keptPut{sent: h.now()})
	files, err := w.WriteRun(rows)
	kept.(*keptPut).files = append(kept.(*keptPut).files, rowsOfFiles(files, rows)...)
	return files, err
}

func keyOf(token *tampv1.Token) [2]uint64 {
	return [2]uint64{uint64(token.GetShard()), token.GetCounter()}
}

// recordKept precedes the sending of a commit, which may be nil.
func (h *recorder) recordKept(commit *tampv1.CommitRequest) {
	kept, found := h.kept.byCounter.Load(keyOf(commit.GetToken()))
	if !found {
		return
	}
	files := kept.(*keptPut).files
	for _, run := range commit.GetRuns() {
		for _, f := range run.GetFiles() {
			h.object(kept.(*keptPut).sent, check.Access_ACCESS_PUT, f.GetPath(), files[0])
			files = files[1:]
		}
	}
}

func (h *recorder) forgetKept(ingest *client.Ingest) {
	h.kept.byCounter.Delete(keyOf(ingest.GetToken()))
}

// packsLeft fails while the store has a pack that the collector should delete by itself. Every live file has been copied out by then.
func (r *run) packsLeft(ctx context.Context, swept epochs) (left error) {
	if !r.plan.Packs || r.external() {
		return nil
	}
	mayBeSpared := r.overridden.Load() || r.coldStarted.Load()
	err := r.store.Walk(ctx, r.root+"/", func(object s3store.Entry) {
		pack, isPack := packname.ParsePath(r.root, object.Path)
		name := rules.ObjectName{Incarnation: pack.Incarnation, Table: rules.NewTableID(pack.Shard, 0), Counter: pack.First}
		if isPack && (swept.has(name) || !mayBeSpared) {
			left = fmt.Errorf("the store has the pack %s", object.Path)
		}
	})
	return cmp.Or(err, left)
}
