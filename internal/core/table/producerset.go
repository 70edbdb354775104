package table

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/nametree"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A producer in memory takes about this much, besides its name and its summaries.
	producerOverheadBytes = 100
	// Producers that take less than this stay in their table's header, so that most tables never read theirs from disk.
	maxUnsavedProducerBytes = 4 << 10
	// Writing so many producers counts as one unit of a sweep's work, as does writing a node.
	producersPerWork = 8
)

// Producers are those of one table. A log of 1,000 partitions gives each table that many, so they are kept on disk, and only
// those that have lately changed are in memory. Replicas differ in which those are.
//
// The producer of a restore always stays in memory, since it says which table this one is a copy of.
// The zero value is empty, and can only be read.
type Producers struct {
	// These hide any of the same names in saved. It is nil while there are none.
	recent *btree.Map[string, Producer]
	saved  nametree.Tree
	// The memory of the recent ones that Save would write.
	recentBytes int

	count, restorers uint64
	// Sums of hashes of the sequences, and of the summaries. See catalog/digest.go.
	sequenceSum, summarySum uint64
}

// NewProducers returns an empty set.
func NewProducers(p *pager.Pager) Producers { return Producers{saved: nametree.Open(p, segment.Ref{})} }

// IsRestorer reports whether a name is that of a restore's own producer.
func IsRestorer(name string) bool {
	return strings.HasPrefix(name, rules.RestorerPrefix) && rules.RestoredFrom(name) != 0
}

// Counts returns how many are writers' and how many are restores'.
func (ps *Producers) Counts() (writers, restorers uint64) {
	return ps.count - ps.restorers, ps.restorers
}

// InMemory returns how many a stored header would list.
func (ps *Producers) InMemory() int {
	if ps.recent == nil {
		return 0
	}
	return ps.recent.Len()
}

// HasSaved reports whether Find may need the disk.
func (ps *Producers) HasSaved() bool { return !ps.saved.Root().IsZero() }

// SummarySum covers what the producers remember of their commits.
func (ps *Producers) SummarySum() uint64 { return ps.summarySum }

// findRecent also checks the neighbours of a name that it does not find: a search that a damaged name has misled ends beside that name.
func (ps *Producers) findRecent(name string) (Producer, bool) {
	if ps.recent == nil {
		return Producer{}, false
	}
	p, found := ps.recent.Get(name)
	if found {
		p.check(name)
		return p, true
	}
	checkOne := func(neighbour string, p Producer) bool {
		p.check(neighbour)
		return false
	}
	ps.recent.Ascend(name, checkOne)
	ps.recent.Descend(name, checkOne)
	return Producer{}, false
}

// Find returns the zero value for an unknown name.
func (ps *Producers) Find(name string) Producer {
	if p, found := ps.findRecent(name); found {
		return p
	}
	return unpackProducer(ps.saved.Get(name))
}

// SequenceLater returns a function that any goroutine may call, and that gives a producer's present sequence. It alone reads the disk.
func (ps *Producers) SequenceLater(name string, view pager.View) func() uint64 {
	if p, found := ps.findRecent(name); found || !ps.HasSaved() || name == "" {
		return func() uint64 { return p.Sequence }
	}
	saved := ps.saved.Frozen(view)
	return func() uint64 { return unpackProducer(saved.Get(name)).Sequence }
}

func (p Producer) pack() string {
	return string(runstore.AppendString(binary.AppendUvarint(nil, p.Sequence), p.First)) + p.Recent
}

func unpackProducer(packed string) Producer {
	if packed == "" {
		return Producer{}
	}
	r := runstore.NewReader(packed)
	return Producer{Sequence: r.Uvarint(), First: r.Text(), Recent: r.Rest()}
}

// Set adds a producer, or changes one.
func (ps *Producers) Set(name string, p Producer) {
	old, had := ps.findRecent(name)
	if had {
		ps.recentBytes -= bytesOf(name, old)
	} else if packed := ps.saved.Get(name); packed != "" {
		old, had, p.First = unpackProducer(packed).withSum(name), true, strings.Clone(p.First)
	}
	p = p.withSum(name)
	if ps.setRecent(name, p); !had {
		ps.count, ps.restorers = ps.count+1, ps.restorers+FlagBits(IsRestorer(name))
	} else {
		ps.addToSums(name, old, -1)
	}
	ps.addToSums(name, p, 1)
}

func (ps *Producers) setRecent(name string, p Producer) {
	if ps.recent == nil {
		ps.recent = btree.NewMap[string, Producer](0)
	}
	if _, had := ps.recent.Set(name, p); !had && !IsRestorer(name) {
		ps.saved.Keep(name)
	}
	ps.recentBytes += bytesOf(name, p)
}

func (ps *Producers) addToSums(name string, p Producer, sign int64) {
	ofSequence := Mix(xxhash.Sum64String(name), p.Sequence)
	ps.sequenceSum += uint64(sign) * ofSequence // The sums wrap around, and are right all the same.
	ps.summarySum += uint64(sign) * (p.sum - ofSequence)
}

func bytesOf(name string, p Producer) int {
	if IsRestorer(name) {
		return 0
	}
	return producerOverheadBytes + len(name) + len(p.First) + len(p.Recent)
}

// All yields the producers by name. It waits for the disk.
func (ps *Producers) All(yield func(string, Producer) bool) {
	var recent btree.MapIter[string, Producer]
	more := ps.recent != nil
	if more {
		recent = ps.recent.Iter()
		more = recent.First()
	}
	yieldRecent := func() bool {
		name, p := recent.Key(), recent.Value()
		p.check(name)
		more = recent.Next()
		return yield(name, p)
	}
	for e := range ps.saved.All {
		hidden := false
		for more && recent.Key() <= e.Name {
			if hidden = recent.Key() == e.Name; !yieldRecent() {
				return
			}
		}
		if !hidden && !yield(e.Name, unpackProducer(e.Value)) {
			return
		}
	}
	for more && yieldRecent() {
	}
}

// restoredFrom returns the table that the first restore's producer names, or 0.
func (ps *Producers) restoredFrom() (source wire.TableID) {
	if ps.restorers > 0 {
		ps.recent.Ascend(rules.RestorerPrefix, func(name string, _ Producer) bool {
			source = rules.RestoredFrom(name)
			return source == 0 && strings.HasPrefix(name, rules.RestorerPrefix)
		})
	}
	return source
}

// UnsavedBytes returns the memory that Save would free. It is 0 if there is nothing to save.
func (ps *Producers) UnsavedBytes() int {
	if !ps.HasSaved() && ps.recentBytes <= maxUnsavedProducerBytes {
		return 0
	}
	return ps.recentBytes + ps.saved.KeptBytes()
}

// Save writes recent producers to the disk, and returns the work that is left. It has finished if any is.
func (ps *Producers) Save(owner uint64, work int) int {
	for ps.UnsavedBytes() > 0 && work > 0 {
		var changes []nametree.Entry
		if ps.recent != nil {
			ps.recent.Scan(func(name string, p Producer) bool {
				if p.check(name); !IsRestorer(name) {
					changes, ps.recentBytes = append(changes, nametree.Entry{Name: name, Value: p.pack()}), ps.recentBytes-bytesOf(name, p)
				}
				return len(changes) < min(work, maxChangesPerWrite)
			})
		}
		for _, e := range changes {
			ps.recent.Delete(e.Name)
		}
		if work -= ps.saved.Write(owner, changes) + len(changes)/producersPerWork; ps.recentBytes == 0 {
			ps.saved.Release()
		}
	}
	if ps.InMemory() == 0 {
		ps.recent = nil
	}
	return work
}

// Each change may rewrite a leaf.
const maxChangesPerWrite = 1024

// Move has an item written again if it is one of these producers', and reports whether it was.
func (ps *Producers) Move(owner uint64, at segment.Ref, item string) bool {
	moved := ps.saved.Move(owner, at, item)
	if ps.recentBytes == 0 {
		ps.saved.Release()
	}
	return moved
}

// EachRef visits the items that the producers are saved in. It reads all that Discard does.
func (ps *Producers) EachRef(visit func(segment.Ref)) { ps.saved.EachRef(visit) }

// Discard removes every producer.
func (ps *Producers) Discard() {
	ps.saved.Discard()
	*ps = Producers{saved: ps.saved}
}

// frozen returns a copy that any goroutine may read.
func (ps *Producers) frozen(view pager.View) Producers {
	frozen := *ps
	if frozen.saved = ps.saved.Frozen(view); ps.recent != nil {
		frozen.recent = ps.recent.Copy()
	}
	return frozen
}

// store gives a stored header the producers that are in memory, and the way to the others.
func (ps *Producers) store(h *wire.TableHeader) {
	inMemory := Producers{recent: ps.recent}
	for name, p := range inMemory.All {
		h.Producers = append(h.Producers, p.save(name))
	}
	if ps.HasSaved() {
		h.StoredProducers = ps.saved.Root().Append(nil)
		for _, n := range [...]uint64{ps.count, ps.restorers, ps.sequenceSum, ps.summarySum} {
			h.StoredProducers = binary.AppendUvarint(h.StoredProducers, n)
		}
	}
}

// loadProducers takes those of a whole header, or of a stored one. It reads nothing.
func loadProducers(h *wire.TableHeader, p *pager.Pager) Producers {
	ps := NewProducers(p)
	for _, saved := range h.GetProducers() {
		ps.Set(saved.GetName(), loadProducer(saved))
	}
	if stored := h.GetStoredProducers(); len(stored) >= segment.RefBytes {
		r := runstore.NewReader(string(stored[segment.RefBytes:]))
		ps.saved = nametree.Open(p, segment.ParseRef(stored))
		ps.count, ps.restorers, ps.sequenceSum, ps.summarySum = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	}
	return ps
}
