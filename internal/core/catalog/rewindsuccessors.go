package catalog

import (
	"iter"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// changedSuccessors returns, by path, the packed successors that files had in the past, where the present has others.
// An earlier rewind brought those files back, and they left again. They must now wait for the past's outputs to be checked.
func changedSuccessors(past, present *Table, level uint32) map[string]string {
	var now fileset.Set
	for by, files := range present.state.Left {
		packed := packSuccessor(by)
		for from, name := range files {
			now.Add(present.state.Path(from, name), 0)
			now.Add(present.state.Path(from, name)+packed, 1)
		}
	}
	changed, none := map[string]string{}, packSuccessor(Successor{})
	for by, files := range past.state.Left {
		packed, anyChanged := packSuccessor(by), false
		var paths []string
		for from, name := range files {
			path := string(past.state.Names().AppendPath(nil, from, name))
			if paths = append(paths, path); packed != none && now.Has(path, 0) && !now.Has(path+packed, 1) {
				changed[path], anyChanged = packed, true
			}
		}
		if anyChanged && level >= wire.Level6 {
			for i, own := range successorsOfEach(by, files, len(paths)) {
				changed[paths[i]] = packSuccessor(own)
			}
		}
	}
	return changed
}

func packSuccessor(by Successor) string { return string(runstore.AppendSuccessor(nil, by)) }

// successorsOfEach gives each file of a merge's record a successor of its own, with its rank and its mark. It returns nil if the
// record does not say enough for that.
//
// Say that a, b and c were merged, and that after a rewind b and c left the table before a. Were the three to share their old
// successor again, its record would list them as b, c and a, beside the marks of a, b and c.
func successorsOfEach(by Successor, files iter.Seq2[Origin, string], count int) (each []Successor) {
	if by.Making == "" || len(by.Marks) != count*runstore.MarkBytes {
		return nil
	}
	making, marks := runstore.ParseMaking(by.Making), by.Marks
	if by.Rank == 0 {
		var names []byte
		for from, name := range files {
			names = garbage.AppendFile(names, from, name)
		}
		if making.InputFiles = uint64(count); len(names) <= maxRepeatedNameBytes {
			making.InputMarks, making.InputNames = marks, string(names)
		}
		by.Rank, by.Making = 1, string(runstore.AppendMaking(nil, making))
	} else if making.InputFiles == 0 {
		return nil // At level 5, adjacent files shared a rank.
	}
	for i := range count {
		by.Marks = marks[i*runstore.MarkBytes:][:runstore.MarkBytes]
		each = append(each, by)
		by.Rank++
	}
	return each
}
