package tableops

import (
	"context"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// inPacks returns the files of a table's folder that lie in packs, as their indexes say. It takes a request for each pack.
func (s *spares) inPacks(ctx context.Context, folder string) (files []string, _ error) {
	root := s.conn.Node.GetSettings().GetRoot()
	name, _ := rules.ParsePath(root, folder+"/1-0")
	var packs []string
	err := s.store.Walk(ctx, packname.Prefix(root, name.Incarnation, rules.ShardOfTableID(wire.TableID(s.table.Id))), func(e s3store.Entry) {
		packs = append(packs, e.Path)
	})
	if err == nil && s.table.Spec.Packs == tampv1.Packs_PACKS_OFF {
		packs, err = s.unused(ctx, packs) // The others are its neighbours'.
	}
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for _, object := range packs {
		group.Go(func() error {
			inside, err := packname.ReadIndex(ctx, s.store, root, object)
			mu.Lock()
			defer mu.Unlock()
			for _, file := range inside {
				if r, _ := packname.Locate(file); path.Dir(file) == folder {
					files, s.sizes[file] = append(files, file), uint64(r.Bytes)
				}
			}
			return err
		})
	}
	err = group.Wait()
	return files, err
}
