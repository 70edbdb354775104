package onebox

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	"github.com/quarrystone/tamp/s3store"
)

// ErrDown is what a hook returns for a store that is down.
var ErrDown = errors.New("the store is down")

// ErrSilent, as the error of a hook before a request, comes only once the caller gives up, or after a minute.
var ErrSilent = errors.New("the store does not answer")

// A Disk is the objects of a store.
type Disk map[string][]byte

// A Request is one call of a store: GET, HEAD, LIST, PUT or DELETE. A deletion's path is its first.
type Request struct{ Verb, Path string }

// A Hook runs without the store's lock, so it may sleep or use the store. Its error is the request's.
type Hook func(Request) error

// A Store is a roster.Store in memory.
type Store struct {
	mu      sync.Mutex
	disk    Disk
	uploads []s3store.Multipart
	// versions has the deleted objects, once the store has versioning.
	versions      Disk
	quota         int
	before, after Hook
	spoils        func(Request) bool
	garbles       func([]s3store.Entry) []s3store.Entry
	requests      []Request
}

// NewStore returns an empty store.
func NewStore() *Store { return &Store{disk: Disk{}} }

// Edit shows f the objects, which it may change.
func (s *Store) Edit(f func(Disk)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(s.disk)
}

// Copy returns the objects as they are now.
func (s *Store) Copy() (d Disk) {
	s.Edit(func(now Disk) { d = maps.Clone(now) })
	return d
}

// Mount puts in another disk, and returns the old one.
func (s *Store) Mount(d Disk) (old Disk) {
	s.Edit(func(now Disk) { old, s.disk = now, d })
	return old
}

// Paths returns those under a prefix, in order.
func (s *Store) Paths(prefix string) (paths []string) {
	s.Edit(func(d Disk) { paths = d.under(prefix, "") })
	return paths
}

func (d Disk) under(prefix, after string) (paths []string) {
	for path := range d {
		if path > after && strings.HasPrefix(path, prefix) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

func (d Disk) bytes() (n int) {
	for _, data := range d {
		n += len(data)
	}
	return n
}

// Fill leaves the store no room beyond what it holds now.
func (s *Store) Fill() { s.Edit(func(d Disk) { s.quota = d.bytes() }) }

// Before sets the hook that precedes each request. If that fails, the request has no effect.
func (s *Store) Before(h Hook) { s.Edit(func(Disk) { s.before = h }) }

// After sets the hook that follows each request's effect.
func (s *Store) After(h Hook) { s.Edit(func(Disk) { s.after = h }) }

// Spoil flips a bit in the answer to each GET that it chooses. The object stays sound.
func (s *Store) Spoil(chooses func(Request) bool) { s.Edit(func(Disk) { s.spoils = chooses }) }

// Garble has f change each page of a listing, unless it is nil.
func (s *Store) Garble(f func([]s3store.Entry) []s3store.Entry) { s.Edit(func(Disk) { s.garbles = f }) }

// Requests returns those since the last call.
func (s *Store) Requests() (requests []Request) {
	s.Edit(func(Disk) { requests, s.requests = s.requests, nil })
	return requests
}

func (s *Store) request(ctx context.Context, r Request, do func(Disk) error) (err error) {
	const latency = 2 * time.Millisecond
	time.Sleep(latency)
	var before, after Hook
	s.Edit(func(Disk) { before, after, s.requests = s.before, s.after, append(s.requests, r) })
	if err = ctx.Err(); err == nil && before != nil {
		err = before(r)
	}
	if errors.Is(err, ErrSilent) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
	}
	if err == nil {
		s.Edit(func(d Disk) { err = do(d) })
	}
	if err == nil && after != nil {
		err = after(r)
	}
	return err
}

func (s *Store) read(ctx context.Context, verb, path string) (data []byte, err error) {
	err = s.request(ctx, Request{verb, path}, func(d Disk) error {
		var found bool
		if data, found = d[path]; !found {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

// Get is that of s3store.Store, as are the methods that follow.
func (s *Store) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	data, err := s.read(ctx, "GET", path)
	if err != nil {
		return nil, err
	}
	var spoils func(Request) bool
	if s.Edit(func(Disk) { spoils = s.spoils }); spoils != nil && len(data) > 0 && spoils(Request{"GET", path}) {
		data = slices.Clone(data)
		data[len(data)/2] ^= 1
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, length)), nil
}

// Stat returns an object's size.
func (s *Store) Stat(ctx context.Context, path string) (int64, error) {
	data, err := s.read(ctx, "HEAD", path)
	return int64(len(data)), err
}

func checksumOf(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

// Verify reads an object.
func (s *Store) Verify(ctx context.Context, path string, size int64, checksum uint32) error {
	data, err := s.read(ctx, "GET", path)
	if err == nil && (int64(len(data)) != size || checksumOf(data) != checksum) {
		return s3store.ErrDiffers
	}
	return err
}

// VerifyRecorded goes by the size.
func (s *Store) VerifyRecorded(ctx context.Context, path string, size int64) error {
	stored, err := s.Stat(ctx, path)
	if err == nil && stored != size {
		return s3store.ErrDiffers
	}
	return err
}

// List returns one page.
func (s *Store) List(ctx context.Context, prefix, after string) (page []s3store.Entry, err error) {
	err = s.request(ctx, Request{"LIST", prefix}, func(d Disk) error {
		d = s.shownTo(ctx, d)
		paths := d.under(prefix, after)
		for _, path := range paths[:min(len(paths), s3store.PageSize)] {
			page = append(page, s3store.Entry{Path: path, Bytes: int64(len(d[path]))})
		}
		if s.garbles != nil && len(page) > 0 {
			page = s.garbles(page)
		}
		return nil
	})
	return page, err
}

// WalkAfter lists every page.
func (s *Store) WalkAfter(ctx context.Context, prefix, after string, visit func(s3store.Entry)) error {
	for {
		page, err := s.List(ctx, prefix, after)
		if err != nil {
			return err
		}
		for _, entry := range page {
			visit(entry)
			after = entry.Path
		}
		if len(page) < s3store.PageSize {
			return nil
		}
	}
}

// Walk lists all.
func (s *Store) Walk(ctx context.Context, prefix string, visit func(s3store.Entry)) error {
	return s.WalkAfter(ctx, prefix, "", visit)
}

// Put writes an object.
func (s *Store) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	return s.PutStream(ctx, path, body, size)
}

// PutStream writes an object.
func (s *Store) PutStream(ctx context.Context, path string, body io.Reader, _ int64) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return s.request(ctx, Request{"PUT", path}, func(d Disk) error {
		if s.quota > 0 && d.bytes()+len(data) > s.quota {
			return s3store.ErrFull
		}
		d[path] = data
		return nil
	})
}

// Delete fails for all its paths, or for none.
func (s *Store) Delete(ctx context.Context, paths []string) map[string]error {
	failed := map[string]error{}
	if len(paths) == 0 {
		return failed
	}
	err := s.request(ctx, Request{"DELETE", paths[0]}, func(d Disk) error {
		for _, path := range paths {
			if data, found := d[path]; found && s.versions != nil {
				s.versions[path] = data
			}
			delete(d, path)
		}
		return nil
	})
	for i := 0; err != nil && i < len(paths); i++ {
		failed[paths[i]] = err
	}
	return failed
}

// Now costs a listing.
func (s *Store) Now(ctx context.Context, prefix string) (now time.Time, err error) {
	err = s.request(ctx, Request{"LIST", prefix}, func(Disk) error { now = time.Now(); return nil })
	return now, err
}

// UploadOf returns the upload in parts that BeginUpload makes for a path.
func UploadOf(path string) s3store.Multipart { return s3store.Multipart{Path: path, ID: "1"} }

// BeginUpload leaves an upload in parts unfinished.
func (s *Store) BeginUpload(path string) {
	s.Edit(func(Disk) { s.uploads = append(s.uploads, UploadOf(path)) })
}

// ListMultiparts returns those that BeginUpload has left. It counts as no request.
func (s *Store) ListMultiparts(_ context.Context, prefix string) (uploads []s3store.Multipart, _ error) {
	s.Edit(func(Disk) {
		uploads = slices.DeleteFunc(slices.Clone(s.uploads), func(u s3store.Multipart) bool { return !strings.HasPrefix(u.Path, prefix) })
	})
	return uploads, nil
}

// AbortMultipart ends one of them.
func (s *Store) AbortMultipart(_ context.Context, upload s3store.Multipart) error {
	s.Edit(func(Disk) {
		s.uploads = slices.DeleteFunc(s.uploads, func(u s3store.Multipart) bool { return u == upload })
	})
	return nil
}

// Close has nothing to do.
func (*Store) Close() {}

// NoWrites is the Hook of a store that can be read, and takes no object.
func NoWrites(r Request) error {
	if r.Verb == "PUT" {
		return ErrDown
	}
	return nil
}

// WalkChildren lists one level of a folder.
func (s *Store) WalkChildren(ctx context.Context, folder string, visit func(path string)) error {
	return memstore.WalkChildren(ctx, s, folder, visit)
}
