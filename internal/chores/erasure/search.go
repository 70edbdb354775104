package erasure

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

// A search lists every place where Tamp or its clients can have written a table's rows. Whatever it finds there holds
// the deletion, unless the catalog shows that it cannot have them. It never reads a data file.

// A place returns what it found, in words that can follow "kept by", or "".
type place func(*search, context.Context) (found string, _ error)

// ownPlaces are under the cluster's root. Nothing that appears in them later is taken for a holder, unless it is from before the deletion.
var ownPlaces = []place{(*search).chains, (*search).leases, (*search).uploads, (*search).packs, (*search).editions}

// allPlaces are where a first search looks, in order.
var allPlaces = append(slices.Clone(ownPlaces), (*search).droppedTables, (*search).copies, (*search).imports)

// dailyPlaces are where an erased deletion is searched for again. They leave out whatever may appear without having its rows,
// such as the original of an imported file that was released later.
var dailyPlaces = append(slices.Clone(ownPlaces), (*search).droppedTablesAgain, (*search).releasedFiles)

// searchEverywhere takes an old version for the object itself, in a bucket that keeps those.
func (e *eraser) searchEverywhere(ctx context.Context, v view, store Store, work catalog.ErasureWork) error {
	if v.bucketKeeps != "" {
		return e.search(s3store.WithOldVersions(ctx), v, store, work, work.ToSearch, allPlaces)
	}
	// This comes last. If the bucket has never had versioning by now, all that the others missed is really gone.
	versioning := func(s *search, ctx context.Context) (string, error) { return s.store.KeepsDeleted(ctx) }
	return e.search(ctx, v, store, work, work.ToSearch, append(slices.Clone(allPlaces), versioning))
}

// A search looks in the store for anything that may have the rows of some deletions of one table.
type search struct {
	*eraser
	store     Store
	root      string
	work      catalog.ErasureWork
	deletions []*wire.SavedDeletion
	inventory *catalog.Inventory
	// No later token of the present incarnation, and no later edition, has the deletions' rows.
	lastCounter uint64
	lastEdition int64
	// unfinished has the bucket's uploads in parts. They are listed before any object, so one that is completed meanwhile is still seen.
	unfinished []s3store.Multipart
}

func (e *eraser) search(ctx context.Context, v view, store Store, work catalog.ErasureWork, deletions []*wire.SavedDeletion, places []place) (err error) {
	s := &search{eraser: e, store: store, root: v.root, work: work, deletions: deletions}
	if err := e.shard.Read(ctx, func(c *catalog.Reader) { s.inventory = c.Inventory(work.Table) }); err != nil || s.inventory == nil {
		return err
	}
	for _, d := range deletions {
		s.lastCounter, s.lastEdition = max(s.lastCounter, d.Erasure.LastCounter), max(s.lastEdition, e.lastEditionOf(work, d))
	}
	found := ""
	s.unfinished, err = store.ListMultiparts(ctx, "")
	for i := 0; i < len(places) && found == "" && err == nil; i++ {
		found, err = places[i](s, ctx)
	}
	if err != nil {
		return fmt.Errorf("searching the store for the deleted rows of table %d: %w", work.Table, err)
	}
	result := &wire.SearchResult{Table: uint64(work.Table), Found: strings.ToValidUTF8(found, "?")}
	for _, d := range deletions {
		if d.Erasure.SearchedIn != v.mark || d.Erasure.Found != result.Found {
			result.Requests = append(result.Requests, d.Shown.Request)
		}
	}
	if len(result.Requests) > 0 {
		_, err = e.log(ctx, e.id, &wire.ErasureStep{StoreMark: v.mark, Step: &wire.ErasureStep_Searched{Searched: result}})
	}
	return err
}

// A judge says why an object may have the rows, and what will remove it, or returns "". Its words follow the object's path.
type judge func(path string) (why string)

// first names the first object, or upload in parts, that a judge objects to under any of some prefixes.
func (s *search) first(ctx context.Context, judge judge, prefixes ...string) (found string, _ error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	visit := func(kind, path string) {
		if found != "" {
			return
		}
		if why := judge(path); why != "" {
			found = fmt.Sprintf("%s%q, %s", kind, path, why)
			stop()
		}
	}
	for _, prefix := range prefixes {
		for _, upload := range s.unfinished {
			if strings.HasPrefix(upload.Path, prefix) {
				visit("the unfinished upload in parts of ", upload.Path)
			}
		}
		if found != "" {
			break
		}
		if err := s.store.WalkAfter(ctx, prefix, "", func(object s3store.Entry) { visit("", object.Path) }); err != nil && found == "" {
			return "", err
		}
	}
	return found, nil
}

// leases waits for writers and workers that may yet upload what they read before the deletion.
func (s *search) leases(context.Context) (string, error) {
	if oldest := s.inventory.OldestLease; oldest != 0 && oldest <= s.lastCounter {
		return fmt.Sprintf("the earlier lease with token %d, until it ends, since its holder may still upload them", oldest), nil
	}
	return "", nil
}

// untilRemoved says what becomes of each kind of upload that the catalog does not account for.
var untilRemoved = map[catalog.UploadKind]string{
	catalog.UnderOpenToken: "until its lease ends",
	catalog.ToBeSwept:      "until it is swept",
	catalog.OfEarlierEpoch: `from before a recovery or an outage: see "tamp salvage --remove-uploads", or delete it`,
}

// uploads looks for the outputs of attempts that never committed, and for old files that a copy of the bucket has kept.
func (s *search) uploads(ctx context.Context) (string, error) {
	return s.first(ctx, func(path string) string {
		if kind := s.inventory.JudgeUpload(path, s.lastCounter); kind != catalog.AccountedFor {
			return "an upload that the table does not use, " + untilRemoved[kind]
		}
		return ""
	}, s.foldersOf(s.work.Table, s.inventory.Incarnations)...)
}

func (s *search) foldersOf(table catalog.TableID, incarnations []uint32) (folders []string) {
	for _, incarnation := range incarnations {
		folders = append(folders, string(rules.Folder{Root: s.root, Table: table}.AppendFolder(nil, incarnation)))
	}
	return folders
}

// editions looks for engines' own files, and for manifests, which have the old files' bounds.
func (s *search) editions(ctx context.Context) (string, error) {
	if s.work.EditionClock < s.lastEdition {
		return "an Iceberg engine's load", nil
	}
	if s.lastEdition == 0 && len(s.inventory.Incarnations) == 1 {
		return "", nil
	}
	return s.firstInEditions(ctx, s.work.Table, s.inventory.Incarnations, func(name rules.EditionName) bool {
		// A lost history may have granted any number.
		return int64(name.Number) <= s.lastEdition || name.Incarnation != s.inventory.Incarnation()
	})
}

func (s *search) firstInEditions(ctx context.Context, table catalog.TableID, incarnations []uint32, mayHaveRows func(rules.EditionName) bool) (string, error) {
	var prefixes []string
	for _, incarnation := range incarnations {
		prefixes = append(prefixes, rules.EditionsPrefix(s.root, incarnation))
	}
	return s.first(ctx, func(path string) string {
		if name, ok := rules.ParseEditionPath(s.root, path); ok && name.Table == table && mayHaveRows(name) {
			return "which is from an Iceberg engine's load, until that has ended and it is deleted"
		}
		return ""
	}, prefixes...)
}

// droppedTables looks where the table's dropped sources and namesakes had files. They have none left, so any object there is a holder.
func (s *search) droppedTables(ctx context.Context) (string, error) {
	tables, err := s.sourcesAndNamesakes(ctx)
	if err != nil {
		return "", err
	}
	return s.firstOfDropped(ctx, tables)
}

// droppedTablesAgain leaves out a table that still has files, for which the purge is repeated, and packs, which may be those
// of tables that were dropped later.
func (s *search) droppedTablesAgain(ctx context.Context) (string, error) {
	tables, err := s.sourcesAndNamesakes(ctx)
	if err != nil {
		return "", err
	}
	for i := range tables {
		if tables[i].packsThrough = 0; !isNarrow(tables[i].importedUnder) {
			tables[i].importedUnder = nil
		}
	}
	found, err := s.firstOfDropped(ctx, slices.DeleteFunc(tables, func(t source) bool { return t.hasFiles }))
	return unlessUnlistable(found), err
}

func (s *search) sourcesAndNamesakes(ctx context.Context) ([]source, error) {
	tables, err := s.sourcesOf(ctx, s.work)
	if err != nil {
		return nil, err
	}
	for _, id := range s.inventory.Namesakes {
		namesake, _, err := s.askAbout(ctx, id)
		if err != nil {
			return nil, err
		}
		// An import that is undone and repeated has the same originals, and this table's own ledger says which of them matter.
		namesake.importedUnder = nil
		tables = append(tables, namesake)
	}
	return tables, nil
}

func (s *search) firstOfDropped(ctx context.Context, tables []source) (string, error) {
	for _, t := range tables {
		if t.shard == s.id {
			t.incarnations = s.inventory.Incarnations
		}
		if !t.isDropped {
			continue
		}
		// It was dropped after the purge. A backup may still need its files, so no operator may be told to delete them.
		if t.hasFiles {
			return "the files of a dropped table that had these rows", nil
		}
		found, err := s.first(ctx, func(string) string {
			return "which is left of a dropped table that had these rows, until it is swept or you delete it"
		}, append(s.foldersOf(t.id, t.incarnations), rules.ImportCopies(s.root, t.id))...)
		if found == "" && err == nil {
			found, err = s.firstInEditions(ctx, t.id, t.incarnations, func(rules.EditionName) bool { return true })
		}
		if found == "" && err == nil && t.packsThrough != 0 {
			found, err = s.packsOfDropped(ctx, t)
		}
		if found == "" && err == nil && t.importedUnder != nil {
			found, err = s.importsOfSource(ctx, t)
		}
		if found != "" || err != nil {
			return found, err
		}
	}
	return "", nil
}
