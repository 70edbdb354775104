package level0

// How a lease ended. These numbers are stored in snapshots.
type end uint64

const (
	endUnknown end = iota
	endCommitted
	endDuplicate
	endLate
	endBits = 2
)

// A verdict is what is remembered of a closed lease.
type verdict struct {
	state       uint64 // The version, above endBits of end.
	fingerprint uint64 // Of the committed outputs.
}

var (
	lateVerdict      = verdict{state: uint64(endLate)}
	duplicateVerdict = verdict{state: uint64(endDuplicate)}
)

func committedVerdict(version, fingerprint uint64) verdict {
	return verdict{version<<endBits | uint64(endCommitted), fingerprint}
}

func (v verdict) end() end { return end(v.state & (1<<endBits - 1)) }

const verdictsPerPage = 512

// A verdictMemory remembers closed leases in 16 bytes each. Counters are dense, so they index
// pages. A page is forgotten once all its leases have been closed for the time that the settings give.
type verdictMemory struct {
	pages map[uint64]*verdictPage
	full  []uint64 // The numbers of the full pages, by the time they filled.
	epoch uint64   // Pages of an earlier epoch belong to a snapshot too, and are copied before a change.
}

type verdictPage struct {
	number   uint64
	epoch    uint64
	closed   int
	closedMs int64
	verdicts *[verdictsPerPage]verdict
}

func verdictSlot(counter uint64) (page, slot uint64) {
	return (counter - 1) / verdictsPerPage, (counter - 1) % verdictsPerPage
}

func (m *verdictMemory) lookUp(counter uint64) verdict {
	number, slot := verdictSlot(counter)
	if p := m.pages[number]; p != nil {
		return p.verdicts[slot]
	}
	return verdict{}
}

func (m *verdictMemory) record(counter uint64, v verdict, timeMs int64) {
	number, slot := verdictSlot(counter)
	p := m.writable(number)
	p.verdicts[slot] = v
	p.closedMs = timeMs
	if p.closed++; p.closed == verdictsPerPage {
		m.full = append(m.full, number)
	}
}

// supersede turns a late verdict that is still remembered into a duplicate.
func (m *verdictMemory) supersede(counter uint64) {
	if m.lookUp(counter) == lateVerdict {
		number, slot := verdictSlot(counter)
		m.writable(number).verdicts[slot] = duplicateVerdict
	}
}

func (m *verdictMemory) writable(number uint64) *verdictPage {
	p := m.pages[number]
	switch {
	case p == nil:
		p = &verdictPage{number: number, epoch: m.epoch, verdicts: new([verdictsPerPage]verdict)}
		m.pages[number] = p
	case p.epoch != m.epoch:
		p.epoch, p.verdicts = m.epoch, new(*p.verdicts)
	}
	return p
}

func (m *verdictMemory) forget(closedBeforeMs int64) {
	for len(m.full) > 0 && m.pages[m.full[0]].closedMs < closedBeforeMs {
		delete(m.pages, m.full[0])
		m.full = m.full[1:]
	}
}
