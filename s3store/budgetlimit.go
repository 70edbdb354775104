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
	// A batch of deletes may hold the store for a second, which is a hundred reads' time. So deletes have a limit of their own
	// within that one, which begins small.
	leastDeletes, firstDeletes = 1, 2
	// Each delete that ends makes room for up to so many more.
	mostDeletesGain = 7
	deletesRest     = 30 * time.Second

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
	places, deletePlaces float64
	windows              [readKinds]readWindow
	// distance is the time of a read that this process does not delay. It is 0 unless that alone was found to be late.
	distance time.Duration
	// endedDeletes have ended since firstEndedAt, and wait for a read that shows whether more may follow.
	endedDeletes float64
	firstEndedAt time.Time
	// deletesSurge is set while their limit grows quickly, and so may pass what the store can take.
	deletesSurge bool
	deletesCutAt time.Time
	// changedAt is when the limit last moved.
	changedAt time.Time
}

// A readWindow gathers the times of the reads that were sent since it opened.
type readWindow struct {
	opened time.Time
	// firstAt is when the first of them ended.
	firstAt time.Time
	times   []time.Duration
	// quickest is the least time of any window.
	quickest time.Duration
	// typical is the median of the window before, which closed at typicalAt.
	typical   time.Duration
	typicalAt time.Time
}

func (w *readWindow) isRecent(now time.Time) bool {
	return now.Sub(w.typicalAt) < 2*(longestWindow+w.typical)
}

func (l *budgetLimit) reset() { l.places, l.changedAt = firstBudget, time.Now() }

func (l *budgetLimit) late() time.Duration { return max(lateRead, l.distance*13/10) }

// lately returns the typical time of the slower kind of read.
func (l *budgetLimit) lately(now time.Time) (typical time.Duration) {
	for i := range l.windows {
		if w := &l.windows[i]; w.isRecent(now) {
			typical = max(typical, w.typical)
		}
	}
	return typical
}

// note takes a read that has just ended. isFull says that requests wait for a place.
func (l *budgetLimit) note(kind readKind, sent time.Time, answered, isFull bool, deleting int) {
	now, w := time.Now(), &l.windows[kind]
	// A quick failure says nothing of the queue.
	if !answered && now.Sub(sent) <= l.late() {
		return
	}
	if w.quickest == 0 || now.Sub(sent) < w.quickest {
		w.quickest = now.Sub(sent)
	}
	if l.endedDeletes > 0 && !sent.Before(l.firstEndedAt) {
		l.growDeletes(w, now.Sub(sent), now)
	}
	if sent.Before(w.opened) {
		return
	}
	if w.times = append(w.times, now.Sub(sent)); len(w.times) == 1 {
		w.firstAt = now
	}
	if len(w.times) < readsPerWindow && now.Sub(w.firstAt) < longestWindow {
		return
	}
	slices.Sort(w.times)
	w.opened, w.times, w.typical, w.typicalAt = now, w.times[:0], w.times[(len(w.times)-1)/2], now
	l.distance = min(l.distance, l.lately(now))
	switch {
	case w.typical <= l.late():
		if isFull {
			l.grow(now, max(l.lately(now), now.Sub(sent)))
		}
	case l.places > leastBudget || deleting > 0 && l.deletePlaces > leastDeletes:
		l.cut(now, w.typical, deleting)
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

// noteDelete follows a delete that has ended while others wait.
func (l *budgetLimit) noteDelete(now time.Time) {
	if l.endedDeletes++; l.endedDeletes == 1 {
		l.firstEndedAt = now
	}
}

// growDeletes takes the time of a read that was sent after some deletes had ended, and so met the queue that the others make.
// It lets that queue grow by half of the room that is left.
func (l *budgetLimit) growDeletes(read *readWindow, took time.Duration, now time.Time) {
	ended, gain := min(l.endedDeletes, l.deletePlaces), float64(mostDeletesGain)
	if now.Sub(l.deletesCutAt) < deletesRest {
		gain = 0.5 // The store's limit is near.
	}
	allow := func(w *readWindow, took time.Duration) {
		room, queue := l.late()*7/8-took, max(took-w.quickest, time.Millisecond)
		if gain = min(gain, max(room.Seconds()/2/queue.Seconds(), 1/l.deletePlaces)); took > l.late() {
			gain = 0
		}
	}
	allow(read, took)
	for i := range l.windows {
		if w := &l.windows[i]; w.isRecent(now) {
			allow(w, w.typical)
		}
	}
	l.deletePlaces, l.endedDeletes, l.deletesSurge = min(l.deletePlaces+gain*ended, mostBudget), 0, gain > 1
}

func (l *budgetLimit) cut(now time.Time, typical time.Duration, deleting int) {
	factor := min(l.fit(typical), 0.7)
	if l.late() > lateRead {
		// The distance may have been a queue that has since become this process's own. A deep cut shows that.
		factor = min(factor, 0.5)
	}
	l.places, l.changedAt = max(l.places*factor, leastBudget), now
	if deleting > 0 {
		l.deletePlaces = max(min(l.deletePlaces, float64(deleting))*factor, leastDeletes)
		l.deletesCutAt = now
	}
	// A read from before the cut says nothing of the present limit.
	for i := range l.windows {
		l.windows[i].opened, l.windows[i].times = now, l.windows[i].times[:0]
	}
}
