package overview

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/placement"
)

func TestStatusWarnsOfAClockThatIsFarFromTheOthers(t *testing.T) {
	const day, earlierRelease = 24 * time.Hour, time.Duration(-1)
	const advice = `. See "A clock differs" in the runbook.`
	for name, c := range map[string]struct {
		offsets []time.Duration
		want    []string
	}{
		"all near":           {[]time.Duration{0, 20 * time.Second, -20 * time.Second}, nil},
		"alone":              {[]time.Duration{day}, nil},
		"an earlier release": {[]time.Duration{0, earlierRelease, earlierRelease}, nil},
		"one ahead":          {[]time.Duration{0, 40 * day, time.Second}, []string{"n2 has a clock that differs: it is 40 days ahead of n3's" + advice}},
		"one behind":         {[]time.Duration{-3 * time.Hour, 0, 0}, []string{"n1 has a clock that differs: it is 3 hours behind n2's" + advice}},
		"one of two":         {[]time.Duration{0, 5 * time.Minute}, []string{"n2 has a clock that differs: it is 5 minutes ahead of n1's" + advice}},
	} {
		genesis, all := healthy(len(c.offsets), 1, 1)
		for i, offset := range c.offsets {
			if offset != earlierRelease {
				all[i].Status.UnixMs = time.Unix(1_800_000_000, 0).Add(offset).UnixMilli()
			}
		}
		if status, _ := Join(genesis, placement.Initial(genesis), all, ""); !slices.Equal(status.Warnings, c.want) {
			t.Errorf("%s: %q", name, status.Warnings)
		}
	}
}
