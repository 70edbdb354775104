package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Programs are upgraded after their cluster, and one that does not know a table's rules would break them unawares. So a
// program declares what it can do, by names that are called capabilities, and gets no lease that needs any other.

// needs are the capabilities without which a table gives no lease. An empty one is met by every program.
type needs struct {
	ofWriters, ofWorkers string
	// published says that files must be fit for Iceberg's engines.
	published bool
}

// needsOf is the one place that says what a table needs. Where several rules apply it names the latest, so a capability
// includes the earlier ones of its format. It is part of how entries are applied: a released level's answers may not change.
var needsOf = needsOfParquet

// WorkKind returns what a worker must have asked for to get a table's jobs: its format, or the capability that it needs.
func WorkKind(spec *tampv1.TableSpec) string {
	return cmp.Or(needsOf(spec).ofWorkers, spec.GetFormat())
}

// WorkKind is that of the table's spec.
func (t *tableState) WorkKind() string { return cmp.Or(t.cached.needs.ofWorkers, t.spec.GetFormat()) }

// NeededOfWorkers returns the capability that a grant for the table must name, or "".
func (t *tableState) NeededOfWorkers() string { return t.cached.needs.ofWorkers }

// unfitWriter says why a writer with these capabilities may not write to the table, or returns "".
func (t *tableState) unfitWriter(capabilities []string) string {
	if needed := t.cached.needs.ofWriters; needed != "" && !slices.Contains(capabilities, needed) {
		return fmt.Sprintf("table %q takes files only from writers that declare the capability %q, and this one does not: upgrade it", t.spec.GetName(), needed)
	}
	return ""
}

// noteNeeds follows a change of a table's spec. A lease does not record what its holder can do, so those that it may concern end.
func (c *Catalog) noteNeeds(t *Table, before needs) {
	now := t.cached.needs
	if now.ofWriters != before.ofWriters && now.ofWriters != "" {
		c.closeIngests(t)
	}
	if now.published && !before.published && c.Level() >= wire.Level4 {
		// Their files would escape the check of publishing. The revision stops tokens that a client has yet to spend.
		c.closeIngests(t)
		t.optionsRevision = t.revision
	}
	if now.ofWorkers == before.ofWorkers {
		return
	}
	for _, j := range jobsOf(t) {
		if j.lease != nil && now.ofWorkers != "" {
			c.abandon(j.lease, &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
		}
	}
	c.tableChanged(t)
}
