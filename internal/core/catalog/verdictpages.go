package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// A page of verdicts is saved as its number and then its words. It leaves memory once only a command that names one of
// its tokens can need it: it is full, it is older than every open block, and it has no attempt of a job that may yet commit.

const (
	verdictBytes     = 16
	verdictPageBytes = 8 + verdictsPerPage*verdictBytes
)

func verdictIn(item string, slot uint64) verdict {
	r := runstore.NewReader(item[8+slot*verdictBytes:])
	return verdict{r.Fixed64(), r.Fixed64()}
}

func unpackVerdicts(item string) *[verdictsPerPage]verdict {
	verdicts := new([verdictsPerPage]verdict)
	for slot := range verdicts {
		verdicts[slot] = verdictIn(item, uint64(slot))
	}
	return verdicts
}

func (lb *leaseBook) needsOfToken(token wire.Token) { lb.verdicts.lookUp(token.Counter) }

func (m *verdictMemory) isCold(counter uint64) bool {
	number, _ := verdictSlot(counter)
	p := m.page(number)
	return p != nil && p.verdicts == nil
}

// noteUnsaved precedes a change to a page that is new or saved.
func (m *verdictMemory) noteUnsaved(p *verdictPage) {
	m.pager.Free(p.saved)
	if p.saved = (segment.Ref{}); m.pager.HasDisk() {
		m.unsaved = append(m.unsaved, p.number)
		m.pager.AddDirty(verdictPageBytes)
	}
}

// useDisk follows the pager's getting one.
func (m *verdictMemory) useDisk() {
	for _, p := range m.pages.All {
		m.noteUnsaved(p)
	}
}

// save puts pages in segments while its work lasts, and returns what is left of that.
func (m *verdictMemory) save(work int) int {
	var item []byte
	for ; len(m.unsaved) > 0 && work > 0; m.unsaved = m.unsaved[1:] {
		m.pager.AddDirty(-verdictPageBytes)
		p := m.page(m.unsaved[0])
		if p == nil {
			continue
		}
		item = binary.LittleEndian.AppendUint64(slices.Grow(item[:0], verdictPageBytes), p.number)
		var sum uint64
		for slot, v := range p.verdicts {
			item = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(item, v.state), v.fingerprint)
			sum += p.hash(uint64(slot), v)
		}
		intact.Check("the verdicts of closed leases", sum, p.sum)
		p.saved = m.pager.Put(segment.Queues, verdictOwner, string(item))
		m.spare = append(m.spare, p.number)
		work -= verdictPageBytes / runstore.MaxPageBytes
	}
	return work
}

// shedVerdicts lets go of the saved pages that need not stay in memory.
func (st *Storage) shedVerdicts() {
	m, attempted := &st.leases.verdicts, map[uint64]bool{}
	note := func(j *Job) {
		for _, counter := range j.Trouble.GetCounters() {
			number, _ := verdictSlot(counter)
			attempted[number] = true
		}
	}
	for _, j := range st.jobs.waiting {
		note(j)
	}
	for l := range st.leases.open.all {
		if l.job != nil {
			note(l.job)
		}
	}
	firstOfBlocks, _ := verdictSlot(st.leases.blocks.oldestBlock())
	slices.Sort(m.spare)
	m.spare = slices.DeleteFunc(slices.Compact(m.spare), func(number uint64) bool {
		p := m.page(number)
		if p == nil || p.saved.IsZero() {
			return true
		}
		if p.closed == verdictsPerPage && number < firstOfBlocks && !attempted[number] {
			p.verdicts = nil
		}
		return p.verdicts == nil
	})
}

func (m *verdictMemory) move(at segment.Ref, item string) {
	if p := m.page(new(runstore.NewReader(item)).Fixed64()); p != nil && p.saved == at {
		p.saved = m.pager.Put(segment.Queues, verdictOwner, item)
		m.pager.Free(at)
	}
}

func (m *verdictMemory) eachRef(visit func(segment.Ref)) {
	for _, p := range m.pages.All {
		if !p.saved.IsZero() {
			visit(p.saved)
		}
	}
}

func (w *snapshotWriter) verdicts(pages []verdictPage, view pager.View, isRoot bool) {
	saved := &wire.SavedVerdicts{}
	for _, p := range sorted(pages, func(p verdictPage) uint64 { return p.number }) {
		saved.Number, saved.ClosedMs, saved.Words = p.number, p.closedMs, saved.Words[:0]
		if isRoot {
			b := binary.LittleEndian.AppendUint64(p.saved.Append(saved.Stored[:0]), p.sum)
			saved.Stored = binary.AppendUvarint(b, uint64(p.closed)<<1|table.FlagBits(p.verdicts != nil))
			w.message(saved)
			continue
		}
		if p.verdicts == nil {
			p.verdicts = unpackVerdicts(view.ReadOnce(p.saved))
		}
		for _, v := range p.verdicts {
			saved.Words = append(saved.Words, v.state, v.fingerprint)
		}
		w.message(saved)
	}
}

func (lb *leaseBook) loadVerdicts(r *snapshotReader) error {
	m, saved := &lb.verdicts, &wire.SavedVerdicts{}
	r.message(saved)
	words, stored := saved.GetWords(), string(saved.GetStored())
	short := r.isRoot && len(stored) <= segment.RefBytes || !r.isRoot && len(words) != 2*verdictsPerPage
	if short || saved.GetNumber() == math.MaxUint64 || m.page(saved.GetNumber()) != nil {
		return fmt.Errorf("verdict page %d is repeated or cut short", saved.GetNumber())
	}
	if r.isRoot {
		m.openPage(saved.GetNumber(), stored)
	} else {
		m.loadPage(saved.GetNumber(), words)
	}
	p := m.page(saved.GetNumber())
	if p.closedMs = saved.GetClosedMs(); p.closed == verdictsPerPage {
		m.full = append(m.full, table.TimedID{TimeMs: p.closedMs, ID: p.number})
	}
	return nil
}

func (m *verdictMemory) loadPage(number uint64, words []uint64) {
	p := m.writable(number)
	for i := range p.verdicts {
		if v := (verdict{words[2*i], words[2*i+1]}); v.end() != endUnknown {
			m.set(p, uint64(i), v)
			p.closed++
		}
	}
}

// openPage reads a page only if it was in memory when the root was taken.
func (m *verdictMemory) openPage(number uint64, stored string) {
	r := runstore.NewReader(stored[segment.RefBytes:])
	p := &verdictPage{number: number, epoch: m.epoch, saved: segment.ParseRef(stored), sum: r.Fixed64()}
	state := r.Uvarint()
	if p.closed = int(state >> 1); state&1 != 0 {
		p.verdicts, m.spare = unpackVerdicts(m.pager.View().ReadOnce(p.saved)), append(m.spare, number)
	}
	m.pages.Set(number+1, p)
	m.sum += p.sum
}
