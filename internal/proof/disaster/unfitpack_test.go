package disaster

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// With several runs, an ordinary merge meets the file first, and quarantines it.
func TestASoundFileThatCannotBeMergedLeavesItsPackAsItIs(t *testing.T) {
	for _, runs := range []int{1, 3} {
		t.Run(fmt.Sprint(runs, " runs"), func(t *testing.T) {
			r := start(t, oneNode)
			r.tamp("table", "create", "t", "--packs")
			store, err := s3store.Open(r.store.location(), s3store.WithKeys(keys.AccessKey, keys.SecretKey))
			must(t, err)
			defer store.Close()
			unfit := []byte("no merger can read this")
			write := func(ctx context.Context, in *client.Ingest) (written []*tampv1.Run, _ error) {
				for i := range max(runs, 2) {
					file, err := worker.NewTask(in.Lease.Lease, store, in).Upload(ctx, fmt.Sprint(i, ".sst"), bytes.NewReader(unfit), int64(len(unfit)))
					if err != nil {
						return nil, err
					}
					file.Rows, file.MinKey, file.MaxKey = 2, []byte("a"), []byte("z")
					written = append(written, &tampv1.Run{Window: int64(i / runs), Files: []*tampv1.File{file}})
				}
				return written, nil
			}
			must(t, r.client().AppendAll(r.ctx, []client.Append{{Table: "t", Write: write}}))
			if !slices.ContainsFunc(r.liveFiles("t"), packname.IsPacked) {
				t.Fatal("no file is packed")
			}
			must(t, r.AddWorkers(2))
			r.tamp("table", "merge", "t")
			r.tamp("table", "alter", "t", "--no-packs")
			r.await("the pack to go", func() bool {
				return !slices.ContainsFunc(r.store.paths(""), func(path string) bool { return strings.Contains(path, "/packs/") })
			})
			for _, path := range r.liveFiles("t") {
				if data := r.store.contents(path)[path]; !bytes.Equal(data, unfit) {
					t.Errorf("%s has %q", path, data)
				}
			}
		})
	}
}
