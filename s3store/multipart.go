package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/freshname"
)

// A partPlan says how a body is sent. One of up to bytes takes one PUT. A larger one goes in equal parts of at most
// partBytes, which grow only to stay within S3's count, atOnce at a time.
type partPlan struct {
	bytes, partBytes int64
	atOnce           int
	// rereads is set if the body can be read from its start again.
	rereads bool
}

var (
	// A file of the default target size is sent in one round of requests.
	partsInPlace = partPlan{bytes: partBytes, partBytes: partBytes, atOnce: 9, rereads: true}
	// Each of these parts is held in memory while it is sent.
	partsInBuffers = partPlan{bytes: partBytes, partBytes: partBytes / 4, atOnce: 2}
)

const (
	// S3 bills by the request, and an upload in two parts takes four and a look-up.
	partBytes = 32 << 20
	// A server that copies bytes before it answers does so this many times faster than the slowest network.
	serverCopyFactor = 64

	noSuchUpload = "NoSuchUpload"
	invalidPart  = "InvalidPart"
)

// Multipart is an upload in parts that was begun, and neither completed nor aborted.
type Multipart struct {
	Path string `xml:"Key"`
	ID   string `xml:"UploadId"`
}

// An upload is a Multipart that this process is making.
type upload struct {
	Multipart
	// withCRC is set if the server was asked to keep CRC32Cs, and wholeCRC if it agreed to keep one of the whole object.
	withCRC, wholeCRC bool
	crc               uint32
	numbering         numbering
	parts             []sentPart
	// blamesGaps is set if the server may have refused the upload for the gaps between its parts' numbers.
	blamesGaps bool
}

type sentPart struct {
	PartNumber     int
	ETag           string
	ChecksumCRC32C string `xml:",omitempty"`
}

func (s *Store) putParts(ctx context.Context, path string, size int64, plan partPlan, next partSource) error {
	u := &upload{Multipart: Multipart{Path: path}, withCRC: s.checksums.Load() != sendMD5}
	err := s.do(ctx, call{verb: "starting to write", path: path, lane: writes}, func(ctx context.Context) error {
		err := s.begin(ctx, u)
		if u.withCRC && unsupported(err) {
			u.withCRC = false
			err = s.begin(ctx, u)
		}
		return err
	})
	if err != nil {
		return err
	}
	u.numbering = s.traits.numbering()
	err = s.sendParts(ctx, u, size, plan, next)
	if err == nil {
		err = s.complete(ctx, u, size)
	}
	if err != nil {
		// The collector finds the upload if this fails too.
		aborting, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		_ = s.AbortMultipart(aborting, u.Multipart)
	}
	if err != nil && u.blamesGaps && plan.rereads && !errors.Is(err, ErrInDoubt) {
		return s.putParts(ctx, path, size, plan, next)
	}
	if failed, ok := errors.AsType[*callError](err); ok && !errors.Is(err, ErrInDoubt) && (u.blamesGaps || failed.refusal.Code == invalidPart) {
		// Another upload can work, so this error asks for one. In S3, a late try at a part may have changed the part's ETag.
		return &doubtError{error: err}
	}
	return err
}

func (s *Store) begin(ctx context.Context, u *upload) error {
	header := http.Header{"Content-Type": {contentType}}
	maps.Copy(header, s.encryption)
	if u.withCRC {
		header.Set("X-Amz-Checksum-Algorithm", "CRC32C")
		header.Set(checksumTypeHeader, fullObject)
	}
	return s.send(ctx, request{method: http.MethodPost, path: u.Path, query: url.Values{"uploads": {""}}, header: header}, func(answer *http.Response) error {
		var begun Multipart
		if err := readDocument(answer, &begun); err != nil {
			return err
		}
		if begun.ID == "" {
			return errors.New("the answer names no upload")
		}
		u.ID, u.wholeCRC = begun.ID, answer.Header.Get(checksumTypeHeader) == fullObject
		return nil
	})
}

func (s *Store) sendParts(ctx context.Context, u *upload, size int64, plan partPlan, next partSource) error {
	count := min((size+plan.partBytes-1)/plan.partBytes, maxParts)
	each := (size + count - 1) / count
	u.parts = make([]sentPart, (size+each-1)/each)
	senders, ctx := errgroup.WithContext(ctx)
	// One of these goroutines takes the parts from the source.
	senders.SetLimit(1 + plan.atOnce)
	senders.Go(func() error {
		for i := range u.parts {
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("writing %s: %w", u.Path, err)
			}
			offset := int64(i) * each
			var body payload
			part, err := next(offset, min(each, size-offset))
			if err == nil {
				body, err = newPayload(part)
			}
			if err != nil {
				return fmt.Errorf("reading the body of %s: %w", u.Path, err)
			}
			u.crc = joinCRCs(u.crc, body.crc, body.Size())
			senders.Go(func() error { return s.sendPart(ctx, u, i, body) })
		}
		return nil
	})
	return senders.Wait()
}

func (s *Store) sendPart(ctx context.Context, u *upload, index int, body payload) error {
	tries := numbersForEachPart
	if u.numbering == oneTry {
		tries = 1
	}
	return freshname.Retry(ctx, tries, func(ctx context.Context, try int) error {
		return s.sendPartAs(ctx, u, index, u.numbering.number(index, try), body)
	})
}

func (s *Store) sendPartAs(ctx context.Context, u *upload, index, number int, body payload) error {
	r := request{method: http.MethodPut, path: u.Path, query: url.Values{"uploadId": {u.ID}, "partNumber": {strconv.Itoa(number)}}}
	return s.do(ctx, call{verb: "writing a part of", path: u.Path, lane: writes, bytes: int(body.Size()), stores: true}, func(ctx context.Context) error {
		mode := int32(sendMD5)
		if u.withCRC {
			mode = s.checksums.Load()
		}
		if mode == sendBoth && u.wholeCRC {
			mode = sendCRC32C // The server has just shown that it knows them.
		}
		answered, err := s.sendBody(ctx, r, body, mode)
		u.parts[index] = sentPart{PartNumber: number, ETag: answered.Get("Etag")}
		if u.withCRC {
			u.parts[index].ChecksumCRC32C = answered.Get(crcHeader)
		}
		return err
	})
}

func (s *Store) complete(ctx context.Context, u *upload, size int64) error {
	document, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUpload"`
		Part    []sentPart
	}{Part: u.parts})
	if err != nil {
		return err
	}
	r := request{method: http.MethodPost, path: u.Path, query: url.Values{"uploadId": {u.ID}}, header: http.Header{"Content-Type": {"application/xml"}}, body: sectionOf(document)}
	if u.wholeCRC {
		r.header.Set(crcHeader, encodeCRC(u.crc))
		r.header.Set(checksumTypeHeader, fullObject)
	}
	ended := false
	err = s.do(ctx, call{verb: "finishing", path: u.Path, lane: writes, bytes: int(size / serverCopyFactor), stores: true, makes: u.Path}, func(ctx context.Context) error {
		err := s.send(ctx, r, func(answer *http.Response) error { return readDocument(answer, &struct{}{}) })
		// An earlier try may have worked, although the server answered it with an internal error.
		ended = refusalIn(err).Code == noSuchUpload
		if ended {
			return nil
		}
		if u.numbering == withGaps {
			u.blamesGaps = s.traits.noteCompletion(err)
		}
		return err
	})
	if doubt, is := errors.AsType[*doubtError](err); is && freshname.IsRenaming(ctx) && size <= maxCopyBytes {
		doubt.landed = s.hasBytesOf(ctx, u)
	}
	if err == nil {
		err = s.confirm(ctx, u.Path, size)
	}
	// Or the upload was aborted, and the object is an older one of the same size.
	if err == nil && ended && u.wholeCRC && !s.hasBytesOf(ctx, u) {
		return fmt.Errorf("the upload of %s to %s has ended, and the object is not known to have its bytes", u.Path, s.name)
	}
	return err
}

// hasBytesOf reports whether the store has an object with an upload's path and checksum.
func (s *Store) hasBytesOf(ctx context.Context, u *upload) bool {
	header, _, err := s.head(ctx, call{path: u.Path}, checksumMode)
	return err == nil && header.Get(crcHeader) == encodeCRC(u.crc)
}

// ListMultiparts returns the unfinished uploads under prefix.
func (s *Store) ListMultiparts(ctx context.Context, prefix string) ([]Multipart, error) {
	type listing struct {
		IsTruncated        bool
		NextKeyMarker      string
		NextUploadIDMarker string `xml:"NextUploadIdMarker"`
		EncodingType       string
		Upload             []Multipart
	}
	var uploads []Multipart
	// MinIO takes a prefix for a whole name, so the prefix is applied here. Other programs' keys then come too, and XML
	// cannot carry every key unless it is escaped.
	query := url.Values{"uploads": {""}, "encoding-type": {"url"}, "max-uploads": {strconv.Itoa(PageSize)}}
	for {
		page, err := getDocument[listing](ctx, s, call{verb: "listing uploads under", path: prefix}, query)
		if err != nil {
			return nil, err
		}
		if page.NextKeyMarker, err = s.unescape(page.EncodingType, page.NextKeyMarker); err != nil {
			return nil, err
		}
		for _, upload := range page.Upload {
			if upload.Path, err = s.unescape(page.EncodingType, upload.Path); err != nil {
				return nil, err
			}
			if strings.HasPrefix(upload.Path, prefix) {
				uploads = append(uploads, upload)
			}
		}
		if !page.IsTruncated || page.NextKeyMarker == query.Get("key-marker") && page.NextUploadIDMarker == query.Get("upload-id-marker") {
			return uploads, nil
		}
		query.Set("key-marker", page.NextKeyMarker)
		query.Set("upload-id-marker", page.NextUploadIDMarker)
	}
}

// AbortMultipart discards an upload's parts. Aborting one that has ended succeeds.
func (s *Store) AbortMultipart(ctx context.Context, upload Multipart) error {
	if upload.Path == "" || upload.ID == "" {
		// A server could take the request for the deletion of the object or the bucket.
		return errors.New("an upload to abort needs a path and an id")
	}
	return s.do(ctx, call{verb: "aborting the upload of", path: upload.Path, lane: writes}, func(ctx context.Context) error {
		err := s.send(ctx, request{method: http.MethodDelete, path: upload.Path, query: url.Values{"uploadId": {upload.ID}}}, nil)
		if refusalIn(err).Code == noSuchUpload {
			return nil
		}
		return err
	})
}
