package level0

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// An imported object that leaves its table takes the way of any garbage, but the collector is not
// given its path. So it becomes unneeded just when a file of Tamp's own would have been deleted.
// A release makes it garbage again, and this time the collector deletes it.

// shelve keeps the imported objects of a garbage record that was collected.
func (c *Catalog) shelve(t *Table, body string) {
	if t.importedRuns == 0 {
		return
	}
	record, before := parseGarbage(body), t.unneeded.files
	c.buf = append(c.buf[:0], body[:len(body)-len(record.names)]...)
	for from, path := range record.files {
		if from == imported {
			c.buf = appendString(appendOrigin(c.buf, from), path)
			t.unneeded.files++
		}
	}
	if t.unneeded.files > before {
		c.buf = frame(c.buf, 0)
		t.unneeded.append(c.buf)
	}
}

// releaseUnneeded keeps each record's output, which may have gone missing since it was checked.
func (c *Catalog) releaseUnneeded(req *tampv1.ReleaseUnneededRequest) *refusal {
	t := c.tables[req.GetId()]
	if t == nil {
		return refuse("there is no table with id %d", req.GetId())
	}
	if req.GetThrough() > t.unneeded.last {
		return refuse("no list of table %d's unneeded objects reaches %d: list them again", t.table, req.GetThrough())
	}
	t.unneeded.trim(req.GetThrough(), func(_ uint64, body string) {
		record := parseGarbage(body)
		b := c.beginGarbage(record.output, record.from)
		for _, path := range record.files {
			b = appendString(appendOrigin(b, released), path)
			t.unneeded.files--
			t.garbage.files++
			c.gauges.garbage++
		}
		c.endGarbage(t, b)
	})
	return nil
}
