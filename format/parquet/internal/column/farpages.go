package column

import (
	"github.com/klauspost/compress/zstd"
	footer "github.com/parquet-go/parquet-go/format"
)

// Zstandard finds a repeat only within its page. If each input repeats texts of its own, a merge of ten puts those ten times as far
// apart, and usual pages may then take many times what the inputs did. So a column that swells tries one large page, and goes
// on with those if that helps. journal/repeats-far-apart.md has the figures.
const (
	// The format recommends that no frame need a larger window.
	farPageBytes = 8 << 20
	// A column has swollen if its pages take this many times what the inputs did. A large page must come to this part of usual ones.
	leastSwelling, mostShareOfFarPage = 1.5, 0.8
)

var farEncoders = newZstdEncoders(zstd.SpeedBetterCompression, farPageBytes)

// A large page is held as texts, as a page and as a frame.
var farPagesBytes = farEncoders.Bytes + 3*farPageBytes

// A reach decides how large the pages of one column's texts are.
type reach struct {
	isFar bool
	// These are totals of the usual pages since the last large one: as they are stored, and their items and plain bytes.
	stored, items, plain float64
	// patience is how many plain bytes must pass before a large page is tried again.
	patience float64
}

// adjustReach follows each page of data.
func (w *Writer) adjustReach(stored int64) {
	plan, r := w.plan, &w.plan.reach
	if !w.leaf.HasTexts() || w.encoding == footer.RLEDictionary || w.chunk.Metadata.Codec != footer.Zstd || plan.Spare == nil {
		return
	}
	if r.isFar {
		// A page that its chunk has cut short says little.
		isFull := len(w.data) >= farPageBytes/2 || w.items >= pageItems
		if isFull && float64(stored)/size(w.page) > mostShareOfFarPage*r.stored/r.plain {
			*r = reach{patience: max(4*r.patience, 16*farPageBytes)}
		}
		return
	}
	r.stored, r.items, r.plain = r.stored+float64(stored), r.items+float64(w.items), r.plain+size(w.page)
	swells := len(w.data) >= pageBytes && r.plain >= r.patience && r.stored > leastSwelling*r.items*plan.Inputs.bytesPerItem()
	r.isFar = swells && !plan.WantsSpeed && plan.Spare.has(&plan.Spare.farPages, farPagesBytes)
}
