// Package pager lets a shard's state use items of segments without waiting for the disk.
//
// Get always answers. If the item is cold it waits for it, which is called a stall, so nothing ever passes for absent.
// A shard's loop avoids stalls by first trying what it is about to read: within Try, a cold item ends the function instead,
// and is noted as wanted. The loop has that read elsewhere, and tries again once it has arrived.
//
// An item that was used or has arrived is held until two sweeps have ended without a use. So what a Try has found is
// still there for the apply, and the state keeps an item in memory by using it in each sweep.
package pager

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/segment"
)

// LargeItemBytes is more than any index takes, or any page of several runs.
const LargeItemBytes = 32 << 10

// A Pager belongs to one goroutine. The zero Pager has no disk.
type Pager struct {
	writer   *segment.Writer
	hasItems bool

	// The items that were used since the last sweep but one, by their keys.
	held       flatmap.Map[uint64, heldItem]
	sweep      uint32
	heldBytes  uint64
	dirtyBytes int

	trying, aside bool
	misses        uint64 // Of Tries.
	// The items that have been asked for and have not arrived, and those of them that nobody is reading yet.
	asked  map[segment.Ref]bool
	wanted []segment.Ref

	gets          int // Since the last Try began.
	stalls, reads uint64
	largeGets     uint64
	// askedBytes is the size of the items that were asked for since the last sweep, and limit is from SetLimit.
	askedBytes, limit uint64
}

type heldItem struct {
	ref   segment.Ref
	item  string
	sweep uint32 // That of its last use.
}

// Use gives a Pager its disk.
func (p *Pager) Use(w *segment.Writer) {
	p.writer, p.asked = w, map[segment.Ref]bool{}
	stored, _ := w.Bytes()
	p.hasItems = stored > 0
}

// Writer returns the disk, or nil.
func (p *Pager) Writer() *segment.Writer { return p.writer }

// HasDisk reports whether anything may be Put.
func (p *Pager) HasDisk() bool { return p.writer != nil }

// HasItems reports whether anything may be cold.
func (p *Pager) HasItems() bool { return p.hasItems }

// Put stores an item, and does not hold it.
func (p *Pager) Put(lane segment.Lane, owner uint64, item string) segment.Ref {
	p.hasItems = true
	return p.writer.Put(lane, owner, item)
}

// Pin is that of segment.Writer.
func (p *Pager) Pin(info segment.Info, data []byte) {
	p.hasItems = true
	p.writer.Pin(info, data)
}

// Free says, once, that the state no longer reaches an item. Earlier Views still do. The zero Ref is ignored.
func (p *Pager) Free(r segment.Ref) {
	if r.IsZero() {
		return
	}
	p.writer.Free(r)
	if h := p.held.Get(r.Key()); h.sweep == p.sweep {
		p.heldBytes -= uint64(len(h.item))
	}
	p.held.Delete(r.Key())
	delete(p.asked, r)
}

// Hold counts as a use of an item that the caller has.
func (p *Pager) Hold(r segment.Ref, item string) {
	if h := p.held.Get(r.Key()); (h.ref != r || h.sweep != p.sweep) && !p.aside {
		p.held.Set(r.Key(), heldItem{r, item, p.sweep})
		p.heldBytes += uint64(len(item))
	}
}

// Peek is Get if that needs no wait, and otherwise does nothing. Most cold items are in the kernel's cache, and
// reading them from there costs far less than abandoning a Try.
func (p *Pager) Peek(r segment.Ref) (item string, found bool) {
	if item, found = p.inMemory(r); found || p.asked[r] {
		return item, found
	}
	if item, found = p.writer.ReadAtOnce(r); found {
		p.Hold(r, item)
	}
	return item, found
}

func (p *Pager) inMemory(r segment.Ref) (item string, found bool) {
	h := p.held.Get(r.Key())
	if item, found = h.item, h.ref == r; !found {
		item, found = p.writer.Cached(r)
	}
	if found {
		p.Hold(r, item)
	}
	return item, found
}

// cold is what ends a Try.
type cold struct{}

// Get returns an item. If it stalls and the read fails, it panics with a ReadError.
func (p *Pager) Get(r segment.Ref) string {
	if r.Length > LargeItemBytes {
		p.largeGets++
	}
	if p.aside {
		return p.View().ReadOnce(r)
	}
	p.gets++
	item, found := p.Peek(r)
	if found {
		return item
	}
	if p.trying {
		p.Miss(r)
		panic(cold{})
	}
	p.stalls++
	item = p.View().Read(r)
	p.Hold(r, item)
	return item
}

// Expect says that a Get is likely to follow. Within Try, the reads of such items overlap.
func (p *Pager) Expect(r segment.Ref) {
	if !p.trying {
		return
	}
	if _, found := p.inMemory(r); !found {
		p.ask(r)
	}
}

// Miss asks for an item that Peek has not found. The Try that it is within goes on, but will fail.
func (p *Pager) Miss(r segment.Ref) {
	p.ask(r)
	p.misses++
}

// Tried returns how many Gets the present Try would have to repeat, or 0 outside one.
func (p *Pager) Tried() int {
	if p == nil || !p.trying {
		return 0
	}
	return p.gets
}

func (p *Pager) ask(r segment.Ref) {
	if !p.asked[r] {
		p.asked[r], p.wanted = true, append(p.wanted, r)
		p.reads++
		p.askedBytes += uint64(r.Length)
	}
}

// Try runs a function, and reports whether it got to its end, as did every Try within it. It may be abandoned at any Get.
func (p *Pager) Try(read func()) (warm bool) {
	defer func(was bool) {
		if p.trying = was; warm {
			return
		}
		if why := recover(); why != nil && why != (cold{}) {
			panic(why)
		}
	}(p.trying)
	p.trying, p.gets = true, 0
	before := p.misses
	read()
	return p.misses == before
}

// Postpone makes a Try report false, for a need that is no single item.
func (p *Pager) Postpone() { p.misses++ }

// Insist runs a function that must not be abandoned, even within Try.
func (p *Pager) Insist(change func()) {
	was := p.trying
	p.trying = false
	change()
	p.trying = was
}

// Aside runs a function that holds nothing, and whose Gets do not count as stalls. It is for loads and checks.
func (p *Pager) Aside(read func()) {
	defer func() { p.aside = false }()
	p.aside = true
	read()
}

// TakeWanted returns the items that must now be read, from the present View. Each ends in Arrived or Failed.
func (p *Pager) TakeWanted() (wanted []segment.Ref) {
	wanted, p.wanted = p.wanted, nil
	return slices.DeleteFunc(wanted, func(r segment.Ref) bool { return !p.asked[r] })
}

// Arrived ends the read of a wanted item.
func (p *Pager) Arrived(r segment.Ref, item string) {
	delete(p.asked, r)
	p.Hold(r, item)
}

// Failed lets the next Try ask for the item again.
func (p *Pager) Failed(r segment.Ref) { delete(p.asked, r) }

// Reading returns how many items have been asked for and have not arrived.
func (p *Pager) Reading() int { return len(p.asked) }

// Rotate ends a sweep. It lets go of the items that have had no use since the one before.
func (p *Pager) Rotate() {
	p.held.DeleteFunc(func(h heldItem) bool { return h.sweep != p.sweep })
	p.sweep, p.heldBytes, p.askedBytes = p.sweep+1, 0, 0
}

// HeldBytes returns the size of the items that have been used since the last sweep.
func (p *Pager) HeldBytes() uint64 { return p.heldBytes }

// SetLimit says when the Pager is Full. With 0 it never is.
func (p *Pager) SetLimit(bytes uint64) { p.limit = bytes }

// Full reports that so much is held or on its way that a command which needs yet more should read it Aside.
func (p *Pager) Full() bool { return p.limit != 0 && max(p.heldBytes, p.askedBytes) > p.limit }

// LargeGets counts those of items over LargeItemBytes.
func (p *Pager) LargeGets() uint64 { return p.largeGets }

// AddDirty counts memory that only a Put can free. The number is negative once it has.
func (p *Pager) AddDirty(bytes int) { p.dirtyBytes += bytes }

// DirtyBytes returns the sum of what AddDirty was given.
func (p *Pager) DirtyBytes() uint64 { return uint64(p.dirtyBytes) }

// Counts returns how many items have ever been asked for by a Try, and how many waited for by a Get.
func (p *Pager) Counts() (reads, stalls uint64) { return p.reads, p.stalls }

// ResetCounts forgets those of a load, which may wait.
func (p *Pager) ResetCounts() { p.reads, p.stalls = 0, 0 }
