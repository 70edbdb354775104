package parquet

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A file's notes describe each row group well enough for a merge to copy it without decoding it. They lie just before the
// seal's headers, so the seal's checksum covers them, and no other reader looks there. Numbers are little-endian:
//
//	note  = flags (1 byte), level of compression (1), digest (8), checksum (4), first key, last key
//	key   = length (2), bytes
//	notes = { note }, their length in all (4), notesMagic
const (
	notesMagic     = "TampGrp1"
	fixedNoteBytes = 1 + 1 + 8 + 4

	mayRepeatFlag, lacksStatisticsFlag = 1, 2
)

// A note describes one row group. Its checksum is the CRC32C of the group's chunks, each followed by its Bloom filter.
type note struct {
	merging.Block
	// level is the table's setting when the group was compressed, or 0.
	level byte
	// lacksStatistics is set if the footer leaves out those of some chunk.
	lacksStatistics bool
}

func encodeNotes(notes []note) (to []byte) {
	for _, n := range notes {
		to = append(to, byte(mayRepeatFlag*column.One(n.Repeats)|lacksStatisticsFlag*column.One(n.lacksStatistics)), n.level)
		to = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(to, n.Digest), n.Checksum)
		for _, key := range [][]byte{n.First, n.Last} {
			to = append(binary.LittleEndian.AppendUint16(to, uint16(len(key))), key...)
		}
	}
	return append(binary.LittleEndian.AppendUint32(to, uint32(len(to))), notesMagic...)
}

// parseNotes returns nil unless the data has just one note for each row group.
func parseNotes(data []byte, groups []footer.RowGroup) (notes []note) {
	for _, group := range groups {
		if len(data) < fixedNoteBytes || data[0] > mayRepeatFlag|lacksStatisticsFlag {
			return nil
		}
		n := note{level: data[1], lacksStatistics: data[0]&lacksStatisticsFlag != 0}
		n.Repeats, n.Rows = data[0]&mayRepeatFlag != 0, uint64(group.NumRows)
		n.Digest, n.Checksum, data = binary.LittleEndian.Uint64(data[2:]), binary.LittleEndian.Uint32(data[10:]), data[fixedNoteBytes:]
		for _, key := range []*[]byte{&n.First, &n.Last} {
			if len(data) < 2 || len(data) < 2+int(binary.LittleEndian.Uint16(data)) {
				return nil
			}
			end := 2 + int(binary.LittleEndian.Uint16(data))
			*key, data = slices.Clip(data[2:end]), data[end:]
		}
		notes = append(notes, n)
	}
	if len(data) > 0 {
		return nil
	}
	return notes
}

// readNotes returns nil if the file has none.
func (s *sealedFile) readNotes(groups []footer.RowGroup) ([]note, error) {
	var end [4 + len(notesMagic)]byte
	at := s.beforeHeaders.End() - int64(len(end))
	if at < s.beforeHeaders.Offset {
		return nil, nil
	}
	if err := column.ReadAt(s.file, end[:], at); err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(end[:]))
	if string(end[4:]) != notesMagic || length > at-s.beforeHeaders.Offset {
		return nil, nil
	}
	data := make([]byte, length)
	if err := column.ReadAt(s.file, data, at-length); err != nil {
		return nil, err
	}
	return parseNotes(data, groups), nil
}

// notesFit reports whether some notes are of the keys that the table has, and add up to the catalog's record of the file.
// They need not: the file may have been written for another table, and imported.
func (in *input) notesFit(notes []note, keys []*node) bool {
	return addUpTo(notes, in.declared) && in.isSortedBy(keys)
}

func addUpTo(notes []note, file *tampv1.File) bool {
	var sum merging.Sum
	for _, n := range notes {
		sum.Add(n.Sum)
	}
	if len(notes) == 0 || file.ColumnDigest == nil || sum != (merging.Sum{Rows: file.Rows, Digest: *file.ColumnDigest}) {
		return false
	}
	return bytes.Equal(notes[0].First, file.MinKey) && bytes.Equal(notes[len(notes)-1].Last, file.MaxKey)
}

// isSortedBy reports whether a file's footer names just these sort columns.
func (in *input) isSortedBy(keys []*node) bool {
	return slices.EqualFunc(in.groups[0].SortingColumns, keys, func(sorted footer.SortingColumn, leaf *node) bool { return int(sorted.ColumnIdx) == leaf.index })
}

// visitExtremes is visit, but gives only the least and the greatest value of each row group if it can trust the statistics
// for those, as it can in a file with notes. The leaf is a top-level one of the file's own.
func (p *pass) visitExtremes(in *input, leaf *node, each func(*column.Vector)) error {
	var extremes column.Vector
	for group := range in.groups {
		statistics := &in.chunk(group, leaf).Statistics
		for _, bound := range [][]byte{statistics.MinValue, statistics.MaxValue} {
			value, ok := leaf.stored.ParseValue(bound)
			if in.notes == nil || !ok || len(bound) == 0 || statistics.NullCount > 0 {
				return p.visit(in, leaf, each)
			}
			extremes.Append(value)
		}
	}
	each(&extremes)
	return nil
}

// extentsOf returns where a row group's chunks and Bloom filters are, in the order of its checksum.
func extentsOf(group *footer.RowGroup) (extents []column.Extent) {
	for i := range group.Columns {
		chunk := &group.Columns[i].MetaData
		if extents = append(extents, column.ExtentOf(chunk)); chunk.BloomFilterLength > 0 {
			extents = append(extents, filterOf(chunk))
		}
	}
	return extents
}

func filterOf(chunk *footer.ColumnMetaData) column.Extent {
	return column.Extent{Offset: chunk.BloomFilterOffset, Length: int64(chunk.BloomFilterLength)}
}

func checksumOf(file io.ReaderAt, group *footer.RowGroup) (checksum uint32, _ error) {
	table, buffer := crc32.MakeTable(crc32.Castagnoli), make([]byte, min(max(group.TotalCompressedSize, 4<<10), 64<<10))
	for _, extent := range extentsOf(group) {
		for at := extent.Offset; at < extent.End(); at += int64(len(buffer)) {
			part := buffer[:min(int64(len(buffer)), extent.End()-at)]
			if err := column.ReadAt(file, part, at); err != nil {
				return 0, err
			}
			checksum = crc32.Update(checksum, table, part)
		}
	}
	return checksum, nil
}

// notesOf takes the open file's row groups as its footer will have them.
func (o *output) notesOf(file io.ReaderAt, groups []footer.RowGroup) (notes []note, err error) {
	for i, group := range o.groups {
		n := note{level: o.layout.level}
		n.First, n.Last, n.Digest, n.Repeats = group.minKey, group.maxKey, group.digest, o.mayRepeat
		if group.copyOf != nil {
			n.Checksum, n.level = group.copyOf.block.Checksum, group.copyOf.block.level
		} else if n.Checksum, err = checksumOf(file, &groups[i]); err != nil {
			return nil, err
		}
		n.lacksStatistics = o.isPublished() && slices.ContainsFunc(group.chunks, func(c *column.Chunk) bool {
			return misleads(c.Metadata.Type, c.Metadata.NumValues, &c.Metadata.Statistics)
		})
		notes = append(notes, n)
	}
	return notes, nil
}
