package catalog

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
)

// A checkpoint's root is a snapshot without its bulk. It lists only the tables that have changed since they woke, each with where its
// runs are saved and with the runs of its slabs, and then where the shelves are. Unlike snapshots, the roots of equal states differ.

// Root returns the root of a checkpoint of the present state, all of whose items have been Put.
// It may instead take a step towards that, and return nil.
func (st *Storage) Root() io.WriterTo {
	if !st.PrepareRoot() {
		return nil
	}
	f := st.freeze()
	f.isRoot, f.header.Tables = true, uint64(f.images.Len())
	return f
}

// PrepareRoot takes a step of Root's work, and reports whether none is left.
func (st *Storage) PrepareRoot() (done bool) {
	// Each step is larger than the last, so they get there however fast tables change.
	st.tables.rootSteps = min(st.tables.rootSteps+1, workPerStep)
	work := workPerStep + st.tables.rootSteps*workPerStep/8
	st.tables.freeDiscarded(work)
	st.tables.noteFlushes()
	for len(st.tables.unsaved) > 0 && work > 0 {
		t := st.tables.unsaved[0]
		if st.tables.awake.Get(t.state.TableID) == t {
			work = st.save(t, work)
		}
		if work > 0 {
			t.unsaved, st.tables.unsaved[0], st.tables.unsaved = false, nil, st.tables.unsaved[1:]
			work--
		}
	}
	work = st.tables.shelves.save(st.pager, st.saveRest(work))
	if st.tables.makeImages(max(0, min(work, len(st.tables.stale)))); work <= 0 || len(st.tables.stale)+len(st.tables.shedding.discarded) > 0 {
		return false
	}
	st.tables.rootSteps = 0
	return true
}

func (ts *tableSet) noteFlushes() {
	for _, id := range ts.slabPool.TakeUnsaved() {
		if t := ts.awake.Get(TableID(id)); t != nil && !t.shelved {
			ts.noteUnsaved(t)
		}
	}
}

// RootNow is Root in one step, however long that takes.
func (st *Storage) RootNow() io.WriterTo {
	for i := range st.tables.shedding.discarded {
		st.tables.shedding.discarded[i].Discard(math.MaxInt)
	}
	for {
		if root := st.Root(); root != nil {
			return root
		}
	}
}

// Checkpoint returns the present state, in one step. Without a disk, that is a whole snapshot.
func (st *Storage) Checkpoint() io.WriterTo {
	if !st.pager.HasDisk() {
		return st.Freeze()
	}
	return st.pager.Writer().Checkpoint(st.RootNow())
}

// Read takes a checkpoint whose segments are in the store, or a whole snapshot, which it puts there.
func Read(from io.Reader, store segment.Store) (*Catalog, error) {
	c, _, err := ReadNamed(from, store)
	return c, err
}

// ReadNamed is Read for whoever keeps the checkpoint, and so must keep the segments that its manifest names.
// The catalog may have fewer from the start, since opening it moves the slabs' runs into the tree.
func ReadNamed(from io.Reader, store segment.Store) (c *Catalog, named *segment.Set, err error) {
	r := bufio.NewReader(from)
	switch disk, failure := segment.Open(r, store); {
	case failure != nil:
		err = failure
	case disk == nil:
		c, err = LoadOnto(r, segment.NewWriter(store))
	default:
		named = disk.Set()
		c, err = Open(r, disk)
	}
	return c, named, err
}

// Open reads a checkpoint's root, and the items that it takes to index every table and to hold every job's runs.
func Open(root io.Reader, disk *segment.Writer) (*Catalog, error) { return load(root, disk, true) }

func (w *snapshotWriter) slabs(l *runstore.List) {
	for packed := range l.Slabs {
		w.string(packed)
	}
	w.string("")
}

func (r *snapshotReader) slabs() (packed []string) {
	for runs := r.item(); len(runs) > 0; runs = r.item() {
		packed = append(packed, string(runs))
	}
	return packed
}

func (w *snapshotWriter) shelves(s *shelves) {
	var refs []byte
	s.eachRef(func(r segment.Ref) { refs = r.Append(refs) })
	w.string(string(refs))
}

// loadShelves follows the loading of the tables that are awake.
func (ts *tableSet) loadShelves(r *snapshotReader) error {
	for refs := r.item(); len(refs) >= segment.RefBytes; refs = refs[segment.RefBytes:] {
		s := &shelf{saved: segment.ParseRef(refs)}
		item := runstore.NewReader(ts.pager.View().ReadOnce(s.saved))
		number := item.Uvarint()
		for place := range uint64(tablesPerShelf) {
			// One that stays must not keep the memory of those that are replaced.
			id, packed, restless := ts.tableID(number*tablesPerShelf+place), strings.Clone(item.Text()), true
			if packed != "" && ts.awake.Get(id) == nil {
				t := ts.unpackSleeper(packed)
				if t.state.TableID != id {
					return fmt.Errorf("table %d is in the place of table %d", t.state.TableID, id)
				}
				ts.indexTable(t)
				ts.sleepers.count(t, 1)
				ts.digests.tables += ts.digestOf(t)
				ts.rank(t)
				restless = t.Restless()
			}
			s.put(place, packed, restless && packed != "")
		}
		ts.shelves.byNumber.Set(number, s)
	}
	return nil
}

// Move has an item saved again if the state still reaches it, so that its segment can go. It reports false if it
// must first wait for a read, and should then be called again.
func (st *Storage) Move(lane segment.Lane, owner uint64, at segment.Ref, item string) (done bool) {
	return st.pager.Try(func() {
		switch {
		case owner&producersOwner != 0:
			st.moveProducers(owner, at, item)
		case lane == segment.Queues:
			st.moveQueued(owner, at, item)
		case owner == ledgerOwner:
			st.tables.ledger.entries.Move(item)
		case owner == shelfOwner:
			st.tables.shelves.move(st.pager, at, item)
		default:
			if t := st.tables.wakeBriefly(TableID(owner)); t != nil && t.state.RunList.Move(lane, at, item) {
				st.tables.noteUnsaved(t)
			}
		}
	})
}

// EachRef visits every item that the state reaches. It waits for the disk.
func (st *Storage) EachRef(visit func(segment.Ref)) {
	for t := range st.tables.TablesAfter(0) {
		t.state.RunList.EachRef(visit)
		t.state.Producers.EachRef(visit)
	}
	for i := range st.tables.shedding.discarded {
		st.tables.shedding.discarded[i].EachRef(visit)
	}
	st.tables.shelves.eachRef(visit)
	st.eachQueuedRef(visit)
	st.tables.ledger.entries.EachRef(visit)
}
