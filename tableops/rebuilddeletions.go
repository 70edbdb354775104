package tableops

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize/english"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An inexact rebuild repeats the deletions that its caller names. The record of a job has no deletion's keys, but it has each
// one's number, the inputs that it covered, and how many rows went. So the caller must name as many deletions as the records have,
// and each is repeated only in the job that carried it out, on the inputs that it covered. No digest can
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

// mayUndoDeletions refuses the remnant, unless the caller lets deleted rows come back.
func (m *remnant) mayUndoDeletions(obstacle string) {
	if !m.UndoDeletions {
		m.refuse("%s. To go ahead although deleted rows may come back, add --undo-deletions, and then repeat the deletions", obstacle)
	}
}

// repeatDeletions is given the plain merge of some inputs, and returns it without the rows that their past merge deleted.
func (m *remnant) repeatDeletions(ctx context.Context, merge *tampv1.PastMerge, inputs stepInputs, plain *tampv1.File) (*tampv1.File, error) {
	if m.table.LastDeletion == 0 && merge.Making == nil || merge.Making != nil && !merge.Making.DeletedRows {
		return plain, nil
	}
	rewrite, obstacle, err := m.namedDeletionsOf(ctx, merge, inputs)
	if obstacle != "" {
		m.mayUndoDeletions(obstacle)
	}
	if len(rewrite.GetDeletes()) == 0 {
		return plain, err
	}
	file, err := m.repeatAsOne(ctx, inputs.paths, &tampv1.Job{Rewrite: rewrite})
	if removed := liveRows(plain) - min(liveRows(plain), liveRows(file)); err == nil && removed > merge.Making.DeletedCount {
		m.mayUndoDeletions(fmt.Sprintf("a repeat of the named deletions removes %s, and the real ones removed only %d", words.Plural(removed, "row"), merge.Making.DeletedCount))
		return plain, nil
	}
	return file, err
}

// namedDeletionsOf returns the deletions that a merge carried out, or else says why they are not known.
func (m *remnant) namedDeletionsOf(ctx context.Context, merge *tampv1.PastMerge, inputs stepInputs) (_ *tampv1.Rewrite, obstacle string, _ error) {
	numbers, past := m.deletionNumbers, merge.GetMaking().GetDeletions()
	switch {
	case len(past) == 0 || merge.MayLackInputs:
		return nil, "no record says which of its ancestors the table's deletions covered", nil
	case len(numbers) != len(m.deletions):
		return nil, fmt.Sprintf("the lost files have been through %s, and you must name just those, oldest first, as \"tamp table deletions\" shows them", describeDeletions(numbers)), nil
	}
	rewrite := &tampv1.Rewrite{}
	var own []uint64
	for _, d := range past {
		if own = append(own, d.Number); inputs.among(d.CoveredInputs) > 0 {
			rewrite.Deletes = append(rewrite.Deletes, covering(m.deletions[slices.Index(numbers, d.Number)], inputs.among(d.CoveredInputs)))
		}
	}
	if obstacle, err := m.compareWithRecords(ctx, numbers, own); obstacle != "" || err != nil {
		return nil, obstacle, err
	}
	return rewrite, "", nil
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

// checkUnrepeatedDeletions is for the rows that a deletion may cover although no repeated merge took them out.
func (m *remnant) checkUnrepeatedDeletions() {
	switch {
	case m.table.LastDeletion == 0:
	case len(m.doubts) > 0:
		m.mayUndoDeletions("another of the table's deletions may have taken rows of its ancestors from another output of their merge")
	case m.newestWins() && !m.unmatched.IsWhole() && uint64(len(deletionNumbers([]*rebuild{m.rebuild}))) < m.table.LastDeletion:
		m.mayUndoDeletions("a value that a lost row had overwritten may show again, although another of the table's deletions covers it")
	}
}

func describeDeletions(numbers []uint64) string {
	var each []string
	for _, number := range numbers {
		each = append(each, strconv.FormatUint(number, 10))
	}
	return english.PluralWord(len(numbers), "deletion", "") + " " + english.WordSeries(each, "and")
}
