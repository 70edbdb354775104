package s3store

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/zeebo/xxh3"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// uploadAsOthersDo leaves an object with only a checksum of its parts' checksums.
func uploadAsOthersDo(t *testing.T, s *Store, path, algorithm string, h hash.Hash, parts ...[]byte) {
	send := func(r request, read func(*http.Response) error) {
		r.path = path
		if err := s.send(t.Context(), r, read); err != nil {
			t.Fatal(err)
		}
	}
	var begun struct {
		ID string `xml:"UploadId"`
	}
	send(request{method: http.MethodPost, query: url.Values{"uploads": {""}}, header: http.Header{"X-Amz-Checksum-Algorithm": {algorithm}}},
		func(answer *http.Response) error { return readDocument(answer, &begun) })
	document := []byte("<CompleteMultipartUpload>")
	for i, part := range parts {
		h.Reset()
		h.Write(part)
		sum, header := base64.StdEncoding.EncodeToString(h.Sum(nil)), http.Header{}
		header.Set("X-Amz-Checksum-"+algorithm, sum)
		send(request{method: http.MethodPut, query: url.Values{"uploadId": {begun.ID}, "partNumber": {strconv.Itoa(i + 1)}}, header: header, body: sectionOf(part)},
			func(answer *http.Response) error {
				document = fmt.Appendf(document, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><Checksum%s>%s</Checksum%[3]s></Part>", i+1, answer.Header.Get("Etag"), algorithm, sum)
				return nil
			})
	}
	send(request{method: http.MethodPost, query: url.Values{"uploadId": {begun.ID}}, body: sectionOf(append(document, "</CompleteMultipartUpload>"...))}, nil)
}

func testChecksumsOfParts(t *testing.T, config *tampv1.Store) {
	s, data := open(t, config), randomBytes(11<<20)
	for algorithm, h := range map[string]hash.Hash{"CRC32": crc32.NewIEEE(), "CRC32C": crc32.New(castagnoli), "SHA256": sha256.New()} {
		path := "parts/" + algorithm
		uploadAsOthersDo(t, s, path, algorithm, h, data[:5<<20], data[5<<20:10<<20+7], data[10<<20+7:])
		if err := s.VerifyRecorded(t.Context(), path, int64(len(data))); err != nil {
			t.Fatalf("%s: %v", algorithm, err)
		}
		sum, recorded, err := s.Checksum(t.Context(), path)
		if err != nil {
			t.Fatal(err)
		}
		for _, flipped := range []int{0, 5 << 20, len(data) - 1, -1} {
			read := slices.Clone(data)
			if flipped >= 0 {
				read[flipped] ^= 1
			}
			sum.Reset()
			if sum.Write(read); bytes.Equal(sum.Sum(nil), recorded) != (flipped < 0) {
				t.Errorf("%s: a flip at %d was misjudged", algorithm, flipped)
			}
		}
	}
}

func TestAWholeObjectsSHAIsCompared(t *testing.T) {
	for header, h := range map[string]hash.Hash{
		"X-Amz-Checksum-Sha256": sha256.New(), "X-Amz-Checksum-Sha1": sha1.New(), "X-Amz-Checksum-Sha512": sha512.New(), "X-Amz-Checksum-Md5": md5.New(),
		"X-Amz-Checksum-Xxhash64": xxhash.New(), "X-Amz-Checksum-Xxhash3": xxh3.New(), "X-Amz-Checksum-Xxhash128": xxh3.New128(),
	} {
		h.Write([]byte("sound"))
		for stored, want := range map[string]error{"sound": nil, "bound": ErrDiffers} {
			s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				w.Header().Set(header, base64.StdEncoding.EncodeToString(h.Sum(nil)))
				w.Header().Set("Etag", `"a"`)
				http.ServeContent(w, r, "", time.Time{}, strings.NewReader(stored))
			})
			if err := s.VerifyRecorded(t.Context(), "a", 5); !errors.Is(err, want) {
				t.Errorf("%s of %q gave %v", header, stored, err)
			}
		}
	}
}

func TestAnObjectWhosePartsTheServerDoesNotTellHasNoChecksum(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusBadRequest, http.StatusNotImplemented} {
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			w.Header().Set("Content-Length", "9")
			w.Header().Set("X-Amz-Checksum-Crc32", "AAAAAA==-2")
			if r.URL.Query().Has("partNumber") {
				w.WriteHeader(status)
			}
		})
		if err := s.VerifyRecorded(t.Context(), "a", 9); !errors.Is(err, ErrNoChecksum) {
			t.Errorf("%d gave %v", status, err)
		}
	}
}
