package s3store

import (
	"math"
	"slices"
	"time"
)

const (
	// These bound the background requests in flight. The limit begins at firstBudget, and returns to it after a rest.
	leastBudget, firstBudget, mostBudget = 4, 64, 512
	budgetRest                           = 5 * time.Second

	// The limit is cut when the typical read takes longer than this.
	lateRead = 800 * time.Millisecond
	// A store that is late even at the least limit counts as that far away, up to this.
	farthestStore = 2 * time.Second

	// The typical time is the median of so many reads, or of those that came in so long. One slow answer shows no queue.
	readsPerWindow = 5
	longestWindow  = time.Second
)

// A readKind is reads whose times are compared. A store may be quick to serve an object, and slow to list.
type readKind int

const (
	objectRead readKind = iota
	listingRead
	readKinds
)

// A budgetLimit is how many background requests a store has shown that it can take. It grows while the typical read is prompt.
type budgetLimit struct {
	places  float64
	windows [readKinds]readWindow
	// distance is the time of a read that this process does not delay. It is 0 unless that alone was found to be late.
	distance time.Duration
	// changedAt is when the limit last moved.
	changedAt time.Time
}

// A readWindow gathers the times of the reads that were sent since it opened.
type readWindow struct {
	opened time.Time
	// firstAt is when the first of them ended.
	firstAt time.Time
	times   []time.Duration
	// typical is the median of the window before, which closed at typicalAt.
	typical   time.Duration
	typicalAt time.Time
}

func (l *budgetLimit) reset() { l.places, l.changedAt = firstBudget, time.Now() }

func (l *budgetLimit) late() time.Duration { return max(lateRead, l.distance*13/10) }

// lately returns the typical time of the slower kind of read.
func (l *budgetLimit) lately(now time.Time) (typical time.Duration) {
	for i := range l.windows {
		if w := &l.windows[i]; now.Sub(w.typicalAt) < 2*(longestWindow+w.typical) {
			typical = max(typical, w.typical)
		}
	}
	return typical
}

// note takes a read that has just ended. isFull says that requests wait for a place.
func (l *budgetLimit) note(kind readKind, sent time.Time, answered, isFull bool) {
	now, w := time.Now(), &l.windows[kind]
	// A quick failure says nothing of the queue.
	if sent.Before(w.opened) || !answered && now.Sub(sent) <= l.late() {
		return
	}
	if w.times = append(w.times, now.Sub(sent)); len(w.times) == 1 {
		w.firstAt = now
	}
	if len(w.times) < readsPerWindow && now.Sub(w.firstAt) < longestWindow {
		return
	}
	slices.Sort(w.times)
	*w = readWindow{opened: now, times: w.times[:0], typical: w.times[(len(w.times)-1)/2], typicalAt: now}
	l.distance = min(l.distance, l.lately(now))
	switch {
	case w.typical <= l.late():
		if isFull {
			l.grow(now, max(l.lately(now), now.Sub(sent)))
		}
	case l.places > leastBudget:
		l.cut(now, w.typical)
	case now.Sub(l.changedAt) > budgetRest:
		l.distance = min(w.typical, farthestStore)
	}
}

// fit returns the factor that would bring a queue of this length to just under what is late.
func (l *budgetLimit) fit(typical time.Duration) float64 {
	return 0.875 * l.late().Seconds() / max(typical, time.Millisecond).Seconds()
}

// grow goes only part of the way, since other nodes grow at the same time. It always adds one place, which in time gives
// all the nodes that share a store equal parts.
func (l *budgetLimit) grow(now time.Time, readTime time.Duration) {
	if readTime <= l.late() {
		l.places, l.changedAt = min(l.places*min(max(math.Sqrt(l.fit(readTime)), 1), 2)+1, mostBudget), now
	}
}

func (l *budgetLimit) cut(now time.Time, typical time.Duration) {
	factor := min(l.fit(typical), 0.7)
	if l.late() > lateRead {
		// The distance may have been a queue that has since become this process's own. A deep cut shows that.
		factor = min(factor, 0.5)
	}
	l.places, l.changedAt = max(l.places*factor, leastBudget), now
	// A read from before the cut says nothing of the present limit.
	for i := range l.windows {
		l.windows[i].opened, l.windows[i].times = now, l.windows[i].times[:0]
	}
}
