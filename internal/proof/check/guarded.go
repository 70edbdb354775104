package check

import (
	"math"
	"slices"
)

// A guarded ingest names the version that its writer read. It may commit only if no other guarded ingest has since.

// isConditional reports whether a result is guarded, and its writer has read something.
func (r *result) isConditional() bool {
	return r != nil && r.readVersion != nil && *r.readVersion != math.MaxUint64
}

// checkGuarded looks for a guarded commit between the read and the commit of another.
func (c *Checker) checkGuarded(l *lease) {
	if !l.certain || l.version == 0 || !l.result.isConditional() {
		return
	}
	c.verified("guarded commits")
	for _, other := range l.table.leases {
		if other == l || !other.certain || other.result.readVersion == nil || other.token.incarnation != l.token.incarnation || other.version <= *l.result.readVersion {
			continue
		}
		// The commits of one entry share a version, and one that read nothing may be the later.
		if other.version < l.version || other.version == l.version && other.result.isConditional() {
			c.violate(5, "stale guarded commit", by(other.acknowledged, l.acknowledged), "%v read version %d and committed at %d, although %v had at %d",
				l.token, *l.result.readVersion, l.version, other.token, other.version)
		}
	}
}

// checkGuardedConflict demands a cause. A merge is none, and nor is a plain ingest.
func (c *Checker) checkGuardedConflict(l *lease, u use) {
	c.verified("guarded conflicts")
	if l.acknowledged.answered() && l.result != nil && l.result.sameOutputs(u.result) {
		c.violate(6, "commit denied", by(l.acknowledged, u.stamp), "%v committed, and got a conflict for the same result", l.token)
	}
	counts := func(other *lease) bool {
		r := other.result
		return other != l && r != nil && r.first.sent <= u.received && (r.readVersion != nil || r.swap != nil) && (other.version == 0 || other.version > *u.result.readVersion)
	}
	if !slices.ContainsFunc(l.table.cuts, func(k *cut) bool { return k.sent < u.received }) && !slices.ContainsFunc(l.table.leases, counts) {
		c.violate(5, "false conflict", by(u.stamp), "%v got a conflict, although only merges and plain ingests followed its read", l.token)
	}
}
