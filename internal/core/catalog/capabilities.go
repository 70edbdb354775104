package catalog

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// WorkKind returns what a worker must have asked for to get a table's jobs: its format, or the capability that it needs.
func WorkKind(spec *tampv1.TableSpec) string {
	return cmp.Or(table.CapabilitiesOf(spec).OfWorkers, spec.GetFormat())
}

// noteNeeds follows a change of a table's spec. A lease does not record what its holder can do, so those that it may concern end.
func (ap *applier) noteNeeds(t *Table, before table.Capabilities) {
	now := t.state.CachedSpec.Capabilities
	if now.OfWriters != before.OfWriters && now.OfWriters != "" {
		ap.closeIngests(t)
	}
	if now.Published && !before.Published && ap.Level() >= wire.Level4 {
		// Their files would escape the check of publishing. The revision stops tokens that a client has yet to spend.
		ap.closeIngests(t)
		t.state.OptionsRevision = t.state.Revision
		ap.discardStaged(t.merges)
	}
	if now.OfWorkers == before.OfWorkers {
		return
	}
	needsMore := now.OfWorkers != "" && !t.state.DiffersOnlyByPacks(now.OfWorkers, before.OfWorkers)
	if needsMore {
		ap.discardStaged(t.merges)
	}
	for _, j := range jobsOf(t) {
		if j.lease != nil && needsMore {
			ap.abandon(j.lease, &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
		}
	}
	ap.tableChanged(t)
}
