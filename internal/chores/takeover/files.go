package takeover

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A check names this many of the files that are missing.
const namedMissing = 10

func imagesOf(c *catalog.Catalog) (images []*catalog.Image) {
	for t := range c.TablesAfter(0) {
		images = append(images, t.Image())
	}
	return images
}

func neededBy(images []*catalog.Image) map[string]uint64 {
	sizes := map[string]uint64{}
	for _, image := range images {
		maps.Insert(sizes, image.NeededFiles)
	}
	return sizes
}

// checkFiles looks for every file that some tables and their backups need.
func (p place) checkFiles(ctx context.Context, images []*catalog.Image) (*tampv1.StoreCheck, error) {
	sizes := neededBy(images)
	missing, err := collector.Missing(ctx, p.Env, p.store, sizes)
	if err != nil {
		return nil, p.cannotRead(err)
	}
	return &tampv1.StoreCheck{Files: uint64(len(sizes)), MissingFiles: uint64(len(missing)), Missing: missing}, nil
}

func (p place) lack(check *tampv1.StoreCheck) string {
	return fmt.Sprintf("%s lacks files of the tables or of their backups, such as %s", p.location.GetEndpoint(), check.GetMissing()[0])
}

// CheckShard looks in a store for the files that a shard needs, as one of its replicas has it.
func (o Operator) CheckShard(ctx context.Context, shard chores.Shard, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
	var images []*catalog.Image
	take := func(c *catalog.Catalog) { images = imagesOf(c) }
	if err := shard.Read(ctx, take); err != nil {
		return nil, err
	}
	at, err := o.open(req.GetStore(), "", 0)
	if err != nil {
		return nil, err
	}
	versions := map[uint64]uint64{}
	images = slices.DeleteFunc(images, func(image *catalog.Image) bool {
		id, version := uint64(image.ID()), image.Info().GetVersion()
		versions[id] = version
		checked, was := req.GetChecked()[id]
		return was && checked == version
	})
	check, err := at.checkFiles(ctx, images)
	if err != nil {
		return nil, err
	}
	if check.MissingFiles > 0 {
		// The store may be the one in use, from which garbage goes.
		if err := shard.Read(ctx, take); err != nil {
			return nil, err
		}
		still := neededBy(images)
		check.Missing = slices.DeleteFunc(check.Missing, func(path string) bool { _, needed := still[path]; return !needed })
	}
	check.Checked, check.MissingFiles = versions, uint64(len(check.Missing))
	check.Missing = check.Missing[:min(len(check.Missing), namedMissing)]
	return check, nil
}

// FilesAreThere is the shipper's check before a link that does not follow the last one settled in its store.
func (o Operator) FilesAreThere(ctx context.Context, shard chores.Shard) error {
	var store *tampv1.Store
	var allowed bool
	if err := shard.Read(ctx, func(c *catalog.Catalog) { store, allowed = c.ChainStore(), c.Recovery().GetMissingAllowed() }); err != nil || allowed {
		return err
	}
	check, err := o.CheckShard(ctx, shard, &tampv1.CheckStoreRequest{Store: store})
	if err != nil || check.MissingFiles == 0 {
		return err
	}
	return fmt.Errorf(`%s. It may be empty, rolled back, partly copied or the wrong one. Put them back, or to give them up run "tamp takeover --allow-missing"`,
		place{location: store}.lack(check))
}
