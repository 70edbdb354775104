package parsers

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"os"
	"slices"
	"testing"

	pq "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/iceberg/avro"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readRows(f format.Format, spec *tampv1.TableSpec, file []byte) {
	rows, err := must(f.Codec(spec)).NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return
	}
	defer rows.Close()
	// A few bytes can rightly hold any number of equal rows.
	for n, row := 0, new(format.Row); n < 1000 && err == nil; n++ {
		err = rows.Next(row)
	}
}

func readParquet(file []byte) {
	spec := &tampv1.TableSpec{Format: "parquet", FormatOptions: `{"sort_by":["k"]}`, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}
	data, size := bytes.NewReader(file), int64(len(file))
	_, _, _ = parquet.Describe(spec, data, size)
	_ = parquet.CheckPublished(context.Background(), spec, data, size)
	readRows(parquet.Format, spec, file)
}

func parquetSeeds() (seeds [][]byte) {
	type row struct {
		K    int64    `parquet:"k,delta"`
		Name string   `parquet:"name,dict"`
		Tags []string `parquet:"tags,list"`
	}
	rows := []row{{1, "a", []string{"x", "y"}}, {2, "b", nil}, {3, "a", []string{"z"}}}
	for i, codec := range []pq.WriterOption{
		pq.Compression(&pq.Uncompressed), pq.Compression(&pq.Snappy), pq.Compression(&pq.Zstd), pq.Compression(&pq.Gzip), pq.Compression(&pq.Lz4Raw), pq.Compression(&pq.Brotli),
	} {
		var file bytes.Buffer
		w := pq.NewGenericWriter[row](&file, codec, pq.DataPageVersion(1+i%2), pq.PageBufferSize(1))
		for j := range rows {
			must(w.Write(rows[j : j+1]))
		}
		seeds = append(seeds, must(&file, w.Close()).Bytes())
	}
	// These have no checksums of pages, which would keep a change from the decoders.
	for _, name := range []string{"unused-category", "wide-deltas", "null-array-nested"} {
		seeds = append(seeds, must(os.ReadFile("../../../format/parquet/testdata/"+name+".parquet")))
	}
	return seeds
}

var sstableSpec = &tampv1.TableSpec{Format: sstable.Name}

func readSSTable(file []byte) {
	_, _ = sstable.Inspect(bytes.NewReader(file), int64(len(file)))
	readRows(sstable.Format, sstableSpec, file)
}

func sstableSeed() []byte {
	var file bytes.Buffer
	w := must(must(sstable.Format.Codec(sstableSpec)).NewWriter(&file))
	for _, key := range []string{"a", "ab", "b"} {
		must(w, w.Add(&format.Row{Key: []byte(key), Value: bytes.Repeat([]byte(key), 40)}))
	}
	return must(&file, w.Close()).Bytes()
}

func readAvro(file []byte) {
	if c, err := avro.Decode(file); err == nil {
		_ = c.Each(func(avro.Record) error { return nil })
	}
}

func avroOf(schema string, records avro.Encoder) []byte {
	return (&avro.Container{Header: map[string]string{avro.SchemaKey: schema}, Records: records, Count: 1}).Encode()
}

const avroSchema = `{"type":"record","name":"r","fields":[{"name":"a","type":["null","r"]},{"name":"b","type":{"type":"array","items":"null"}},` +
	`{"name":"c","type":{"type":"map","values":"bytes"}}]}`

func arrowSeed() []byte {
	s := must(columns.Load(&tampv1.TableSpec{FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","l":"LIST(3)<FIXED(4)>"}}`}))
	return must(columns.EncodeArrow(s.Arrow(map[string]string{"a": "b"}, nil)))
}

type fileParser struct {
	parse func([]byte)
	seeds [][]byte
}

func fileParsers() []fileParser {
	records := avro.Encoder{}.None().Long(2).None().Long(1).Text("k").Text("v").None()
	keyed := &tampv1.TableSpec{Format: "parquet", FormatOptions: `{"sort_by":["s","d"],"columns":{"s":"BYTE_ARRAY/STRING","d":"FIXED(16)/DECIMAL(38,2)"}}`}
	printKey := parquet.KeyPrinter(keyed)
	table := sstableSeed()
	return []fileParser{
		{readParquet, parquetSeeds()},
		{func(file []byte) { readSSTable(withChecksumsAs(table, file)) }, [][]byte{table}},
		{readAvro, [][]byte{avroOf(avroSchema, records)}},
		{func(records []byte) { readAvro(avroOf(avroSchema, records)) }, [][]byte{records}},
		{func(message []byte) { _, _ = columns.FromArrowMessage(message) }, [][]byte{arrowSeed()}},
		{func(key []byte) { printKey(nil, key) }, [][]byte{append([]byte("\x00a\x00\x00\x00\x80"), make([]byte, 31)...)}},
	}
}

// withChecksumsAs returns a copy of an sstable in which each block that a sound one has ends with its right checksum.
func withChecksumsAs(sound, file []byte) []byte {
	masked := func(block []byte) uint32 {
		return bits.RotateLeft32(crc32.Checksum(block, castagnoli), 17) + 0xa282ead8
	}
	file = bytes.Clone(file)
	for start, end := 0, 1; end+4 <= min(len(sound), len(file)); end++ {
		if masked(sound[start:end]) == binary.LittleEndian.Uint32(sound[end:]) {
			binary.LittleEndian.PutUint32(file[end:], masked(file[start:end]))
			start, end = end+4, end+4
		}
	}
	return file
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// These are the ways to write a number into a file.
const (
	asWord = iota
	asVarint
	asLongerVarint
	ways
)

// withNumber changes what may be a length or a count, which chance seldom does without spoiling what follows.
func withNumber(file []byte, at int, way uint8, number uint64) []byte {
	file = bytes.Clone(file)
	switch varint := binary.AppendUvarint(nil, number); {
	case at >= len(file):
	case way%ways == asWord:
		copy(file[at:], binary.LittleEndian.AppendUint32(nil, uint32(number)))
	case way%ways == asVarint:
		copy(file[at:], varint)
	default:
		if end := len(file) - 8; end > at && bytes.HasSuffix(file, []byte("PAR1")) {
			if footer := binary.LittleEndian.Uint32(file[end:]); end-at <= int(footer) {
				binary.LittleEndian.PutUint32(file[end:], footer+uint32(len(varint)-1))
			}
		}
		file = slices.Replace(file, at, at+1, varint...)
	}
	return file
}

func TestNoNumberInAFileMakesItsParserTakeMuchMemory(t *testing.T) {
	for i, parser := range fileParsers() {
		for j, seed := range parser.seeds {
			for at := range seed {
				for way := range uint8(ways) {
					file := withNumber(seed, at, way, 1<<27)
					if err := CheckMemory(len(file), func() { parser.parse(file) }); err != nil {
						t.Errorf("parser %d, seed %d, byte %d, way %d: %v", i, j, at, way, err)
					}
				}
			}
		}
	}
}

func FuzzAParsersMemoryIsInProportionToItsFile(f *testing.F) {
	parsers := fileParsers()
	for i, parser := range parsers {
		for _, seed := range parser.seeds {
			f.Add(uint8(i), seed, uint16(len(seed)), uint8(asLongerVarint), uint64(1<<27))
		}
	}
	f.Fuzz(func(t *testing.T, parser uint8, file []byte, at uint16, way uint8, number uint64) {
		file = withNumber(file, int(at), way, number)
		if err := CheckMemory(len(file), func() { parsers[int(parser)%len(parsers)].parse(file) }); err != nil {
			t.Error(err)
		}
	})
}
