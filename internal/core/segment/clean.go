package segment

import "fmt"

const (
	// A lane is cleaned while it has a dead byte for this many live ones, and a segment's worth more.
	livePerDeadByte = 2
	// A segment is small if this many would fit in one. A lane may have as many of those, and one for each that is not.
	smallPerSegment = 16
)

// A laneUse sums the sealed segments of a lane.
type laneUse struct {
	stored, live    uint64
	small, large    int
	emptiest, least ID
}

// Victim returns a segment whose live items should be put again, or 0. That is a stale one, or the emptiest of a lane that
// wastes too much, or else the least of the small ones that the checkpoints of a quiet shard leave.
func (w *Writer) Victim(tightDisk bool) (ID, Lane) {
	if id := w.staleVictim(); id != 0 {
		return id, w.counts[id].lane
	}
	allowance := uint64(livePerDeadByte)
	if tightDisk {
		allowance *= 4
	}
	var uses [lanes]laneUse
	live := func(id ID) float64 { return float64(w.counts[id].bytes) }
	share := func(id ID) float64 { return live(id) / float64(w.now.sealed[id].Bytes) }
	for id, s := range w.now.sealed {
		c := w.counts[id]
		if c.pinned {
			continue
		}
		u := &uses[c.lane]
		u.stored, u.live, u.emptiest = u.stored+uint64(s.Bytes), u.live+uint64(c.bytes), lower(u.emptiest, id, share)
		if int(s.Bytes) < w.limits[c.lane]/smallPerSegment {
			u.small, u.least = u.small+1, lower(u.least, id, live)
		} else {
			u.large++
		}
	}
	for lane := range lanes {
		switch u := uses[lane]; {
		case u.stored-u.live > u.live/allowance+uint64(w.limits[lane]):
			return u.emptiest, lane
		case u.small > smallPerSegment+u.large:
			return u.least, lane
		}
	}
	return 0, 0
}

// lower breaks a tie by ID, so that a map's order does not matter.
func lower(best, other ID, by func(ID) float64) ID {
	if best == 0 || by(other) < by(best) || by(other) == by(best) && other < best {
		return other
	}
	return best
}

// An Item is as it was put.
type Item struct {
	Owner uint64
	Ref   Ref
	Data  string
}

// Items reads all of a segment's, whether live or freed. It waits for the store.
func (s *Set) Items(id ID) ([]Item, error) {
	data, err := s.ReadSegment(id, nil)
	var items []Item
	for at := headBytes; at <= len(data); at += headBytes {
		length := int(order.Uint32(data[at-4:]))
		if length > len(data)-at {
			return nil, fmt.Errorf("the item at %d of segment %v runs past its end", at, id)
		}
		item := data[at : at+length]
		items = append(items, Item{order.Uint64(data[at-headBytes:]), refTo(id, at, item), string(item)})
		at += length
	}
	return items, err
}
