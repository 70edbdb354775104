// Package pace decides when commands that wait should leave as one batch.
//
// A packet, a log entry and a sync each cost far more than a command, so it pays to let commands gather. A batch
// leaves at the next beat. Beats are multiples of a period on the caller's clock, so nodes whose clocks agree send
// together. The beat is short once many commands wait, since they are a good batch already, and a little longer while
// they are few beside those in flight.
//
// But waiting gathers nothing from callers that are themselves waiting for an answer, and only slows them. So a batch
// leaves at once while only a few commands are ever outstanding. And if recent long waits gathered nothing in their
// second halves, or were cut short by many commands, there are no long waits for a while.
//
// The same rule paces a door's messages to the leaders, and a node's log entries.
package pace

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
)

const (
	shortBeat = time.Millisecond

	// With more batches than this in flight, smaller ones would save each command little of its time, and cost as much each.
	batchesInFlight = 4

	manyCommands = 64
	fewCallers   = 8
	// The most commands that were outstanding is remembered for one or two of these.
	peakMemory = 250 * time.Millisecond
	// Unless a quarter of this many long waits last until the beat and gather something late, there are none for hurryFor.
	judgedWaits = 8
	hurryFor    = time.Second
)

// A Pacer paces one stream of batches. It reads no clock, and belongs to one goroutine at a time.
type Pacer struct {
	// The wait under way: when it began, how many commands it has, and how many of those came in its first half.
	began          time.Duration
	waiting, early int
	// The long waits since the last judgement, and how many of them gathered something late.
	waits, fruitful int
	hurryUntil      time.Duration
	// The peaks of the period that ends at peakUntil, and of the one before.
	peak, earlierPeak int
	peakUntil         time.Duration
	// See Backdate. It is 0 otherwise.
	arrivedBefore time.Duration
}

// Backdate says that the commands which the next call finds for the first time had arrived before a moment.
func (p *Pacer) Backdate(arrivedBefore time.Duration) { p.arrivedBefore = arrivedBefore }

// Forward reports whether a door should send the commands that wait. inFlight counts those that have left and have no
// answer yet. If it is not time, call again by wakeAt, or when more come. wakeAt is 0 if nothing is left waiting.
func (p *Pacer) Forward(now time.Duration, waiting, inFlight int) (due bool, wakeAt time.Duration) {
	beat := timing.DoorBeat
	if now < p.hurryUntil {
		beat = 0
	}
	return p.due(now, waiting, inFlight, beat)
}

// Patient reports whether a door's commands wait for long beats.
func (p *Pacer) Patient(now time.Duration) bool {
	return now >= p.hurryUntil && now < p.peakUntil+peakMemory && max(p.peak, p.earlierPeak) > fewCallers
}

// Busy reports whether a door has many commands outstanding, and does not make them wait for long beats.
func (p *Pacer) Busy(now time.Duration) bool {
	return now < p.hurryUntil && max(p.peak, p.earlierPeak) >= manyCommands
}

// Cut is Forward for the entries of the shards that a node leads. If the node's own door is patient, the others
// probably are too. Their commands then all arrive just after a beat, and a moment's wait puts them in the same entries.
func (p *Pacer) Cut(now time.Duration, waiting, inFlight int, patient bool) (due bool, wakeAt time.Duration) {
	if patient {
		return p.due(now, waiting, inFlight, timing.EntryBeat)
	}
	return p.due(now, waiting, inFlight, 0)
}

func (p *Pacer) due(now time.Duration, waiting, inFlight int, beat time.Duration) (due bool, wakeAt time.Duration) {
	if p.waiting == 0 {
		if p.began, p.early = now, waiting; p.arrivedBefore != 0 {
			p.began = p.arrivedBefore - 1
		}
	}
	p.arrivedBefore = 0
	peak := p.notePeak(now, waiting+inFlight)
	long := beat == timing.DoorBeat
	if waiting >= manyCommands || beat == 0 && peak >= manyCommands {
		beat = shortBeat
	}
	if beat == shortBeat && waiting*batchesInFlight < inFlight {
		beat = timing.BusyBeat
	}
	if beat == 0 || waiting == 0 || peak <= fewCallers {
		p.waiting = 0
		return waiting > 0, 0
	}
	wakeAt = p.began - p.began%beat + beat
	if now-p.began <= wakeAt-now {
		p.early = waiting
	}
	if now < wakeAt {
		p.waiting = waiting
		return false, wakeAt
	}
	if long {
		p.judge(now, beat == timing.DoorBeat && waiting > p.early)
	}
	p.waiting = 0
	return true, 0
}

func (p *Pacer) notePeak(now time.Duration, outstanding int) int {
	if now >= p.peakUntil+peakMemory {
		p.peak = 0
	}
	if now >= p.peakUntil {
		p.peak, p.earlierPeak, p.peakUntil = 0, p.peak, now+peakMemory
	}
	p.peak = max(p.peak, outstanding)
	return max(p.peak, p.earlierPeak)
}

// judge ends a long wait.
func (p *Pacer) judge(now time.Duration, fruitful bool) {
	p.waits++
	if fruitful {
		p.fruitful++
	}
	if p.waits < judgedWaits {
		return
	}
	if p.fruitful < judgedWaits/4 {
		p.hurryUntil = now + hurryFor
	}
	p.waits, p.fruitful = 0, 0
}
