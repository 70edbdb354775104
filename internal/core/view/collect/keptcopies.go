package collect

import (
	"cmp"
	"slices"
	"sort"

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

// A backupCopy has the files that one backup names and that have left the table, the latest token first.
type backupCopy struct {
	hold  *wire.BackupHold
	files []runstore.File
	// described has as many of them as have been asked for.
	described []*tampv1.File
	// latestIn has the latest token among those that were merged in each cell.
	latestIn map[runstore.Cell]uint64
	// unsummed is the latest token among those that have no checksum.
	unsummed uint64
}

type backupKey struct {
	hold          *wire.BackupHold
	sparesGivenUp bool
}

// nextBackup returns the oldest backup from after a successor's commit, or nil.
func (g *Garbage) nextBackup(by runstore.Successor, sparesGivenUp bool) *backupCopy {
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
			g.backups = map[backupKey]*backupCopy{}
		}
		g.backups[key] = g.copyIn(key)
	}
	return g.backups[key]
}

// HasGatheredBackups reports whether the view has read the list of a backup's files, which a new view would read again.
func (g *Garbage) HasGatheredBackups() bool { return len(g.backups) > 0 }

func (g *Garbage) copyIn(key backupKey) *backupCopy {
	b := &backupCopy{hold: key.hold, latestIn: map[runstore.Cell]uint64{}}
	for k := range g.Image.Kept().NamedIn(b.hold.Number) {
		by, packed := k.Parse()
		for run := range runstore.Each(packed) {
			for f := range run.EachFile() {
				if key.sparesGivenUp && g.IsGivenUp(g.Image.Path(f.Origin, f.Name)) {
					continue
				}
				b.files = append(b.files, *f)
				if by.At.Position != 0 {
					b.latestIn[by.At.Cell] = max(b.latestIn[by.At.Cell], f.Origin.Counter)
				}
				if !f.Has(runstore.HasChecksum) {
					b.unsummed = max(b.unsummed, f.Origin.Counter)
				}
			}
		}
	}
	slices.SortStableFunc(b.files, func(x, y runstore.File) int { return cmp.Compare(y.Origin.Counter, x.Origin.Counter) })
	b.described = make([]*tampv1.File, 0, len(b.files))
	return b
}

// keptCopiesOf returns the files that have left the table, and in which the next backup may have a successor's rows.
//
// An operator may have given up one of those as lost. It holds nothing back if the table has the rows, as it does after a rebuild.
func (g *Garbage) keptCopiesOf(by runstore.Successor, rowsAreLive bool) []*tampv1.File {
	b := g.nextBackup(by, rowsAreLive)
	if b == nil {
		return nil
	}
	n := sort.Search(len(b.files), func(i int) bool { return b.files[i].Origin.Counter < by.From.Counter })
	for len(b.described) < n {
		b.described = append(b.described, g.describe(&b.files[len(b.described)]))
	}
	return b.described[:n]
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
	if _, since := g.Image.HeirsSince(by); b == nil || g.IsGivenUp != nil || since == 0 || b.unsummed >= by.From.Counter {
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
