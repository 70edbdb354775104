package cli

import (
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type layoutFlags struct {
	Compression      *string    `enum:"inputs,none,snappy,zstd" placeholder:"inputs|none|snappy|zstd" help:"Compress new files this way. At first as a merge's inputs are."`
	CompressionLevel *uint32    `placeholder:"N" help:"Compress with Zstandard at this level, from 1 to 22. At first 0, which lets each merge choose."`
	BlockSize        *blockSize `placeholder:"SIZE" help:"Give Parquet's row groups, or an sstable's blocks, about this size. At first auto."`
}

// A blockSize of 0 is written "auto".
type blockSize byteSize

func (s *blockSize) UnmarshalText(text []byte) error {
	if string(text) == "auto" {
		*s = 0
		return nil
	}
	return (*byteSize)(s).UnmarshalText(text)
}

var compressions = map[string]tampv1.Compression{
	"inputs": tampv1.Compression_COMPRESSION_AS_INPUTS, "none": tampv1.Compression_COMPRESSION_NONE,
	"snappy": tampv1.Compression_COMPRESSION_SNAPPY, "zstd": tampv1.Compression_COMPRESSION_ZSTD,
}

// layout returns nil if no flag was given.
func (f layoutFlags) layout() *tampv1.Layout {
	if f == (layoutFlags{}) {
		return nil
	}
	layout := &tampv1.Layout{CompressionLevel: f.CompressionLevel, BlockBytes: (*uint64)(f.BlockSize)}
	if f.Compression != nil {
		layout.Compression = compressions[*f.Compression]
	}
	return layout
}

// describeLayout returns "" for one that has only defaults.
func describeLayout(layout *tampv1.Layout) string {
	var parts []string
	for name, compression := range compressions {
		if compression == layout.GetCompression() && name != "inputs" {
			parts = append(parts, "compression "+name)
		}
	}
	if level := layout.GetCompressionLevel(); level > 0 {
		parts = append(parts, fmt.Sprint("level ", level))
	}
	if size := layout.GetBlockBytes(); size > 0 {
		parts = append(parts, fmt.Sprint("blocks of ", byteSize(size)))
	}
	return strings.Join(parts, ", ")
}
