package s3store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"hash"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// S3 allows no more in an object.
	maxSummedParts  = 10_000
	partSizesAtOnce = 8
)

// A PartsHash sums the sums of an object's parts, as a store does for an upload in parts.
type PartsHash struct {
	// Hash is of the part that is being written.
	hash.Hash
	newHash func() hash.Hash
	// ends are where the parts end, and sums those of the ones that are complete.
	ends    []int64
	sums    []byte
	written int64
	// whole is set if the store does not say whether its checksum, recorded, is of the parts or of all the bytes. Either then passes.
	whole    hash.Hash
	recorded []byte
}

// Write implements [hash.Hash].
func (h *PartsHash) Write(p []byte) (int, error) {
	if h.whole != nil {
		h.whole.Write(p)
	}
	rest := p
	for part := len(h.sums) / h.Size(); part < len(h.ends)-1 && h.written+int64(len(rest)) >= h.ends[part]; part++ {
		n := h.ends[part] - h.written
		h.Hash.Write(rest[:n])
		h.sums, h.written, rest = h.Hash.Sum(h.sums), h.ends[part], rest[n:]
		h.Hash.Reset()
	}
	h.Hash.Write(rest)
	h.written += int64(len(rest))
	return len(p), nil
}

// Sum implements [hash.Hash].
func (h *PartsHash) Sum(b []byte) []byte {
	if h.whole != nil && bytes.Equal(h.whole.Sum(nil), h.recorded) {
		return append(b, h.recorded...)
	}
	all := h.newHash()
	all.Write(h.sums)
	all.Write(h.Hash.Sum(nil))
	return all.Sum(b)
}

// Reset implements [hash.Hash].
func (h *PartsHash) Reset() {
	h.Hash.Reset()
	h.sums, h.written = nil, 0
	if h.whole != nil {
		h.whole.Reset()
	}
}

// checksumOfParts takes the answer to a HEAD, where such a checksum ends in the number of parts.
func (s *Store) checksumOfParts(ctx context.Context, path string, header http.Header, size int64) (hash.Hash, []byte, error) {
	for _, known := range algorithms {
		encoded, number, _ := strings.Cut(header.Get(known.header), "-")
		sum, err := base64.StdEncoding.DecodeString(encoded)
		parts, countErr := strconv.Atoi(number)
		if cmp.Or(err, countErr) != nil || len(sum) != known.newHash().Size() || parts < 1 || parts > maxSummedParts {
			continue
		}
		ends, err := s.endsOfParts(ctx, path, parts, size)
		if ends == nil {
			return nil, nil, err
		}
		return &PartsHash{Hash: known.newHash(), newHash: known.newHash, ends: ends}, sum, nil
	}
	return nil, nil, nil
}

// partsInETag returns the number of parts in which an object was uploaded, or 0 if it was uploaded whole.
func partsInETag(header http.Header) int {
	_, number, _ := strings.Cut(strings.Trim(header.Get("Etag"), `"`), "-")
	if parts, err := strconv.Atoi(number); err == nil && parts > 0 && parts <= maxSummedParts {
		return parts
	}
	return 0
}

// checksumOfEitherKind is for an object in parts whose checksum has neither a type nor a number of parts. Garage 2.2 gives
// the sum of the parts' sums in that form, and another server may give the sum of all the bytes.
func (s *Store) checksumOfEitherKind(ctx context.Context, path string, size int64, parts int, newHash func() hash.Hash, sum []byte) (hash.Hash, []byte, error) {
	ends, err := s.endsOfParts(ctx, path, parts, size)
	if ends == nil {
		return nil, nil, err
	}
	return &PartsHash{Hash: newHash(), newHash: newHash, ends: ends, whole: newHash(), recorded: sum}, sum, nil
}

// endsOfParts returns nil if it fails, or if the server will not tell.
func (s *Store) endsOfParts(ctx context.Context, path string, parts int, size int64) ([]int64, error) {
	ends := make([]int64, parts)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partSizesAtOnce)
	for i := range ends {
		r := request{method: http.MethodHead, path: path, query: url.Values{"partNumber": {strconv.Itoa(i + 1)}}}
		group.Go(func() (err error) {
			_, ends[i], err = s.sendHead(ctx, call{path: path}, r)
			return err
		})
	}
	err := group.Wait()
	if failed, ok := errors.AsType[*callError](err); ok {
		if status := failed.refusal.status; unsupported(failed.refusal) || status == http.StatusBadRequest || status == http.StatusRequestedRangeNotSatisfiable {
			return nil, nil
		}
	}
	for i := 1; i < parts; i++ {
		ends[i] += ends[i-1]
	}
	// A server that ignores the part's number gives the whole size for each.
	if err != nil || ends[parts-1] != size {
		return nil, err
	}
	return ends, nil
}
