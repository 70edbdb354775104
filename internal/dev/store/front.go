package store

import (
	"bytes"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/quarrystone/tamp/internal/dev/store/smalldb"
	"github.com/quarrystone/tamp/internal/sigv4"
)

const (
	// The front serves ranges and takes objects up to these sizes. For larger ones the cost of a request does not matter.
	maxFrontRead  = 1 << 20
	maxFrontWrite = 256 << 10
	// versitygw allows more, and judges whatever is outside this.
	maxFrontSkew = 5 * time.Minute

	crcHeader = "X-Amz-Checksum-Crc32c"
)

// A front answers the three requests that make up nearly all of Tamp's: a GET of a small range, a HEAD, and a PUT of a
// small object. versitygw spends about thirty system calls on each, looking for policies, versions and metadata.
//
// The front refuses nothing. It passes on every request that has anything unusual about it, a wrong signature included,
// so what is allowed, and how errors read, is still versitygw's to decide.
type front struct {
	*backend
	accessKey, secretKey string
	signer               sigv4.Signer
	gateway              fasthttp.RequestHandler
	// writes counts the PUTs that it has taken and not yet answered.
	writes atomic.Int32
}

func newFront(b *backend, accessKey, secretKey string, gateway fasthttp.RequestHandler) *front {
	return &front{backend: b, accessKey: accessKey, secretKey: secretKey, gateway: gateway}
}

// errUnusual means that the front has changed nothing, and leaves the request to versitygw.
var errUnusual = errors.New("the request is not for the front")

func (f *front) handle(ctx *fasthttp.RequestCtx) {
	err := errUnusual
	if r, ok := f.recognize(&ctx.Request); ok && r.method == http.MethodPut {
		err = f.put(ctx, r)
	} else if ok {
		err = f.get(&ctx.Response, r)
	}
	if errors.Is(err, errUnusual) {
		f.gateway(ctx)
	} else if err != nil {
		refusal := s3err.GetAPIError(s3err.ErrInternalError)
		if smalldb.IsFull(err) {
			refusal = s3err.GetAPIError(s3err.ErrNoSpaceLeftOnDevice)
		}
		ctx.SetStatusCode(refusal.HTTPStatusCode)
		ctx.SetBody(refusal.XMLBody(utils.NewS3RequestID(), utils.NewS3HostID()))
	}
}

// A plainRequest is one that the front may answer. A header that it lacks is empty.
type plainRequest struct {
	method, path                  string
	size                          int
	wanted, contentType, md5, crc string
}

// recognize reports whether a request is plain, and is signed with the store's keys.
func (f *front) recognize(request *fasthttp.Request) (r plainRequest, ok bool) {
	r.method, r.size = string(request.Header.Method()), request.Header.ContentLength()
	target := string(request.Header.RequestURI())
	bucket, key, _ := strings.Cut(strings.TrimPrefix(target, "/"), "/")
	if r.method != http.MethodGet && r.method != http.MethodHead && r.method != http.MethodPut ||
		target == "" || target[0] != '/' || bucket != f.bucket || strings.ContainsFunc(key, needsEscaping) {
		return r, false
	}
	var err error
	if r.path, err = newObjectPath(&bucket, &key); err != nil {
		return r, false
	}
	var length, host, payload, date, signature string
	// These are in the order in which they are signed.
	signed := [...]struct {
		header, name string
		value        *string
	}{
		{"Content-Length", "content-length", &length}, {"Content-Md5", "content-md5", &r.md5}, {"Content-Type", "content-type", &r.contentType},
		{"Host", "host", &host}, {"Range", "range", &r.wanted}, {crcHeader, "x-amz-checksum-crc32c", &r.crc},
		{"X-Amz-Content-Sha256", "x-amz-content-sha256", &payload}, {"X-Amz-Date", "x-amz-date", &date},
	}
	request.Header.VisitAll(func(name, value []byte) { //nolint:staticcheck // All would put this function's variables on the heap.
		for _, known := range &signed {
			if string(name) == known.header && *known.value == "" && len(value) > 0 {
				*known.value = string(value)
				return
			}
		}
		if string(name) == "Authorization" && signature == "" {
			signature = string(value)
		} else if string(name) != "User-Agent" {
			err = errUnusual
		}
	})
	signedAt, badDate := time.Parse(sigv4.DateFormat, date)
	if err != nil || badDate != nil || time.Since(signedAt).Abs() > maxFrontSkew || payload != sigv4.UnsignedPayload {
		return r, false
	}
	if r.size <= 0 {
		length = ""
	}
	// The request is signed again, with all its headers. Nothing of the client's signature is parsed.
	fields := make([]sigv4.Field, 0, len(signed))
	for _, known := range &signed {
		if *known.value != "" {
			fields = append(fields, sigv4.Field{Name: known.name, Value: *known.value})
		}
	}
	buffer := borrow(0)
	defer buffers.Put(buffer)
	*buffer = f.signer.Sign(*buffer, sigv4.Request{
		Method: r.method, Path: target, Fields: fields, Date: date, Region: Region, AccessKey: f.accessKey, SecretKey: f.secretKey,
	})
	return r, subtle.ConstantTimeCompare([]byte(signature), *buffer) == 1
}

func needsEscaping(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("/._-", r)
}

// get answers a HEAD, or a GET of a range.
func (f *front) get(response *fasthttp.Response, r plainRequest) error {
	head := r.method == http.MethodHead
	first, last, ranged := parseRange(r.wanted)
	if head && r.wanted != "" || !head && !ranged || r.size > 0 { // Only versitygw would read a body to its end.
		return errUnusual
	}
	buffer := borrow(0)
	defer buffers.Put(buffer)
	// room returns a buffer for the range of an object of some size, or an empty one if the front is not to read it.
	room := func(size int64) []byte {
		n := min(last, size-1) - first + 1
		if head || n <= 0 || n > maxFrontRead {
			n = 0
		}
		*buffer = slices.Grow((*buffer)[:0], int(n))[:n]
		return *buffer
	}
	object, err := f.read(r.path, first, room)
	if err != nil || !head && len(*buffer) == 0 {
		return errUnusual
	}
	if head {
		response.Header.SetContentLength(int(object.size))
	} else {
		response.SetStatusCode(http.StatusPartialContent)
		text := strconv.AppendInt(append(make([]byte, 0, 48), "bytes "...), first, 10)
		text = strconv.AppendInt(append(text, '-'), first+int64(len(*buffer))-1, 10)
		response.Header.SetBytesV("Content-Range", strconv.AppendInt(append(text, '/'), object.size, 10))
		response.SetBody(*buffer)
	}
	response.Header.SetContentType(usualType)
	response.Header.SetLastModified(object.modified)
	response.Header.Set("Accept-Ranges", "bytes")
	response.Header.Set("ETag", object.etag)
	return nil
}

// A plainObject has no attributes but its ETag and its checksum.
type plainObject struct {
	size     int64
	modified time.Time
	etag     string
}

// read describes an object, and fills the buffer that room gives for its size from an offset.
func (f *front) read(path string, offset int64, room func(size int64) []byte) (plainObject, error) {
	f.reading <- struct{}{}
	defer func() { <-f.reading }()
	if key, ok := f.smallKey(path); ok {
		h, found, err := f.small.Read(key, func(h smalldb.Header) ([]byte, int64) { return room(int64(h.Size)), offset })
		if found {
			return plainObject{int64(h.Size), h.Modified(), etagOf(h)}, err
		}
	}
	file, err := openPlain(path)
	if err != nil {
		return plainObject{}, err
	}
	defer file.close()
	if buffer := room(file.size); len(buffer) > 0 {
		err = file.readAt(buffer, offset)
	}
	return file.plainObject, err
}

// parseRange takes only the form that gives both ends.
func parseRange(text string) (first, last int64, ok bool) {
	text, ok = strings.CutPrefix(text, "bytes=")
	from, to, _ := strings.Cut(text, "-")
	a, errA := strconv.ParseUint(from, 10, 63)
	b, errB := strconv.ParseUint(to, 10, 63)
	return int64(a), int64(b), ok && errA == nil && errB == nil
}

func (f *front) put(ctx *fasthttp.RequestCtx, r plainRequest) error {
	body := ctx.RequestBodyStream()
	if f.small == nil || r.size < 0 || r.size > maxFrontWrite || r.size > 0 && body == nil || r.contentType != usualType || r.crc == "" {
		return errUnusual
	}
	if r.size == 0 {
		f.putEmpty(ctx, r)
		return nil
	}
	defer f.writes.Add(-1)
	if f.writes.Add(1) > maxRequests {
		return errUnusual
	}
	buffer := borrow(r.size)
	defer buffers.Put(buffer)
	_, err := io.ReadFull(&arrivingBody{from: body, conn: ctx.Conn(), patience: bodySilence}, *buffer)
	if _ = ctx.Conn().SetReadDeadline(time.Time{}); err != nil {
		ctx.SetConnectionClose()
		return err
	}
	if err = f.store(&ctx.Response.Header, r, *buffer); errors.Is(err, errUnusual) {
		// versitygw reads the body from here.
		ctx.Request.SetBodyStream(bytes.NewReader(bytes.Clone(*buffer)), r.size)
	}
	return err
}

// putEmpty keeps an empty object as a file if it can. Such objects mark a store as a cluster's own, and so must go when
// someone clears the visible files. But a file needs a free block, and a new leader can free none until it has written one.
func (f *front) putEmpty(ctx *fasthttp.RequestCtx, r plainRequest) {
	f.gateway(ctx)
	// versitygw reports a full disk in all these ways. The first says that the object is a folder, which the front checks again.
	mayBeFull := []int{http.StatusConflict, http.StatusInternalServerError, http.StatusInsufficientStorage}
	if slices.Contains(mayBeFull, ctx.Response.StatusCode()) && f.store(&ctx.Response.Header, r, nil) == nil {
		ctx.SetStatusCode(http.StatusOK)
		ctx.ResetBody()
	}
}

func (f *front) store(response *fasthttp.ResponseHeader, r plainRequest, data []byte) error {
	h := smalldb.Describe(data)
	if r.md5 != "" && r.md5 != base64.StdEncoding.EncodeToString(h.MD5[:]) || r.crc != crcOf(h) {
		return errUnusual
	}
	if err := f.putSmall(r.path, h, data); err != nil {
		return err
	}
	response.Set("ETag", etagOf(h))
	response.Set(crcHeader, r.crc)
	response.Set("X-Amz-Checksum-Type", "FULL_OBJECT")
	return nil
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// borrow returns a buffer of some size, to be given back to buffers.
func borrow(size int) *[]byte {
	buffer := buffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	return buffer
}
