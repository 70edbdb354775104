package segment

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
)

const (
	// A lane is cleaned once it has a dead byte for this many live ones, and a segment's worth more.
	livePerDeadByte = 2
	// One checkpoint empties at most this many segments' worth of a lane, which bounds its time and memory.
	maxVictimSegments = 16
	// A segment is small if this many would fit in one. Once a lane has that many, they are joined.
	smallPerSegment = 16
)

// chooseVictims takes a lane's emptiest segments, and the small ones that a quiet shard leaves.
func (w *Writer) chooseVictims(lane Lane) {
	var members, small []member
	excess := -int64(w.segmentBytes)
	for _, m := range w.set.members {
		if m.lane != lane {
			continue
		}
		members, excess = append(members, m), excess+int64(m.Bytes-m.live.bytes)-int64(m.live.bytes/livePerDeadByte)
		if int(m.Bytes) < w.segmentBytes/smallPerSegment {
			small = append(small, m)
		}
	}
	slices.SortStableFunc(members, func(a, b member) int {
		return cmp.Compare(uint64(a.live.bytes)*uint64(b.Bytes), uint64(b.live.bytes)*uint64(a.Bytes))
	})
	room := maxVictimSegments * w.segmentBytes
	for _, m := range members {
		if excess <= 0 || room <= 0 {
			break
		}
		w.victims[m.ID] = nil
		excess, room = excess-int64(m.Bytes-m.live.bytes), room-int(m.Bytes)
	}
	if len(small) >= smallPerSegment {
		for _, m := range small {
			w.victims[m.ID] = nil
		}
	}
}

func (w *Writer) victimsOf(lane Lane) (ids []ID) {
	for _, m := range w.set.members {
		if _, victim := w.victims[m.ID]; victim && m.lane == lane {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Cleaning reports whether this checkpoint tries to empty any segment of a lane. An item that is left in one only costs space.
func (w *Writer) Cleaning(lane Lane) bool { return len(w.victimsOf(lane)) > 0 }

// Moving reports whether an item is in a segment that is being emptied.
func (w *Writer) Moving(r Ref) bool {
	_, victim := w.victims[r.Segment]
	return victim
}

// Keep returns the Ref by which the new root should reach a live item. If the item is Moving, it is put again and freed.
func (w *Writer) Keep(r Ref) Ref {
	if !w.Moving(r) {
		return r
	}
	item, err := w.Read(r)
	if err != nil {
		return r
	}
	w.Free(r)
	return w.Put(w.member(r.Segment).lane, item)
}

// Victims yields every item of a lane that is Moving, whether live or freed. The bytes must not be changed.
func (w *Writer) Victims(lane Lane) iter.Seq2[Ref, []byte] {
	return func(yield func(Ref, []byte) bool) {
		for _, id := range w.victimsOf(lane) {
			if w.victims[id] == nil && w.err == nil {
				w.victims[id], w.err = w.set.ReadSegment(id, nil)
			}
			data := w.victims[id]
			for at := headBytes; at <= len(data); at += headBytes {
				length := int(order.Uint32(data[at-headBytes:]))
				if length > len(data)-at {
					w.fail(fmt.Errorf("the item at %d of segment %v runs past its end", at, id))
					return
				}
				if item := data[at : at+length : at+length]; !yield(refTo(id, at, item), item) {
					return
				}
				at += length
			}
		}
	}
}
