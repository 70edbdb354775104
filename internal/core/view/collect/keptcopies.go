package collect

import (
	"iter"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file finds a backup's copy of a removal's rows.
//
// Say that a and b merge into c at 1:10, the backup of 2:00 names c, and c then leaves the table. If c is damaged, a and b are
// the only sound copy of that backup's rows, whatever the table has now. So c is read before they go.
//
// The backup may instead name a later merge of c, and a dropped file's record does not say which cell it was in. So every file
// that the backup keeps is read if its token is c's or a later one. Only the oldest backup from after the merge is looked at:
// when that ends, its own files are checked against the next.

// A BackupCopy stands for the files that one backup names and that have left the table. There may be millions, so they stay on disk.
// A view has one for each backup, which its removals share.
type BackupCopy struct {
	view *Garbage
	backupKey
	// latestIn has the latest token among those that were merged in each cell, for up to maxCellsOfCopy. It is nil until it is needed.
	latestIn map[runstore.Cell]uint64
	// unsummed is the latest token among those that have no checksum.
	unsummed uint64
}

// In any further cell, all the heirs are read as well as the backup's files.
const maxCellsOfCopy = 1 << 18

type backupKey struct {
	hold          *wire.BackupHold
	sparesGivenUp bool
}

// nextBackup returns the oldest backup from after a successor's commit, or nil.
func (g *Garbage) nextBackup(by runstore.Successor, sparesGivenUp bool) *BackupCopy {
	if by.From.Counter == 0 || by.At.Position == 0 && by.In == nil {
		return nil
	}
	next := slices.IndexFunc(g.Holds, func(h *wire.BackupHold) bool {
		for token := range by.Tokens {
			if !table.CommittedBefore(h, token.Counter) {
				return false
			}
		}
		return true
	})
	if next < 0 {
		return nil
	}
	key := backupKey{g.Holds[next], sparesGivenUp && g.IsGivenUp != nil}
	if g.backups[key] == nil {
		if g.backups == nil {
			g.backups = map[backupKey]*BackupCopy{}
		}
		g.backups[key] = &BackupCopy{view: g, backupKey: key}
	}
	return g.backups[key]
}

// each calls visit with each file whose token is in a range, and with the successor of its record, until that returns false.
func (b *BackupCopy) each(from, below uint64, visit func(*runstore.Successor, *runstore.File) bool) {
	g := b.view
	for k := range g.Image.Kept().NamedIn(b.hold.Number) {
		by, packed := k.Parse()
		for run := range runstore.Each(packed) {
			for f := range run.EachFile() {
				if f.Origin.Counter < from || f.Origin.Counter >= below || b.sparesGivenUp && g.IsGivenUp(g.Image.Path(f.Origin, f.Name)) {
					continue
				}
				if !visit(&by, f) {
					return
				}
			}
		}
	}
}

// Files yields the token and the description of each file whose token is in a range. It passes over all the others.
func (b *BackupCopy) Files(from, below uint64) iter.Seq2[uint64, *tampv1.File] {
	return func(yield func(uint64, *tampv1.File) bool) {
		b.each(from, below, func(_ *runstore.Successor, f *runstore.File) bool { return yield(f.Origin.Counter, b.view.describe(f)) })
	}
}

func (b *BackupCopy) summarize() {
	if b.latestIn != nil {
		return
	}
	latestIn := map[runstore.Cell]uint64{}
	b.each(0, math.MaxUint64, func(by *runstore.Successor, f *runstore.File) bool {
		if latest, known := latestIn[by.At.Cell]; by.At.Position != 0 && (known || len(latestIn) < maxCellsOfCopy) {
			latestIn[by.At.Cell] = max(latest, f.Origin.Counter)
		}
		if !f.Has(runstore.HasChecksum) {
			b.unsummed = max(b.unsummed, f.Origin.Counter)
		}
		return true
	})
	b.latestIn = latestIn
}

// RestsOnBackups reports whether any removal that the view has yielded needed a backup's files.
func (g *Garbage) RestsOnBackups() bool { return len(g.backups) > 0 }

// EarliestDueToken returns the earliest token of the commits whose inputs may be deleted.
func (g *Garbage) EarliestDueToken() uint64 {
	earliest := uint64(math.MaxUint64)
	for number, body := range g.Image.Garbage().Packed {
		if number > g.Deletable {
			break
		}
		if counter := garbage.Parse(body).By.From.Counter; counter != 0 {
			earliest = min(earliest, counter)
		}
	}
	return earliest
}

// spareLaterHeirs has only those heirs of a removal read that the next backup names. The others must still have their sizes.
//
// The heirs are often the whole cell, which would be read again as each hourly backup ends. But a backup names a whole state
// of the cell, so its files are a copy of the rows. If the day merges into z at 9:00, then z is read only when the last backup
// from before 9:00 ends.
func (g *Garbage) spareLaterHeirs(removal *Removal, by runstore.Successor) {
	if !removal.LastCopy || len(removal.heirs) == 0 || by.At.Position == 0 {
		return
	}
	by = g.Image.SuccessorNow(by)
	b := g.nextBackup(by, true)
	// In a cell that was replaced or joined, a file of any token may have the rows.
	if _, since := g.Image.HeirsSince(by); b == nil || g.IsGivenUp != nil || since == 0 {
		return
	}
	if b.summarize(); b.unsummed >= by.From.Counter {
		return
	}
	var named []*tampv1.File
	for _, run := range g.lineageOf(by.At.Cell).runs {
		g.unpack(run)
		for i, f := range run.files[:run.since(by.From.Counter)] {
			if table.CommittedBefore(b.hold, run.counters[i]) {
				named = append(named, f)
			}
		}
	}
	if len(named) > 0 || b.latestIn[by.At.Cell] >= by.From.Counter {
		removal.heirs, removal.spared = named, removal.heirs
	}
}
