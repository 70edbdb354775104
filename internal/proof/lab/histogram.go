package lab

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// A latency sums up some durations, in milliseconds. It is all zero if there were none.
type latency struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Each doubling has 1<<stepBits buckets, so a quantile is less than 1% too high, and never too low.
const stepBits = 7

// A histogram counts durations by the microsecond, in fixed memory. It is safe for concurrent use.
type histogram struct {
	counts [(33 - stepBits) << stepBits]atomic.Uint64
	most   atomic.Int64
}

func (h *histogram) add(d time.Duration) {
	micros := uint64(min(max(d+time.Microsecond-1, 0)/time.Microsecond, math.MaxUint32))
	shift := max(bits.Len64(micros)-stepBits-1, 0)
	h.counts[uint64(shift)<<stepBits+micros>>shift].Add(1)
	raise(&h.most, int64(d))
}

func (h *histogram) count() (n uint64) {
	for i := range h.counts {
		n += h.counts[i].Load()
	}
	return n
}

func (h *histogram) quantile(q float64) time.Duration {
	most := time.Duration(h.most.Load())
	rank, seen := uint64(math.Ceil(q*float64(h.count()))), uint64(0)
	for i := range h.counts {
		seen += h.counts[i].Load()
		if seen >= rank {
			return min(topOf(i), most)
		}
	}
	return most
}

// topOf returns the longest duration that a bucket counts.
func topOf(bucket int) time.Duration {
	shift := max(bucket>>stepBits-1, 0)
	return time.Duration((bucket-shift<<stepBits+1)<<shift-1) * time.Microsecond
}

// buckets returns the counts by the top of each bucket, so that those of several machines can be added up.
func (h *histogram) buckets() map[time.Duration]uint64 {
	counts := map[time.Duration]uint64{}
	for i := range h.counts {
		if n := h.counts[i].Load(); n > 0 {
			counts[topOf(i)] = n
		}
	}
	return counts
}

func (h *histogram) latency() latency {
	return latency{P50: millis(h.quantile(0.5)), P99: millis(h.quantile(0.99)), Max: millis(time.Duration(h.most.Load()))}
}

// raise sets most to the larger of itself and x.
func raise(most *atomic.Int64, x int64) {
	for old := most.Load(); x > old && !most.CompareAndSwap(old, x); {
		old = most.Load()
	}
}

func millis(d time.Duration) float64 { return round(d.Seconds() * 1000) }

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// ratio is 0 where there is nothing to divide by, since JSON has no infinity.
func ratio[A, B int | int64 | uint64 | float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return round(float64(a) / float64(b))
}
