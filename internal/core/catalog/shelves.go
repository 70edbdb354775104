package catalog

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
)

const (
	tablesPerShelf = 16
	// The owner of a shelf's item. That of any other in its lane is a table's id.
	shelfOwner = 0
)

// A shelfSet has a bit for each place on a shelf.
type shelfSet uint16

// A shelf holds the packed headers of tables with neighbouring ids, as of when each last fell asleep.
// It is saved as its number and the headers, each after its length. It is replaced, never changed.
type shelf struct {
	headers         [tablesPerShelf]string
	taken, restless shelfSet
	saved           segment.Ref // It may be of an earlier shelf, if this one is unsaved.
}

type shelves struct {
	shard    uint32
	byNumber btree.Map[uint64, *shelf]
	unsaved  btree.Set[uint64]
}

func placeOnShelf(id TableID) (number, place uint64) {
	return uint64(id) / rules.MaxShards / tablesPerShelf, uint64(id) / rules.MaxShards % tablesPerShelf
}

// header returns "" for a table that has never slept, or is forgotten.
func (s *shelves) header(id TableID) string {
	number, place := placeOnShelf(id)
	if found, ok := s.byNumber.Get(number); ok && rules.ShardOfTableID(id) == s.shard {
		return found.headers[place]
	}
	return ""
}

func (s *shelves) set(id TableID, header string, restless bool) {
	number, place := placeOnShelf(id)
	next := &shelf{}
	if old, ok := s.byNumber.Get(number); ok {
		*next = *old
	} else if header == "" {
		return
	}
	next.put(place, header, restless)
	s.byNumber.Set(number, next)
	s.unsaved.Insert(number)
}

func (s *shelf) put(place uint64, header string, restless bool) {
	s.headers[place] = header
	s.taken = s.taken&^(1<<place) | shelfSet(table.FlagBits(header != ""))<<place
	s.restless = s.restless&^(1<<place) | shelfSet(table.FlagBits(restless))<<place
}

func (s *shelf) all() shelfSet { return s.taken }

// all yields every header, by rising id. That of a table which is awake may be out of date.
func (s *shelves) all(yield func(TableID, string) bool) {
	s.byNumber.Scan(func(number uint64, found *shelf) bool {
		for place, header := range found.headers {
			if header != "" && !yield(rules.NewTableID(s.shard, number*tablesPerShelf+uint64(place)), header) {
				return false
			}
		}
		return true
	})
}

// after returns the next id that is among some of each shelf's, or 0.
func (s *shelves) after(id TableID, among func(*shelf) shelfSet) (next TableID) {
	first, _ := placeOnShelf(id)
	s.byNumber.Ascend(first, func(number uint64, found *shelf) bool {
		for left := uint16(among(found)); left != 0 && next == 0; left &= left - 1 {
			if other := rules.NewTableID(s.shard, number*tablesPerShelf+uint64(bits.TrailingZeros16(left))); other > id {
				next = other
			}
		}
		return next == 0
	})
	return next
}

// save puts unsaved shelves in segments while its work lasts, and returns what is left of that.
func (s *shelves) save(p *pager.Pager, work int) int {
	var item []byte
	for ; work > 0 && s.unsaved.Len() > 0; work -= 1 + len(item)/runstore.MaxPageBytes {
		number, _ := s.unsaved.PopMin()
		old, _ := s.byNumber.Delete(number)
		if p.Free(old.saved); old.taken == 0 {
			continue
		}
		item = binary.AppendUvarint(item[:0], number)
		for _, header := range old.headers {
			if item = runstore.AppendString(item, header); header != "" {
				checkedHeader(header)
			}
		}
		next := *old
		next.saved = p.Put(segment.Index, shelfOwner, string(item))
		s.byNumber.Set(number, &next)
	}
	return work
}

// move has a shelf saved again, if this is its item. It frees that at once, or the cleaner would have to save every table.
func (s *shelves) move(p *pager.Pager, at segment.Ref, item string) {
	number := new(runstore.NewReader(item)).Uvarint()
	if found, ok := s.byNumber.Get(number); ok && found.saved == at {
		next := *found
		next.saved = segment.Ref{}
		p.Free(at)
		s.byNumber.Set(number, &next)
		s.unsaved.Insert(number)
	}
}

func (s *shelves) eachRef(visit func(segment.Ref)) {
	s.byNumber.Scan(func(_ uint64, found *shelf) bool {
		if !found.saved.IsZero() {
			visit(found.saved)
		}
		return true
	})
}

// frozen returns a copy for reading.
func (s *shelves) frozen() *shelves { return &shelves{shard: s.shard, byNumber: *s.byNumber.Copy()} }
