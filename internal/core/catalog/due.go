package catalog

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Garbage is a table's view for the collector. What it yields is never needed again, however long
// the collector takes to act: time only rises, and a new pin covers only files that are still live.
// Only an operator takes it back, by a pause or a longer delay, and those hold from the collector's next view on.
type Garbage struct {
	image       *Image
	incarnation uint32
	due         dueness
	// The last removal that is condemned in a settled link.
	deletable uint64
	claim     *wire.OldClaim
	// The outputs that were last looked up, and their token.
	outputs     []*tampv1.File
	outputsFrom Origin
	lineages    map[Cell]*lineage
	cells       map[string]*descent
	// The last record, up to the one that was searched last, that has a file of each token.
	lastWaiting map[Origin]uint64
	searched    uint64
	// The kept files, from a token on.
	tagged     *descent
	taggedFrom uint64
}

// A Removal is the files that one change removed from a table.
type Removal struct {
	// What wire.Collected calls it.
	Number uint64
	// The token of the commit that removed them, if one did.
	By Origin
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
	heirs, tagged []*tampv1.File
	overwritten   bool
}

// Tagged returns the files that backups keep, and that may have rows which have left the table. Paths may go only if these have their sizes.
func (r *Removal) Tagged() []*tampv1.File { return r.tagged }

// Heirs returns the live files that may have the rows of outputs that have left the table. Paths may go only if these exist too.
func (r *Removal) Heirs() []*tampv1.File { return r.heirs }

// Overwritten reports whether a writer replaced the files' rows, so that the outputs are not a copy of them.
func (r *Removal) Overwritten() bool { return r.overwritten }

// Imported returns the objects that Paths leaves out. They become unneeded, and so an operator's to delete, when those go.
func (r *Removal) Imported() []string { return r.imported }

func (c *Catalog) garbageOf(t *Table) *Garbage {
	return &Garbage{image: t.imageWith(t.runs.FrozenOutputs()), incarnation: c.Incarnation(), due: c.dueOf(t), deletable: c.deletableThrough(t), claim: c.oldClaimOn(t.table)}
}

// dueness says which of a table's removals have waited out the delete delay, every pin and every edition.
type dueness struct {
	beforeMs  int64
	oldestPin uint64
}

func (c *Catalog) dueOf(t *Table) dueness {
	keptSinceMs, _ := c.editionsOf(t.table)
	due := dueness{min(c.dueBeforeMs(), keptSinceMs-1), c.oldestReprieve(t)}
	if pin, ok := t.pins.Min(); ok {
		due.oldestPin = min(due.oldestPin, pin)
	}
	return due
}

func (d dueness) covers(r garbage.Record) bool {
	return r.RemovedMs <= d.beforeMs && r.Stamp < d.oldestPin
}

// deletingStopped reports whether the shard may delete nothing, because its state is in doubt.
func (c *Catalog) deletingStopped() bool { return !c.chain.MayDelete() || len(c.Diverged()) > 0 }

// DeletingWaits reports whether a table's files must stay for now, even those that an earlier view called garbage.
func (c *Catalog) DeletingWaits(id TableID) bool {
	t := c.peek(id)
	return c.deletingStopped() || t != nil && t.deletingPaused
}

// DueGarbage returns up to limit tables that have garbage to delete, the longest due first.
func (c *Catalog) DueGarbage(limit int) (due []*Garbage) {
	if c.deletingStopped() {
		return nil
	}
	for t := range c.dueTables {
		if c.deletableThrough(t) > t.garbage.Collected() {
			if due = append(due, c.garbageOf(t)); len(due) == limit {
				break
			}
		}
	}
	return due
}

// dueTables yields the tables whose oldest garbage is due, condemned or not, the longest due first.
// It sets aside those that a pause or a pin holds up, so that later calls need not pass them again.
func (c *Catalog) dueTables(yield func(*Table) bool) {
	var blocked []timed
	c.dueGarbage.Scan(func(head timed) bool {
		if head.timeMs > c.dueBeforeMs() {
			return false
		}
		if c.waitingSince(head) > c.dueBeforeMs() {
			return true
		}
		t := c.table(TableID(head.id))
		if t.garbageBlocked() {
			blocked = append(blocked, head)
			return true
		}
		return yield(t)
	})
	for _, head := range blocked {
		c.dueGarbage.Delete(head)
		c.blockedGarbage.Set(head)
	}
}

// garbageBlocked reports whether a pause or a pin keeps the table's oldest garbage.
func (t *Table) garbageBlocked() bool {
	if pin, pinned := t.pins.Min(); pinned && !t.deletingPaused {
		oldest, ok := t.garbage.Oldest()
		return ok && oldest.Stamp >= pin
	}
	return t.deletingPaused
}

// unblockGarbage follows the end of a pause or a pin.
func (c *Catalog) unblockGarbage(t *Table) {
	if head, ok := t.garbageHead(); ok && !t.garbageBlocked() {
		c.blockedGarbage.Delete(head)
		c.dueGarbage.Set(head)
	}
}

// garbageOverdueMs returns how long the oldest garbage has been due, or 0 if none is.
func (c *Catalog) garbageOverdueMs() (overdue uint64) {
	for _, heads := range []*btree.BTreeG[timed]{c.dueGarbage, c.blockedGarbage} {
		heads.Scan(func(head timed) bool {
			sinceMs := c.waitingSince(head)
			if sinceMs <= c.dueBeforeMs() {
				overdue = max(overdue, 1, uint64(c.dueBeforeMs()-sinceMs))
			}
			return sinceMs != head.timeMs
		})
	}
	return overdue
}

// OldestDue returns when the oldest garbage that waits only for the collector was removed, and the latest such time that is due.
func (c *Catalog) OldestDue() (removedMs, dueBeforeMs int64, found bool) {
	for t := range c.dueTables {
		head, _ := t.garbageHead()
		return c.waitingSince(head), c.dueBeforeMs(), true
	}
	return 0, c.dueBeforeMs(), false
}

// HeldGarbage returns the tables that have held garbage. One whose deleting is paused is among them until the causes are mended.
func (c *Catalog) HeldGarbage() []*Garbage {
	var held []*Garbage
	for t := range c.tablesOf(&c.holding, 0) {
		if (!t.deletingPaused || t.garbage.Totals().HeldFiles > 0) && !c.deletingStopped() {
			held = append(held, c.garbageOf(t))
		}
	}
	return held
}

// Table returns the table's id.
func (g *Garbage) Table() TableID { return g.image.table }

// Incarnation returns the one in which the removals have these numbers.
func (g *Garbage) Incarnation() uint32 { return g.incarnation }

// Last returns the number of the table's latest removal, due or not.
func (g *Garbage) Last() uint64 { return g.image.garbage.Last() }

// Name returns the table's name.
func (g *Garbage) Name() string { return g.image.spec.GetName() }

// Due yields, in order, the removals that a settled link has condemned. A longer delay still holds them back.
func (g *Garbage) Due(yield func(Removal) bool) { g.DueAfter(0)(yield) }

// DueAfter is Due for the removals after a number.
func (g *Garbage) DueAfter(last uint64) iter.Seq[Removal] {
	return func(yield func(Removal) bool) {
		for number, body := range g.image.garbage.PackedAfter(last) {
			if r := garbage.Parse(body); number > g.deletable || !g.due.covers(r) || !yield(g.removal(number, r)) {
				return
			}
		}
	}
}

// Held yields the removals that were kept because their outputs were missing.
func (g *Garbage) Held(yield func(Removal) bool) {
	for number, r := range g.image.garbage.Held {
		mended := g.image.garbage.Mended(number)
		if mended && g.image.deletingPaused {
			continue
		}
		removal := g.removal(number, r)
		if removal.Mended = mended; !yield(removal) {
			return
		}
	}
}

func (g *Garbage) removal(number uint64, r garbage.Record) Removal {
	removal := Removal{Number: number, By: r.By.From, RemovedMs: r.RemovedMs, Paths: make([]string, 0, defaultFanIn)}
	for from, name := range r.Files {
		if removal.Claimed == nil {
			removal.Claimed = whyClaimed(g.claim, from.Counter)
		}
		if from != imported {
			removal.Paths = append(removal.Paths, g.image.path(from, name))
		} else {
			removal.imported = append(removal.imported, g.image.path(from, name))
		}
	}
	r.By = g.image.successorNow(r.By)
	// One commit's removals are side by side, and its files may take a long search.
	if r.By.From != g.outputsFrom {
		g.outputs, g.outputsFrom = nil, r.By.From
		g.image.runs.LiveFiles(g.image.searchFor(r.By), func(f *File) { g.outputs = append(g.outputs, g.describe(f)) })
	}
	removal.Outputs, removal.overwritten = g.outputs, r.By.In != nil
	if r.By.At.Position != 0 && !g.image.runs.Untouched(r.By) {
		removal.OutputsLeft, removal.heirs = true, g.nearHeirsOf(r.By)
	}
	removal.OutputsLeft = removal.OutputsLeft || removal.overwritten
	if len(removal.Outputs)+len(removal.heirs) == 0 {
		removal.tagged = g.taggedHeirsOf(r.By)
	}
	if removal.OutputsLeft && (len(removal.heirs) == 0 || !g.waitsAfter(number, r.By.From)) {
		removal.LastCopy, removal.heirs = true, g.allHeirsOf(r.By)
	}
	return removal
}

// describe returns what the collector compares with the store.
func (g *Garbage) describe(f *File) *tampv1.File {
	described := &tampv1.File{Path: g.image.path(f.Origin, f.Name), Bytes: f.Bytes}
	if f.Has(runstore.HasChecksum) {
		described.Checksum = new(f.Checksum)
	}
	return described
}
