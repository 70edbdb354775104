package upgrade

import (
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Describe says where an upgrade stands and what to do next. It returns "" if none is under way.
func Describe(members []*tampv1.MemberStatus, shards []*tampv1.ShardStatus) string {
	var inForce uint32 = math.MaxUint32
	for _, s := range shards {
		// A replica that is still loading has no level.
		if s.GetLevel() != 0 {
			inForce = min(inForce, s.GetLevel())
		}
	}
	var known, stored uint32 = wire.BaseLevel, wire.BaseLevel
	for _, m := range members {
		known, stored = max(known, m.GetStatus().GetKnownLevel()), max(stored, m.GetStatus().GetStoredLevel())
	}
	var waitingFor []string
	for _, m := range members {
		if level := m.GetStatus().GetKnownLevel(); level != 0 && level < stored {
			return fmt.Sprintf("the release of %s knows only level %d, so the members at level %d refuse it; upgrade it", m.GetName(), level, stored)
		}
		if m.GetStatus().GetKnownLevel() < known {
			waitingFor = append(waitingFor, m.GetName())
		}
	}
	switch {
	case known <= inForce:
		return ""
	case stored > inForce:
		return fmt.Sprintf(`level %d is only partly in force, and no member may go back; run "tamp upgrade finish" again`, stored)
	case len(waitingFor) > 0:
		return fmt.Sprintf("serving at level %d, and any member may go back; level %d waits for %s", inForce, known, english.WordSeries(waitingFor, "and"))
	}
	return fmt.Sprintf(`serving at level %d, and any member may go back; every member knows level %d, so "tamp upgrade finish" can put it in force`, inForce, known)
}

// DescribeDefaults names the step that follows an upgrade to level 5. It returns "" once that is done, while it cannot be,
// and from level 6, which needs no such step.
func DescribeDefaults(members []*tampv1.MemberStatus, shards []*tampv1.ShardStatus) string {
	var newest *tampv1.Settings
	for _, m := range members {
		if settings := m.GetStatus().GetSettings(); m.GetStatus().GetReady() && settings.GetRevision() > newest.GetRevision() {
			newest = settings
		}
	}
	if newest == nil || newest.GetSafeDefaults() || !slices.ContainsFunc(shards, func(s *tampv1.ShardStatus) bool { return s.GetLevel() == wire.Level5 }) {
		return ""
	}
	return `the cluster and its older tables keep an earlier release's defaults, which let some doubtful calls pass; ` +
		`see what would change with "tamp upgrade finish --dry-run", and then run "tamp upgrade finish"`
}
