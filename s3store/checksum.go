package s3store

import (
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"maps"
	"net/http"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/zeebo/xxh3"

	"github.com/quarrystone/tamp/internal/packname"
)

// Every body carries a checksum, so that the server refuses one that was damaged on the way. Nothing else
// would notice before the file was read, when its inputs may be gone.
//
// Every server checks an MD5, but that is most of a transfer's cost. A server that does not know CRC32C may
// ignore the header, so bodies carry both until an answer has repeated their CRC32C.
const (
	sendBoth = iota
	sendCRC32C
	sendMD5
)

const (
	crcHeader          = "X-Amz-Checksum-Crc32c"
	crc64Header        = "X-Amz-Checksum-Crc64nvme"
	checksumTypeHeader = "X-Amz-Checksum-Type"
	checksumModeHeader = "X-Amz-Checksum-Mode"
	fullObject         = "FULL_OBJECT"
)

// checksumMode asks for an object's checksum along with it.
var checksumMode = http.Header{checksumModeHeader: {"ENABLED"}}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	nvme       = crc64.MakeTable(0x9a6c9329ac4bc9b5)
)

func encodeCRC(sum uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum))
}

// sendBody makes one try at a PUT, with the checksums that the server is known to check. It returns the answer's headers.
func (s *Store) sendBody(ctx context.Context, r request, body payload, mode int32) (answered http.Header, err error) {
	header := http.Header{"Content-Type": {contentType}}
	maps.Copy(header, r.header)
	if mode != sendMD5 {
		header[crcHeader] = []string{encodeCRC(body.crc)}
	}
	if mode != sendCRC32C {
		sum, err := encodeMD5(body.SectionReader)
		if err != nil {
			return nil, err
		}
		header["Content-Md5"] = []string{sum}
	}
	withSums := r
	withSums.header, withSums.body = header, body.SectionReader
	err = s.send(ctx, withSums, func(answer *http.Response) error {
		answered = answer.Header
		return checkStored(answer)
	})
	switch checked := answered.Get(crcHeader) == header.Get(crcHeader); {
	case mode == sendMD5:
	case err == nil && checked:
		s.checksums.CompareAndSwap(sendBoth, sendCRC32C)
	case err == nil && mode == sendCRC32C:
		// Another server now has the address, and it may have checked nothing.
		s.checksums.Store(sendBoth)
		return s.sendBody(ctx, r, body, sendBoth)
	case unsupported(err):
		if answered, err = s.sendBody(ctx, r, body, sendMD5); err == nil {
			s.checksums.Store(sendMD5)
		}
	}
	return answered, err
}

// checkStored refuses an answer to a PUT that has only the status of a success. A true one has an ETag, and no document.
func checkStored(answer *http.Response) error {
	if answer.ContentLength != 0 {
		if err := readDocument(answer, &struct{}{}); refusalIn(err).status != 0 {
			return err
		}
	}
	if answer.Header.Get("Etag") == "" {
		return errors.New("the answer has no ETag, so nothing shows that the bytes were stored")
	}
	return nil
}

// unsupported reports whether a refusal may mean that the server lacks a feature which the request used.
func unsupported(err error) bool {
	switch refusal := refusalIn(err); refusal.Code {
	case "NotImplemented", "MethodNotAllowed", "InvalidArgument", "InvalidRequest":
		return true
	default:
		return refusal.status == http.StatusNotImplemented || refusal.status == http.StatusMethodNotAllowed
	}
}

// A CRC is what [Store.Checksum] returns for any of S3's CRCs of a whole object.
type CRC struct{ hash.Hash }

// algorithms are all that S3 offers.
var algorithms = []struct {
	header  string
	newHash func() hash.Hash
}{
	{crcHeader, func() hash.Hash { return CRC{crc32.New(castagnoli)} }},
	{"X-Amz-Checksum-Crc32", func() hash.Hash { return CRC{crc32.NewIEEE()} }},
	{crc64Header, func() hash.Hash { return CRC{crc64.New(nvme)} }},
	{"X-Amz-Checksum-Sha1", sha1.New},
	{"X-Amz-Checksum-Sha256", sha256.New},
	{"X-Amz-Checksum-Sha512", sha512.New},
	{"X-Amz-Checksum-Md5", md5.New},
	{"X-Amz-Checksum-Xxhash64", func() hash.Hash { return xxhash.New() }},
	{"X-Amz-Checksum-Xxhash3", func() hash.Hash { return xxh3.New() }},
	{"X-Amz-Checksum-Xxhash128", func() hash.Hash { return xxh3.New128() }},
}

// Checksum returns what the store says that all of an object's bytes sum to: a new hash, and the sum that it must give.
// The hash is nil if the store vouches for none. An ETag does not count, since it is not always an MD5 of the bytes.
func (s *Store) Checksum(ctx context.Context, path string) (hash.Hash, []byte, error) {
	if packname.IsPacked(path) {
		_, err := s.Stat(ctx, path)
		return nil, nil, err // The store's checksum is of the whole pack.
	}
	header, size, err := s.head(ctx, call{path: path}, checksumMode)
	if err != nil {
		return nil, nil, err
	}
	kind := header.Get(checksumTypeHeader)
	if kind != "" && !strings.EqualFold(kind, fullObject) {
		return s.checksumOfParts(ctx, path, header, size)
	}
	for _, known := range algorithms {
		// A checksum of the checksums of parts ends in their number, and so does not decode.
		h := known.newHash()
		if sum, err := base64.StdEncoding.DecodeString(header.Get(known.header)); err == nil && len(sum) == h.Size() {
			// S3 has a CRC64 only of whole objects.
			if parts := partsInETag(header); parts > 0 && kind == "" && known.header != crc64Header {
				return s.checksumOfEitherKind(ctx, path, size, parts, known.newHash, sum)
			}
			return h, sum, nil
		}
	}
	return s.checksumOfParts(ctx, path, header, size)
}
