package overview

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	readingsKept = time.Hour
	eventsKept   = 200
	// These bound a reading, and so a history, whatever goes wrong.
	warningsKept     = 16
	warningBytesKept = 240
)

// Period returns the time between readings. Each member asks every other, so larger clusters read less often.
func Period(placement *tampv1.Placement) time.Duration {
	if len(placement.Current()) > 7 {
		return 10 * time.Second
	}
	return 2 * time.Second
}

// A History is one member's memory of the cluster. It is safe for concurrent use, and its zero value is empty.
//
// It stores only readings, and makes events from the differences between them. So members' histories can be
// merged reading by reading, and no event is told twice. A reading that is over an hour old stays only if it makes an event.
type History struct {
	mu sync.Mutex
	// By time. A reading never changes once it is here.
	readings []*tampv1.Reading
	// The last overview, and when it was taken.
	previous   *tampv1.ClusterStatus
	previousAt time.Time
}

// Add takes a reading from an overview, which it keeps.
func (h *History) Add(at time.Time, cluster *tampv1.ClusterStatus) {
	h.mu.Lock()
	defer h.mu.Unlock()
	reading := readingOf(h.previous, cluster, at.Sub(h.previousAt))
	reading.UnixMs = uint64(at.UnixMilli())
	h.previous, h.previousAt = cluster, at
	h.insert(reading)
	h.thin(uint64(at.Add(-readingsKept).UnixMilli()))
}

// SteadyDrain gives an overview's totals the rate of a longer time, if its jobs are long.
func (h *History) SteadyDrain(at time.Time, cluster *tampv1.ClusterStatus) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := readingOf(nil, cluster, 0)
	now.UnixMs = uint64(at.UnixMilli())
	earlier, _ := h.find(now.UnixMs)
	if rate, ok := slowDrain(append(slices.Clip(h.readings[:earlier]), now)); ok {
		cluster.Totals.DrainPerSecond = rate
	}
}

// Merge adopts another member's readings where this one has none, or was cut off and so took the others to be down.
func (h *History) Merge(other *tampv1.History) {
	h.mu.Lock()
	defer h.mu.Unlock()
	// Such readings come from a clock that is wrong, and would stand after the real ones for as long as it is ahead.
	future := uint64(time.Now().Add(time.Minute).UnixMilli())
	for _, reading := range other.GetReadings() {
		if reading.Standing != nil && reading.UnixMs < future {
			h.insert(reading)
		}
	}
}

func (h *History) insert(reading *tampv1.Reading) {
	at, found := h.find(reading.UnixMs)
	switch {
	case !found:
		h.readings = slices.Insert(h.readings, at, reading)
	case membersUp(reading) > membersUp(h.readings[at]):
		h.readings[at] = reading
	}
}

func (h *History) find(unixMs uint64) (int, bool) {
	return slices.BinarySearchFunc(h.readings, unixMs, func(r *tampv1.Reading, ms uint64) int { return cmp.Compare(r.UnixMs, ms) })
}

func membersUp(reading *tampv1.Reading) (up int) {
	for _, started := range reading.Standing.StartedUnixMs {
		if started != 0 {
			up++
		}
	}
	return up
}

// thin drops the readings before a time that make no event, and the oldest of those that do.
func (h *History) thin(beforeMs uint64) {
	old, _ := h.find(beforeMs)
	kept := slices.CompactFunc(h.readings[:old], func(a, b *tampv1.Reading) bool { return sameStanding(a.Standing, b.Standing) })
	h.readings = append(kept[max(0, len(kept)-eventsKept):], h.readings[old:]...)
}

// Own returns all the readings, for another member to merge.
func (h *History) Own() *tampv1.History {
	h.mu.Lock()
	defer h.mu.Unlock()
	return &tampv1.History{Readings: slices.Clone(h.readings)}
}

// After returns the readings of the last hour, and the events, that are later than a time.
func (h *History) After(placement *tampv1.Placement, unixMs uint64) *tampv1.History {
	h.mu.Lock()
	defer h.mu.Unlock()
	history := &tampv1.History{PeriodMs: uint64(Period(placement).Milliseconds())}
	hourAgo := uint64(h.previousAt.Add(-readingsKept).UnixMilli())
	teller := teller{placement: placement}
	for _, reading := range h.readings {
		events := teller.tell(reading)
		if reading.UnixMs <= unixMs {
			continue
		}
		history.Events = append(history.Events, events...)
		if h.previous == nil || reading.UnixMs >= hourAgo {
			shown := proto.CloneOf(reading)
			shown.Standing = nil
			history.Readings = append(history.Readings, shown)
		}
	}
	history.Events = history.Events[max(0, len(history.Events)-eventsKept):]
	return history
}
