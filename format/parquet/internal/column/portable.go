package column

import (
	"fmt"

	footer "github.com/parquet-go/parquet-go/format"
)

// Trino lacks the other codecs, and split streams. polars lacks deltas of fixed bytes.

func isPortableCodec(codec footer.CompressionCodec) bool {
	return codec == footer.Uncompressed || codec == footer.Snappy || codec == footer.Gzip || codec == footer.Zstd
}

func isPortableEncoding(encoding footer.Encoding, of footer.Type) bool {
	return encoding != footer.ByteStreamSplit && (encoding != footer.DeltaByteArray || of != footer.FixedLenByteArray)
}

// CheckPortable fails for a chunk that a portable [Plan] would not write.
func CheckPortable(chunk *footer.ColumnMetaData) error {
	if !isPortableCodec(chunk.Codec) {
		return fmt.Errorf("the compression %v", chunk.Codec)
	}
	for _, encoding := range chunk.Encoding {
		if !isPortableEncoding(encoding, chunk.Type) {
			return fmt.Errorf("the encoding %v", encoding)
		}
	}
	return nil
}

func (p *Plan) codec() footer.CompressionCodec {
	if p.Codec != nil {
		return *p.Codec
	}
	if codec := p.Inputs.usualCodec(); !p.Portable || isPortableCodec(codec) {
		return codec
	}
	return footer.Snappy
}
