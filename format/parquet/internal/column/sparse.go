package column

import (
	"encoding/binary"
	"math/bits"
)

// In a sparse column most rows have only the definition level 0. These methods pass the other rows and their places, and handle
// the rest as runs, so that the cost follows the values. The leaf must be nullable, and not in a list.

const (
	// A page of such a column may have this many times the usual items.
	sparsePages = 4
	// Each level that is not 0 takes this much to list. A page with many is read as a byte for each level, which takes less.
	placeBytes = 5
)

// decodeSparseLevels sets r.definitions to those of n levels that are not 0, and r.places to their items. It reports whether it
// has, which it does not if they are too many or seem damaged.
func (r *Reader) decodeSparseLevels(data []byte, n int) bool {
	most, limit := r.leaf.MaxDefinition, n/placeBytes
	h, levels, places := hybrid{data: data, width: levelWidth(most)}, r.definitions[:0], r.places[:0]
	for at := 0; at < n; {
		if h.nextRun() != nil {
			return false
		}
		if repeats := min(h.repeats, n-at); repeats > 0 {
			if h.value > int32(most) || h.value != 0 && len(places)+repeats > limit {
				return false
			}
			for i := 0; i < repeats && h.value != 0; i++ {
				levels, places = append(levels, byte(h.value)), append(places, int32(at+i))
			}
			at, h.repeats = at+repeats, 0
			continue
		}
		if h.width == 1 {
			packed, count := h.takePacked(64)
			count = min(count, n-at)
			// The page has padding, so a whole word can be loaded.
			for word := binary.LittleEndian.Uint64(packed[:8]) & (1<<count - 1); word != 0; word &= word - 1 {
				levels, places = append(levels, 1), append(places, int32(at+bits.TrailingZeros64(word)))
			}
			if at += count; len(places) > limit {
				return false
			}
			continue
		}
		var eight [8]byte
		packed, count := h.takePacked(len(eight))
		if count = min(count, n-at); !unpackLevels(eight[:], packed, count, h.width, most) || len(places) > limit {
			return false
		}
		for i, level := range eight[:count] {
			if level != 0 {
				levels, places = append(levels, level), append(places, int32(at+i))
			}
		}
		at += count
	}
	r.definitions, r.places, r.placesRead = levels, places, 0
	return true
}

// ReadPresent passes over some rows, and appends to v those whose level is not 0. For each it appends to *places its number
// among the rows, plus first.
func (r *Reader) ReadPresent(v *Vector, places *[]uint16, first, rows int) error {
	for rows > 0 {
		more, err := r.fill()
		if err != nil {
			return err
		}
		if !more {
			return errFewerRows
		}
		end, start := min(r.read+rows, r.items), len(v.Definitions)
		if r.hasPlaces {
			next := r.placesRead
			for ; next < len(r.places) && int(r.places[next]) < end; next++ {
				*places = append(*places, uint16(first+int(r.places[next])-r.read))
			}
			v.Definitions, r.placesRead = append(v.Definitions, r.definitions[r.placesRead:next]...), next
		} else {
			for i, level := range r.definitions[r.read:end] {
				if level != 0 {
					v.Definitions, *places = append(v.Definitions, level), append(*places, uint16(first+i))
				}
			}
		}
		if err := r.readValues(v, v.Definitions[start:], len(v.Definitions)-start); err != nil {
			return err
		}
		r.read, first, rows = end, first+end-r.read, rows-(end-r.read)
	}
	return nil
}

// WriteAmongNulls adds some rows, of which v has those at the rising places. The others have the level 0.
// A chunk's rows come either all by this method, or all by Write.
func (w *Writer) WriteAmongNulls(v *Vector, places []uint16, rows int) error {
	for _, place := range places {
		w.places = append(w.places, int32(w.items)+int32(place))
	}
	w.add(*v)
	w.items += rows - v.Len()
	if values := len(w.numbers) + len(w.codes); w.items >= sparsePages*pageItems || values >= w.usualItems() || len(w.data) >= pageBytes || w.dictionaryIsFull() {
		return w.endPage()
	}
	return nil
}

// appendSparseLevels is appendLevels for the definitions of a page that lack those of 0.
func (w *Writer) appendSparseLevels() error {
	if len(w.places) > w.items/32 {
		levels := Resize(&w.seen, w.items)
		clear(levels)
		for i, place := range w.places {
			levels[place] = w.definitions[i]
		}
		return w.appendLevels(levels, w.leaf.MaxDefinition)
	}
	// These are repeats alone, since packing the eight around each value would be slower and larger.
	runs, at := w.encoded[:0], 0
	add := func(level byte, end int) {
		if end > at {
			runs, at = append(binary.AppendUvarint(runs, uint64(end-at)<<1), level), end
		}
	}
	for i, place := range w.places {
		if i == 0 || w.places[i-1]+1 < place {
			add(0, int(place))
		}
		if i+1 == len(w.places) || w.places[i+1] > place+1 || w.definitions[i+1] != w.definitions[i] {
			add(w.definitions[i], int(place)+1)
		}
	}
	add(0, w.items)
	w.encoded, w.page = runs, append(binary.LittleEndian.AppendUint32(w.page, uint32(len(runs))), runs...)
	return nil
}

// unlistedNulls counts the current page's items that have no level in w.definitions.
func (w *Writer) unlistedNulls() int {
	return (w.items - len(w.definitions)) * One(w.leaf.MaxDefinition > 0)
}
