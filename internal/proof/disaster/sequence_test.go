package disaster

import (
	"context"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A writer that resumes from the sequence would skip rows whose upload a twin of the cluster may yet sweep.
func TestASequenceFromAnEarlierEpochsIngestIsToldOnlyOnceItIsSettled(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table, c := r.createTable("t"), r.client()
	ingest, err := c.BeginIngest(r.ctx, table)
	must(t, err)
	path := ingest.Path("f.sst")
	r.store.put(contents{path: []byte("rows")})
	r.awaitShipped()
	own := r.takeDisks()
	r.store.blockChain()
	r.boot(own)

	committed := make(chan error, 1)
	go func() {
		file := &tampv1.File{Path: path, Bytes: 4, Rows: 1, MinKey: []byte("a"), MaxKey: []byte("a")}
		_, err := ingest.CommitSequence(r.ctx, "p", 1, &tampv1.Run{Files: []*tampv1.File{file}})
		committed <- err
	}()
	r.await("the ingest to be applied", func() bool {
		info, err := c.GetTable(r.ctx, table)
		return err == nil && info.Files == 1
	})
	brief, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if sequence, err := c.Sequence(brief, table, "p"); err == nil {
		t.Errorf("with no link in the store, the sequence is given as %d", sequence)
	}
	r.store.unblock()
	if sequence, err := c.Sequence(r.ctx, table, "p"); err != nil || sequence != 1 {
		t.Errorf("with the store back, the sequence is %d, %v", sequence, err)
	}
	must(t, <-committed)
}
