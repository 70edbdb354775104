package level0

import (
	"encoding/binary"
	"slices"

	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// leavingRuns are packed runs on their way out of a table, with all that their removal needs from one reading.
type leavingRuns struct {
	contents
	packed string
	// The files that become garbage now, as a record has them. The others are in a backup.
	names   []byte
	garbage uint64
}

// leaving's result lasts until it is next called.
func (c *Catalog) leaving(packed string) *leavingRuns {
	return c.leavingRuns.read(packed, c.backups.inForce())
}

func (l *leavingRuns) read(packed string, holds []*wire.BackupHold) *leavingRuns {
	*l = leavingRuns{contents: contents{allDigests: true}, packed: packed, names: l.names[:0]}
	for run := range eachRun(packed) {
		if inBackup(holds, run) {
			l.count(run, nil)
			continue
		}
		before := l.files
		l.count(run, &l.names)
		l.garbage += l.files - before
	}
	return l
}

// discard makes garbage of runs. If a job replaced them, from is its token, and output its run's place.
func (c *Catalog) discard(t *Table, runs *leavingRuns, output Place, from origin) {
	if runs.garbage < runs.files {
		c.keepForBackups(t, runs.packed, output, from)
	}
	if runs.garbage > 0 {
		t.garbage.files += runs.garbage
		c.gauges.garbage += int64(runs.garbage)
		c.endGarbage(t, append(c.beginGarbage(output, from), runs.names...))
	}
}

// A reader may list removed files until this entry is applied, which can be after its time.
func (c *Catalog) garbageDueMs() int64 {
	return c.timeMs + MaxClockLeadMs + int64(c.settings.GetDeleteDelayMs())
}

// beginGarbage returns a record without its files.
func (c *Catalog) beginGarbage(output Place, from origin) []byte {
	b := binary.AppendUvarint(binary.AppendVarint(c.buf[:0], c.garbageDueMs()), c.lastCounter)
	return appendOrigin(appendPlace(b, output), from)
}

func (c *Catalog) endGarbage(t *Table, record []byte) {
	c.buf = frame(record, 0)
	t.garbage.append(c.buf)
	c.lastDueMs = max(c.lastDueMs, c.garbageDueMs())
}

func (c *Catalog) collected(req *wire.Collected) *refusal {
	t := c.tables[req.GetTable()]
	if t == nil {
		return refuse("there is no table with id %d", req.GetTable())
	}
	if req.GetIncarnation() != c.Incarnation() {
		return nil
	}
	g := &t.garbage
	files, heldFiles := g.files, g.heldFiles
	hold, freed := slices.Sorted(slices.Values(req.GetHold())), slices.Sorted(slices.Values(req.GetFreed()))
	g.held = slices.DeleteFunc(slices.Clone(g.held), func(h *wire.HeldGarbage) bool {
		_, gone := slices.BinarySearch(freed, h.GetNumber())
		if gone {
			n := countGarbage(string(h.GetRecord()))
			g.files, g.heldFiles = g.files-n, g.heldFiles-n
			c.shelve(t, string(h.GetRecord()))
		}
		return gone
	})
	g.trim(req.GetThrough(), func(number uint64, body string) {
		if _, held := slices.BinarySearch(hold, number); held {
			g.held = append(g.held, &wire.HeldGarbage{Number: number, Record: []byte(body)})
			g.heldFiles += countGarbage(body)
		} else {
			g.files -= countGarbage(body)
			c.shelve(t, body)
		}
	})
	c.gauges.garbage += int64(g.files - files)
	c.gauges.held += int64(g.heldFiles - heldFiles)
	return nil
}
