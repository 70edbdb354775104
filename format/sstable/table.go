package sstable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/quarrystone/tamp/format"
)

// The last eight bytes of a file say whose format it has.
const (
	levelDBMagic = "\x57\xfb\x80\x8b\x24\x75\x47\xdb"
	rocksDBMagic = "\xf7\xcf\xf4\x85\xb7\x41\xe2\x88"
	pebbleMagic  = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
)

// Versions of Pebble's format, by what they changed.
const (
	versionColumnMetaindex  = 6
	versionColumnProperties = 7
	newestVersion           = 7
)

const (
	levelDBFooterBytes = 48
	// The footer of RocksDB, and of Pebble up to version 5. Versions 6 and 7 each added four bytes.
	footerBytes    = 53
	maxFooterBytes = footerBytes + 8
)

const (
	byteOrder      = "leveldb.BytewiseComparator"
	propertiesName = "rocksdb.properties"
	bloomPolicy    = "rocksdb.BuiltinBloomFilter"
	bloomName      = "fullfilter." + bloomPolicy
	indexTypeName  = "rocksdb.block.based.table.index.type"
	twoLevelIndex  = 2
	// filterBitsName is the property of an [outputFilter]: its bits for each entry.
	filterBitsName = "tamp.filter.bits"
	// zstdLevelName is the property of a file whose table had chosen a level: which of the library's four encoders that was.
	zstdLevelName = "tamp.zstd.level"
)

// A table is an open file, with what its footer and its properties say of it.
//
// Pebble's own reader cannot supply these: it refuses a file unless it is told the name of the file's
// merge operator, which is among the properties.
type table struct {
	file io.ReaderAt
	size int64
	// version is 0 in a file of LevelDB or RocksDB.
	version      uint32
	rocks        rocksLayout
	checksum     block.ChecksumType
	index, bloom block.Handle
	// descriptions is zero unless this package wrote the file, and it has several blocks.
	descriptions block.Handle
	// kept is the memory that its reader holds beside one block.
	kept int

	rows, keyBytes, valueBytes uint64
	// dataBytes is the size of the blocks of rows and of values, as stored.
	dataBytes   uint64
	filterBits  uint64
	zstdLevel   uint64
	compression string
	merger      string
	// hasTwoLevels says that the index names blocks of the index, and hasValueBlocks that some values are stored apart from their keys.
	hasTwoLevels, hasValueBlocks bool
	// byEngine is set by a property that Pebble and RocksDB always write, and this package never does.
	byEngine   bool
	tombstones uint64
}

// openTable refuses every file whose meaning a merge would change.
func openTable(file io.ReaderAt, size int64) (*table, error) {
	t := &table{file: file, size: size}
	metaindex, err := t.readFooter()
	if err != nil {
		return nil, err
	}
	var properties block.Handle
	err = t.readPairs(metaindex, t.version >= versionColumnMetaindex, func(name, value []byte) error {
		switch string(name) {
		case propertiesName:
			properties, _ = block.DecodeHandle(value)
		case bloomName:
			t.bloom, _ = block.DecodeHandle(value)
		case rocksIndexName:
			t.index, _ = block.DecodeHandle(value)
		case "rocksdb.compression_dict":
			return unsupported("its blocks are compressed with a dictionary")
		case descriptionsName:
			t.descriptions, _ = block.DecodeHandle(value)
		case "rocksdb.range_del", "rocksdb.range_del2":
			return unsupported("it has range deletions") // Older writers did not count them in a property.
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if properties.Length == 0 {
		return nil, unsupported("it has no properties, like a file of LevelDB")
	}
	return t, t.readPairs(properties, t.version >= versionColumnProperties, t.noteProperty)
}

// versionInDoubt reports whether only the whole file's checksum can show that its values are read rightly. No checksum of its own
// covers the version, and nothing else tells the first whose values have a prefix from those before it.
func (t *table) versionInDoubt() bool {
	return t.version != 0 && t.version <= versionValuePrefix && (t.byEngine || t.version != writtenVersion)
}

func unsupported(reason string, args ...any) error {
	return fmt.Errorf("%w: %s", format.ErrUnsupported, fmt.Sprintf(reason, args...))
}

func (t *table) readFooter() (metaindex block.Handle, err error) {
	if t.size < levelDBFooterBytes {
		return metaindex, errors.New("it is too short to be an sstable")
	}
	tail := make([]byte, min(t.size, maxFooterBytes))
	if err := t.readAt(tail, t.size-int64(len(tail))); err != nil {
		return metaindex, err
	}
	magic, version := string(tail[len(tail)-8:]), binary.LittleEndian.Uint32(tail[len(tail)-12:])
	length := footerBytes
	switch {
	case magic == levelDBMagic:
		length = levelDBFooterBytes
	case magic == rocksDBMagic && (version < oldestRocksVersion || version > newestRocksVersion):
		return metaindex, unsupported("it has RocksDB's format_version %d, and only %d to %d can be read", version, oldestRocksVersion, newestRocksVersion)
	case magic == rocksDBMagic:
		t.rocks.version = version
	case magic != pebbleMagic || version == 0:
		return metaindex, errors.New("it does not end as an sstable does")
	case version > newestVersion:
		return metaindex, unsupported("it has version %d of Pebble's format, and the newest that can be read is %d", version, newestVersion)
	default:
		t.version = version
		length += 4 * max(int(version)-5, 0)
	}
	if length > len(tail) {
		return metaindex, errors.New("it is shorter than its footer")
	}
	footer := tail[len(tail)-length:]
	t.checksum = block.ChecksumTypeCRC32c
	if magic != levelDBMagic {
		t.checksum, footer = block.ChecksumType(footer[0]), footer[1:]
	}
	if t.rocks.version > 0 && (t.checksum == block.ChecksumTypeNone || t.checksum > checksumXXH3) {
		return metaindex, unsupported("its blocks have no checksums, or an unknown kind (RocksDB's checksum type %d)", t.checksum)
	}
	if t.rocks.version >= rocksVersionPlacedChecksums {
		return t.readPlacedFooter(tail[len(tail)-length:])
	}
	metaindex, n := block.DecodeHandle(footer)
	t.index, _ = block.DecodeHandle(footer[n:])
	return metaindex, nil
}

// readPairs visits the entries of a block of names and values.
func (t *table) readPairs(at block.Handle, columnar bool, visit func(name, value []byte) error) error {
	buffer := readBuffers.Get().(*blockBuffer)
	defer readBuffers.Put(buffer)
	data, err := t.readBlock(at, buffer)
	if err != nil {
		return err
	}
	if columnar {
		var pairs colblk.KeyValueBlockDecoder
		pairs.Init(data)
		for name, value := range pairs.All() {
			if err := visit(name, value); err != nil {
				return err
			}
		}
		return nil
	}
	var entries blockEntries
	for err = entries.reset(data); err == nil && entries.more(); {
		if err = entries.next(); err == nil {
			err = visit(entries.key, entries.value)
		}
	}
	return err
}

// unmergeable names what each of these properties counts. Leaving any of it out of a merge would bring
// deleted rows back, or lose values.
var unmergeable = map[string]string{
	"rocksdb.num.range-deletions":     "range deletions",
	"rocksdb.merge.operands":          "merge operands",
	"pebble.num.range-key-sets":       "range keys",
	"pebble.num.range-key-unsets":     "range keys",
	"pebble.num.range-key-dels":       "range keys",
	"pebble.num.values.in.blob-files": "values in blob files",
}

func (t *table) noteProperty(name, value []byte) error {
	number, _ := binary.Uvarint(value)
	if what, ok := unmergeable[string(name)]; ok && number > 0 {
		return unsupported("it has %s", what)
	}
	switch string(name) {
	case "rocksdb.comparator":
		if string(value) != byteOrder {
			return unsupported("its keys are in the order %.80q, not in byte order", value)
		}
	case "pebble.colblk.schema":
		if string(value) != "DefaultKeySchema("+byteOrder+",16)" {
			return unsupported("its keys are laid out by %.80q, which only its engine can read", value)
		}
	case indexTypeName:
		t.hasTwoLevels = number == twoLevelIndex
	case "pebble.num.value-blocks":
		t.hasValueBlocks = number > 0
	case "rocksdb.property.collectors":
		t.byEngine = true
	case "rocksdb.deleted.keys":
		t.tombstones = number
	case filterBitsName:
		t.filterBits = number
	case zstdLevelName:
		t.zstdLevel = number
	case "rocksdb.num.entries":
		t.rows = number
	case "rocksdb.data.size", "pebble.value-blocks.size":
		t.dataBytes += number
	case "rocksdb.raw.key.size":
		t.keyBytes = number
	case "rocksdb.raw.value.size":
		t.valueBytes = number
	case "rocksdb.compression":
		t.compression = string(value)
	case "rocksdb.merge.operator":
		t.merger = string(value)
	}
	if t.version == 0 {
		return t.rocks.noteProperty(name, value, number)
	}
	return nil
}

func (t *table) readAt(p []byte, offset int64) error {
	if n, err := t.file.ReadAt(p, offset); n < len(p) {
		return fmt.Errorf("reading %d bytes at %d: %w", len(p), offset, err)
	}
	return nil
}
