package collector

import (
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FilesAreThere fails unless a shard's store has each of its live files, at its size.
func FilesAreThere(ctx context.Context, env chores.Env, shard chores.Shard, open func(*tampv1.Store) (Store, error)) error {
	var config *tampv1.Store
	var images []*catalog.Image
	err := shard.Inspect(ctx, func(c *catalog.Catalog) {
		config = c.ChainStore()
		for t := range c.TablesAfter(0) {
			images = append(images, t.Image())
		}
	})
	if err != nil {
		return err
	}
	store, err := open(config)
	if err != nil {
		return err
	}
	sizes := map[string]uint64{}
	for _, image := range images {
		for f := range image.LiveFiles {
			sizes[f.Path] = f.Bytes
		}
	}
	missing, err := Missing(ctx, env, store, sizes)
	if len(missing) > 0 {
		return fmt.Errorf("the store lacks %d of the shard's files, such as %s: it is empty, rolled back or another one", len(missing), missing[0])
	}
	return err
}
