package segstore

import (
	"sync"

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
	partBytes int
}

type cachePart struct {
	mu     sync.Mutex
	places map[itemKey]int32
	slots  []slot
	vacant []int32
	hand   int
	bytes  int
}

// An itemKey leaves out the checksum, which package segment checks on every use.
type itemKey struct {
	segment segment.ID
	offset  uint64
}

type slot struct {
	key  itemKey
	item string
	used bool
}

// NewCache returns an empty one.
func NewCache(bytes uint64) *Cache {
	c := &Cache{partBytes: int(bytes / cacheParts)}
	for i := range c.parts {
		c.parts[i].places = map[itemKey]int32{}
	}
	return c
}

func (c *Cache) lock(r segment.Ref) (*cachePart, itemKey) {
	p := &c.parts[(r.Sum^r.Offset)%cacheParts]
	p.mu.Lock()
	return p, itemKey{r.Segment, uint64(r.Offset)}
}

// Recall returns an item, and counts that as a use.
func (c *Cache) Recall(r segment.Ref) (item string, found bool) {
	p, key := c.lock(r)
	defer p.mu.Unlock()
	place, found := p.places[key]
	if !found {
		return "", false
	}
	p.slots[place].used = true
	return p.slots[place].item, true
}

// Remember keeps an item, unless it is too large.
func (c *Cache) Remember(r segment.Ref, item string) {
	cost := len(item) + itemOverhead
	if cost > c.partBytes {
		return
	}
	p, key := c.lock(r)
	defer p.mu.Unlock()
	p.remove(key)
	for p.bytes+cost > c.partBytes {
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
	p.places[key], p.slots[place] = place, slot{key: key, item: item}
}

// Forget drops an item.
func (c *Cache) Forget(r segment.Ref) {
	p, key := c.lock(r)
	defer p.mu.Unlock()
	p.remove(key)
}

func (p *cachePart) remove(key itemKey) {
	if place, found := p.places[key]; found {
		delete(p.places, key)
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
