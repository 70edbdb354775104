package s3store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/packname"
)

// PageSize is the most objects that one request lists or deletes.
const PageSize = 1000

// Entry is one object of a listing.
type Entry struct {
	Path  string `xml:"Key"`
	Bytes int64  `xml:"Size"`
}

// Stat returns an object's size. For a packed file's path, it returns how many of that file's bytes the pack has.
func (s *Store) Stat(ctx context.Context, path string) (size int64, err error) {
	if r, packed := packname.Locate(path); packed {
		size, err = s.Stat(ctx, r.Object)
		return r.SizeIn(size), err
	}
	_, size, err = s.head(ctx, call{path: path}, nil)
	return size, err
}

func (s *Store) head(ctx context.Context, c call, asked http.Header) (header http.Header, size int64, err error) {
	return s.sendHead(ctx, c, request{method: http.MethodHead, path: c.path, header: asked})
}

func (s *Store) sendHead(ctx context.Context, c call, r request) (header http.Header, size int64, err error) {
	if err := checkPath(c.path); err != nil {
		return nil, 0, err
	}
	c.verb = "checking"
	err = s.do(ctx, c, func(ctx context.Context) error {
		err := s.send(ctx, r, func(answer *http.Response) error {
			header, size = answer.Header, answer.ContentLength
			if size < 0 {
				return errors.New("the answer gives no size")
			}
			return nil
		})
		// The answer to a HEAD has no error document, so its status must stand for the code.
		switch refusal := refusalIn(err); refusal.status {
		case http.StatusNotFound:
			return s.confirmAbsent(ctx, c.path)
		case http.StatusForbidden:
			if refusal.mended {
				break
			}
			if cause := s.getFirstByte(ctx, c.path); refusalIn(cause).Code == clockRefused {
				return cause
			}
		case http.StatusServiceUnavailable:
			refusal.Code, refusal.Message = "SlowDown", "the server answered 503"
		}
		return err
	})
	return header, size, err
}

// getFirstByte draws the error document that the answer to a HEAD lacks.
func (s *Store) getFirstByte(ctx context.Context, path string) error {
	return s.send(ctx, request{method: http.MethodGet, path: path, header: http.Header{"Range": {"bytes=0-0"}}}, nil)
}

// confirmAbsent follows the 404 of a HEAD, which a proxy or a missing bucket gives too. The answer to a GET says which it is.
func (s *Store) confirmAbsent(ctx context.Context, path string) error {
	err := s.getFirstByte(ctx, path)
	switch refusal := refusalIn(err); {
	case refusal.Code == noSuchKey:
		return errAbsent
	case err == nil, refusal.status == http.StatusRequestedRangeNotSatisfiable:
		return errors.New("the server says both that the object is there and that it is not")
	}
	return err
}

// List returns, in order, up to PageSize objects under prefix whose paths sort after the given one.
// A page of fewer is the last.
//
// If prefix has subfolders that were just emptied, some stores leave out other objects too. Where that would matter, use Walk.
func (s *Store) List(ctx context.Context, prefix, after string) (entries []Entry, _ error) {
	for {
		page, more, err := s.listChildren(ctx, prefix, after, "")
		if err != nil {
			return nil, err
		}
		isNested := false
		for _, c := range page {
			entries, after = append(entries, c.Entry), c.Path
			isNested = isNested || strings.Contains(strings.TrimPrefix(c.Path, prefix), "/")
		}
		// Such a store may call a short page the last, so it is asked until it has nothing more.
		if more || len(entries) >= PageSize || !isNested || s.traits.listsTrees.Load() {
			return entries[:min(len(entries), PageSize)], nil
		}
	}
}

// listChildren returns a page, and whether more may follow. Only a delimiter gives subfolders. Without one, such a page is full.
func (s *Store) listChildren(ctx context.Context, prefix, after, delimiter string) (children []child, more bool, _ error) {
	if ListsOldVersions(ctx) {
		return s.listVersions(ctx, prefix, after, delimiter)
	}
	type listing struct {
		// It is a pointer so that some other document cannot pass for an empty listing.
		IsTruncated           *bool
		NextContinuationToken string
		EncodingType          string
		Contents              []Entry
		CommonPrefixes        []struct{ Prefix string }
	}
	// XML cannot carry every key, so the server is asked to escape them.
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "encoding-type": {"url"}}
	if after != "" {
		query.Set("start-after", after)
	}
	if delimiter != "" {
		query.Set("delimiter", delimiter)
	}
	// A server may send short or empty answers for minutes, as S3 does while it passes over delete markers.
	// Each has a time limit and retries of its own.
	for {
		var page listing
		err := s.do(ctx, call{verb: "listing", path: prefix}, func(ctx context.Context) error {
			began, keys := time.Now(), min(PageSize-len(children), s.pageSizer.keys())
			query.Set("max-keys", strconv.Itoa(keys))
			page = listing{}
			// A late copy of this request may still read its query when the next is made.
			err := s.getInto(ctx, &page, maps.Clone(query))
			// A quick answer with few keys says nothing of a full page.
			if took := time.Since(began); took > s.timeout/batchShareOfTimeout || len(page.Contents) == keys {
				s.pageSizer.observe(keys, took, s.timeout)
			}
			return err
		})
		if err != nil {
			return nil, false, err
		}
		found, err := s.childrenOf(prefix, page.EncodingType, page.Contents, page.CommonPrefixes)
		if err != nil {
			return nil, false, err
		}
		children = append(children, found...)
		switch next := page.NextContinuationToken; {
		case page.IsTruncated != nil && !*page.IsTruncated:
			return children, false, nil
		case len(children) >= PageSize, len(page.CommonPrefixes) > 1:
			return children, true, nil
		case next == "" || next == query.Get("continuation-token"):
			return nil, false, fmt.Errorf("listing %s in %s: the answer says neither that it is the last nor how to go on", prefix, s.name)
		default:
			query.Set("continuation-token", next)
		}
	}
}

// childrenOf decodes one answer.
func (s *Store) childrenOf(prefix, encoding string, objects []Entry, folders []struct{ Prefix string }) (children []child, err error) {
	for _, object := range objects {
		if object.Path, err = s.unescape(encoding, object.Path); err != nil {
			return nil, err
		}
		children = append(children, child{Entry: object})
	}
	for _, folder := range folders {
		path, err := s.unescape(encoding, folder.Prefix)
		if err != nil {
			return nil, err
		}
		if len(path) > len(prefix) {
			children = append(children, child{Entry{Path: path}, true})
		}
	}
	return children, nil
}

// unescape takes a key of a listing, and the encoding that the listing says that it has.
func (s *Store) unescape(encoding, key string) (string, error) {
	if encoding != "url" {
		return key, nil
	}
	path, err := url.QueryUnescape(key)
	if err != nil {
		return "", fmt.Errorf("listing %s: %w", s.name, err)
	}
	return path, nil
}

// getDocument asks a question of the bucket, and decodes the answer.
func getDocument[T any](ctx context.Context, s *Store, c call, query url.Values) (document *T, err error) {
	err = s.do(ctx, c, func(ctx context.Context) error {
		document = new(T)
		return s.getInto(ctx, document, query)
	})
	return document, err
}

// getInto makes one try at a question of the bucket.
func (s *Store) getInto(ctx context.Context, document any, query url.Values) error {
	return s.send(ctx, request{method: http.MethodGet, query: query}, func(answer *http.Response) error { return readDocument(answer, document) })
}
