package parquet

import (
	"bytes"
	"cmp"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A row group's bytes are known only once all its columns are written, so it is planned by an estimate, and files
	// end between groups. With this many groups to a file, a file is within an eighth of its target if that is right.
	groupsPerFile = 4
	maxGroupBytes = 128 << 20
	// A wide file's row groups are larger by this for each column, so that its footer stays a small part of it.
	leastChunkBytes = 16 << 10
	// About what a chunk takes in a file beside its values: its pages' headers, and its parts of the indexes and the footer.
	describedChunkBytes = 200
	leastThoroughLevel  = 6
)

// A layout says how large a pass's row groups are, and how hard they are compressed.
type layout struct {
	// groupBytes is the size at which a row group ends. One of an input's is worth copying from leastCopied to mostCopied.
	groupBytes, leastCopied, mostCopied int64
	// level is the table's setting, or 0.
	level byte
}

// layoutFor follows the table's settings. Without one, a lookup that reads a whole row group should read about as much of the
// output as it did of the inputs, and no row group should be so small that its dictionaries and footer swell the file.
func (p *pass) layoutFor(settings *tampv1.Layout, targetBytes int64) layout {
	inputs := slices.Concat(p.runs...)
	useful := sizes.leastGroupBytes + int64(len(p.columns))*min(leastChunkBytes, sizes.leastGroupBytes/128)
	l := layout{groupBytes: max(useful, bytesOfLookup(inputs)), leastCopied: useful / 2, mostCopied: maxGroupBytes}
	if len(p.keys) == 0 {
		// Nothing is looked up by key, and a filter gains most from row groups that stay as narrow as they came.
		l.groupBytes = useful
		for i := range inputs {
			l.groupBytes = max(l.groupBytes, bytesOfLookup(inputs[i:i+1]))
		}
	}
	if l.level = byte(settings.GetCompressionLevel()); !usesZstd(settings) {
		l.level = 0
	}
	if size := int64(min(settings.GetBlockBytes(), maxGroupBytes)); size > 0 {
		l.groupBytes, l.leastCopied, l.mostCopied = size, size/2, 2*size
	}
	// A smaller row group would be mostly its own description.
	l.raiseTo(2 * describedChunkBytes * int64(len(p.columns)))
	l.raiseTo(p.leastGroupBytes)
	total := p.inputBytes()
	if l.groupBytes = min(l.groupBytes, maxGroupBytes); total > targetBytes {
		l.groupBytes, l.mostCopied = min(l.groupBytes, targetBytes/groupsPerFile), min(l.mostCopied, targetBytes/2)
	}
	l.leastCopied = min(l.leastCopied, l.groupBytes/2)
	return l
}

func (l *layout) raiseTo(groupBytes int64) {
	if groupBytes > l.groupBytes {
		l.groupBytes, l.leastCopied, l.mostCopied = groupBytes, groupBytes/2, max(l.mostCopied, 2*groupBytes)
	}
}

func (p *pass) inputBytes() (total int64) {
	for _, run := range p.runs {
		for _, in := range run {
			total += in.bytes
		}
	}
	return total
}

func usesZstd(settings *tampv1.Layout) bool {
	codec, isSet := codecs[settings.GetCompression()]
	return !isSet || codec == footer.Zstd
}

var codecs = map[tampv1.Compression]footer.CompressionCodec{
	tampv1.Compression_COMPRESSION_NONE: footer.Uncompressed, tampv1.Compression_COMPRESSION_SNAPPY: footer.Snappy, tampv1.Compression_COMPRESSION_ZSTD: footer.Zstd,
}

// compressAs tells a pass's columns how to make their pages.
func (p *pass) compressAs(settings *tampv1.Layout) {
	codec, isSet := codecs[settings.GetCompression()]
	largest := slices.MaxFunc(slices.Concat(p.runs...), func(a, b *input) int { return cmp.Compare(a.bytes, b.bytes) })
	// Files follow each other, but for late rows, if a time leads the key.
	meetsLateRows := len(p.keys) > 0 && (p.keys[0].leaf.kind.Logical == "TIMESTAMP" || p.keys[0].leaf.kind.Logical == "DATE")
	for _, c := range p.columns {
		c.plan.Sample, c.plan.Spare = largest.sampleOf(c.leaf), &p.spare
		c.plan.MeetsLateRows, c.plan.WantsSpeed = meetsLateRows, p.out.layout.level > 0 && p.out.layout.level < leastThoroughLevel
		if c.plan.Level = int(p.out.layout.level); isSet {
			c.plan.Codec = &codec
		}
	}
}

// sampleOf returns a leaf's largest chunk, or nil if that is too small a part of the file to be worth a higher level.
func (in *input) sampleOf(leaf *node) *column.Sample {
	const leastShare, leastFileBytes = 8, 64 << 10
	if in.bytes < leastFileBytes {
		return nil
	}
	a, sample := newAdapter(in.schema, leaf), &column.Sample{File: in.data}
	var total int64
	for group := 0; a.hasValues && group < len(in.groups); group++ {
		chunk := in.chunk(group, a.source)
		if total += chunk.TotalCompressedSize; sample.Chunk == nil || chunk.TotalCompressedSize > sample.Chunk.TotalCompressedSize {
			sample.Chunk = chunk
		}
	}
	if total*leastShare < in.bytes {
		return nil
	}
	return sample
}

// keeps reports whether an input's row group is as good as one that the pass would write.
func (l layout) keeps(size, rows int64, level byte) bool {
	return (size >= l.leastCopied || rows >= int64(sizes.groupRows)/4) && size <= l.mostCopied && (l.level == 0 || level == l.level)
}

// bytesOfLookup returns the most that a reader of one key takes from the inputs: a row group of each file whose range has it.
func bytesOfLookup(inputs []*input) (most int64) {
	type edge struct {
		key    []byte
		change int64
	}
	var edges []edge
	for _, in := range inputs {
		var largest int64
		for i := range in.groups {
			largest = max(largest, storedBytes(&in.groups[i]))
		}
		edges = append(edges, edge{in.declared.GetMinKey(), largest}, edge{in.declared.GetMaxKey(), -largest})
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.change, a.change)) })
	var open int64
	for _, e := range edges {
		open += e.change
		most = max(most, open)
	}
	return most
}
