package dispatch

import (
	"encoding/binary"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// Where keys rise with time, large files are moved and not rewritten. But one late row makes its file overlap all older ones,
// and a few in each file would have the whole cell rewritten at every tier. Two rules prevent that:
//
//  1. A job ends its first output at the last key of the cell's older runs. The late rows are then in a small file of their own.
//  2. A merge whose runs overlap only by such files lifts those into its newest run, and moves the others. See catalog/lift.go.
//
// So a merge may leave two runs, and a read opens one more. See journal/late-rows.md.

const (
	// A lift leaves two runs, so it needs more than that.
	leastRunsToLift = 3
	// Late files have at most this part of their merge's bytes, and the files that they overlap have at least this part.
	lateShare, sparedShare = 16, 8
	// A job's keys rise with time if they go beyond the older runs' by at least this part of their range. Where a series comes
	// before the time in each key, the last key rises too, but by far less.
	leastRise = 1.0 / (1 << 24)
)

// mayKeepLateApart is false for a merge that is meant to free rows, or to leave one run.
func mayKeepLateApart(t *catalog.Table, c *choice) bool {
	return len(c.inputs) >= leastRunsToLift && !c.purge && !c.forSpace && !t.Forced(c.inputs[0].Place) && !c.inputs[len(c.inputs)-1].Stacked
}

// lift returns a round that lifts the late files of some runs, or nil if those runs should merge as usual.
func (p *partPlanner) lift(runs []catalog.Run, islands []coretable.Island) []*wire.Part {
	part := &wire.Part{}
	var lastOnTime, lastLate string
	var files, lateFiles, packedBytes int
	var bytes, lateBytes, overlapped uint64
	for i := range runs {
		late, onTime := &wire.LiftedFiles{Position: uint64(runs[i].Position)}, false
		for f := range runs[i].EachFile() {
			switch {
			case i > 0 && !onTime && f.MinKey <= lastOnTime:
				late.Count, lateFiles, lateBytes, lastLate = late.Count+1, lateFiles+1, lateBytes+f.Bytes, max(lastLate, f.MaxKey)
			case lateFiles > 0 && f.MinKey <= lastLate:
				return nil
			default:
				onTime, lastOnTime = true, f.MaxKey
			}
			files++
		}
		if bytes, packedBytes = bytes+runs[i].Bytes, packedBytes+runs[i].PackedBytes(); late.Count > 0 {
			part.Lifts = append(part.Lifts, late)
		}
	}
	for i := range islands {
		if len(islands[i].Files) > 1 {
			overlapped += islands[i].Bytes
		}
	}
	switch {
	case len(part.Lifts) < 2, lateBytes > min(bytes/lateShare, p.jobBytes()), overlapped-lateBytes < bytes/sparedShare:
		return nil
	case files > maxRunFiles || packedBytes > maxRunPackedBytes: // The others could not become one run.
		return nil
	case tooManyFiles(p.policy.GetTargetFileBytes(), uint64(files-lateFiles), bytes): // They would be rewritten anyway.
		return nil
	}
	return []*wire.Part{part}
}

// cutOffLateRows gives a cut key to the pack that has both late rows and others, if there is one.
func cutOffLateRows(t *catalog.Table, runs []catalog.Run, parts []*wire.Part) {
	var before catalog.Run
	if len(parts) == 0 || !t.Try(func() { before = t.Around(runs[0].Span(), 1, nil)[0] }) || before.Position == runs[0].Position {
		return
	}
	older := lastKey(&before)
	i := slices.IndexFunc(parts, func(part *wire.Part) bool {
		return part.GetPosition() == 0 && len(part.GetSlices()) == 0 && string(part.GetMinKey()) <= older && older < string(part.GetMaxKey())
	})
	if i >= 0 && lastKeysRise(older, runs) && riseOf(string(parts[i].GetMinKey()), older, string(parts[i].GetMaxKey())) >= leastRise {
		parts[i].CutKeys = [][]byte{append([]byte(older), 0)}
	}
}

// lastKeysRise reports whether most runs end above the one before them. Writers that work side by side commit a few out of order.
func lastKeysRise(older string, runs []catalog.Run) bool {
	rises := 0
	for i := range runs {
		last := lastKey(&runs[i])
		if last > older {
			rises++
		}
		older = last
	}
	return 4*rises >= 3*len(runs)
}

// riseOf returns the part of a range of keys that is above one of them, taking the first bytes that differ for a number.
func riseOf(first, middle, last string) float64 {
	common := 0
	for common < len(first) && first[common] == last[common] {
		common++
	}
	number := func(key string) uint64 {
		var digits [8]byte
		copy(digits[:], key[common:])
		return binary.BigEndian.Uint64(digits[:])
	}
	return float64(number(last)-number(middle)) / float64(max(1, number(last)-number(first)))
}
