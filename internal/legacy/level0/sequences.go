package level0

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// judgeSequences refuses to raise a sequence in a table that has been written to: a writer's next rows would pass for duplicates.
func (t *Table) judgeSequences(sequences []*tampv1.Sequence) *refusal {
	added := 0
	for _, s := range sequences {
		last := t.Sequence(s.GetProducer())
		if s.GetLast() > last && (last > 0 || t.lastPosition != t.importedRuns) {
			return refuse("the table is in use, and has producer %q at %d, not %d: import into a new table", s.GetProducer(), last, s.GetLast())
		}
		if last == 0 {
			added++
		}
	}
	if t.producers.Len()+added > maxProducers {
		return refuse("the table would have over %d producers, which is the limit", maxProducers)
	}
	return nil
}

// raiseSequences reports whether it changed any.
func (t *Table) raiseSequences(sequences []*tampv1.Sequence) (raised bool) {
	for _, s := range sequences {
		if s.GetLast() > t.Sequence(s.GetProducer()) {
			t.producers.Set(s.GetProducer(), s.GetLast())
			raised = true
		}
	}
	return raised
}
