package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/worker"
)

// Parquet has checksums only of pages. A seal is one of a file's page indexes and footer, so that a reader of a few
// pages can trust what leads it to them. It lies just before the footer, where no other reader looks:
//
//	seal = offset of the first sealed byte (8 bytes), CRC32C of all from there on but the seal (4 bytes), sealMagic
const (
	sealMagic = "TampSeal"
	sealBytes = 8 + 4 + len(sealMagic)
)

// sealOf takes the bytes from start up to the seal, and those after it.
func sealOf(start int64, before, after io.Reader) ([]byte, error) {
	checksum, err := worker.Checksum(io.MultiReader(before, after))
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(start)), checksum), sealMagic...), err
}

// checkSeal reports whether a file has a seal, and fails if that is broken. Its pages then all have checksums too.
func checkSeal(file io.ReaderAt, size int64) (sealed bool, _ error) {
	var length [4]byte
	if err := column.ReadAt(file, length[:], size-int64(trailerBytes)); err != nil {
		return false, err
	}
	footerAt := size - int64(trailerBytes) - int64(binary.LittleEndian.Uint32(length[:]))
	at, stored := footerAt-int64(sealBytes), make([]byte, sealBytes)
	if at < 0 {
		return false, nil
	}
	if err := column.ReadAt(file, stored, at); err != nil || !bytes.HasSuffix(stored, []byte(sealMagic)) {
		return false, err
	}
	start := int64(min(binary.LittleEndian.Uint64(stored), uint64(at)))
	found, err := sealOf(start, io.NewSectionReader(file, start, at-start), io.NewSectionReader(file, footerAt, size-footerAt))
	if err == nil && !bytes.Equal(found, stored) {
		err = errors.New("its footer or its indexes differ from their checksum")
	}
	return true, err
}
