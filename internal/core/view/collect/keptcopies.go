package collect

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Files that a backup lets go may be the last copy of their rows, so another copy is read first. The live heirs are one, but
// they are often the whole cell, which each hourly backup would then have read again. A later backup has another copy.
//
// Say that the backup of 1:00 names a and b, which merge into c at 1:10. The backup of 2:00 names c, and at 9:00 the whole day
// merges into z. When the first backup ends, a reading of c shows that a and b may go. Only when the last backup from before
// 9:00 ends is z read. A backup names a whole state of the cell, so its files from c's token on have all the rows of a and b.

// A keptFile has left its table, and stays for the backups from first to last.
type keptFile struct {
	*tampv1.File
	counter, first, last uint64
}

// keptFiles are a table's, by the cell that they were merged in. The others may have been in any.
type keptFiles struct {
	byCell map[runstore.Cell][]keptFile
	others []keptFile
}

// preferKeptCopies has a backup's files read in the place of a removal's heirs, if that is at most half as much. The heirs must still have their sizes.
// If such a file is not sound, the removal is held, and its next try reads the heirs.
func (g *Garbage) preferKeptCopies(removal *Removal, by runstore.Successor) {
	if !removal.LastCopy || g.Image.Kept().Files == 0 || by.At.Position == 0 {
		return
	}
	copies := g.copiesInNextBackup(g.Image.SuccessorNow(by))
	lacksChecksum := func(f *tampv1.File) bool { return f.Checksum == nil }
	if len(copies) > 0 && !slices.ContainsFunc(copies, lacksChecksum) && 2*bytesOf(copies) <= bytesOf(removal.heirs) {
		removal.heirs, removal.tagged = copies, slices.Concat(removal.tagged, removal.heirs)
	}
}

// copiesInNextBackup returns the files, live or kept, that may have a successor's rows in the oldest backup from after its commit.
func (g *Garbage) copiesInNextBackup(by runstore.Successor) (copies []*tampv1.File) {
	next := slices.IndexFunc(g.Holds, func(h *wire.BackupHold) bool {
		for token := range by.Tokens {
			if !table.CommittedBefore(h, token.Counter) {
				return false
			}
		}
		return true
	})
	// In a cell that was replaced or joined, a file of any token may have the rows.
	if _, since := g.Image.HeirsSince(by); next < 0 || since == 0 {
		return nil
	}
	hold, kept := g.Holds[next], g.keptByCell()
	for _, files := range [][]keptFile{kept.byCell[by.At.Cell], kept.others} {
		for _, f := range files {
			if f.counter >= by.From.Counter && f.first <= hold.Number && hold.Number <= f.last {
				copies = append(copies, f.File)
			}
		}
	}
	for _, run := range g.lineageOf(by.At.Cell).runs {
		g.unpack(run)
		for i, f := range run.files[:run.since(by.From.Counter)] {
			if table.CommittedBefore(hold, run.counters[i]) {
				copies = append(copies, f)
			}
		}
	}
	return copies
}

func (g *Garbage) keptByCell() *keptFiles {
	if g.kept != nil {
		return g.kept
	}
	g.kept = &keptFiles{byCell: map[runstore.Cell][]keptFile{}}
	for k := range g.Image.Kept().All {
		by, packed := k.Parse()
		var files []keptFile
		for run := range runstore.Each(packed) {
			for f := range run.EachFile() {
				files = append(files, keptFile{g.describe(f), f.Origin.Counter, k.First, k.Last})
			}
		}
		if by.At.Position == 0 {
			g.kept.others = append(g.kept.others, files...)
		} else {
			g.kept.byCell[by.At.Cell] = append(g.kept.byCell[by.At.Cell], files...)
		}
	}
	return g.kept
}

func bytesOf(files []*tampv1.File) (bytes uint64) {
	for _, f := range files {
		bytes += f.Bytes
	}
	return bytes
}
