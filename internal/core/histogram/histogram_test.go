package histogram

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestADurationFallsInTheFirstBucketThatHoldsIt(t *testing.T) {
	for _, d := range []time.Duration{-1, 0, 1, time.Millisecond, time.Millisecond + 1, time.Second, time.Hour, math.MaxInt64 / 2} {
		var h Durations
		h.Add(d)
		m := h.Message()
		want, _ := slices.BinarySearch(m.GetBounds(), d.Seconds())
		if got := slices.Index(m.GetCounts(), 1); got != want {
			t.Errorf("%v is in bucket %d, not %d", d, got, want)
		}
	}
}
