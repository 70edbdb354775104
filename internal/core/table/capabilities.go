package table

import (
	"cmp"
	"fmt"
	"slices"
)

// Programs are upgraded after their cluster, and one that does not know a table's rules would break them unawares. So a
// program declares what it can do, by names that are called capabilities, and gets no lease that needs any other.

// Capabilities are the capabilities without which a table gives no lease. An empty one is met by every program.
type Capabilities struct {
	OfWriters, OfWorkers string
	// Published says that files must be fit for Iceberg's engines.
	Published bool
}

// CapabilitiesOf is the one place that says what a table needs. Where several rules apply it names the latest, so a capability
// includes the earlier ones of its format. It is part of how entries are applied: a released level's answers may not change.
var CapabilitiesOf = needsOfTable

// WorkKind is that of the table's spec.
func (t *State) WorkKind() string {
	return cmp.Or(t.CachedSpec.Capabilities.OfWorkers, t.Spec.GetFormat())
}

// NeededOfWorkers returns the capability that a grant for the table must name, or "".
func (t *State) NeededOfWorkers() string { return t.CachedSpec.Capabilities.OfWorkers }

// UnfitWriter says why a writer with these capabilities may not write to the table, or returns "".
func (t *State) UnfitWriter(capabilities []string) string {
	if needed := t.CachedSpec.Capabilities.OfWriters; needed != "" && !slices.Contains(capabilities, needed) {
		return fmt.Sprintf("table %q takes files only from writers that declare the capability %q, and this one does not: upgrade it", t.Spec.GetName(), needed)
	}
	return ""
}

const NoBuild = 0

func buildName(number uint64, names []string) string {
	if number != NoBuild && number <= uint64(len(names)) {
		return names[number-1]
	}
	return ""
}
