package column

import (
	"io"

	footer "github.com/parquet-go/parquet-go/format"
)

// No file records how hard Zstandard worked on it. So that a merge does not undo that work, a Writer compresses one of the
// inputs' own pages again, and takes the lowest level that comes within a tenth of the size that the page had.
const (
	// BestLevel is the highest that has an encoder of its own, which takes about BestLevelBytes of memory.
	BestLevel, BestLevelBytes = 10, 40 << 20

	leastSampledBytes, mostSampledBytes = 32 << 10, 2 << 20
	// A higher level must save at least this part of the frame.
	leastSavingOfLevel = 0.03
)

// A Sample is a chunk of an input, to whose compression a plan's is to be raised.
type Sample struct {
	File  io.ReaderAt
	Chunk *footer.ColumnMetaData
}

// Spare is memory that the plans of one pass take only if they turn out to need it, and then share. Without it, they compress less.
type Spare struct {
	// Take reserves some bytes until the pass ends, unless it would have to wait. It may be nil.
	Take func(bytes int64) bool
	// These are set once they have been reserved.
	bestLevel, farPages bool
}

func (s *Spare) has(reserved *bool, bytes int64) bool {
	*reserved = *reserved || s.Take != nil && s.Take(bytes)
	return *reserved
}

// chooseLevel does nothing after the first time. A sample that cannot be read is ignored, since the merge will read it too.
func (p *Plan) chooseLevel() {
	sample := p.Sample
	if p.Sample = nil; sample == nil || p.Level > 0 || sample.Chunk.Codec != footer.Zstd || p.codec() != footer.Zstd {
		return
	}
	var pages, largest pageSource
	for pages.open(sample.File, sample.Chunk); pages.more() && pages.readHeader() == nil; {
		// A dictionary says little of the other pages, and the C library's fastest level does far better on some than Go's.
		_, encoding := pages.values()
		h, hasValues := &pages.header, pages.header.Type != footer.DictionaryPage && !isCoded(encoding)
		if hasValues && h.UncompressedPageSize <= mostSampledBytes && h.CompressedPageSize > largest.header.CompressedPageSize {
			largest = pages
		}
	}
	if largest.header.UncompressedPageSize < leastSampledBytes {
		return
	}
	buffer, frame := borrow(), borrow()
	defer giveBack(buffer)
	defer giveBack(frame)
	page, err := largest.readBody(buffer)
	if err != nil {
		return
	}
	stored := float64(largest.header.CompressedPageSize)
	smallest := size(quickFrame(frame, page, records{len(page) / max(p.Leaf.Width, 1), p.Leaf.Width}, true))
	if (1-leastSaving)*smallest <= stored {
		return
	}
	if smallest = min(smallest, size(compressZstd(zstdEncoders, frame, page))); (1-leastSaving)*smallest <= stored {
		return
	}
	for _, level := range [...]int{3, 6, BestLevel} {
		if (1-leastSaving)*smallest <= stored || level == BestLevel && !p.Spare.has(&p.Spare.bestLevel, BestLevelBytes) {
			return
		}
		if got := size(compressZstd(encodersOfLevel(level), frame, page)); got < (1-leastSavingOfLevel)*smallest {
			p.Level, smallest = level, got
		}
	}
}
