// Package flatmap is a hash map from numbers, for lookups that miss the processor's caches.
//
// Go's own map follows three or four pointers to a value, and each is a wait for memory. This one is a single array
// with linear probing, so a lookup usually reads one cache line, and that line can be prefetched.
package flatmap

import (
	"math/bits"

	"github.com/quarrystone/tamp/internal/core/prefetch"
)

const minSlots = 4

// A Map's zero value is empty. The key 0 marks a free slot, so it can never be set.
type Map[K ~uint64, V any] struct {
	// Their number is a power of two, and at most half are used.
	slots []slot[K, V]
	used  int
}

type slot[K ~uint64, V any] struct {
	key   K
	value V
}

// home returns the slot at which the search for a key starts. Multiplying by 2^64 over the golden ratio
// spreads consecutive keys evenly.
func (m *Map[K, V]) home(key K) int {
	slot, _ := bits.Mul64(uint64(key)*0x9e3779b97f4a7c15, uint64(len(m.slots)))
	return int(slot)
}

// find returns the slot that has a key, or else the free one where it would go.
func (m *Map[K, V]) find(key K) int {
	i := m.home(key)
	for m.slots[i].key != key && m.slots[i].key != 0 {
		i = (i + 1) & (len(m.slots) - 1)
	}
	return i
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.used }

// Get returns a key's value, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if m.used == 0 {
		return value
	}
	return m.slots[m.find(key)].value
}

// Prefetch precedes the use of a key.
func (m *Map[K, V]) Prefetch(key K) {
	if len(m.slots) > 0 {
		prefetch.Object(&m.slots[m.home(key)])
	}
}

// Set gives a key a value.
func (m *Map[K, V]) Set(key K, value V) {
	if key == 0 {
		panic("flatmap: the key 0 cannot be set")
	}
	if 2*m.used >= len(m.slots) {
		m.resize(max(minSlots, 2*len(m.slots)))
	}
	s := &m.slots[m.find(key)]
	if s.key == 0 {
		m.used++
	}
	s.key, s.value = key, value
}

// Delete removes a key, if the map has it.
func (m *Map[K, V]) Delete(key K) {
	if m.used == 0 {
		return
	}
	if hole := m.find(key); m.slots[hole].key != 0 {
		m.free(hole)
		m.shrink()
	}
}

// DeleteFunc removes the keys whose values match. It may be asked twice about those that do not.
func (m *Map[K, V]) DeleteFunc(match func(V) bool) {
	for i := range m.slots {
		for m.slots[i].key != 0 && match(m.slots[i].value) {
			m.free(i)
		}
	}
	m.shrink()
}

func (m *Map[K, V]) free(hole int) {
	mask := len(m.slots) - 1
	// A search stops at a free slot, so each later key whose search passes the hole moves into it.
	for i := (hole + 1) & mask; m.slots[i].key != 0; i = (i + 1) & mask {
		if (i-m.home(m.slots[i].key))&mask >= (i-hole)&mask {
			m.slots[hole], hole = m.slots[i], i
		}
	}
	m.slots[hole] = slot[K, V]{}
	m.used--
}

func (m *Map[K, V]) shrink() {
	if len(m.slots) > 16*max(m.used, minSlots) {
		m.resize(len(m.slots) / 2)
	}
}

func (m *Map[K, V]) resize(slots int) {
	old := m.slots
	m.slots = make([]slot[K, V], slots)
	for _, s := range old {
		if s.key != 0 {
			m.slots[m.find(s.key)] = s
		}
	}
}

// All yields the keys and their values, in an order that depends on the map's past. The map must not change meanwhile.
func (m *Map[K, V]) All(yield func(K, V) bool) {
	for _, s := range m.slots {
		if s.key != 0 && !yield(s.key, s.value) {
			return
		}
	}
}
