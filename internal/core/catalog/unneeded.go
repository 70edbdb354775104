package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An imported object that leaves its table takes the way of any garbage, but the collector is not
// given its path. So it becomes unneeded just when a file of Tamp's own would have been deleted.
// A release makes it garbage again, and this time the collector deletes it.

// One command releases about this many bytes of paths.
const releaseUnneededBytes = 256 << 10

// keepUnneeded keeps the imported objects of a garbage record that was collected.
func (c *Catalog) keepUnneeded(t *Table, body string) {
	if t.importedRuns == 0 {
		return
	}
	record, before := parseGarbage(body), t.unneeded.files
	c.buf = append(c.buf[:0], body[:len(body)-len(record.names)]...)
	for from, path := range record.files {
		if from == imported {
			c.buf = runstore.AppendString(runstore.AppendOrigin(c.buf, from), path)
			t.unneeded.files++
		}
	}
	if t.unneeded.files > before {
		c.buf = runstore.Frame(c.buf, 0)
		t.unneeded.append(c.buf)
		c.withUnneeded.Set(t.table, t)
	}
}

// releaseUnneeded keeps each record's successor, which may have gone missing since it was checked.
func (c *Catalog) releaseUnneeded(req *tampv1.ReleaseUnneededRequest) *wire.Outcome {
	t := c.tables.Get(TableID(req.GetId()))
	if t == nil {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table with id %d", req.GetId())
	}
	if req.GetThrough() > t.unneeded.last {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "no list of table %d's unneeded objects reaches %d: list them again", t.table, req.GetThrough())
	}
	c.touch(t)
	through, bytes := t.unneeded.collected, 0
	for number, body := range t.unneeded.records {
		if number > req.GetThrough() || bytes >= releaseUnneededBytes {
			break
		}
		through, bytes = number, bytes+len(body)
	}
	t.unneeded.trim(through, func(_ uint64, body string) {
		record := parseGarbage(body)
		b := c.beginGarbage(0, record.by) // Their sizes are not kept.
		for _, path := range record.files {
			b = runstore.AppendString(runstore.AppendOrigin(b, released), path)
			t.unneeded.files--
			t.garbage.files++
			c.gauges.garbage++
		}
		c.endGarbage(t, b)
	})
	if t.unneeded.files == 0 {
		c.withUnneeded.Delete(t.table)
	}
	return &wire.Outcome{Table: t.Info(), Unfinished: through < req.GetThrough()}
}

// WithUnneeded yields the tables with higher ids that have unneeded objects, dropped ones too, by rising id.
func (c *Catalog) WithUnneeded(after TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		c.withUnneeded.Ascend(after+1, func(_ TableID, t *Table) bool { return yield(t) })
	}
}

// Unneeded yields the table's unneeded objects, oldest first, in parts of about so many bytes.
func (im *Image) Unneeded(partBytes int) func(yield func(*tampv1.Unneeded) bool) {
	return func(yield func(*tampv1.Unneeded) bool) {
		var paths []string
		size := 0
		for number, body := range im.unneeded.records {
			for _, path := range parseGarbage(body).files {
				paths = append(paths, path)
			}
			size += len(body)
			if size >= partBytes || number == im.unneeded.last {
				if !yield(&tampv1.Unneeded{Table: im.spec.GetName(), Id: uint64(im.table), Dropped: im.dropped, Paths: paths, Through: number}) {
					return
				}
				paths, size = nil, 0
			}
		}
	}
}
