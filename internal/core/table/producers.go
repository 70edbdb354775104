package table

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Producer is what a table remembers of one writer that numbers its commits. A commit with a number that is
// already taken adds nothing, so its rows are lost unless it really is a replay. Two mistakes make it something
// else: two writers that share a name repeat each other's recent numbers, and one that has lost its count starts again
// at 1. So the first and the recent commits are remembered, and a replay of one must match. Remembering all would take
// memory without bound, so a repeat that cannot be compared is told just that, and never that its rows are saved.
type Producer struct {
	// The last sequence, or the offset at which the last commit ended.
	Sequence uint64
	// Packed summaries: of the first commit, and of the latest commits, newest first. Those that an import or the first
	// release made have none.
	First, Recent string
	// Of the rest and the name, as they were set.
	sum uint64
}

func (p Producer) withSum(name string) Producer {
	hash := xxhash.Sum64String(name)
	p.sum = Mix(hash, p.Sequence) + p.digestOfSummaries(hash)
	return p
}

func (p Producer) check(name string) {
	intact.Check("a table's producers", p.withSum(name).sum, p.sum)
}

func (p Producer) digestOfSummaries(nameHash uint64) uint64 {
	return Mix(nameHash, xxhash.Sum64String(p.First), xxhash.Sum64String(p.Recent))
}

// Remembered yields the first commit, and then the other ones that are remembered, newest first.
func (p Producer) Remembered(yield func(wire.Stride, IngestSummary) bool) {
	if p.First != "" {
		s := ReadSummary(new(runstore.NewReader(p.First)))
		if !yield(wire.Stride{To: max(s.Span, 1), HasOffsets: s.Span != 0}, s) {
			return
		}
	}
	for r, to := runstore.NewReader(p.Recent), p.Sequence; r.More(); {
		s := ReadSummary(&r)
		length := max(s.Span, 1)
		if length >= to || !yield(wire.Stride{From: to - length, To: to, HasOffsets: s.Span != 0}, s) {
			return
		}
		to -= length
	}
}

// Compare holds a replay against the commit that made the very same stride. If that is forgotten, or if the log was divided
// at other offsets, the replay neither differs nor is alike.
func (p Producer) Compare(stride wire.Stride, replay IngestSummary) (difference string, alike bool) {
	for made, original := range p.Remembered {
		if made.From == stride.From && made.To == stride.To {
			return original.Compare(replay)
		}
	}
	return "", false
}

func (p Producer) save(name string) *wire.Producer {
	return &wire.Producer{Name: name, Sequence: p.Sequence, First: []byte(p.First), Recent: []byte(p.Recent)}
}

func loadProducer(saved *wire.Producer) Producer {
	return Producer{Sequence: saved.GetSequence(), First: string(saved.GetFirst()), Recent: string(saved.GetRecent())}
}

// Sequence returns a producer's last committed sequence, or 0.
func (t *State) Sequence(name string) uint64 { return t.FindProducer(name).Sequence }

// FindProducer returns the zero value for an unknown name.
func (t *State) FindProducer(name string) Producer { return t.Producers.Find(name) }

// Sequences yields every producer's last committed sequence, by name.
func (im *Image) Sequences(yield func(*tampv1.Sequence) bool) {
	im.state.Producers.All(func(name string, p Producer) bool { return yield(&tampv1.Sequence{Producer: name, Last: p.Sequence}) })
}

// Producers is Sequences with what a replay is compared with, for an import.
func (im *Image) Producers(yield func(*tampv1.Sequence) bool) {
	im.state.Producers.All(func(name string, p Producer) bool {
		return yield(&tampv1.Sequence{Producer: name, Last: p.Sequence, First: []byte(p.First), Recent: []byte(p.Recent)})
	})
}
