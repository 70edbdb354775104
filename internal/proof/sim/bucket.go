package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/s3store"
)

var errStoreDown = errors.New("the store is down")

// A bucket is the store as the shipped chores see it: a collector.Store and a backup.Store. Requests from a routine
// take time and can fail. The simulator's own, from outside any routine, are answered at once.
type bucket struct {
	w *world
	// An operator's bucket shows the real store, even during a storeLoss.
	operator bool
}

// own returns one of the coordinators' own objects.
func (b bucket) own(path string) (data []byte, found bool) {
	data, found = b.loss().revived[path]
	if found {
		return data, true
	}
	data, found = b.w.store.own[path]
	return data, found && !b.loss().hidden[path]
}

func (b bucket) loss() storeLoss {
	if b.operator || b.w.store.loss == nil {
		return storeLoss{}
	}
	return *b.w.store.loss
}

// request carries out one request, between two waits. Any time may pass in either, as for a process that is
// paused. A request that was carried out may still be reported as failed.
func (b bucket) request(do func()) error {
	w, r := b.w, b.w.running
	if r == nil {
		do()
		return nil
	}
	if err := b.dawdle(); err != nil {
		return err
	}
	if w.store.outages > 0 {
		return errStoreDown
	}
	w.running = nil
	w.store.requestedBy = r
	do()
	w.running = r
	if err := b.dawdle(); err != nil {
		return err
	}
	if w.store.outages > 0 {
		return errStoreDown
	}
	return nil
}

func (b bucket) dawdle() error {
	if w := b.w; w.misbehaves() && w.oneIn(20) {
		return w.sleep(w.between(0, 3*time.Second))
	}
	return b.w.sleep(b.w.between(0, 2*ms))
}

func (b bucket) Stat(_ context.Context, path string) (size int64, err error) {
	found := false
	err = b.request(func() { size, found = b.sizeOf(path) })
	if err == nil && !found {
		err = fs.ErrNotExist
	}
	return size, err
}

// Verify goes by the size and by whether an object is damaged, since these objects have no bytes.
func (b bucket) Verify(ctx context.Context, path string, size int64, _ uint32) error {
	stored, err := b.Stat(ctx, path)
	if o := b.w.store.objects[path]; err == nil && (stored != size || o != nil && o.damaged) {
		return s3store.ErrDiffers
	}
	return err
}

func (b bucket) VerifyRecorded(ctx context.Context, path string, size int64) error {
	return b.Verify(ctx, path, size, 0)
}

func (b bucket) sizeOf(path string) (size int64, found bool) {
	if o := b.w.store.objects[path]; o != nil {
		return int64(o.size()), !b.loss().hidden[path]
	}
	data, found := b.own(path)
	return int64(len(data)), found
}

func (b bucket) Get(_ context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	var data []byte
	found := false
	if err := b.request(func() { data, found = b.own(path) }); err != nil {
		return nil, err
	}
	if !found {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(io.LimitReader(bytes.NewReader(data[offset:]), length)), nil
}

func (b bucket) List(_ context.Context, prefix, after string) (page []s3store.Entry, err error) {
	err = b.request(func() {
		s := &b.w.store
		var paths []string
		add := func(path string) bool {
			if path > after && strings.HasPrefix(path, prefix) && !b.loss().hidden[path] {
				paths = append(paths, path)
			}
			return true
		}
		maps.Keys(s.objects)(add)
		maps.Keys(s.own)(add)
		maps.Keys(b.loss().revived)(add)
		slices.Sort(paths)
		paths = slices.Compact(paths)
		for _, path := range paths[:min(len(paths), s3store.PageSize)] {
			size, _ := b.sizeOf(path)
			page = append(page, s3store.Entry{Path: path, Bytes: size})
		}
	})
	return page, err
}

func (b bucket) Walk(ctx context.Context, prefix string, visit func(s3store.Entry)) error {
	for after := ""; ; {
		page, err := b.List(ctx, prefix, after)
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

func (b bucket) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	return b.PutStream(ctx, path, body, size)
}

func (b bucket) PutStream(_ context.Context, path string, body io.Reader, _ int64) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return b.request(func() {
		b.w.logf("%s is put", path)
		b.w.store.own[path] = data
		b.w.noteChange(path, nil)
		b.w.reviewBackups(path)
	})
}

func (b bucket) Delete(_ context.Context, paths []string) (failed map[string]error) {
	err := b.request(func() {
		for _, path := range paths {
			if b.loss().hidden[path] {
				// The object comes back with the real store, but the request is judged like any other.
				if !check.IsOwnRecord(root, path) {
					b.w.reach("delete lost with the store")
					b.w.recordAccess("collector", check.Access_ACCESS_DELETE, path, nil)
				}
				continue
			}
			if !check.IsOwnRecord(root, path) {
				b.w.remove(path)
				continue
			}
			b.w.logf("%s is deleted", path)
			if data, found := b.own(path); found {
				b.w.noteChange(path, append([]byte{}, data...))
			}
			delete(b.w.store.own, path)
			b.w.reviewBackups(path)
		}
	})
	if err == nil {
		return nil
	}
	failed = map[string]error{}
	for _, path := range paths {
		failed[path] = err
	}
	return failed
}

func (b bucket) ListMultiparts(context.Context, string) ([]s3store.Multipart, error) {
	return nil, b.request(func() {})
}

func (b bucket) AbortMultipart(context.Context, s3store.Multipart) error { return b.request(func() {}) }

func (bucket) Close() {}
