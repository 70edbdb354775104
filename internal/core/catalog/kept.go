package catalog

import (
	"sort"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
)

// keepForBackups keeps the files that a backup names, of those leaving a table.
func (c *Catalog) keepForBackups(t *Table, runs *leavingRuns, by Successor) {
	packed, holds := runs.packed, runs.holds
	k, record := table.KeptRuns{Last: holds[len(holds)-1].Number}, c.buf[:0]
	for run := range runstore.Each(packed) {
		for f := range run.EachFile() {
			if !table.InBackup(holds, f.Origin) {
				continue
			}
			oldest := sort.Search(len(holds), func(i int) bool { return table.InBackup(holds[:i+1], f.Origin) })
			if first := holds[oldest].Number; first != k.First {
				c.keep(t, k, record)
				k.First, record = first, runstore.AppendSuccessor(record[:0], by)
			}
			// Each is kept as a run of its own, with only its origin, name and size.
			slim := File{Name: f.Name, Bytes: f.Bytes, Optional: runstore.Optional{Maker: runstore.Maker{Origin: f.Origin}}}
			record = runstore.AppendPartial(record, Place{}, []File{slim})
		}
	}
	c.keep(t, k, record)
	c.buf = record
}

func (c *Catalog) keep(t *Table, k table.KeptRuns, record []byte) {
	switch k.Record = string(record); {
	case k.Record == "":
	case k.Last >= t.state.Kept.Recent.LastBackup:
		c.addKept(t, &t.state.Kept.Recent, k)
	default:
		c.addKept(t, &t.state.Kept.Lingering, k)
	}
}

func (c *Catalog) addKept(t *Table, q *table.KeptQueue, k table.KeptRuns) {
	c.touch(t)
	before := t.state.Kept.Files
	if t.state.Kept.Add(q, k); before == 0 {
		c.keeping.Insert(t.state.TableID)
	}
	c.gauges.kept += int64(t.state.Kept.Files - before)
}

// takeKept takes records off the front of a queue, and shows each to a function that may add more.
func (c *Catalog) takeKept(t *Table, q *table.KeptQueue, records uint64, taken func(table.KeptRuns)) {
	if records == 0 {
		return
	}
	c.touch(t)
	q.Drop(q.Dropped()+records, func(_ uint64, packed string) {
		k := table.ParseKept(packed)
		files := k.Count()
		t.state.Kept.Files, t.state.Kept.Bytes, c.gauges.kept = t.state.Kept.Files-files, t.state.Kept.Bytes-k.Bytes(), c.gauges.kept-int64(files)
		taken(k)
	})
	if q.Len() == 0 {
		q.LastBackup = 0
	}
	if t.state.Kept.Files == 0 {
		c.keeping.Delete(t.state.TableID)
	}
}
