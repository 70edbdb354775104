package collect

import (
	"errors"
	"fmt"
	"iter"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Garbage is a table's view for the collector. What it yields is never needed again, however long
// the collector takes to act: time only rises, and a new pin covers only files that are still live.
// Only an operator takes it back, by a pause or a longer delay, and those hold from the collector's next view on.
type Garbage struct {
	table.GarbageFacts
	// The outputs that were last looked up, and their token.
	outputs     []*tampv1.File
	outputsFrom runstore.Origin
	lineages    map[runstore.Cell]*lineage
	cells       map[string]*descent
	// The last record, up to the one that was searched last, that has a file of each token.
	lastWaiting map[runstore.Origin]uint64
	searched    uint64
	// What each of the Holds keeps, once that has been asked.
	backups map[backupKey]*BackupCopy
}

// OpenGarbage returns a view of each table's garbage.
func OpenGarbage(facts []*table.GarbageFacts) (all []*Garbage) {
	for _, f := range facts {
		all = append(all, &Garbage{GarbageFacts: *f})
	}
	return all
}

// A Removal is the files that one change removed from a table.
type Removal struct {
	// What wire.Collected calls it.
	Number uint64
	// The token of the commit that removed them, if one did.
	By runstore.Origin
	// When the files became garbage, in shard time.
	RemovedMs int64
	// Imported objects are left out, unless an operator has released them.
	Paths []string
	// The files that replaced them, if those are still live. Paths may go only if these exist.
	Outputs []*tampv1.File
	// Claimed, if it is set, says why the files must stay all the same.
	Claimed error
	// It was held, and its outputs have since been found sound while deleting was paused.
	Mended bool
	// Some outputs may have left the table, by an entry that may not be settled. A history that lacks it still needs those.
	OutputsLeft bool
	// The files between these and their heirs may be gone, so only a new reading shows that an heir is sound.
	LastCopy bool

	imported      []string
	heirs, spared []*tampv1.File
	keptCopy      *BackupCopy
	keptFrom      uint64
	overwritten   bool
}

// KeptCopy returns the backup that may have the rows in files which have left the table, or nil.
// Paths may go only if all its files from the given token on are sound.
func (r *Removal) KeptCopy() (kept *BackupCopy, from uint64) { return r.keptCopy, r.keptFrom }

// Spared returns heirs that need only have their sizes, since a backup's copy of the rows is read in their place.
func (r *Removal) Spared() []*tampv1.File { return r.spared }

// Heirs returns the live files that may have the rows of outputs that have left the table. Paths may go only if these exist too.
func (r *Removal) Heirs() []*tampv1.File { return r.heirs }

// Overwritten reports whether a writer replaced the files' rows, so that the outputs are not a copy of them.
func (r *Removal) Overwritten() bool { return r.overwritten }

// Imported returns the objects that Paths leaves out. They become unneeded, and so an operator's to delete, when those go.
func (r *Removal) Imported() []string { return r.imported }

// Table returns the table's id.
func (g *Garbage) Table() wire.TableID { return g.Image.ID() }

// Incarnation returns the one in which the removals have these numbers.
func (g *Garbage) Incarnation() uint32 { return g.NumberedIn }

// Last returns the number of the table's latest removal, due or not.
func (g *Garbage) Last() uint64 { return g.Image.Garbage().Last() }

// Name returns the table's name.
func (g *Garbage) Name() string { return g.Image.Spec().GetName() }

// Due yields, in order, the removals that a settled link has condemned. A longer delay still holds them back.
func (g *Garbage) Due(yield func(Removal) bool) { g.DueAfter(0)(yield) }

// DueAfter is Due for the removals after a number.
func (g *Garbage) DueAfter(last uint64) iter.Seq[Removal] {
	return func(yield func(Removal) bool) {
		for number, body := range g.Image.Garbage().PackedAfter(last) {
			r := garbage.Parse(body)
			if number > g.Deletable || !g.Dueness.Covers(r) {
				return
			}
			removal := g.Removal(number, r)
			if g.spareLaterHeirs(&removal, r.By); !yield(removal) {
				return
			}
		}
	}
}

// Held yields the removals that were kept because their outputs were missing.
func (g *Garbage) Held(yield func(Removal) bool) {
	for number, r := range g.Image.Garbage().Held {
		mended := g.Image.Garbage().Mended(number)
		if mended && g.Image.DeletingPaused() {
			continue
		}
		removal := g.Removal(number, r)
		if removal.Mended = mended; !yield(removal) {
			return
		}
	}
}

func (g *Garbage) Removal(number uint64, r garbage.Record) Removal {
	removal := Removal{Number: number, By: r.By.From, RemovedMs: r.RemovedMs, Paths: make([]string, 0, table.DefaultFanIn)}
	for from, name := range r.Files {
		if removal.Claimed == nil {
			removal.Claimed = whyClaimed(g.Claim, from.Counter)
		}
		if from != table.ImportedOrigin {
			removal.Paths = append(removal.Paths, g.Image.Path(from, name))
		} else {
			removal.imported = append(removal.imported, g.Image.Path(from, name))
		}
	}
	r.By = g.Image.SuccessorNow(r.By)
	// One commit's removals are side by side, and its files may take a long search.
	if r.By.From != g.outputsFrom {
		g.outputs, g.outputsFrom = nil, r.By.From
		g.Image.RunList().LiveFiles(g.Image.SearchFor(r.By), func(f *runstore.File) { g.outputs = append(g.outputs, g.describe(f)) })
	}
	removal.Outputs, removal.overwritten = g.outputs, r.By.In != nil
	if r.By.At.Position != 0 && !g.Image.RunList().Untouched(r.By) {
		removal.OutputsLeft, removal.heirs = true, g.nearHeirsOf(r.By)
	}
	removal.OutputsLeft = removal.OutputsLeft || removal.overwritten
	if removal.OutputsLeft && (len(removal.heirs) == 0 || !g.allWaitAfter(number, r.By)) {
		removal.LastCopy, removal.heirs = true, g.allHeirsOf(r.By)
	}
	if removal.OutputsLeft || len(removal.Outputs) == 0 {
		// An operator may have given up such a file as lost. It holds nothing back if the table has the rows, as it does after a rebuild.
		rowsAreLive := len(removal.Outputs)+len(removal.heirs) > 0
		removal.keptCopy, removal.keptFrom = g.nextBackup(r.By, rowsAreLive), r.By.From.Counter
	}
	return removal
}

// describe returns what the collector compares with the store.
func (g *Garbage) describe(f *runstore.File) *tampv1.File {
	described := &tampv1.File{Path: g.Image.Path(f.Origin, f.Name), Bytes: f.Bytes}
	if f.Has(runstore.HasChecksum) {
		described.Checksum = new(f.Checksum)
	}
	return described
}

// whyClaimed returns why a claim, which may be nil, keeps the file of a token, or nil. An imported file has the counter 0.
func whyClaimed(claim *wire.OldClaim, counter uint64) error {
	switch {
	case claim == nil || counter > claim.GetThrough():
		return nil
	case claim.GetTable() != 0:
		return errors.New(`a related cluster of an earlier release has exported them; once nothing needs that, run "tamp resume --deleting --exported" on the table`)
	}
	return fmt.Errorf(`an earlier release's backup of cluster %016x may name them; once it is not wanted, delete it: see "tamp backup list"`, claim.GetCluster())
}
