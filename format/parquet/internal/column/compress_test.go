package column

import (
	"testing"

	footer "github.com/parquet-go/parquet-go/format"
)

func TestAPageThatCompressesBestIsStillRead(t *testing.T) {
	page := make([]byte, 8<<20)
	for _, codec := range []footer.CompressionCodec{footer.Snappy, footer.Gzip, footer.Zstd, footer.Lz4Raw, footer.Brotli} {
		packed, err := compress(codec, new([]byte), page)
		if err != nil || !mayHold(codec, packed, len(page)) || mayHold(codec, packed, maxPageBytes) {
			t.Errorf("%v packs it in %d bytes, and their bound is wrong: %v", codec, len(packed), err)
		}
	}
}
