package catalog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
)

// Say that a table imports copies of the files in old/, is dropped, and is restored from a backup. The originals then have the
// restored table's rows, but only the first table's shard knows of them. So from level 6 a shard remembers the imported folder of each
// table that it forgets, and tells an erasure's search whether the objects there are in its ledger.

var importedFolders = registerRecord("imported folders", func(_ *shardState, r *wire.ImportedFolders) error {
	if !slices.IsSortedFunc(r.All, func(a, b *wire.ImportedFolder) int { return cmp.Compare(a.Table, b.Table) }) {
		return errors.New("the imported folders are out of order")
	}
	return nil
})

func (ts *tableSet) findImportedFolder(id TableID) (index int, found bool) {
	return slices.BinarySearchFunc(importedFolders.get(ts.parts).GetAll(), uint64(id), func(f *wire.ImportedFolder, id uint64) int { return cmp.Compare(f.Table, id) })
}

// keepForSearches precedes the forgetting of a table. Very many may have had packs, so one number stands for all of those.
func (ap *applier) keepForSearches(t *Table) {
	had := importedFolders.get(ap.parts)
	next := &wire.ImportedFolders{All: had.GetAll(), PacksThrough: max(had.GetPacksThrough(), ap.holds.packsThroughNow(t))}
	if ap.Level() < wire.Level6 || t.state.ImportedRuns == 0 && next.PacksThrough == had.GetPacksThrough() {
		return
	}
	if t.state.ImportedRuns > 0 {
		next.All = ap.withImportedFolder(t)
	}
	importedFolders.set(ap.parts, next)
}

func (ap *applier) withImportedFolder(t *Table) []*wire.ImportedFolder {
	all := slices.Clone(importedFolders.get(ap.parts).GetAll())
	i, found := ap.tables.findImportedFolder(t.state.TableID)
	if !found {
		all = slices.Insert(all, i, nil)
	}
	all[i] = &wire.ImportedFolder{Table: uint64(t.state.TableID), Folder: rules.HideFolder(t.state.ImportedUnder)}
	return all
}

// describeForSearch adds to the answer about a table its packs, its imported folder, and which of some paths it has imported.
func (ap *applier) describeForSearch(id TableID, hashes []uint64, answer *wire.ErasureOutcome) {
	t := ap.tables.peek(id)
	if answer.PacksThrough = importedFolders.get(ap.parts).GetPacksThrough(); t != nil {
		answer.PacksThrough = ap.holds.packsThroughNow(t)
	}
	if t != nil && t.state.ImportedRuns > 0 {
		answer.ImportedUnder = new(rules.HideFolder(t.state.ImportedUnder))
	} else if i, found := ap.tables.findImportedFolder(id); found {
		answer.ImportedUnder = new(importedFolders.get(ap.parts).All[i].Folder)
	}
	for i, hash := range hashes {
		if e, found := ap.tables.ledger.find(hash); found && e.table == id {
			answer.FirstImported = new(uint32(i))
			return
		}
	}
}

func (la *lookahead) needsOfErasureStep(step *wire.ErasureStep) {
	la.tables.ledger.entries.Need(slices.Clone(step.GetPathHashes()))
}
