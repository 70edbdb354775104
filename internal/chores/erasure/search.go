package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

// places are where a search looks, in order. Each returns what it found, in words that can follow "kept by", or "".
var places = []func(*search, context.Context) (found string, _ error){
	(*search).chains,
	(*search).uploads,
	(*search).packs,
	(*search).imports,
	// This comes last. If the bucket has never had versioning by now, all that the others missed is really gone.
	func(s *search, ctx context.Context) (string, error) { return s.store.KeepsDeleted(ctx) },
}

// A search looks in the store for anything that may have the rows of some deletions of one table.
type search struct {
	*eraser
	store     Store
	root      string
	deletions []*wire.SavedDeletion
	inventory *catalog.Inventory
}

func (e *eraser) search(ctx context.Context, v view, store Store, work catalog.ErasureWork) error {
	s := &search{eraser: e, store: store, root: v.root, deletions: work.ToSearch}
	if err := e.shard.Read(ctx, func(c *catalog.Reader) { s.inventory = c.Inventory(work.Table) }); err != nil || s.inventory == nil {
		return err
	}
	result := &wire.SearchResult{Table: uint64(work.Table)}
	for _, look := range places {
		found, err := look(s, ctx)
		if err != nil {
			return fmt.Errorf("searching the store for the deleted rows of table %d: %w", work.Table, err)
		}
		if result.Found = strings.ToValidUTF8(found, "?"); found != "" {
			break
		}
	}
	for _, d := range s.deletions {
		if d.Erasure.SearchedIn != v.mark || d.Erasure.Found != result.Found {
			result.Requests = append(result.Requests, d.Shown.Request)
		}
	}
	if len(result.Requests) == 0 {
		return nil
	}
	_, err := e.log(ctx, e.id, &wire.ErasureStep{StoreMark: v.mark, Step: &wire.ErasureStep_Searched{Searched: result}})
	return err
}

// chains looks for links and checkpoints from before the deletions' purges.
func (s *search) chains(ctx context.Context) (string, error) {
	latest := map[uint32]uint64{}
	for _, d := range s.deletions {
		for _, purge := range d.Erasure.Purges {
			latest[purge.Shard] = max(latest[purge.Shard], purge.Number)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(latest)) {
		cleanFrom, state, err := s.chainOf(ctx, shard, latest[shard])
		if err != nil {
			return "", err
		}
		older := true
		if cleanFrom != "" && state.GetFloor() >= cleanFrom {
			folder := chain.Folder{Env: s.env, Store: s.store, Root: s.root, ID: cmp.Or(state.GetId(), s.genesis.GetClusterId()), Shard: shard}
			if older, err = folder.HasObjectsBefore(ctx, chain.Name(cleanFrom), chain.Name(state.GetFloor())); err != nil {
				return "", err
			}
		}
		if older {
			return fmt.Sprintf("the catalog's history of shard %d, until it is trimmed and the backups that need it have expired", shard), nil
		}
	}
	return "", nil
}

// chainOf returns where a shard's chain is clean of a purge, and the chain's state.
func (s *search) chainOf(ctx context.Context, shard uint32, purge uint64) (cleanFrom string, state *wire.Chain, err error) {
	if shard == s.id {
		err = s.shard.Inspect(ctx, func(c *catalog.Reader) { cleanFrom, state = catalog.CleanFrom(c.Purges(), purge), c.Chain().Chain })
		return cleanFrom, state, err
	}
	answer, err := s.log(ctx, shard, &wire.ErasureStep{Step: &wire.ErasureStep_Ask{}})
	if err == nil && answer.GetPurges().GetBegun() < purge {
		// A recovery has lost that shard's purge.
		_, err = s.log(ctx, shard, &wire.ErasureStep{Step: &wire.ErasureStep_Purge{Purge: &wire.Purge{}}})
	}
	if err != nil {
		return "", nil, err
	}
	theirs, err := chores.AskChain(ctx, s.shard, shard)
	return catalog.CleanFrom(answer.GetPurges(), purge), theirs.Chain, err
}

// uploads looks for the outputs of attempts that never committed, and for old files that a copy of the bucket has kept.
func (s *search) uploads(ctx context.Context) (string, error) {
	var lastCounter uint64
	for _, d := range s.deletions {
		lastCounter = max(lastCounter, d.Erasure.LastCounter)
	}
	return s.first(ctx, s.inventory.Uploads, func(path string) string {
		if s.inventory.IsStrayUpload(path, lastCounter) {
			return fmt.Sprintf("the upload %q, which the table does not use, until it is swept", path)
		}
		return ""
	})
}

// imports only names what it finds. Tamp does not delete it, since another program may have used the path again.
func (s *search) imports(ctx context.Context) (string, error) {
	for _, folder := range s.inventory.Imports {
		found, err := s.first(ctx, folder, func(path string) string {
			switch {
			case strings.HasPrefix(path, s.root+"/"):
			case s.inventory.WasReleased(path):
				return fmt.Sprintf("the imported file %q, which was released and is in the store again: delete it", path)
			case s.inventory.IsOriginalOfReleased(path):
				return fmt.Sprintf("%q, of which the table imported a copy: delete the originals of that import", path)
			case s.inventory.IsOtherCopyOfReleased(path):
				return fmt.Sprintf("%q, another import's copy of a file that the table imported: delete it unless another table has imported it", path)
			}
			return ""
		})
		if errors.Is(err, fs.ErrPermission) {
			return fmt.Sprintf("perhaps imported files under %q, which the coordinators may not list", folder), nil
		}
		if found != "" || err != nil {
			return found, err
		}
	}
	return "", nil
}

// first returns the first thing that describe says of an object in a folder.
func (s *search) first(ctx context.Context, folder string, describe func(path string) string) (string, error) {
	for after := ""; ; {
		page, err := s.store.List(ctx, folder, after)
		if err != nil {
			return "", err
		}
		for _, object := range page {
			if found := describe(object.Path); found != "" {
				return found, nil
			}
			after = object.Path
		}
		if len(page) < s3store.PageSize {
			return "", nil
		}
	}
}
