package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	straysNamed       = 10
	straysJudged      = 2000
	indexesReadAtOnce = 32
)

// checkNoStrayInputs refuses to remove a file whose inputs may be in the store although the catalog has deleted them, as
// after a rollback of the store, or in a pack that other files keep, or if an operator has put them back.
// Any file of the table that the catalog does not list, and that has an earlier token, may be one.
func (s *Service) checkNoStrayInputs(ctx context.Context, req *tampv1.AlterTableRequest, located *wire.FoundInputs) error {
	// If the catalog still has inputs of the file, its own refusal names those.
	if isGone := located != nil && located.Position == 0; req.Remove == nil || req.Remove.Force || isGone || located.GetFiles() > 0 {
		return nil
	}
	found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	table := found.GetTable()
	// The catalog answers a request that is past, and does not carry it out.
	if err != nil || table.GetId() != req.Id || table.GetRevision() > req.Revision {
		return err
	}
	settings, err := s.currentSettings(ctx)
	path := req.Remove.Path
	file, isOwn := rules.ParsePath(settings.GetRoot(), path)
	nothingHasLeft := table.GetMergedBytes() == 0 && table.GetIngestedBytes() == table.GetBytes()
	if err != nil || !isOwn || settings.GetStore().GetEndpoint() == "" || nothingHasLeft {
		return err
	}
	strays, err := s.findStrays(ctx, settings, table, file)
	if err != nil {
		return conflict("%q is kept, because the store cannot be searched for the files that it was merged from. Try again, or force its removal: %v", path, err)
	}
	if len(strays) > 0 {
		return conflict("%q is kept, because the store has %d earlier files of the table that Tamp no longer knows, and it may have been merged from those (they start with %q). "+
			`They may be the last copy of its rows, so first run "tamp table rebuild %s", and see "Rebuilding a file" in docs/data.md`, path, len(strays), strays[:min(len(strays), straysNamed)], req.Table)
	}
	return nil
}

func (s *Service) findStrays(ctx context.Context, settings *tampv1.Settings, table *tampv1.Table, file rules.ObjectName) (strays []string, _ error) {
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return nil, err
	}
	earlier, err := earlierObjects(ctx, store, settings.GetRoot(), file)
	if err != nil {
		return nil, err
	}
	if table.GetSpec().GetPacks() != tampv1.Packs_PACKS_OFF {
		if earlier, err = withPacksOpened(ctx, store, settings.GetRoot(), file, earlier); err != nil {
			return nil, err
		}
	}
	for paths := range slices.Chunk(earlier, straysJudged) {
		unknown, err := s.FindUnknown(ctx, &tampv1.FindUnknownRequest{TableId: uint64(file.Table), Paths: paths, Uncommitted: true})
		if err != nil {
			return nil, err
		}
		strays = append(strays, unknown.GetPaths()...)
	}
	return strays, nil
}

// withPacksOpened puts in the place of each pack those of its files that are of a file's table, and earlier.
func withPacksOpened(ctx context.Context, store *s3store.Store, root string, file rules.ObjectName, objects []string) ([]string, error) {
	opened := make([][]string, len(objects))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(indexesReadAtOnce)
	for i, object := range objects {
		if _, isPack := packname.ParsePath(root, object); !isPack {
			opened[i] = []string{object}
			continue
		}
		group.Go(func() error {
			inside, err := packname.ReadIndex(ctx, store, root, object)
			opened[i] = slices.DeleteFunc(inside, func(path string) bool {
				name, ok := rules.ParsePath(root, path)
				return !ok || name.Table != file.Table || name.Counter >= file.Counter
			})
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(opened...), err
}

// earlierObjects lists those of a file's table, in the folder of every incarnation, that have a lower token, and any such packs of its shard.
func earlierObjects(ctx context.Context, store *s3store.Store, root string, file rules.ObjectName) (paths []string, _ error) {
	for after := ""; ; {
		page, err := store.List(ctx, root+"/", after)
		if err != nil || len(page) == 0 {
			return paths, err
		}
		folder, _, isFolder := strings.Cut(strings.TrimPrefix(page[0].Path, root+"/"), "/")
		if after = page[0].Path; !isFolder {
			continue
		}
		after = root + "/" + folder + "0" // That is the next character after a slash.
		err = store.Walk(ctx, fmt.Sprintf("%s/%s/%d/", root, folder, file.Table), func(e s3store.Entry) {
			if name, ok := rules.ParsePath(root, e.Path); ok && name.Counter < file.Counter {
				paths = append(paths, e.Path)
			}
		})
		if err == nil {
			err = store.Walk(ctx, fmt.Sprintf("%s/%s/packs/%d-", root, folder, rules.ShardOfTableID(file.Table)), func(e s3store.Entry) {
				if pack, ok := packname.ParsePath(root, e.Path); ok && pack.First < file.Counter {
					paths = append(paths, e.Path)
				}
			})
		}
		if err != nil {
			return nil, err
		}
	}
}
