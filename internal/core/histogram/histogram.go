// Package histogram counts values in buckets that double. It has no lock, so that a step loop can afford it.
package histogram

import (
	"math/bits"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Durations run from 0.125 ms to about 17 minutes, with bounds at 1 ms and at 1.024 s.
	durationUnit   = 125 * time.Microsecond
	durationBounds = 24
	sizeBounds     = 15
)

// bucket returns the least i for which units <= 2^i, or else last.
func bucket(units uint64, last int) int { return min(bits.Len64(max(units, 1)-1), last) }

func message(counts []uint64, unit, sum float64) *tampv1.Histogram {
	h := &tampv1.Histogram{Counts: counts, Sum: sum}
	for i := range len(counts) - 1 {
		h.Bounds = append(h.Bounds, unit*float64(uint64(1)<<i))
	}
	return h
}

// Durations is a histogram of durations. The zero value is empty.
type Durations struct {
	counts  [durationBounds + 1]uint64
	seconds float64
}

// Add counts one duration.
func (h *Durations) Add(d time.Duration) {
	d = max(d, 0)
	h.counts[bucket(uint64((d+durationUnit-1)/durationUnit), durationBounds)]++
	h.seconds += float64(d) / float64(time.Second)
}

// Message returns a copy, in seconds.
func (h *Durations) Message() *tampv1.Histogram {
	counts := h.counts
	return message(counts[:], durationUnit.Seconds(), h.seconds)
}

// Sizes is a histogram of small counts. The zero value is empty.
type Sizes struct {
	counts [sizeBounds + 1]uint64
	sum    uint64
}

// Add counts one size.
func (h *Sizes) Add(n int) {
	h.counts[bucket(uint64(n), sizeBounds)]++
	h.sum += uint64(n)
}

// Message returns a copy.
func (h *Sizes) Message() *tampv1.Histogram {
	counts := h.counts
	return message(counts[:], 1, float64(h.sum))
}

// Merge adds part to total. They must be of one kind, unless part is nil.
func Merge(total, part *tampv1.Histogram) {
	for i, n := range part.GetCounts() {
		total.Counts[i] += n
	}
	total.Sum += part.GetSum()
}
