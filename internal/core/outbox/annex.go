package outbox

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// Annex is Preface however many the entries are. It is nil unless it has all those since a link that the store is known to have.
func (o *Outbox) Annex(c *catalog.Reader) Annex {
	if len(o.cut) == 0 || !c.Chain().IsSettled(o.cut[0].count) || !o.HasLogAfter(o.cut[0].name) {
		return nil
	}
	frozen := o.Frozen()
	return func() *wire.Unshipped { return frozen.unshipped(math.MaxUint64) }
}

// An Annex is stored as a bare wire.Unshipped. Any goroutine may write it.
type Annex func() *wire.Unshipped

// WriteTo writes a message for each entry, to spare memory. Together they read as one.
func (a Annex) WriteTo(w io.Writer) (written int64, err error) {
	write := func(part *wire.Unshipped) {
		if data, _ := part.MarshalVT(); err == nil { // It never fails.
			var n int
			n, err = w.Write(data)
			written += int64(n)
		}
	}
	saved := a()
	write(&wire.Unshipped{Link: saved.GetLink(), Count: saved.GetCount(), Changed: saved.GetChanged()})
	for entry := range slices.Chunk(saved.GetEntries(), 1) {
		write(&wire.Unshipped{Entries: entry})
	}
	return written, err
}

// ScanAnnex visits a stored one in order, as a message for each field and entry.
func ScanAnnex(from io.Reader, visit func(*wire.Unshipped) error) error {
	for r := bufio.NewReader(from); ; {
		if _, err := r.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		part, err := readField(r)
		if err == nil {
			err = visit(part)
		}
		if err != nil {
			return err
		}
	}
}

// readField knows only numbers and strings, which both begin with a varint.
func readField(r *bufio.Reader) (*wire.Unshipped, error) {
	tag, tagErr := binary.ReadUvarint(r)
	value, err := binary.ReadUvarint(r)
	field := bytes.NewBuffer(binary.AppendUvarint(binary.AppendUvarint(nil, tag), value))
	if _, kind := protowire.DecodeTag(tag); err == nil && kind == protowire.BytesType {
		_, err = io.CopyN(field, r, int64(value))
	}
	part := &wire.Unshipped{}
	return part, errors.Join(tagErr, err, part.UnmarshalVT(field.Bytes()))
}
