package catalog

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table that nobody has used for a while goes to sleep: all that is left of it in memory is its packed header, on a
// shelf, and its id in the catalog's indexes. Looking it up wakes it, which takes no read. Each replica has its own sleepers.

// Packing more producers than this would hold up the loop.
const maxProducersOfASleeper = 1024

// table returns a table, dropped or not, or nil.
func (c *Catalog) table(id TableID) *Table {
	t := c.wakeBriefly(id)
	if t != nil {
		t.used = true
	}
	return t
}

// wakeBriefly is table, except that it does not keep the next sweep from putting the table to sleep.
func (c *Catalog) wakeBriefly(id TableID) *Table {
	t := c.peek(id)
	if t != nil && t.asleep {
		c.wake(t)
	}
	return t
}

// peek is table for a reader of many. It leaves a sleeper asleep, and gives a copy that must not be changed or kept.
func (c *Catalog) peek(id TableID) *Table {
	if t := c.tables.Get(id); t != nil {
		return t
	}
	return c.copyOfSleeper(id)
}

func (c *Catalog) hasTable(id TableID) bool {
	return c.tables.Get(id) != nil || c.shelves.header(id) != ""
}

func (c *Catalog) copyOfSleeper(id TableID) *Table {
	packed := c.shelves.header(id)
	if packed == "" {
		return nil
	}
	return c.unpackSleeper(packed)
}

func (c *Catalog) unpackSleeper(packed string) *Table {
	h := unpackHeader(packed)
	t := &Table{asleep: true, shelved: true}
	t.state.Load(h, c.common())
	t.state.RunList = runstore.OpenList(c.pager, t.state.LoadStored(h))
	return t
}

func (c *Catalog) wake(t *Table) {
	c.tables.Set(t.state.TableID, t)
	c.tablesInOrder.Set(t.state.TableID, t)
	c.sleepers.count(t, -1)
	t.asleep, t.digested, t.ranked = false, c.digestOf(t), rankOf(t)
}

// maySleep reports whether a table's header says all there is to it, and nothing points to it.
func (c *Catalog) maySleep(t *Table) bool {
	busy := len(t.jobList)+len(t.merges)+c.leases.holders.byTable[t.state.TableID] > 0 || t.history != nil || t.Tidying()
	return !busy && t.state.RunList.Saved() && t.state.QueuesSaved() && t.state.ProducerMap.Len() <= maxProducersOfASleeper && !c.observer.Uses(t)
}

func (c *Catalog) sleep(t *Table) {
	t.undigested = true // Damage must show in the digest before the header's hash vouches for it.
	c.visit(t)
	if !t.shelved {
		c.shelves.set(t.state.TableID, packHeader(t.state.StoredHeader()), t.Restless())
	}
	c.tables.Delete(t.state.TableID)
	c.tablesInOrder.Delete(t.state.TableID)
	c.images.Delete(t.state.TableID)
	c.sleepers.count(t, 1)
	// A stray pointer to the table, as in a B-tree's spare room, must not keep a view of the disk.
	t.asleep, t.image = true, nil
}

// A packed header starts with its hash, since it may lie in memory for months.
const headerHashBytes = 8

func packHeader(h *wire.TableHeader) string {
	b := make([]byte, headerHashBytes+h.SizeVT())
	_, _ = h.MarshalToSizedBufferVT(b[headerHashBytes:]) // Only a buffer that is too small makes it fail.
	binary.LittleEndian.PutUint64(b, xxhash.Sum64(b[headerHashBytes:]))
	return string(b)
}

func checkedHeader(packed string) string {
	r := runstore.NewReader(packed)
	sum := r.Fixed64()
	intact.Check("an idle table's records", xxhash.Sum64String(r.Rest()), sum)
	return r.Rest()
}

func unpackHeader(packed string) *wire.TableHeader {
	h := &wire.TableHeader{}
	if err := h.UnmarshalVT([]byte(checkedHeader(packed))); err != nil {
		panic(fmt.Sprintf("an idle table's header matches its hash, and cannot be read: %v", err))
	}
	return h
}

// TablesAfter yields the tables with higher ids, dropped ones too, by rising id. They are only for reading, at once.
func (c *Catalog) TablesAfter(id TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		for id := range idsAfter(id, &c.tablesInOrder, &c.shelves, (*shelf).all) {
			if !yield(c.peek(id)) {
				return
			}
		}
	}
}

// idsAfter yields the ids of the tables that are awake, and of some on shelves. Either set may change meanwhile.
func idsAfter[T any](id TableID, awake *btree.Map[TableID, T], s *shelves, among func(*shelf) shelfSet) func(yield func(TableID) bool) {
	return func(yield func(TableID) bool) {
		for id := id; ; {
			next := s.after(id, among)
			awake.Ascend(id+1, func(first TableID, _ T) bool {
				if next == 0 || first < next {
					next = first
				}
				return false
			})
			if id = next; id == 0 || !yield(id) {
				return
			}
		}
	}
}

// tablesOf is TablesAfter for those in an index.
func (c *Catalog) tablesOf(ids *btree.Set[TableID], after TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		ids.Ascend(after+1, func(id TableID) bool { return yield(c.peek(id)) })
	}
}

// changeEachTable wakes only one sleeper at a time.
func (c *Catalog) changeEachTable(change func(*Table)) {
	for t := range c.TablesAfter(0) {
		slept := t.asleep
		if slept {
			c.wake(t)
		}
		c.touch(t)
		if change(t); slept && c.maySleep(t) {
			c.sleep(t)
		}
	}
}

// AwakeTables yields, by rising id, the tables that DescribeSleepers leaves out.
func (c *Catalog) AwakeTables(yield func(*Table) bool) {
	c.tablesInOrder.Scan(func(_ TableID, t *Table) bool { return yield(t) })
}

// sleepers sums the tables that are asleep.
type sleepers struct {
	tables, mergingPaused, deletingPaused, droppedAndPaused uint64
	backlog, bytes, overlaidRows, garbageBytes, backupBytes uint64
}

func (s *sleepers) count(t *Table, n int64) {
	var sizes tampv1.ShardStatus
	t.AddSizes(&sizes)
	merging, deleting := t.PausedByOperator()
	times := uint64(n) // The sums wrap around, and are right all the same.
	s.tables += times
	s.mergingPaused += times * table.FlagBits(merging && !t.state.Dropped)
	s.deletingPaused += times * table.FlagBits(deleting && !t.state.Dropped)
	s.droppedAndPaused += times * table.FlagBits(t.DroppedAndPaused())
	s.backlog += times * t.Backlog()
	s.bytes += times * sizes.Bytes
	s.overlaidRows += times * sizes.OverlaidRows
	s.garbageBytes += times * sizes.GarbageBytes
	s.backupBytes += times * sizes.BackupBytes
}

// DescribeSleepers returns the sizes, pauses and backlog of the tables that are asleep. None of them has a job, or is ready for one.
func (c *Catalog) DescribeSleepers() *tampv1.ShardStatus {
	s := &c.sleepers
	return &tampv1.ShardStatus{
		MergingPausedTables: s.mergingPaused, DeletingPausedTables: s.deletingPaused, PausedDroppedTables: s.droppedAndPaused, RestingBacklogRuns: s.backlog,
		Bytes: s.bytes, OverlaidRows: s.overlaidRows, GarbageBytes: s.garbageBytes, BackupBytes: s.backupBytes,
	}
}
