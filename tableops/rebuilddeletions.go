package tableops

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize/english"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An inexact rebuild repeats the deletions that its caller names. The record of a job has no deletion's keys, but it has each
// one's number, the inputs that it covered, and how many rows went. So the caller must name as many deletions as the records have,
// and each is repeated only on the ancestors that it covered. No digest can
// show that a name is right, so each must also have the description that the table keeps of that deletion until it is purged.
//
// Say that deletion 1 took the key b out of x, that y then wrote b again, and that the merge of those is lost.
// The repeat takes b out of x and its ancestors, and leaves y alone.

// deletionNumbers returns those of the deletions that some lost files have been through, rising.
func deletionNumbers(jobs []*rebuild) (numbers []uint64) {
	for _, job := range jobs {
		for _, merge := range job.traced.GetMerges() {
			for _, d := range merge.GetMaking().GetDeletions() {
				numbers = append(numbers, d.Number)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// repeatDeletions refuses the remnant if it cannot repeat them all, unless the caller lets deleted rows come back.
func (m *remnant) repeatDeletions(ctx context.Context, numbers []uint64) error {
	if m.table.LastDeletion == 0 {
		return nil
	}
	obstacle, err := m.tryNamedDeletions(ctx, numbers)
	if obstacle != "" && !m.UndoDeletions {
		m.refusal = obstacle + ". To go ahead although deleted rows may come back, add --undo-deletions, and then repeat the deletions"
	}
	return err
}

func (m *remnant) tryNamedDeletions(ctx context.Context, numbers []uint64) (obstacle string, _ error) {
	firsts, deleted, known := firstDeletions(m.traced)
	switch {
	case !known:
		return "no record says which of its ancestors the table's deletions covered", nil
	case len(numbers) == 0:
		return "rows have been deleted from the table, and no deletion is known to have taken any from the lost files", nil
	case len(numbers) != len(m.deletions):
		return fmt.Sprintf("the lost files have been through %s, and you must name just those, oldest first, as \"tamp table deletions\" shows them", describeDeletions(numbers)), nil
	}
	own := deletionNumbers([]*rebuild{m.rebuild})
	if obstacle, err := m.compareWithRecords(ctx, numbers, own); obstacle != "" || err != nil {
		return obstacle, err
	}
	how := recipe{inputs: m.inRange(m.unmatched.Inputs), rewrite: &tampv1.Rewrite{}}
	firstOf := func(input string) uint64 {
		for lost, spare := range m.standIns {
			if spare == input {
				input = lost
			}
		}
		return cmp.Or(firsts[input], math.MaxUint64)
	}
	if !m.newestWins() {
		// A filter covers the first inputs, and such a table's merges may have put later rows before earlier ones.
		slices.SortStableFunc(how.inputs, func(a, b string) int { return cmp.Compare(firstOf(a), firstOf(b)) })
	}
	for i, number := range numbers {
		through := len(how.inputs)
		for through > 0 && firstOf(how.inputs[through-1]) > number {
			through--
		}
		if d := m.deletions[i]; through > 0 && slices.Contains(own, number) {
			how.rewrite.Deletes = append(how.rewrite.Deletes, &tampv1.RowFilter{Through: uint64(through), Keys: d.Keys, Condition: d.Condition})
		}
	}
	switch removed, err := m.countRemoved(ctx, how); {
	case err != nil:
		return "", err
	case removed > deleted:
		return fmt.Sprintf("a repeat of the named deletions removes %s, and the real ones removed only %d", words.Plural(removed, "row"), deleted), nil
	case removed > 0:
		if m.file, err = m.merge(ctx, m.ingest, "deleted-", how, false); err != nil {
			return "", err
		}
	}
	return m.unrecordedDeletion(uint64(len(own)) == m.table.LastDeletion, firsts), nil
}

// compareWithRecords says why the named deletions are not shown to be the real ones, or returns "".
// They stand for the numbers in turn, and only the lost file's own count.
func (m *remnant) compareWithRecords(ctx context.Context, numbers, own []uint64) (obstacle string, _ error) {
	ctx, cancel := m.conn.Bound(ctx)
	defer cancel()
	list, err := m.conn.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: m.Table, Id: m.table.Id})
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
		return "only an admin may compare the named deletions with the table's records", nil
	} else if err != nil {
		return "", err
	}
	for _, number := range own {
		i := slices.Index(numbers, number)
		if obstacle := differenceFromRecord(words.DescribeDeletion(m.Deleted[i].GetWhere(), m.deletions[i].Keys), number, list.Deletions); obstacle != "" {
			return obstacle, nil
		}
	}
	return "", nil
}

func differenceFromRecord(named string, number uint64, records []*tampv1.Deletion) string {
	i := slices.IndexFunc(records, func(d *tampv1.Deletion) bool { return d.Number == number })
	switch {
	case i < 0 || records[i].Description == catalog.ForgottenDescription:
		return fmt.Sprintf("Tamp no longer records what deletion %d took, so nothing can show that you have named it rightly", number)
	case records[i].State == tampv1.DeletionState_DELETION_STATE_CANCELLED:
		return fmt.Sprintf("deletion %d was cancelled part of the way, so a repeat may remove rows that it left", number)
	case records[i].Description != named:
		return fmt.Sprintf("deletion %d took %s, and you have named %s: name it just as it was given", number, records[i].Description, named)
	}
	return ""
}

// unrecordedDeletion says why the remnant may have rows of a deletion that its own records do not show, or returns "".
// hasAll is set if those show each of the table's deletions somewhere.
func (m *remnant) unrecordedDeletion(hasAll bool, firsts map[string]uint64) string {
	if m.newestWins() && len(m.Lost) > 0 && !hasAll {
		return "a value that a lost row had overwritten may show again, although another of the table's deletions covers it"
	}
	last := ancestry.Makers(m.traced)(m.Old.Path)
	for _, merge := range m.traced.Merges {
		// The last merge's other outputs lie outside the lost file's range, unless they share a key with it. An earlier merge's
		// may have shrunk by a deletion, and left that part of their range to a later merge.
		wasCut := len(merge.Making.OutputRows) > 0 && (m.table.Spec.SplitsKeys() || merge != last)
		if wasCut && (!hasAll || slices.ContainsFunc(merge.Inputs, func(path string) bool { return firsts[path] != 1 })) {
			return "another of the table's deletions may have taken rows of its ancestors from another output of their merge"
		}
	}
	return ""
}

// countRemoved repeats each deletion on just the inputs that it covers, since later writes may hide the rows that it removes.
func (m *remnant) countRemoved(ctx context.Context, how recipe) (removed uint64, _ error) {
	for i, d := range how.rewrite.Deletes {
		var rows [2]uint64
		for with := range rows {
			partly := recipe{inputs: how.inputs[:d.Through]}
			if i+with > 0 {
				partly.rewrite = &tampv1.Rewrite{Deletes: how.rewrite.Deletes[:i+with]}
			}
			file, err := m.merge(ctx, m.ingest, fmt.Sprint("count", 2*i+with, "-"), partly, false)
			if err != nil {
				return 0, err
			}
			rows[with] = liveRows(file)
		}
		removed += rows[0] - min(rows[0], rows[1])
	}
	return removed, nil
}

// firstDeletions returns, by an ancestor's path, the number of the first deletion that a job carried out on its rows. It also
// counts the rows that all of those deleted.
func firstDeletions(trace *tampv1.FileTrace) (firsts map[string]uint64, rows uint64, known bool) {
	firsts, makerOf := map[string]uint64{}, ancestry.Makers(trace)
	var cover func(paths []string, number uint64)
	cover = func(paths []string, number uint64) {
		for _, path := range paths {
			if first, has := firsts[path]; !has || number < first {
				firsts[path] = number
				cover(makerOf(path).GetInputs(), number)
			}
		}
	}
	for _, merge := range trace.GetMerges() {
		if merge.Making == nil || merge.Making.DeletedRows && merge.Making.DeletedCount == 0 {
			return nil, 0, false // A record from before level 6 does not name its deletions.
		}
		rows += merge.Making.DeletedCount
		for _, d := range merge.Making.Deletions {
			if d.CoveredInputs+d.SparedInputs != uint64(len(merge.Inputs)) {
				return nil, 0, false // Tamp has deleted some of them.
			}
			cover(merge.Inputs[:d.CoveredInputs], d.Number)
		}
	}
	return firsts, rows, true
}

func describeDeletions(numbers []uint64) string {
	var each []string
	for _, number := range numbers {
		each = append(each, strconv.FormatUint(number, 10))
	}
	return english.PluralWord(len(numbers), "deletion", "") + " " + english.WordSeries(each, "and")
}
