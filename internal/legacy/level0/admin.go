package level0

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

const defaultFanIn = 10

// Apply fills these in, so a log replays the same only while they stay as they are.
var (
	defaultPolicy = &tampv1.Policy{
		FanIn: defaultFanIn, FullRunBytes: 1 << 30, TargetFileBytes: 128 << 20,
		QuietMs: 600_000, MaxBacklogRuns: 250_000,
	}
	defaultSettings = &tampv1.Settings{
		LeaseMs: 10_000, DeleteDelayMs: 600_000, VerdictMemoryMs: 600_000,
		NoProgressMs: 600_000, MaxPinMs: 3_600_000, Root: "tamp",
		BackupEveryMs: 3_600_000, BackupsKept: 24, Revision: 1,
	}
)

// clone returns a deep copy, which is empty if m is nil.
func clone[M any, P interface {
	*M
	proto.Message
}](m P) P {
	out := P(new(M))
	proto.Merge(out, m)
	return out
}

// overlay returns base with the non-zero fields of changes in place of its own.
func overlay[M any, P interface {
	*M
	proto.Message
}](base, changes P) P {
	out := clone(base)
	proto.Merge(out, changes)
	return out
}

// createUnlessDropped keeps a request that was made before a drop from taking effect after it.
func (c *Catalog) createUnlessDropped(req *tampv1.CreateTableRequest) *refusal {
	name := req.GetSpec().GetName()
	if id := c.droppedIDs[name]; req.DroppedId != nil && req.GetDroppedId() != id && c.byName[name] == nil {
		return refuse("to create table %q now, give %d as the id of the last one dropped", name, id)
	}
	return c.createTable(req.GetSpec())
}

func (c *Catalog) createTable(spec *tampv1.TableSpec) *refusal {
	spec = overlay(&tampv1.TableSpec{Policy: defaultPolicy}, spec)
	t := c.byName[spec.GetName()]
	switch {
	case t != nil && !proto.Equal(t.spec, spec):
		return refuse("table %q exists with another format, format options, merge rule or policy", spec.GetName())
	case t == nil && len(c.byName) >= maxTables:
		return refuse("the shard holds %d tables, which is the limit", maxTables)
	case t == nil && c.formats[spec.GetFormat()] == 0 && len(c.formats) >= maxShardFormats:
		return refuse("tables already have %d formats, which is the limit", maxShardFormats)
	case t == nil:
		c.lastTable++
		t = c.addTable(c.tableID(c.lastTable), spec)
		c.name(t)
	}
	return nil
}

func (c *Catalog) name(t *Table) {
	c.byName[t.spec.GetName()] = t
	c.formats[t.spec.GetFormat()]++
}

// dropTable leaves a record, so that the table's garbage and orphans are still collected.
// Pins stay open.
func (c *Catalog) dropTable(req *tampv1.DropTableRequest) *refusal {
	t := c.tables[req.GetId()]
	if t == nil || t.spec.GetName() != req.GetTable() {
		return refuse("there is no table %q with id %d", req.GetTable(), req.GetId())
	}
	if t.dropped {
		return nil
	}
	// Nothing could resume deleting once the name is gone, and the pause may be all that keeps the files of an export.
	if t.deletingPaused {
		return refuse("deleting is paused in table %q, and a drop would delete its files. "+
			`If nothing else needs them, such as a cluster that imported them, first run "tamp resume --deleting" on it`, req.GetTable())
	}
	for _, j := range jobsOf(t) {
		c.cancel(j)
	}
	ingest := func(l *lease) bool { return l.table == t && l.kind == wire.LeaseKind_LEASE_KIND_INGEST }
	for _, l := range c.leasesWhere(ingest) {
		c.closeLease(l, lateVerdict)
	}
	t.runs.pages.Scan(func(p page) bool {
		c.discard(t, c.leaving(p.data), Place{}, origin{})
		return true
	})
	c.raiseVersion(t)
	t.dropped = true
	t.runs, t.producers = newRunList(), btree.NewMap[string, uint64](0)
	c.setSize(t, size{}, 0)
	delete(c.byName, req.GetTable())
	c.droppedIDs[req.GetTable()] = t.table
	t.forced = nil
	c.setRetention(t, nil)
	if c.formats[t.spec.GetFormat()]--; c.formats[t.spec.GetFormat()] == 0 {
		delete(c.formats, t.spec.GetFormat())
	}
	return nil
}

func (c *Catalog) cancelJob(req *tampv1.CancelJobRequest) *refusal {
	t := c.byName[req.GetTable()]
	if t == nil {
		return noTable(req.GetTable())
	}
	for _, j := range t.jobList {
		if j.ID == req.GetJob() {
			c.cancel(j)
			return nil
		}
	}
	return refuse("table %q has no job %d: it may have ended", req.GetTable(), req.GetJob())
}

// A revision further ahead than this is made up, and could use up the numbers.
const maxMissedRevisions = 1 << 20

// ChangesSettings reports whether a request to configure is more than a read.
func ChangesSettings(changes *tampv1.Settings) bool {
	return changes.SizeVT() > (&tampv1.Settings{Revision: changes.GetRevision()}).SizeVT()
}

func (c *Catalog) configure(changes *tampv1.Settings) *refusal {
	next := overlay(c.settings, changes)
	next.Blocked = cmp.Or(changes.GetBlocked(), c.settings.GetBlocked()) // An overlay would join the lists.
	// Every stored path rests on these. The endpoint may move.
	if next.GetRoot() != c.settings.GetRoot() || next.GetStore().GetBucket() != c.settings.GetStore().GetBucket() ||
		(next.GetStore().GetEndpoint() == "") != (c.settings.GetStore().GetEndpoint() == "") {
		return refuse("the root, the bucket and whether there is a store are fixed at init")
	}
	// A shard that missed a change is behind what the caller saw, and catches up here.
	seen, revision := cmp.Or(changes.GetRevision(), c.settings.GetRevision()), c.settings.GetRevision()
	next.Revision = revision
	current := revision <= seen && seen-revision < maxMissedRevisions
	if !ChangesSettings(changes) || (!current && proto.Equal(next, c.settings)) {
		return nil
	}
	if !current {
		return refuse("the settings are at revision %d, not %d: look at them again, and repeat the change if it is still wanted", revision, seen)
	}
	next.Revision = seen + 1
	c.settings = next
	return nil
}

// reincarnate follows a loss of history. Tokens issued in the lost part would be issued again, and
// files that look like garbage may be all that is left of acknowledged rows.
func (c *Catalog) reincarnate(req *wire.Reincarnate) *refusal {
	if slices.Contains(c.incarnations, req.GetIncarnation()) {
		return nil
	}
	for _, j := range c.allJobs() {
		c.cancel(j)
	}
	for _, l := range c.leasesWhere(func(*lease) bool { return true }) {
		c.closeLease(l, lateVerdict)
	}
	c.incarnations = append(slices.Clip(c.incarnations), req.GetIncarnation())
	for t := range c.TablesAfter(0) {
		t.deletingPaused = !t.dropped
		t.revision++
	}
	if req.GetSuspendCredentials() {
		c.suspendCredentials()
	}
	return nil
}
