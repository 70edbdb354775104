package parquet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"sort"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/worker"
)

// Parquet has checksums only of pages' bodies. A seal has a copy of their headers, and a checksum of that, the page indexes
// and the footer, so that a reader of a few pages can trust all that it reads. It lies just before the footer, where no
// other reader looks:
//
//	headers = { offset (8 bytes), length (4 bytes), bytes }, their length in all (4 bytes)
//	seal    = headers, offset of the first sealed byte (8 bytes), CRC32C of all from there on but these 20 bytes (4 bytes), sealMagic
const (
	// Each layout needs its own. Files with "TampSeal", which has no headers, count as having no seal.
	sealMagic = "TampSea2"
	sealBytes = 8 + 4 + len(sealMagic)
	// placeBytes come before each header.
	placeBytes = 8 + 4
)

// headersOf takes row groups whose chunks are in the order of their offsets.
func headersOf(file io.ReaderAt, groups []footer.RowGroup) (headers []byte, _ error) {
	for _, group := range groups {
		for i := range group.Columns {
			err := column.VisitHeaders(file, &group.Columns[i].MetaData, func(at int64, header []byte) {
				headers = binary.LittleEndian.AppendUint64(headers, uint64(at))
				headers = append(binary.LittleEndian.AppendUint32(headers, uint32(len(header))), header...)
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return binary.LittleEndian.AppendUint32(headers, uint32(len(headers))), nil
}

// sealOf takes the bytes from start up to the seal, and those after it.
func sealOf(start int64, before, after io.Reader) ([]byte, error) {
	checksum, err := worker.Checksum(io.MultiReader(before, after))
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(start)), checksum), sealMagic...), err
}

var errSealBroken = errors.New("its footer or its indexes differ from their checksum")

// openSealed fails if a file has no seal, or a broken one. Its pages all have checksums.
func openSealed(file io.ReaderAt, size int64) (*sealedFile, error) {
	var length [4]byte
	if err := column.ReadAt(file, length[:], size-int64(trailerBytes)); err != nil {
		return nil, err
	}
	footerAt := size - int64(trailerBytes) - int64(binary.LittleEndian.Uint32(length[:]))
	at, stored := footerAt-int64(sealBytes), make([]byte, sealBytes)
	if at < int64(len(length)) {
		return nil, format.ErrCannotSeek
	}
	if err := column.ReadAt(file, stored, at); err != nil || !bytes.HasSuffix(stored, []byte(sealMagic)) {
		return nil, cmp.Or(err, format.ErrCannotSeek)
	}
	start := int64(min(binary.LittleEndian.Uint64(stored), uint64(at)))
	found, err := sealOf(start, io.NewSectionReader(file, start, at-start), io.NewSectionReader(file, footerAt, size-footerAt))
	if err != nil || !bytes.Equal(found, stored) {
		return nil, cmp.Or(err, errSealBroken)
	}
	at -= int64(len(length))
	if err := column.ReadAt(file, length[:], at); err != nil || int64(binary.LittleEndian.Uint32(length[:])) > at-start {
		return nil, cmp.Or(err, errSealBroken)
	}
	headers := make([]byte, binary.LittleEndian.Uint32(length[:]))
	if err := column.ReadAt(file, headers, at-int64(len(headers))); err != nil {
		return nil, err
	}
	sealed := &sealedFile{file: file, beforeHeaders: column.Extent{Offset: start, Length: at - int64(len(headers)) - start}}
	for len(headers) > 0 {
		if len(headers) < placeBytes || int64(binary.LittleEndian.Uint32(headers[8:])) > int64(len(headers)-placeBytes) {
			return nil, errSealBroken
		}
		end := placeBytes + int(binary.LittleEndian.Uint32(headers[8:]))
		sealed.headers = append(sealed.headers, pageHeader{int64(binary.LittleEndian.Uint64(headers)), headers[placeBytes:end]})
		headers = headers[end:]
	}
	return sealed, nil
}

// A sealedFile compares what is read of pages' headers with the seal's copies.
type sealedFile struct {
	file    io.ReaderAt
	headers []pageHeader
	// beforeHeaders is the sealed bytes that come before those copies.
	beforeHeaders column.Extent
}

type pageHeader struct {
	at   int64
	data []byte
}

func (s *sealedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(p, offset)
	first := sort.Search(len(s.headers), func(i int) bool { return s.headers[i].at+int64(len(s.headers[i].data)) > offset })
	for _, h := range s.headers[first:] {
		from, to := max(h.at, offset), min(h.at+int64(len(h.data)), offset+int64(n))
		if from >= to {
			break
		}
		if !bytes.Equal(p[from-offset:to-offset], h.data[from-h.at:to-h.at]) {
			return 0, errors.New("a page's header differs from its copy")
		}
	}
	return n, err
}
