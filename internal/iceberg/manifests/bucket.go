package manifests

import (
	"bytes"
	"container/list"
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/internal/iceberg/avro"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A Store has the methods of s3store.Store that are needed. It cannot delete.
type Store interface {
	Addressing() (region string, pathStyle bool)
	Stat(ctx context.Context, path string) (int64, error)
	List(ctx context.Context, prefix, after string) ([]s3store.Entry, error)
	Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error)
	Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error
}

// A Bucket is the cluster's store, and a cache of the manifests in it.
type Bucket struct {
	Store
	Location *tampv1.Store
	Cache    *Cache
}

// Address returns the name by which engines know an object.
func (b Bucket) Address(path string) string { return "s3://" + b.Location.GetBucket() + "/" + path }

// Write stores an object, and returns its path. That is another in the same folder if the first try gets no answer.
func (b Bucket) Write(ctx context.Context, path string, data []byte) (string, error) {
	return freshname.Put(ctx, b.Store, path, bytes.NewReader(data), int64(len(data)))
}

// Read returns an Avro file. It asks for the size if that is 0.
func (b Bucket) Read(ctx context.Context, path string, size int64) (_ []byte, err error) {
	if size == 0 {
		if size, err = b.Stat(ctx, path); err != nil {
			return nil, err
		}
	}
	if size <= 0 || size > avro.MaxBytes {
		return nil, fmt.Errorf("%s has %d bytes: %w", path, size, avro.ErrDamaged)
	}
	body, err := b.Get(ctx, path, 0, size)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(body, data)
	return data, err
}

func (b Bucket) entriesOf(ctx context.Context, path string, size int64) (_ []entry, err error) {
	file := b.Cache.get(path)
	if file == nil {
		if file, err = b.Read(ctx, path, size); err != nil {
			return nil, err
		}
	}
	entries, err := decodeManifest(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	b.Cache.put(path, file)
	return entries, nil
}

// A Cache keeps the manifests that were last used, as they are stored. No path is used twice, so it is never out of date.
type Cache struct {
	mu    sync.Mutex
	room  int
	order list.List
	files map[string]*list.Element
}

type cached struct {
	path string
	file []byte
}

// NewCache returns one of so many bytes.
func NewCache(bytes int) *Cache { return &Cache{room: bytes, files: map[string]*list.Element{}} }

func (c *Cache) get(path string) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	found := c.files[path]
	if found == nil {
		return nil
	}
	c.order.MoveToBack(found)
	return found.Value.(cached).file
}

func (c *Cache) put(path string, file []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files[path] == nil {
		c.files[path], c.room = c.order.PushBack(cached{path, file}), c.room-cap(file)
	}
	for c.room < 0 {
		c.remove(c.order.Front())
	}
}

// demote makes a manifest the first to go.
func (c *Cache) demote(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if found := c.files[path]; found != nil {
		c.order.MoveToFront(found)
	}
}

func (c *Cache) remove(element *list.Element) {
	old := c.order.Remove(element).(cached)
	delete(c.files, old.path)
	c.room += cap(old.file)
}
