package manifests

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"

	"github.com/quarrystone/tamp/internal/iceberg/avro"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Iceberg has no place for a file's cell or its run's position. So a header entry that engines pass over has a note for
// each record, and another has a checksum, since the records are copied from one manifest to the next.
const (
	notesKey = "tamp.notes"
	sumKey   = "tamp.crc32"
	shapeKey = "tamp.shape"
	tableKey = "tamp.table"
)

func seal(c *avro.Container, notes []byte) []byte {
	c.Header[notesKey], c.Header[sumKey] = base64.StdEncoding.EncodeToString(avro.Deflate(notes)), sumOf(c.Records, notes)
	c.Header["format-version"] = "2"
	return c.Encode()
}

func sumOf(records, notes []byte) string {
	return strconv.FormatUint(uint64(crc32.Update(crc32.ChecksumIEEE(records), crc32.IEEETable, notes)), 16)
}

func unseal(file []byte) (c *avro.Container, notes []byte, err error) {
	if c, err = avro.Decode(file); err == nil {
		notes, err = base64.StdEncoding.DecodeString(c.Header[notesKey])
	}
	if err == nil {
		notes, err = avro.Inflate(nil, notes)
	}
	if err != nil || c.Header[sumKey] != sumOf(c.Records, notes) {
		return nil, nil, avro.ErrDamaged
	}
	return c, notes, nil
}

// An entry is a manifest's record of one file.
type entry struct {
	metadata.Cell
	position    uint64
	rows, bytes int64
	// record ends with the file's bounds, which start at boundsAt.
	record   []byte
	boundsAt int
}

// A recorder makes entries.
type recorder struct {
	*metadata.Shape
	bucket, table      string
	snapshot, sequence int64
	bounds             []metadata.Bounds
	// Records are cut from one block of memory.
	block avro.Encoder
}

func (r *recorder) entryOf(run *tampv1.Run, spec metadata.Spec, f *tampv1.File) entry {
	const existing, data = 0, 0
	if cap(r.block) < 1<<10 {
		r.block = make([]byte, 0, 32<<10)
	}
	e := entry{Cell: r.CellOf(run), position: run.GetPosition(), rows: int64(f.GetRows()), bytes: int64(f.GetBytes())}
	out := r.block.Long(existing).Some().Long(r.snapshot).Some().Long(r.sequence).Some().Long(r.sequence).Long(data)
	out = append(append(out.Long(int64(len(r.bucket)+len(f.GetPath()))), r.bucket...), f.GetPath()...).Text("PARQUET")
	if typ := r.PartitionType(); typ == "string" {
		out = out.Some().Text(e.Partition)
	} else if typ != "" {
		out = out.Some().Long(metadata.PartitionNumber(e.Partition))
	}
	if spec != metadata.Timeless {
		out = out.Some().Long(spec.Ordinal(e.Window))
	}
	out, r.bounds = out.Long(e.rows).Long(e.bytes), r.AppendBounds(r.bounds[:0], e.Cell, f)
	e.boundsAt, out = len(out), appendBounds(out, r.bounds)
	e.record, r.block = out, out[len(out):]
	return e
}

// appendBounds writes three maps. They are never null, which polars cannot read.
func appendBounds(out avro.Encoder, bounds []metadata.Bounds) avro.Encoder {
	out = out.Some()
	for _, b := range bounds {
		if b.Nulls >= 0 {
			out = out.Long(1).Long(int64(b.ID)).Long(b.Nulls)
		}
	}
	for side := range 2 {
		out = out.None().Some()
		for _, b := range bounds {
			if b.HasRange {
				out = out.Long(1).Long(int64(b.ID)).Bytes([2][]byte{b.Lower, b.Upper}[side])
			}
		}
	}
	return out.None()
}

func (e *entry) bounds() (all []metadata.Bounds) {
	d := avro.Decoder{Rest: e.record[e.boundsAt:]}
	d.Long()
	for range d.Items {
		all = append(all, metadata.Bounds{ID: int32(d.Long()), Nulls: d.Long()})
	}
	for range 2 {
		d.Long()
		for range d.Items {
			id, bound := int32(d.Long()), d.Bytes()
			i := slices.IndexFunc(all, func(b metadata.Bounds) bool { return b.ID == id })
			if i < 0 {
				i, all = len(all), append(all, metadata.Bounds{ID: id, Nulls: -1})
			}
			all[i].HasRange, all[i].Lower, all[i].Upper = true, all[i].Upper, bound
		}
	}
	return all
}

func (e *entry) address() string { return string(e.atAddress().Bytes()) }

func (e *entry) atAddress() *avro.Decoder {
	const numbersBefore = 8
	d := avro.Decoder{Rest: e.record}
	for range numbersBefore {
		d.Long()
	}
	return &d
}

// moveTo makes it the entry of another file with the same rows.
func (e *entry) moveTo(address string, bytes int64) {
	d, bounds := e.atAddress(), e.record[e.boundsAt:]
	out := avro.Encoder(slices.Clone(e.record[:len(e.record)-len(d.Rest)])).Text(address)
	d.Bytes()
	out = append(out, d.Rest[:len(d.Rest)-len(bounds)-len(avro.Encoder(nil).Long(e.bytes))]...).Long(bytes)
	e.record, e.boundsAt, e.bytes = slices.Concat([]byte(out), bounds), len(out), bytes
}

func manifestHeader(shape *metadata.Shape, spec metadata.Spec) map[string]string {
	return map[string]string{
		avro.SchemaKey: string(metadata.JSON(entrySchema(shape, spec))), "content": "data",
		"schema": string(shape.SchemaJSON), "schema-id": strconv.Itoa(shape.SchemaID),
		"partition-spec": string(metadata.JSON(shape.PartitionFields(spec))), "partition-spec-id": strconv.Itoa(int(spec)),
	}
}

func encodeManifest(header map[string]string, entries []entry) []byte {
	size := 0
	for i := range entries {
		size += len(entries[i].record)
	}
	c := &avro.Container{Header: header, Records: make([]byte, 0, size), Count: int64(len(entries))}
	notes, last := make(avro.Encoder, 0, 32*len(entries)), &entry{}
	for i := range entries {
		e := &entries[i]
		notes = notes.Text(e.Partition).Long(e.Window - last.Window).Long(e.Seconds).Long(int64(e.position - last.position))
		notes = notes.Long(e.rows).Long(e.bytes).Long(int64(e.boundsAt)).Long(int64(len(e.record)))
		c.Records, last = append(c.Records, e.record...), e
	}
	return seal(c, notes)
}

func decodeManifest(file []byte) ([]entry, error) {
	c, packed, err := unseal(file)
	if err != nil {
		return nil, err
	}
	entries, text := make([]entry, 0, min(c.Count, tileEntries)), string(packed)
	notes, records := avro.Decoder{Rest: packed}, avro.Decoder{Rest: c.Records}
	for e := (entry{}); len(notes.Rest) > 0; entries = append(entries, e) {
		size := len(notes.Bytes())
		e.Partition = text[len(text)-len(notes.Rest)-size:][:size]
		e.Window, e.Seconds, e.position = e.Window+notes.Long(), notes.Long(), e.position+uint64(notes.Long())
		e.rows, e.bytes, e.boundsAt, e.record = notes.Long(), notes.Long(), int(notes.Long()), records.Fixed(notes.Long())
	}
	return entries, nil
}

// listHead returns a manifest's record in a list, up to the ranges of its partitions.
func (r *recorder) listHead(m *manifest) avro.Encoder {
	const data = 0
	out := avro.Encoder(nil).Text(r.bucket + m.path).Long(m.size).Long(int64(m.spec)).Long(data)
	// No file is ever deleted by its sequence number, so any lower bound of those will do.
	out = out.Long(r.sequence).Long(1).Long(r.snapshot)
	return out.Long(0).Long(m.files).Long(0).Long(0).Long(m.rows).Long(0)
}

func (r *recorder) listRecord(m *manifest) avro.Encoder {
	out := r.listHead(m).Some()
	summarize := func(lower, upper []byte) {
		out = out.Long(1).None().Some().None().Some().Bytes(lower).Some().Bytes(upper)
	}
	if r.PartitionType() != "" {
		summarize(r.AppendPartitionBound(nil, m.leastPartition), r.AppendPartitionBound(nil, m.mostPartition))
	}
	if m.spec != metadata.Timeless {
		ordinal := func(window int64) []byte {
			return binary.LittleEndian.AppendUint32(nil, uint32(m.spec.Ordinal(window)))
		}
		summarize(ordinal(m.leastWindow), ordinal(m.mostWindow))
	}
	return out.None()
}

func (r *recorder) encodeList(manifests []*manifest) []byte {
	c := &avro.Container{Count: int64(len(manifests)), Header: map[string]string{
		avro.SchemaKey: listSchema, shapeKey: r.Key, tableKey: r.table, "snapshot-id": strconv.FormatInt(r.snapshot, 10), "sequence-number": strconv.FormatInt(r.sequence, 10),
	}}
	var notes avro.Encoder
	for _, m := range manifests {
		c.Records, notes = append(c.Records, m.record...), notes.Long(int64(len(m.record))).Bytes(m.extent)
	}
	return seal(c, notes)
}

// A listed manifest is what planning needs of one.
type listed struct {
	address, extent []byte
	size            int64
}

func decodeList(file []byte) (manifests []listed, header map[string]string, _ error) {
	c, packed, err := unseal(file)
	if err != nil {
		return nil, nil, err
	}
	for notes, records := (avro.Decoder{Rest: packed}), (avro.Decoder{Rest: c.Records}); len(notes.Rest) > 0; {
		record := avro.Decoder{Rest: records.Fixed(notes.Long())}
		manifests = append(manifests, listed{address: record.Bytes(), size: record.Long(), extent: notes.Bytes()})
	}
	return manifests, c.Header, nil
}
