package catalog

import (
	"iter"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// From level 6, a sweep or a checkpoint moves a table's producers to disk, unless they are few. Below that level they stay in
// the table's header, where members of the release before look for them. None of this shows in the replicated state.

// producersOwner, with a table's id, is the owner of the items that hold that table's producers.
const producersOwner = 1 << 63

func (ts *tableSet) savesProducers() bool { return ts.Level() >= wire.Level6 && ts.pager.HasDisk() }

func (ts *tableSet) unsavedProducerBytes(t *Table) int {
	if !ts.savesProducers() {
		return 0
	}
	return t.state.Producers.UnsavedBytes()
}

// countProducers follows each change to the memory of an awake table's producers.
func (ts *tableSet) countProducers(t *Table) {
	bytes := ts.unsavedProducerBytes(t)
	ts.pager.AddDirty(bytes - t.producerBytes)
	t.producerBytes = bytes
}

// setProducer follows touch.
func (ap *applier) setProducer(t *Table, name string, p table.Producer) {
	if u := undoing.of(ap.parts); u.notesProducers(t) {
		u.noteProducer(t, name, t.state.FindProducer(name))
	}
	t.state.Producers.Set(name, p)
	ap.tables.countProducers(t)
}

// discardProducers follows touch.
func (ap *applier) discardProducers(t *Table) {
	if u := undoing.of(ap.parts); u.notesProducers(t) {
		for name, p := range t.state.Producers.All {
			u.noteProducer(t, name, p)
		}
	}
	t.state.Producers.Discard()
	ap.tables.countProducers(t)
}

// forgetCommits follows a loss of rows that any producer may have written. A replay of an earlier commit then hears that
// its sequence is used, and never that it is a duplicate. That is rare enough for it to wait for the disk.
func (ap *applier) forgetCommits(t *Table) {
	var all []*tampv1.Sequence
	for name, p := range t.state.Producers.All {
		all = append(all, &tampv1.Sequence{Producer: strings.Clone(name), Last: p.Sequence})
	}
	ap.discardProducers(t)
	for _, s := range all {
		ap.setProducer(t, s.Producer, table.Producer{Sequence: s.Last})
	}
}

// copyProducers gives a table those of one in another catalog, in place of its own.
func (ap *applier) copyProducers(t, from *Table) {
	ap.discardProducers(t)
	for name, p := range from.state.Producers.All {
		ap.setProducer(t, name, p)
	}
}

// saveProducers returns the work that is left.
func (st *Storage) saveProducers(t *Table, work int) int {
	if work <= 0 || st.tables.unsavedProducerBytes(t) == 0 {
		return work
	}
	st.tables.noteUnsaved(t)
	work = t.state.Producers.Save(producersOwner|uint64(t.state.TableID), work)
	st.tables.countProducers(t)
	return work
}

func (st *Storage) moveProducers(owner uint64, at segment.Ref, item string) {
	if t := st.tables.wakeBriefly(TableID(owner &^ producersOwner)); t != nil && t.state.Producers.Move(owner, at, item) {
		st.tables.noteUnsaved(t)
		st.tables.countProducers(t)
	}
}

// needsOfProducer has a Try of its own, so that the reads for many producers overlap.
func (la *lookahead) needsOfProducer(t *Table, name string) {
	if name != "" && t.state.Producers.HasSaved() {
		la.pager.Try(func() { t.state.FindProducer(name) })
	}
}

// hasProducerInMemory reports whether a result's producer surely needs no read.
func (la *lookahead) hasProducerInMemory(r *wire.Result) bool {
	if r.Producer == "" {
		return true
	}
	t := la.tables.awake.Get(r.Table)
	return t != nil && !t.state.Producers.HasSaved()
}

// SequenceLater returns a function that gives a producer's present sequence in a table. It may wait for the disk, so
// call it outside the shard's turn, under pager.Catch.
func (rd *Reader) SequenceLater(t *Table, producer string) func() uint64 {
	return t.state.Producers.SequenceLater(producer, rd.pager.View())
}

// Offsets yields the names of the tables that start with a prefix, and a producer's sequence in each, or 0. This call visits only
// the tables that are awake. The others, and the disk, are read as it yields, so range over it outside the shard's turn, under pager.Catch.
func (rd *Reader) Offsets(producer, prefix string) iter.Seq2[string, uint64] {
	type awakeTable struct {
		name     string
		sequence func() uint64
	}
	var awake []awakeTable
	view := rd.pager.View()
	add := func(t *Table) {
		if name := t.state.Spec.GetName(); !t.state.Dropped && strings.HasPrefix(name, prefix) {
			awake = append(awake, awakeTable{name, t.state.Producers.SequenceLater(producer, view)})
		}
	}
	sleepers := rd.sleepersUnder(prefix, add)
	return func(yield func(string, uint64) bool) {
		for _, t := range awake {
			if !yield(t.name, t.sequence()) {
				return
			}
		}
		var buf []byte
		for packed := range sleepers {
			buf = append(buf[:0], checkedHeader(packed)...)
			if name, sequence := table.SequenceInHeader(buf, prefix, producer, view); name != "" && !yield(name, sequence) {
				return
			}
		}
	}
}

// sleepersUnder shows a function the tables of a prefix that are awake, and returns the packed headers of the idle ones, for
// any goroutine. It may give other tables too.
func (rd *Reader) sleepersUnder(prefix string, awake func(*Table)) iter.Seq[string] {
	if ids, narrow := rd.idsUnder(prefix, 0); narrow {
		var headers []string
		for _, id := range ids {
			if t := rd.tables.awake.Get(id); t != nil {
				awake(t)
			} else {
				headers = append(headers, rd.tables.shelves.header(id))
			}
		}
		return slices.Values(headers)
	}
	ids, shelves := make([]TableID, 0, rd.tables.awake.Len()), rd.tables.shelves.frozen()
	for t := range rd.tables.AwakeTables {
		ids = append(ids, t.state.TableID)
		awake(t)
	}
	return func(yield func(string) bool) {
		for id, packed := range shelves.all {
			if _, isAwake := slices.BinarySearch(ids, id); !isAwake && !yield(packed) {
				return
			}
		}
	}
}
