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
)

// An Inventory tells which objects of the store one table accounts for, at one version. Any one goroutine may use it, and it reads from the disk.
type Inventory struct {
	// Incarnations has each under which the shard has issued tokens.
	Incarnations []uint32
	// Namesakes are the dropped tables that had this one's name before it.
	Namesakes []TableID
	// ImportedUnder is as in table.State. It is nil if the table has imported nothing.
	ImportedUnder *string
	// OldestLease is the lowest token among the table's open leases, other than pins, or 0.
	OldestLease uint64

	image  *table.Image
	tokens *table.SweepFacts
	packs  packInventory
	ledger ledger
	known  *fileset.Set
}

// Inventory returns nil if there is no such table.
func (rd *Reader) Inventory(id TableID) *Inventory {
	t := rd.tables.table(id)
	if t == nil {
		return nil
	}
	in := &Inventory{Incarnations: rd.ownIncarnations(), Namesakes: rd.tables.namesakesOf(t), image: t.Image(), tokens: rd.Sweep(nil)}
	in.packs = packInventory{packs.of(rd.parts).Frozen(), t.state.PacksThrough()}
	for l := range rd.leases.open.all {
		if l.table != nil && l.table.state.TableID == id && l.kind != wire.LeaseKind_LEASE_KIND_PIN && (in.OldestLease == 0 || l.counter < in.OldestLease) {
			in.OldestLease = l.counter
		}
	}
	if t.state.ImportedRuns > 0 {
		in.ledger, in.ImportedUnder = rd.tables.ledger.frozen(), new(t.state.ImportedUnder)
	}
	return in
}

// ownIncarnations leaves out those of a cluster that this one was cloned from.
func (ss *shardState) ownIncarnations() []uint32 {
	return union(earlier.get(ss.parts).GetIncarnations(), []uint32{ss.Incarnation()})
}

// Incarnation returns the present one.
func (in *Inventory) Incarnation() uint32 { return in.tokens.Incarnation }

func (in *Inventory) knows(path string) bool {
	if in.known == nil {
		in.known = &fileset.Set{}
		copies := rules.ImportCopies(in.image.Root(), in.image.ID())
		add := func(path string) {
			in.known.Add(path, 0)
			if shared := rules.AsOwnCopy(copies, path); shared != path {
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

// An UploadKind says whether an upload may have a deletion's rows, and if so, what will remove it.
type UploadKind int

const (
	// AccountedFor is a file of the table, or one that was begun after the deletion's files had gone.
	AccountedFor UploadKind = iota
	// UnderOpenToken may still be committed.
	UnderOpenToken
	// ToBeSwept is an orphan that the collector deletes.
	ToBeSwept
	// OfEarlierEpoch is deleted only at an operator's word.
	OfEarlierEpoch
)

// JudgeUpload takes an object in one of the table's folders, and the last token under which a deletion's rows can have been uploaded.
// A lost history may have issued any token, so that limit holds only in the present incarnation.
func (in *Inventory) JudgeUpload(path string, lastCounter uint64) UploadKind {
	n, ok := rules.ParsePath(in.image.Root(), path)
	if !ok || n.Incarnation == in.Incarnation() && n.Counter > lastCounter || in.knows(path) {
		return AccountedFor
	}
	return in.kindOfTokens(n.Incarnation, n.Counter, n.Counter)
}

// JudgePack is JudgeUpload for one of the shard's packs. A file that has not committed may be any table's, such as a refused replay of deleted rows.
func (in *Inventory) JudgePack(p packname.Pack, lastCounter uint64) UploadKind {
	r, recorded := in.packs.records.Find(p)
	if recorded {
		// A pack with no record may be from a writer that had not yet heard that the table's packs had ended.
		lastCounter = min(lastCounter, in.packs.through)
	}
	if recorded && r.IsComplete() || p.First > lastCounter && (recorded || p.Incarnation == in.Incarnation()) {
		return AccountedFor
	}
	return in.kindOfTokens(p.Incarnation, p.First, p.Last)
}

func (in *Inventory) kindOfTokens(incarnation uint32, first, last uint64) UploadKind {
	switch {
	case incarnation == in.Incarnation() && in.tokens.Open.HasAny(first, last):
		return UnderOpenToken
	case incarnation == in.Incarnation() && in.tokens.Issued.Has(first) && !in.tokens.Doubted.HasAny(first, last):
		return ToBeSwept
	}
	return OfEarlierEpoch
}

// IsUnusedCopy reports whether an import made an object for this table, which has no file with the same original.
func (in *Inventory) IsUnusedCopy(path string) bool {
	copies := rules.ImportCopies(in.image.Root(), in.image.ID())
	return strings.HasPrefix(path, copies) && !in.knows(rules.WithoutTry(copies, path))
}

// WasReleased reports whether the table imported a path, and has since had it deleted.
func (in *Inventory) WasReleased(path string) bool {
	if in.ImportedUnder == nil || in.knows(path) {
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
// An import that is undone and repeated leaves such a copy, since the second table has a new id.
func (in *Inventory) IsOtherCopyOfReleased(path string) bool {
	below, isCopy := strings.CutPrefix(path, rules.AllImportCopies(in.image.Root()))
	id, _, _ := strings.Cut(below, "/")
	copies := rules.AllImportCopies(in.image.Root()) + id + "/"
	original := strings.TrimPrefix(rules.WithoutTry(copies, path), copies)
	return isCopy && !in.knows(path) && (in.WasReleased(original) || in.IsOriginalOfReleased(original))
}

// namesakesOf returns the dropped tables that had a table's name before it. A backup gives the rows of whichever had it then.
func (ts *tableSet) namesakesOf(t *Table) []TableID {
	return slices.DeleteFunc(slices.Clone(ts.droppedIDs[t.state.Spec.GetName()]), func(id TableID) bool { return !follows(ts.lineOf(t), id) })
}
