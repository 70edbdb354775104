package overview

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The members answer within a second of each other, so a difference of this much is their clocks'.
const maxClockDifference = time.Minute

// clockWarnings names the members whose wall clocks are far from the middle one. One that is down gives no time.
func (c *cluster) clockWarnings() (warnings []string) {
	timed := slices.DeleteFunc(slices.Clone(c.Members), func(m *tampv1.MemberStatus) bool { return m.Status.GetUnixMs() == 0 })
	slices.SortStableFunc(timed, func(a, b *tampv1.MemberStatus) int { return cmp.Compare(a.Status.UnixMs, b.Status.UnixMs) })
	for _, m := range timed {
		middle := timed[(len(timed)-1)/2]
		if difference := time.UnixMilli(m.Status.UnixMs).Sub(time.UnixMilli(middle.Status.UnixMs)); difference.Abs() > maxClockDifference {
			warnings = append(warnings, fmt.Sprintf(`%s has a clock that differs: it is %s %s's. See "A clock differs" in the runbook.`,
				m.Name, describeOffset(difference), middle.Name))
		}
	}
	return warnings
}

func describeOffset(d time.Duration) string {
	direction := "ahead of"
	if d < 0 {
		direction = "behind"
	}
	unit, name := time.Minute, "minute"
	switch {
	case d.Abs() >= 48*time.Hour:
		unit, name = 24*time.Hour, "day"
	case d.Abs() >= 2*time.Hour:
		unit, name = time.Hour, "hour"
	}
	return english.Plural(int(d.Abs().Round(unit)/unit), name, "") + " " + direction
}
