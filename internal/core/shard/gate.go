package shard

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	defaultBudget = 32 << 20
	// A table falls asleep after one or two of these without a use.
	sweepEvery = 15 * time.Second
	// Items that lie side by side are read by one Load, up to this many.
	itemsPerLoad = 8
	// A shard that has ingests settles a link sooner than this, unless the store is down.
	outageAfter = 10 * time.Second
	// Until then, its unsettled ingests may take this many times the memory that they may in an outage.
	budgetsBeforeOutage = 4
)

// paging is a replica's part in keeping its catalog on disk.
type paging struct {
	budget  uint64
	sweptAt time.Duration
	// What to do at the next tick about reads that failed.
	failed []func()
	// The entries that had been applied when the budget was last checked.
	checked uint64
	// The last settled link, and since when it is.
	settled   uint64
	settledAt time.Duration
	// From SetTightDisk.
	tightFileBytes uint64
	cleansHarder   bool
	// When a tight disk last asked for a snapshot, and when tidying was last free to go on.
	tightSnapshotAt, hadRoomAt time.Duration
	// Where the chain is, while the replica has no state.
	lastSite catalog.ChainSite
}

// SetBudget bounds the memory that the catalog holds beside its store's cache.
func (s *Shard) SetBudget(bytes uint64) { s.paging.budget = bytes }

func (m machine) Ready(data []byte) bool { return m.ready(data, m.leader) }

func (m machine) Expect(data []byte) bool { return m.ready(data, nil) }

// ready is given the leader if the entry is its oldest proposal.
func (m machine) ready(data []byte, of *leader) bool {
	if m.old != nil || !m.catalog.Reader().Pager().HasItems() {
		return true
	}
	if m.store.Congested() {
		return false
	}
	if of != nil {
		return of.nextIsReady()
	}
	entry, err := wire.ReadEntry(data)
	return err != nil || m.catalog.Reader().Ready(&entry)
}

func (s *Shard) tickPaging() {
	p := &s.paging
	for _, retry := range p.failed {
		retry()
	}
	p.failed = nil
	s.rebuildIfDue()
	s.paceTidying()
	if s.risen {
		s.replica.SaveSnapshotSoon()
	}
	if s.now-p.sweptAt >= sweepEvery {
		s.catalog.Storage().ShedIdle()
	}
	s.catalog.Storage().KeepWithin(p.budget)
	s.spillIngests()
}

// spillIngests leaves alone those that the next link will soon settle, unless they take too much memory.
func (s *Shard) spillIngests() {
	p := &s.paging
	if settled := s.catalog.Reader().Chain().GetSettled(); settled != p.settled {
		p.settled, p.settledAt = settled, s.now
	}
	if s.now-p.settledAt >= outageAfter {
		s.catalog.Storage().SpillIngests(p.budget)
	} else {
		s.catalog.Storage().SpillIngests(budgetsBeforeOutage * p.budget)
	}
}

// page ends each step of the shard. It reports whether there is more to do at once.
func (s *Shard) page() (more bool) {
	p, sweeps := &s.paging, s.catalog.Storage().Sweeps()
	if p.checked != s.appliedEntries {
		p.checked = s.appliedEntries
		s.catalog.Storage().KeepWithin(p.budget)
	}
	if more = s.catalog.Storage().Shed(); s.catalog.Storage().Sweeps() != sweeps {
		// Whoever waits must try again before the next, or lose what has arrived so far.
		p.sweptAt, more = s.now, true
		s.leader.retryCold()
	}
	more = s.clean() || more
	s.loadWanted()
	return more
}

func (s *Shard) loadWanted() {
	from := s.catalog.Reader().Pager()
	for wanted := from.TakeWanted(); len(wanted) > 0; {
		n := 1
		for n < min(len(wanted), itemsPerLoad) && wanted[n].Segment == wanted[0].Segment && wanted[n].Offset-wanted[n-1].Offset < 2*wanted[n-1].Length {
			n++
		}
		s.load(from, slices.Clip(wanted[:n]))
		wanted = wanted[n:]
	}
}

func (s *Shard) load(from *pager.Pager, refs []segment.Ref) {
	set := from.Writer().Set()
	s.env.Load(func() func() {
		items, errs := make([]string, len(refs)), make([]error, len(refs))
		for i, ref := range refs {
			items[i], errs[i] = set.Read(ref)
		}
		return func() {
			for i, ref := range refs {
				if errs[i] == nil {
					from.Arrived(ref, items[i])
				} else { // The store has told the driver, which mends the replica if this lasts.
					s.paging.failed = append(s.paging.failed, func() { from.Failed(ref); s.leader.retryCold() })
				}
			}
			s.leader.retryCold()
		}
	})
}
