package catalog

import (
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has what the leader's chore of erasure reads. It changes nothing.

// TablesWithEndedDeletions yields those with higher ids, by rising id. They are only for reading, at once.
func (rd *Reader) TablesWithEndedDeletions(after TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.hadDeletions, after)
}

// ErasureWork is what the leader can do now for a table's deletions that are done.
type ErasureWork struct {
	Table TableID
	// Source is the table that this one was restored from, or 0.
	Source TableID
	// Waits is set if any deletion is not yet erased.
	Waits bool
	// ToPurge has the requests of the deletions whose files have gone.
	ToPurge []uint64
	// ToSearch has the deletions that only a search of the store can call erased.
	ToSearch []*wire.SavedDeletion
}

// ErasureWork looks at one table.
func (rd *Reader) ErasureWork(t *Table) ErasureWork {
	work := ErasureWork{Table: t.state.TableID, Source: rd.tables.sourceOf(t.state.TableID)}
	for _, d := range t.state.Deletions.GetEnded() {
		if d.Shown.State != tampv1.DeletionState_DELETION_STATE_DONE || rd.history.isSearchedClean(d) {
			continue
		}
		work.Waits = true
		switch {
		case rd.heldByFiles(t, d, 0).holds() || hadOrderedCategories(t, d):
		case d.Erasure == nil:
			work.ToPurge = append(work.ToPurge, d.Shown.Request)
		case !rd.heldByChain(t, d, 0).holds() && !rd.heldByPacks(t, d, 0).holds():
			work.ToSearch = append(work.ToSearch, d)
		}
	}
	if len(work.ToPurge) > 0 && slices.ContainsFunc(rd.remainsOfNamesakes(t, 0), func(r *tampv1.TableCopy) bool { return r.KeptBy != "" }) {
		work.ToPurge = nil
	}
	return work
}

func (hist *shardHistory) isSearchedClean(d *wire.SavedDeletion) bool {
	return d.Erasure.GetSearchedIn() == hist.StoreMark() && d.Erasure.GetFound() == ""
}

// noteImportedFolder keeps the folder that has all of a table's imported paths, or their originals. A search of the store looks there.
func (ap *applier) noteImportedFolder(t *Table, runs []*tampv1.Run) {
	if ap.Level() < wire.Level5 {
		return
	}
	copies, isFirst := rules.ImportCopies(ap.Settings().GetRoot(), t.state.TableID), t.state.ImportedRuns == 0
	for _, run := range runs {
		for _, f := range run.GetFiles() {
			path := strings.TrimPrefix(rules.WithoutTry(copies, f.GetPath()), copies)
			if isFirst {
				t.state.ImportedUnder, isFirst = path, false
			}
			t.state.ImportedUnder = rules.CommonFolder(t.state.ImportedUnder, path)
		}
	}
	t.state.ImportedUnder = strings.Clone(t.state.ImportedUnder)
}

// An Inventory tells which objects of the store one table accounts for, at one version. Any one goroutine may use it, and it reads from the disk.
type Inventory struct {
	// Uploads is the folder of the table's uploads in this incarnation. Those of earlier ones are counted: see earlier.go.
	Uploads string
	// Packs starts the paths of the shard's packs in this incarnation.
	Packs string
	packs packInventory
	// Imports has the folders in which the table's imported files, or copies of them, were. "" is the whole bucket.
	Imports []string

	image  *table.Image
	open   table.OpenTokens
	ledger ledger
	known  *fileset.Set
}

// Inventory returns nil if there is no such table.
func (rd *Reader) Inventory(id TableID) *Inventory {
	t := rd.tables.table(id)
	if t == nil {
		return nil
	}
	inventory := &Inventory{Uploads: rd.TableFolder(id), Packs: packname.Prefix(t.state.Root, rd.Incarnation(), rd.shard), image: t.Image(), open: rd.openTokens()}
	inventory.packs = packInventory{packs.of(rd.parts).Frozen(), t.state.PacksThrough()}
	if t.state.ImportedRuns == 0 {
		return inventory
	}
	inventory.ledger, inventory.Imports = rd.tables.ledger.frozen(), []string{rules.AllImportCopies(t.state.Root)}
	// An import below level 5 noted no folder. The whole bucket is worth listing only if objects may have come back.
	if t.state.ImportedUnder != "" || rd.leases.storeMayHaveMoved() || len(rd.history.chain.GetRollbacks()) > 0 {
		inventory.Imports = append(inventory.Imports, t.state.ImportedUnder)
	}
	return inventory
}

func (in *Inventory) knows(path string) bool {
	if in.known == nil {
		in.known = &fileset.Set{}
		copies := rules.ImportCopies(in.image.Root(), in.image.ID())
		add := func(path string) {
			in.known.Add(path, 0)
			if shared := rules.WithoutTry(copies, path); shared != path {
				in.known.Add(shared, 0)
			}
		}
		for path := range in.image.Known {
			add(path)
		}
		for _, body := range in.image.UnneededLog().Packed {
			for _, path := range garbage.Parse(body).Files {
				add(path)
			}
		}
	}
	return in.known.Has(path, 0)
}

// IsStrayUpload reports whether an object was uploaded under a token up to some counter, and the table neither uses it nor has it as garbage.
func (in *Inventory) IsStrayUpload(path string, lastCounter uint64) bool {
	n, ok := rules.ParsePath(in.image.Root(), path)
	return ok && n.Counter <= lastCounter && !in.open.Has(n.Counter) && !in.knows(path)
}

// WasReleased reports whether the table imported a path, and has since had it deleted.
func (in *Inventory) WasReleased(path string) bool {
	if in.knows(path) {
		return false
	}
	e, imported := in.ledger.get(path)
	return imported && e.table == in.image.ID()
}

// IsOriginalOfReleased reports whether the table imported a copy of an object, and has since had that copy deleted.
func (in *Inventory) IsOriginalOfReleased(path string) bool {
	return in.WasReleased(rules.ImportCopies(in.image.Root(), in.image.ID()) + path)
}

// IsOtherCopyOfReleased reports whether another import made an object, as its copy of a file whose rows this table has released.
// An import that is undone and repeated leaves such a copy, since the second table has a new id. So does a try that got no answer.
func (in *Inventory) IsOtherCopyOfReleased(path string) bool {
	below, isCopy := strings.CutPrefix(path, rules.AllImportCopies(in.image.Root()))
	id, _, _ := strings.Cut(below, "/")
	copies := rules.AllImportCopies(in.image.Root()) + id + "/"
	original := strings.TrimPrefix(rules.WithoutTry(copies, path), copies)
	return isCopy && !in.knows(path) && (in.WasReleased(original) || in.IsOriginalOfReleased(original))
}
