package catalog

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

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
	state uint64 // The version, above endBits of end. A duplicate has none, and may have uncompared there.
	// Of the result that closed the lease: see wholeFingerprint. Level 1 kept only that of committed outputs.
	fingerprint uint64
}

// uncompared marks an ingest whose sequence was used by a commit that it could not be compared with.
const uncompared = 1<<endBits | uint64(endDuplicate)

// ofJob marks, from level 4, a committed attempt at a job.
const ofJob = 1 << 63

var (
	lateVerdict      = verdict{state: uint64(endLate)}
	duplicateVerdict = verdict{state: uint64(endDuplicate)}
)

func committedVerdict(version Version, fingerprint uint64) verdict {
	return verdict{uint64(version)<<endBits | uint64(endCommitted), fingerprint}
}

// repeatVerdict is for a result whose sequence is already committed.
func repeatVerdict(alike bool, fingerprint uint64) verdict {
	if alike {
		return verdict{uint64(endDuplicate), fingerprint}
	}
	return verdict{uncompared, fingerprint}
}

// wholeFingerprint covers all that a result asks for. The result's own covers only its files, so it is the same for all
// that have none. This is stored, so how it is made must never change.
func wholeFingerprint(req *wire.Result) uint64 {
	if req.Rare != nil {
		return identityOf(req)
	}
	return table.Mix(req.Fingerprint, req.Sequence, xxhash.Sum64String(req.Producer))
}

// answerTo returns what a result hears whose token has closed, or nil if that is the token's own outcome.
// To say "already committed" or "duplicate" of another result than the one that was judged would lose its rows.
func (ap *applier) answerTo(v verdict, req *wire.Result) *wire.Outcome {
	switch end := v.end(); {
	case end != endCommitted && end != endDuplicate, v.fingerprint == wholeFingerprint(req):
		return nil
	case end == endCommitted && v.fingerprint == req.Fingerprint: // From level 1.
		return nil
	case end == endCommitted:
		return invalid("the token was already committed with another result: begin another ingest")
	case v.fingerprint == 0 && req.Producer == "": // Another attempt committed the job.
		return nil
	case v.fingerprint == 0 && ap.tables.repeatsCommit(req): // From level 1.
		return nil
	}
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, "the ingest ended when it repeated a sequence: begin another")
}

func (v verdict) end() end { return end(v.state & (1<<endBits - 1)) }

// outcome is what a later call with the token hears.
func (v verdict) outcome() *wire.Outcome {
	if v.state == uncompared {
		return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED, 0,
			"the producer has committed this sequence before, and Tamp cannot tell whether it did so with these rows. Nothing was added. "+
				"If this is a replay, go on to the next sequence. Only rows that are new need a new one")
	}
	kind := [...]tampv1.VerdictKind{
		endUnknown:   tampv1.VerdictKind_VERDICT_KIND_TOO_OLD,
		endCommitted: tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED,
		endDuplicate: tampv1.VerdictKind_VERDICT_KIND_DUPLICATE,
		endLate:      tampv1.VerdictKind_VERDICT_KIND_LATE,
	}[v.end()]
	return verdictOutcome(kind, Version(v.state&^ofJob>>endBits), "")
}

func verdictOutcome(kind tampv1.VerdictKind, version Version, reason string) *wire.Outcome {
	m := new(struct {
		outcome wire.Outcome
		verdict tampv1.Verdict
	})
	m.verdict.Kind, m.verdict.Version, m.verdict.Reason = kind, uint64(version), reason
	m.outcome.Verdict = &m.verdict
	return &m.outcome
}

func invalid(format string, args ...any) *wire.Outcome {
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_INVALID, 0, fmt.Sprintf(format, args...))
}

const verdictsPerPage = 512

// A verdictMemory remembers closed leases in 16 bytes each. Counters are dense, so they index
// pages. A page is forgotten once all its leases have been closed for the time that the settings give.
type verdictMemory struct {
	pages flatmap.Map[uint64, *verdictPage] // By their numbers, plus 1.
	full  []table.TimedID                   // When each full page filled, and its number, in that order.
	sum   uint64                            // See digest.go.
	epoch uint64                            // Pages of an earlier epoch belong to a snapshot too, and are copied before a change.

	// See verdictpages.go. These are the numbers of the pages that are only in memory, and of those that may be saved too.
	pager          *pager.Pager
	unsaved, spare []uint64
}

type verdictPage struct {
	number   uint64
	epoch    uint64
	closed   int
	closedMs int64
	sum      uint64
	verdicts *[verdictsPerPage]verdict // Nil if it is only on the disk.
	saved    segment.Ref
}

func verdictSlot(counter uint64) (page, slot uint64) {
	return (counter - 1) / verdictsPerPage, (counter - 1) % verdictsPerPage
}

func (m *verdictMemory) page(number uint64) *verdictPage { return m.pages.Get(number + 1) }

func (m *verdictMemory) lookUp(counter uint64) verdict {
	number, slot := verdictSlot(counter)
	switch p := m.page(number); {
	case p == nil:
		return verdict{}
	case p.verdicts == nil:
		return verdictIn(m.pager.Get(p.saved), slot)
	default:
		return p.verdicts[slot]
	}
}

func (p *verdictPage) hash(slot uint64, v verdict) uint64 {
	if v == (verdict{}) {
		return 0
	}
	return table.Mix(p.number, slot, v.state, v.fingerprint)
}

func (m *verdictMemory) set(p *verdictPage, slot uint64, v verdict) {
	change := p.hash(slot, v) - p.hash(slot, p.verdicts[slot])
	p.verdicts[slot] = v
	p.sum += change
	m.sum += change
}

func (m *verdictMemory) record(counter uint64, v verdict, timeMs int64) {
	number, slot := verdictSlot(counter)
	p := m.writable(number)
	m.set(p, slot, v)
	p.closedMs = timeMs
	p.closed++
	if p.closed == verdictsPerPage {
		m.full = append(m.full, table.TimedID{TimeMs: timeMs, ID: number})
		// Pages that fill at one time go by number, as they do when a snapshot is loaded.
		for i := len(m.full) - 1; i > 0 && m.full[i].Less(m.full[i-1]); i-- {
			m.full[i-1], m.full[i] = m.full[i], m.full[i-1]
		}
	}
}

// supersede turns a late verdict that is still remembered into a duplicate.
func (m *verdictMemory) supersede(counter uint64) {
	if m.lookUp(counter) == lateVerdict {
		number, slot := verdictSlot(counter)
		m.set(m.writable(number), slot, duplicateVerdict)
	}
}

func (m *verdictMemory) writable(number uint64) *verdictPage {
	p := m.page(number)
	switch {
	case p == nil:
		p = &verdictPage{number: number, epoch: m.epoch, verdicts: new([verdictsPerPage]verdict)}
		m.pages.Set(number+1, p)
		m.noteUnsaved(p)
	case p.verdicts == nil:
		p.epoch, p.verdicts = m.epoch, unpackVerdicts(m.pager.Get(p.saved))
	case p.epoch != m.epoch:
		p.epoch, p.verdicts = m.epoch, new(*p.verdicts)
	}
	if !p.saved.IsZero() {
		m.noteUnsaved(p)
	}
	return p
}

// forget drops the pages that were full before a time, but stops at one that an open block may need.
func (m *verdictMemory) forget(closedBeforeMs int64, blocks *blockSet) {
	for len(m.full) > 0 && m.full[0].TimeMs < closedBeforeMs {
		number := m.full[0].ID
		if firstKept, _ := verdictSlot(blocks.oldestBlock()); number >= firstKept {
			return
		}
		m.sum -= m.page(number).sum
		m.pager.Free(m.page(number).saved)
		m.pages.Delete(number + 1)
		m.full = m.full[1:]
	}
}
