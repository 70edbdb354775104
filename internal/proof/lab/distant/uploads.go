package distant

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
)

// An upload is in parts, by number.
type upload struct {
	key   string
	parts map[string]*object
}

type namedUpload struct {
	Key string
	ID  string `xml:"UploadId"`
}

func (s *Store) begin(c *call) error {
	id := rand.Text()
	s.mu.Lock()
	s.uploads[id] = &upload{c.key, map[string]*object{}}
	s.mu.Unlock()
	c.set(typeHeader, fullObject)
	return c.reply("InitiateMultipartUploadResult", namedUpload{c.key, id})
}

// withUpload runs f with the store locked.
func (s *Store) withUpload(c *call, f func(id string, u *upload) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := c.query.Get("uploadId")
	if u := s.uploads[id]; u != nil && u.key == c.key {
		return f(id, u)
	}
	return errNoSuchUpload
}

func (s *Store) putPart(c *call) error {
	part, err := c.checked(c.body)
	if err != nil {
		return err
	}
	return s.withUpload(c, func(_ string, u *upload) error {
		u.parts[c.query.Get("partNumber")] = part
		return nil
	})
}

func (s *Store) complete(c *call) error {
	var wanted struct {
		Part []struct{ PartNumber, ETag string }
	}
	if xml.Unmarshal(c.body, &wanted) != nil {
		return errMalformed
	}
	var parts [][]byte
	err := s.withUpload(c, func(_ string, u *upload) error {
		for _, w := range wanted.Part {
			part := u.parts[w.PartNumber]
			if part == nil || part.etag() != w.ETag {
				return errInvalidPart
			}
			parts = append(parts, part.data)
		}
		return nil
	})
	if err != nil {
		return err
	}
	whole, err := c.checked(s.joined.join(parts))
	if err != nil {
		return err
	}
	for _, part := range parts {
		whole.parts = append(whole.parts, len(part))
	}
	err = s.withUpload(c, func(id string, u *upload) error {
		delete(s.uploads, id)
		s.objects.Set(u.key, whole)
		return nil
	})
	if err != nil {
		return err
	}
	return c.reply("CompleteMultipartUploadResult", named{c.key})
}

func (s *Store) abort(c *call) error {
	return s.withUpload(c, func(id string, _ *upload) error {
		delete(s.uploads, id)
		c.WriteHeader(http.StatusNoContent)
		return nil
	})
}

// listUploads gives them all in one page.
func (s *Store) listUploads(c *call) error {
	var page struct {
		IsTruncated bool
		Upload      []namedUpload
	}
	s.mu.RLock()
	for id, u := range s.uploads {
		if strings.HasPrefix(u.key, c.query.Get("prefix")) {
			page.Upload = append(page.Upload, namedUpload{u.key, id})
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(page.Upload, func(a, b namedUpload) int { return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.ID, b.ID)) })
	return c.reply("ListMultipartUploadsResult", page)
}

// joinedParts remembers the latest few large objects, so that a fleet whose jobs are all alike fits in memory.
type joinedParts struct{ latest atomic.Pointer[[4][]byte] }

func (j *joinedParts) join(parts [][]byte) []byte {
	latest := *cmp.Or(j.latest.Load(), new([4][]byte))
	for _, whole := range latest {
		rest, same := whole, true
		for i := 0; same && i < len(parts); i++ {
			rest, same = bytes.CutPrefix(rest, parts[i])
		}
		if same && len(rest) == 0 {
			return whole
		}
	}
	copy(latest[1:], latest[:])
	latest[0] = bytes.Join(parts, nil)
	j.latest.Store(&latest)
	return latest[0]
}
