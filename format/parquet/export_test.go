package parquet

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Spec returns the table's as Declare would leave it, if no other writer came first.
func (w *Writer) Spec() *tampv1.TableSpec { return specWith(w.task.Table, w.table) }

// ForgetAudits makes the next job of each schema the first.
func ForgetAudits() { audits = merging.Sample{} }

// Misalign plants a bug: in each batch of several runs, two rows trade their values of one column.
func Misalign(path string) (restore func()) {
	reorder = func(leaf *node, order []uint16) []uint16 {
		if leaf.path != path {
			return order
		}
		return append([]uint16{order[1], order[0]}, order[2:]...)
	}
	return func() { reorder = nil }
}

// ShrinkWindows makes each row group a window, and lets no reader stay open between them.
func ShrinkWindows() (restore func()) {
	before := sizes
	sizes.groupRows, sizes.windowRows, sizes.openReaderFactor = batchRows, 1, 0
	return func() { sizes = before }
}

// ShrinkWeights makes row groups end at, and readers fail above, 1/1024 of the real weights.
func ShrinkWeights() (restore func()) {
	before := sizes
	sizes.groupWeight, sizes.readableWeight = sizes.groupWeight>>10, sizes.readableWeight>>10
	return func() { sizes = before }
}

// Sealed gives another writer's file a seal, so that it is read in part.
func Sealed(file []byte) []byte {
	at := len(file) - trailerBytes - int(binary.LittleEndian.Uint32(file[len(file)-trailerBytes:]))
	in, _ := openInput(bytes.NewReader(file), int64(len(file)), nil)
	headers, _ := headersOf(in.data, in.groups)
	seal, _ := sealOf(int64(at), bytes.NewReader(headers), bytes.NewReader(file[at:]))
	return slices.Concat(file[:at], headers, seal, file[at:])
}
