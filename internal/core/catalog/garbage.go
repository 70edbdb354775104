package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (t *tableState) garbageHead() (timed, bool) {
	for _, body := range t.garbage.records {
		return timed{parseGarbage(body).removedMs, uint64(t.table)}, true
	}
	return timed{}, false
}

// indexGarbage enters a table in the catalog's indexes of garbage.
func (c *Catalog) indexGarbage(t *Table) {
	if head, ok := t.garbageHead(); ok {
		c.dueGarbage.Set(head)
	}
	if len(t.garbage.held) > 0 {
		c.holding.Set(t.table, t)
	} else {
		c.holding.Delete(t.table)
	}
}

// leavingRuns are packed runs on their way out of a table, with all that their removal needs from one reading.
type leavingRuns struct {
	contents
	packed string
	// What a run that takes all their rows inherits.
	facts Facts
	// The files that become garbage now, as a record has them. The others are in a backup.
	names                 []byte
	garbage, garbageBytes uint64
	holds                 []*wire.BackupHold
}

// leaving's result lasts until it is next called.
func (c *Catalog) leaving(packed string) *leavingRuns {
	return c.leavingRuns.read(packed, c.backups.inForce())
}

func (l *leavingRuns) read(packed string, holds []*wire.BackupHold) *leavingRuns {
	*l = leavingRuns{packed: packed, names: l.names[:0], holds: holds, facts: Facts{TombstoneMs: runstore.Never}}
	for run := range runstore.Each(packed) {
		of := run.Facts()
		l.facts.TakeRows(of)
		if l.runs == 0 {
			l.facts.First = of.First
		}
		l.facts.Last = of.Last
		l.count(run, l)
	}
	return l
}

func (l *leavingRuns) see(f *File) {
	if !inBackup(l.holds, f.Origin) {
		l.names = runstore.AppendString(runstore.AppendOrigin(l.names, f.Origin), f.Name)
		l.garbage++
		l.garbageBytes += f.Bytes
	}
}

// discard makes garbage of runs. They are deleted only once their successor's files are in the store.
func (c *Catalog) discard(t *Table, runs *leavingRuns, by Successor) {
	if runs.garbage < runs.files {
		c.keepForBackups(t, runs, by)
	}
	if runs.garbage > 0 {
		c.touch(t)
		t.garbage.files += runs.garbage
		t.garbage.bytes += runs.garbageBytes
		c.gauges.garbage += int64(runs.garbage)
		c.endGarbage(t, append(c.beginGarbage(runs.garbageBytes, by), runs.names...))
	}
}

// dueBeforeMs returns the latest time of removal whose garbage is due. The delay is the one now set, so a change
// also applies to garbage that is already waiting. A reader may list removed files until the entry that removes
// them is applied, which can be MaxClockLeadMs after that entry's time.
func (c *Catalog) dueBeforeMs() int64 {
	return c.timeMs - MaxClockLeadMs - int64(c.settings.GetDeleteDelayMs())
}

// beginGarbage returns a record without its files.
func (c *Catalog) beginGarbage(bytes uint64, by Successor) []byte {
	b := binary.AppendUvarint(binary.AppendVarint(c.buf[:0], c.timeMs), bytes)
	b = binary.AppendUvarint(b, c.lastCounter)
	return runstore.AppendSuccessor(b, by)
}

func (c *Catalog) endGarbage(t *Table, record []byte) {
	c.buf = runstore.Frame(record, 0)
	t.garbage.append(c.buf)
	if t.garbage.last == t.garbage.collected+1 {
		c.indexGarbage(t)
	}
	c.lastRemovalMs = c.timeMs
}

func (c *Catalog) collected(req *wire.Collected) *wire.Outcome {
	t := c.tables.Get(TableID(req.GetTable()))
	if t == nil && !c.forgotten(TableID(req.GetTable())) {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table with id %d", req.GetTable())
	}
	if t == nil || req.GetIncarnation() != c.Incarnation() {
		return &wire.Outcome{}
	}
	c.touch(t)
	if head, ok := t.garbageHead(); ok {
		c.dueGarbage.Delete(head)
		c.blockedGarbage.Delete(head)
	}
	g := &t.garbage
	files, heldFiles := g.files, g.heldFiles
	hold, freed := slices.Sorted(slices.Values(req.GetHold())), slices.Sorted(slices.Values(req.GetFreed()))
	g.held = slices.DeleteFunc(slices.Clone(g.held), func(h *wire.HeldGarbage) bool {
		_, gone := slices.BinarySearch(freed, h.GetNumber())
		if gone {
			n := countGarbage(string(h.GetRecord()))
			g.files, g.heldFiles = g.files-n, g.heldFiles-n
			g.bytes -= parseGarbage(string(h.GetRecord())).bytes
			c.keepUnneeded(t, string(h.GetRecord()))
		}
		return gone
	})
	g.trim(req.GetThrough(), func(number uint64, body string) {
		if _, held := slices.BinarySearch(hold, number); held {
			g.held = append(g.held, &wire.HeldGarbage{Number: number, Record: []byte(body)})
			g.heldFiles += countGarbage(body)
		} else {
			g.files -= countGarbage(body)
			g.bytes -= parseGarbage(body).bytes
			c.keepUnneeded(t, body)
		}
	})
	c.gauges.garbage += int64(g.files - files)
	c.gauges.held += int64(g.heldFiles - heldFiles)
	c.indexGarbage(t)
	c.noteIfSpent(t)
	return &wire.Outcome{}
}
