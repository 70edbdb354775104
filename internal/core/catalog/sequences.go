package catalog

import (
	"cmp"
	"errors"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Sequences yields every producer's last committed sequence, by name.
func (im *Image) Sequences(yield func(*tampv1.Sequence) bool) {
	im.producers.Scan(func(name string, last uint64) bool { return yield(&tampv1.Sequence{Producer: name, Last: last}) })
}

// CheckSequence reports why no table could import a sequence.
func CheckSequence(s *tampv1.Sequence) error {
	if s.GetProducer() == "" || s.GetLast() == 0 {
		return errors.New("a sequence needs a producer, and its last number, from 1")
	}
	return cmp.Or(checkText("the producer", s.GetProducer(), maxLabelBytes), atMost("the sequence", s.GetLast(), 1<<63))
}

// judgeSequences refuses to raise a sequence in a table that has been written to: a writer's next rows would pass for duplicates.
func (t *Table) judgeSequences(sequences []*tampv1.Sequence) *wire.Outcome {
	added := 0
	for _, s := range sequences {
		last := t.Sequence(s.GetProducer())
		if s.GetLast() > last && (last > 0 || t.lastPosition != t.importedRuns) {
			return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"the table is in use, and has producer %q at %d, not %d: import into a new table", s.GetProducer(), last, s.GetLast())
		}
		if last == 0 {
			added++
		}
	}
	if t.producers.Len()+added > maxProducers {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table would have over %d producers, which is the limit", maxProducers)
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
