package level2

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/garbage"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// An imported object that leaves its table takes the way of any garbage, but the collector is not
// given its path. So it becomes unneeded just when a file of Tamp's own would have been deleted.
// A release makes it garbage again, and this time the collector deletes it.

// One command releases about this many bytes of paths.
const releaseUnneededBytes = 256 << 10

// keepUnneeded keeps the imported objects of a garbage record that was collected.
func (c *Catalog) keepUnneeded(t *Table, record garbage.Record) {
	if t.importedRuns == 0 {
		return
	}
	var files uint64
	c.buf = garbage.AppendHead(c.buf[:0], record)
	for from, path := range record.Files {
		if from == imported {
			c.buf, files = garbage.AppendFile(c.buf, from, path), files+1
		}
	}
	if files > 0 {
		t.unneeded.Append(c.buf, files, record.Bytes)
		c.withUnneeded.Set(t.table, t)
	}
}

// releaseUnneeded keeps each record's successor, which may have gone missing since it was checked.
func (c *Catalog) releaseUnneeded(req *tampv1.ReleaseUnneededRequest) *wire.Outcome {
	t := c.tables.Get(TableID(req.GetId()))
	if t == nil {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table with id %d", req.GetId())
	}
	if req.GetThrough() > t.unneeded.Last() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "no list of table %d's unneeded objects reaches %d: list them again", t.table, req.GetThrough())
	}
	c.touch(t)
	through, bytes := t.unneeded.Collected(), 0
	for number, body := range t.unneeded.Packed {
		if number > req.GetThrough() || bytes >= releaseUnneededBytes {
			break
		}
		through, bytes = number, bytes+len(body)
	}
	t.unneeded.Collect(&wire.Collected{Through: through}, func(record garbage.Record) {
		var names []byte
		for _, path := range record.Files {
			names = garbage.AppendFile(names, released, path)
		}
		c.addGarbage(t, names, record.CountFiles(), 0, record.By) // Their sizes are not kept.
	})
	if t.unneeded.Totals().Files == 0 {
		c.withUnneeded.Delete(t.table)
	}
	return &wire.Outcome{Table: t.Info(), Unfinished: through < req.GetThrough()}
}
