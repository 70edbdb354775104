package segstore

import (
	"sync"
	"sync/atomic"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	cacheParts = 64
	// What an item costs beside its bytes: its slot, its place in the map, and the allocator's rounding.
	itemOverhead = 192
)

// A Cache implements segment.Cache within a budget. A hand goes round its items, and evicts those that were not used since it last passed.
type Cache struct {
	parts     [cacheParts]cachePart
	partBytes atomic.Int64
}

type cachePart struct {
	mu     sync.Mutex
	places flatmap.Map[uint64, int32] // Each is one more than a slot's index.
	slots  []slot
	vacant []int32
	hand   int
	bytes  int
}

// Items that share a key take turns in a slot. Package segment checks each on every use.
type slot struct {
	key  uint64
	item string
	used bool
}

// NewCache returns an empty one.
func NewCache(bytes uint64) *Cache {
	c := &Cache{}
	c.Resize(bytes)
	return c
}

// Resize takes effect as items are added.
func (c *Cache) Resize(bytes uint64) { c.partBytes.Store(int64(bytes / cacheParts)) }

func (c *Cache) lock(r segment.Ref) (*cachePart, uint64) {
	p := &c.parts[(r.Sum^r.Offset)%cacheParts]
	p.mu.Lock()
	return p, r.Key()
}

// Recall returns an item, and counts that as a use.
func (c *Cache) Recall(r segment.Ref) (item string, found bool) {
	p, key := c.lock(r)
	defer p.mu.Unlock()
	place := p.places.Get(key) - 1
	if place < 0 {
		return "", false
	}
	p.slots[place].used = true
	return p.slots[place].item, true
}

// Remember keeps an item, unless it is too large.
func (c *Cache) Remember(r segment.Ref, item string) {
	cost, partBytes := len(item)+itemOverhead, int(c.partBytes.Load())
	if cost > partBytes {
		return
	}
	p, key := c.lock(r)
	defer p.mu.Unlock()
	p.remove(key)
	for p.bytes+cost > partBytes {
		p.hand = (p.hand + 1) % len(p.slots)
		if s := &p.slots[p.hand]; s.used {
			s.used = false
		} else {
			p.remove(s.key)
		}
	}
	if len(p.vacant) == 0 {
		p.vacant, p.slots = append(p.vacant, int32(len(p.slots))), append(p.slots, slot{})
	}
	place := p.vacant[len(p.vacant)-1]
	p.vacant, p.bytes = p.vacant[:len(p.vacant)-1], p.bytes+cost
	p.places.Set(key, place+1)
	p.slots[place] = slot{key: key, item: item}
}

// Forget drops an item.
func (c *Cache) Forget(r segment.Ref) {
	p, key := c.lock(r)
	defer p.mu.Unlock()
	p.remove(key)
}

func (p *cachePart) remove(key uint64) {
	if place := p.places.Get(key) - 1; place >= 0 {
		p.places.Delete(key)
		p.vacant, p.bytes = append(p.vacant, place), p.bytes-len(p.slots[place].item)-itemOverhead
		p.slots[place] = slot{}
	}
}

// Bytes returns about what the items take.
func (c *Cache) Bytes() (bytes uint64) {
	for i := range c.parts {
		p := &c.parts[i]
		p.mu.Lock()
		bytes += uint64(p.bytes)
		p.mu.Unlock()
	}
	return bytes
}
