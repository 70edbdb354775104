package tableops

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A sibling's rows cannot be taken out of a repeated merge if that sibling has been merged onward, and then deleted or lost. Those rows
// are now in some later file, and no record says which. Every file with a later token is a suspect.
//
// Say that a was merged into x and y, that y went into w, and that x, y and the merge of x and w are lost. The rows of a now stand for x,
// and w has some of them too. A row of w that equals one of a may be that row, or another write with the same values. Keeping both
// could repeat a row, and keeping one could lose one, so the rebuild refuses. If no suspect has such a row, nothing is in doubt.

// A doubt is the repeat of a merge that may still have rows of some sibling.
type doubt struct {
	merge *tampv1.PastMerge
	file  *tampv1.File
	// It is the lost file's own merge, so only its first and last keys can have such rows.
	onlyAtEnds bool
}

// resolveDoubts refuses the remnant unless it is right wherever the siblings' rows have gone.
func (m *remnant) resolveDoubts(ctx context.Context) (err error) {
	if len(m.doubts) > 0 && m.newestWins() {
		return m.mergeByAge(ctx)
	}
	for i := 0; i < len(m.doubts) && err == nil && m.refusal == ""; i++ {
		err = m.lookForRepeats(ctx, m.doubts[i])
	}
	return err
}

// checkRemovedSiblings is for the rows of a sibling that an operator has removed, or whose heir was. No file has those any more,
// so they look just like the lost file's own.
func (m *remnant) checkRemovedSiblings() {
	if !m.UndoDeletions && slices.ContainsFunc(m.doubts, func(d doubt) bool { return d.merge.RowsMayBeRemoved }) {
		m.refuse(`it may have rows of a file that "tamp table remove-file" has removed. To go ahead although those may come back, add --undo-deletions`)
	}
}

// mayDescend reports whether a file was written by a merge or after it.
func (m *remnant) mayDescend(path string, merge *tampv1.PastMerge) bool {
	return m.spares.tokenOf(path) >= m.spares.tokenOf(merge.Prefix+"0")
}

// liveSuspects returns the other live files that may have rows of a merge in the lost file's range of keys.
func (m *remnant) liveSuspects(merge *tampv1.PastMerge) []liveFile {
	return slices.DeleteFunc(slices.Clone(m.cellFiles), func(f liveFile) bool {
		isWriters := f.job != nil && len(f.job.Ingests) > 0
		return f.job == m.rebuild || f.now() == nil || isWriters || !m.keys().Overlaps(f.MinKey, f.MaxKey) ||
			!m.mayDescend(f.now().Path, merge)
	})
}

// lookForRepeats is for an append-only table.
func (m *remnant) lookForRepeats(ctx context.Context, d doubt) error {
	inDoubt := map[uint64]bool{}
	if _, err := m.spares.readRows(ctx, d.file, func(row *format.Row) {
		if !d.onlyAtEnds || bytes.Equal(row.Key, m.Old.MinKey) || bytes.Equal(row.Key, m.Old.MaxKey) {
			inDoubt[row.Hash()] = true
		}
	}); err != nil {
		return err
	}
	// Only the rows that have reached the result matter. A later downsampling may have changed them all.
	counts, keys := map[uint64]int{}, [][]byte{}
	if _, err := m.spares.readRows(ctx, m.file, func(row *format.Row) {
		if !inDoubt[row.Hash()] && !m.mayBeFolded {
			return
		}
		if counts[row.Hash()] = 0; len(keys) == 0 || !bytes.Equal(keys[len(keys)-1], row.Key) {
			keys = append(keys, bytes.Clone(row.Key))
		}
	}); err != nil {
		return err
	}
	hasKey := func(f *tampv1.File) bool {
		i, _ := slices.BinarySearchFunc(keys, f.MinKey, bytes.Compare)
		return i < len(keys) && bytes.Compare(keys[i], f.MaxKey) <= 0
	}
	suspects := map[string]*tampv1.File{}
	for path, file := range m.sources {
		if m.mayDescend(path, d.merge) && !m.isOutputOf(path, d.merge) {
			suspects[path] = file
		}
	}
	for _, f := range m.liveSuspects(d.merge) {
		if m.subtracted[f.Path] != nil || m.isOutputOf(f.Path, d.merge) {
			continue
		}
		if suspects[f.now().Path] = f.now(); f.isLost() && hasKey(f.File) {
			m.refuse("it shares a key with %q, which is lost too and may have some of the result's rows: mend or remove that first", f.Path)
			return nil
		}
	}
	for _, path := range slices.Sorted(maps.Keys(suspects)) {
		if !hasKey(suspects[path]) {
			continue
		}
		if err := m.countRowsOf(ctx, suspects[path], counts); err != nil {
			return err
		}
		if m.mayBeFolded || m.table.Spec.Downsampling != nil || slices.Max(slices.Collect(maps.Values(counts))) > 0 {
			m.refuse("%q may have some of the result's rows too, and the file that could show which is gone", path)
			return nil
		}
	}
	return nil
}

// isOutputOf reports whether a file is one of a merge's several outputs, or a copy of one.
func (m *remnant) isOutputOf(path string, merge *tampv1.PastMerge) bool {
	return slices.ContainsFunc(merge.Outputs, func(output *tampv1.PastOutput) bool { return slices.Contains(output.Paths, path) })
}

// mergeByAge is for a newest-wins table, where a repeated row does no harm, and one that is out of order does. It puts the merge of
// all the plan's inputs in the remnant's place, since the plan orders those without knowing where each merge was cut.
func (m *remnant) mergeByAge(ctx context.Context) (err error) {
	plan := m.unmatched
	inputs := m.inRange(plan.Inputs)
	for _, path := range m.inRange(plan.SetAside) {
		if m.mayLackRowsOf(path, map[*tampv1.PastMerge]bool{}) {
			m.refuse("%q may have rows that the result lacks", path)
		}
	}
	for _, d := range m.doubts {
		overlaps := func(f *tampv1.File) bool { return keysOf(d.file).Overlaps(f.MinKey, f.MaxKey) }
		// A later file that comes earlier in the order would have its newer values hidden.
		var hidden []string
		newest := len(inputs) - 1
		for newest >= 0 && m.mayDescend(inputs[newest], d.merge) {
			newest--
		}
		for _, path := range inputs[:max(newest, 0)] {
			if m.mayDescend(path, d.merge) && m.makerOf(path) == nil && m.standIns[path] == "" && overlaps(m.found[path]) && m.hasForgottenOutput(d.merge) {
				hidden = append(hidden, path)
			}
		}
		for _, f := range m.liveSuspects(d.merge) {
			if f.position < m.position && !m.isOutputOf(f.Path, d.merge) && overlaps(f.File) {
				hidden = append(hidden, f.Path)
			}
		}
		if len(hidden) > 0 {
			m.refuse("it may hide newer values of %q, and the file that could show that is gone", hidden[0])
		}
	}
	m.file, err = m.mergeInRange(ctx, m.ingest, m.nextStep(), recipe{inputs: inputs}, false)
	return err
}

// hasForgottenOutput reports whether no record may name one of a merge's outputs, and so none says what became of it.
func (m *remnant) hasForgottenOutput(merge *tampv1.PastMerge) bool {
	return merge.Making == nil || len(merge.Outputs) < len(merge.Making.OutputRows)
}

// mayLackRowsOf reports whether a file may descend from a lost one. The merges that were seen do not.
func (m *remnant) mayLackRowsOf(path string, seen map[*tampv1.PastMerge]bool) bool {
	maker := m.makerOf(path)
	if maker == nil || seen[maker] {
		return slices.Contains(m.unmatched.Lost, path)
	}
	seen[maker] = true
	return maker.MayLackInputs || slices.ContainsFunc(maker.Inputs, func(input string) bool { return m.mayLackRowsOf(input, seen) })
}
