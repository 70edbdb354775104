package column

import (
	"encoding/binary"
	"math"
)

// An effort is a way to make a Zstandard frame. Each takes longer than the one before.
type effort int

const (
	noCodes effort = iota
	noSearch
	searchByNumbers
	searchByNumbersWithCodes
	fastSearch
	thoroughSearch
)

const (
	// A search must save this part of the frame. A fast one, like Huffman codes, also pays if it saves this part of what it reads.
	leastSaving, leastSavingOfInput = 0.1, 0.03
	// A search by numbers takes the place of the library's if its frame is at most this many times as large. It is tried against
	// the library's again at a page that shrinks less than the last trial's did, by mostDrift.
	mostGrowthByNumbers, mostDrift = 1.03, 1.25
	// So many pages follow each trial. That doubles while trials agree.
	leastPagesPerTrial, maxPagesPerTrial = 8, 128
	goodRatio                            = 0.25
	leastTriedBytes, leastDriftBytes     = 4 << 10, 1 << 10
)

// A habit is how much effort Zstandard gets for the pages of one column.
type habit struct {
	effort effort
	// pages were to follow the last trial, and left of those are still to come.
	pages, left int
	// ratio is the size of the last trial's frame, over that of its page.
	ratio float64
}

func (h *habit) shrinksWell() bool { return h.ratio > 0 && h.ratio < goodRatio }

// compress returns a frame, which is in *buffer. If that would be over usual bytes, it may search thoroughly.
func (h *habit) compress(buffer *[]byte, page []byte, r records, usual float64) []byte {
	if len(page) < leastTriedBytes {
		return compressZstd(zstdEncoders, buffer, page)
	}
	switch h.left--; {
	case h.left < 0:
	case h.effort == fastSearch:
		return compressZstd(zstdEncoders, buffer, page)
	case h.effort == thoroughSearch:
		return compressZstd(thoroughEncoders, buffer, page)
	case h.effort >= searchByNumbers:
		if !r.areSearchable(page) {
			break
		}
		if frame, _ := searchedFrame(buffer, page, r, h.effort == searchByNumbersWithCodes); size(frame) < mostDrift*h.ratio*size(page)+leastDriftBytes {
			return frame
		}
	default:
		// Another ratio means that the values have changed their nature.
		if frame := quickFrame(buffer, page, r, h.effort == noSearch); math.Abs(size(frame)/size(page)/h.ratio-1) < leastSaving {
			return frame
		}
	}
	best := tryEfforts(buffer, page, r, usual)
	if best == fastSearch && r.areSearchable(page) {
		best = trySearchByNumbers(buffer, page, r)
	}
	h.pages = min(max(2*h.pages*One(best == h.effort), leastPagesPerTrial), maxPagesPerTrial)
	h.effort, h.left, h.ratio = best, h.pages, size(*buffer)/size(page)
	return *buffer
}

// tryEfforts leaves the smallest frame in *buffer, and returns the most effort that paid.
func tryEfforts(buffer *[]byte, page []byte, r records, usual float64) (best effort) {
	quickFrame(buffer, page, r, false)
	other := borrow()
	defer giveBack(other)
	try := func(e effort, frame []byte, mustSave float64) {
		if size(*buffer)-size(frame) > mustSave {
			best = e
		}
		if len(frame) < len(*buffer) {
			*buffer = append((*buffer)[:0], frame...)
		}
	}
	try(noSearch, quickFrame(other, page, r, true), leastSavingOfInput*size(*buffer))
	if size(*buffer) <= usual && !mayRepaySearch(other, page, r, best == noSearch) {
		return best
	}
	try(fastSearch, compressZstd(zstdEncoders, other, page), leastSavingOfSearch(*buffer, page))
	// A thorough search is far slower where it finds few repeats.
	if best == fastSearch && size(*buffer) < goodRatio*size(page) && (1-leastSaving)*size(*buffer) > usual {
		try(thoroughSearch, compressZstd(thoroughEncoders, other, page), leastSaving*size(*buffer))
	}
	return best
}

func leastSavingOfSearch(frame, page []byte) float64 {
	return min(leastSaving*size(frame), leastSavingOfInput*size(page))
}

// mayRepaySearch is false for a large page of numbers that seldom come twice, and whose end gains little from a search.
// A wide file's columns have few pages each, so whole trials of them would be much of a merge.
func mayRepaySearch(buffer *[]byte, page []byte, r records, mayCode bool) bool {
	if !r.areSearchable(page) || r.count < 3*trialValues || oftenRecur(page[len(page)-8*r.count:]) {
		return true
	}
	sample := page[len(page)-8*trialValues:]
	quick := quickFrame(buffer, sample, records{trialValues, 8}, mayCode)
	// A search of the whole page has more to find repeats in, so the sample needs only a part of the saving.
	most := size(quick) - leastSavingOfSearch(quick, sample)/4
	return size(compressZstd(zstdEncoders, buffer, sample)) < most
}

// oftenRecur reports whether several of the last few numbers have a low half that has come before.
func oftenRecur(numbers []byte) bool {
	const few, several = 64, 3
	var last [1 << 10]uint32
	slotOf := func(half uint32) *uint32 { return &last[half*0x9e3779b1>>22] }
	end, found := len(numbers)-8*few, 0
	for at := end; at < len(numbers); at += 8 {
		half := binary.LittleEndian.Uint32(numbers[at:])
		*slotOf(half) = half
	}
	for at := 0; at < end && found < several; at += 8 {
		half := binary.LittleEndian.Uint32(numbers[at:])
		found += One(*slotOf(half) == half)
	}
	return found == several
}

// trySearchByNumbers follows a trial that the library's fast search won, and returns the least effort that does about as well.
func trySearchByNumbers(buffer *[]byte, page []byte, r records) effort {
	other := borrow()
	defer giveBack(other)
	most := mostGrowthByNumbers * size(*buffer)
	frame, savedByCodes := searchedFrame(other, page, r, true)
	if size(frame) > most {
		return fastSearch
	}
	*buffer = append((*buffer)[:0], frame...)
	return searchByNumbers + effort(One(size(frame)+float64(savedByCodes) > most))
}

func size(data []byte) float64 { return float64(len(data)) }
