package distant

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"hash/crc32"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	crcHeader  = "X-Amz-Checksum-Crc32c"
	typeHeader = "X-Amz-Checksum-Type"
	copyHeader = "X-Amz-Copy-Source"
	fullObject = "FULL_OBJECT"
	pageKeys   = 1000
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// An object never changes. Its copies share its bytes, so a backfill of copies fits in memory.
type object struct {
	data []byte
	crc  string
	at   time.Time
	// parts has their sizes, if it was uploaded in parts.
	parts []int
}

func (o *object) copied() *object { return &object{o.data, o.crc, time.Now(), o.parts} }

// checked returns data as an object, if it has the checksum that its request gave.
func (c *call) checked(data []byte) (*object, error) {
	crc := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, castagnoli)))
	if given := c.Request.Header.Get(crcHeader); given != "" && given != crc {
		return nil, errBadDigest
	}
	o := &object{data: data, crc: crc, at: time.Now()}
	c.set("Etag", o.etag())
	c.set(crcHeader, crc)
	return o, nil
}

func (o *object) etag() string { return `"` + o.crc + `"` }

func (s *Store) find(key string) (*object, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if o, ok := s.objects.Get(key); ok {
		return o, nil
	}
	return nil, errNoSuchKey
}

func (s *Store) keep(key string, o *object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects.Set(key, o)
}

func (s *Store) put(c *call) error {
	o, err := c.checked(c.body)
	if err == nil {
		s.keep(c.key, o)
	}
	return err
}

func (s *Store) copy(c *call) error {
	source, _ := url.PathUnescape(c.Request.Header.Get(copyHeader)) // No object has the empty key.
	o, err := s.find(strings.TrimPrefix(strings.TrimPrefix(source, "/"), bucket+"/"))
	if err != nil {
		return err
	}
	s.keep(c.key, o.copied())
	return c.reply("CopyObjectResult", struct{ ETag string }{o.etag()})
}

func (s *Store) get(c *call) error {
	o, err := s.find(c.key)
	if err != nil {
		return err
	}
	c.set("Etag", o.etag())
	c.set("Content-Type", "application/octet-stream")
	if c.Request.Header.Get("X-Amz-Checksum-Mode") != "" && c.Request.Header.Get("Range") == "" {
		c.set(crcHeader, o.crc)
		c.set(typeHeader, fullObject)
	}
	http.ServeContent(pacedAnswer{c.ResponseWriter, s.pacer(), &c.sent}, c.Request, "", o.at, bytes.NewReader(o.data))
	if c.sent == len(o.data) {
		s.tell(func(w Watcher) { w.Read(c.key, c.began, c.sent) })
	}
	return nil
}

type pacedAnswer struct {
	http.ResponseWriter
	pacer *pacer
	sent  *int
}

func (a pacedAnswer) Write(data []byte) (int, error) {
	n, err := a.pacer.move(data, a.ResponseWriter.Write)
	*a.sent += n
	return n, err
}

type named struct{ Key string }

func (c *call) findDoomed() error {
	if c.Method == http.MethodDelete {
		c.doomed = []string{c.key}
		return nil
	}
	var batch struct{ Object []named }
	if xml.Unmarshal(c.body, &batch) != nil || len(batch.Object) > pageKeys {
		return errMalformed
	}
	for _, o := range batch.Object {
		c.doomed = append(c.doomed, o.Key)
	}
	return nil
}

func (s *Store) delete(c *call) error {
	var result struct{ Deleted []named }
	s.mu.Lock()
	for _, key := range c.doomed {
		if _, found := s.objects.Delete(key); found {
			s.tell(func(w Watcher) { w.Deleted(key) })
		}
		result.Deleted = append(result.Deleted, named{key})
	}
	s.mu.Unlock()
	if c.Method == http.MethodDelete {
		c.WriteHeader(http.StatusNoContent)
		return nil
	}
	return c.reply("DeleteResult", result)
}

func (s *Store) list(c *call) error {
	type entry struct {
		Key          string
		Size         int
		LastModified time.Time
	}
	var page struct {
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
		EncodingType          string
		Contents              []entry
		CommonPrefixes        []struct{ Prefix string }
	}
	most, err := strconv.Atoi(c.query.Get("max-keys"))
	if err != nil || most < 1 || most > pageKeys {
		most = pageKeys
	}
	resumed, _ := url.QueryUnescape(c.query.Get("continuation-token")) // It is a key that an earlier page had.
	prefix, after := c.query.Get("prefix"), max(c.query.Get("start-after"), resumed)
	delimiter, last := c.query.Get("delimiter"), after
	s.mu.RLock()
	s.objects.Ascend(max(prefix, after+"\x00"), func(key string, o *object) bool {
		below, isUnder := strings.CutPrefix(key, prefix)
		name, _, isFolder := strings.Cut(below, delimiter)
		if isFolder = isFolder && delimiter != ""; isFolder {
			key = prefix + name + delimiter
		}
		switch {
		case !isUnder:
			return false
		case key == last:
			return true
		case len(page.Contents)+len(page.CommonPrefixes) == most:
			page.IsTruncated, page.NextContinuationToken = true, url.QueryEscape(last)
			return false
		case isFolder:
			page.CommonPrefixes = append(page.CommonPrefixes, struct{ Prefix string }{url.QueryEscape(key)})
		default:
			page.Contents = append(page.Contents, entry{url.QueryEscape(key), len(o.data), o.at.UTC().Truncate(time.Second)})
		}
		last = key
		return true
	})
	s.mu.RUnlock()
	page.EncodingType = "url"
	return c.reply("ListBucketResult", page)
}
