package shard

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

// A snapshot takes the place of the log before it, so what the store lacks of that log is kept beside it, in an annex. The outbox
// has those entries, unless the store has been down for long. Each annex then takes over the log since the last, and keeps that one.

// annex returns that of a snapshot of the present state, or nil.
func (s *Shard) annex() *segment.Annex {
	if annex := s.outbox.Annex(s.catalog.Reader()); annex != nil {
		return &segment.Annex{WriterTo: annex}
	}
	return s.Sequel(s.replica.Place())
}

// Sequel returns the annex that leads from the replica's snapshot to a place. It is nil if its log does not, or there is no store.
func (s *Shard) Sequel(place *wire.Snapshot) *segment.Annex {
	if !s.catalog.Reader().HasStore() {
		return nil
	}
	file, entries := s.replica.SinceSnapshot(place)
	if entries == nil {
		return nil
	}
	return &segment.Annex{After: file, WriterTo: outbox.Annex(func() *wire.Unshipped { return &wire.Unshipped{Entries: entries()} })}
}

// A Trail visits the parts of the annexes that lead up to a snapshot, as outbox.ScanAnnex does.
type Trail func(visit func(*wire.Unshipped) error) error

// Find returns the last of some links that the trail starts at or passes, and how many of its entries precede the end of that. It may be "".
func (t Trail) Find(links []*wire.LinkHeader) (name string, skip int, err error) {
	entries := 0
	err = t(func(part *wire.Unshipped) error {
		var sum uint64
		for _, entry := range part.GetEntries() {
			entries, sum = entries+1, xxhash.Sum64(entry)
		}
		for _, link := range links {
			// A link's last entry has its name, so no other is like it.
			if link.GetName() == part.GetLink() || sum != 0 && link.GetLastSum() == sum {
				name, skip = link.GetName(), entries
			}
		}
		return nil
	})
	return name, skip, err
}

// After visits the entries that follow so many.
func (t Trail) After(skip int, visit func([][]byte) error) error {
	return t(func(part *wire.Unshipped) error {
		if skip -= len(part.GetEntries()); skip >= 0 {
			return nil
		}
		return visit(part.GetEntries())
	})
}
