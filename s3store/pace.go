package s3store

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	// A pacer reacts to throttling once in each window, since the refusals of one burst come together.
	paceWindow = 250 * time.Millisecond
	// Pacing ends when the store has not throttled for this long.
	paceMemory = 30 * time.Second
	// A store may admit a batch of deletes on credit, and refuse every write until that is paid. So a paced batch is
	// worth only this much time.
	batchTime = 40 * time.Millisecond
)

// A lane is requests that are paced together. S3 limits reads and writes apart, and counts each deleted key as a write.
type lane int

const (
	reads lane = iota
	writes
	deletes
)

// At an excess of refusals a lane's rate is cut to a share, but not below a least rate, and it grows in each calm window.
// Deletes are cut sooner and harder, since nobody waits for them, and the writers that they would crowd out are other processes.
var habits = [...]struct{ excess, cut, growth, leastRate float64 }{
	reads:   {5, 0.8, 1.03, 10},
	writes:  {5, 0.8, 1.03, 10},
	deletes: {1.5, 0.6, 1.03, 25},
}

// pacers has one for each folder that was lately used. Nothing says which keys share a limit, so a
// refusal slows only the folder that it was for, and no two tables share a folder.
type pacers struct {
	mu       sync.Mutex
	byFolder map[pacedFolder]*pacer
	sweptAt  time.Time
}

type pacedFolder struct {
	lane   lane
	folder string
}

func folderOf(path string) string { return path[:strings.LastIndexByte(path, '/')+1] }

func (ps *pacers) find(l lane, folder string) *pacer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	key := pacedFolder{l, folder}
	if p := ps.byFolder[key]; p != nil {
		return p
	}
	now := time.Now()
	if ps.byFolder == nil {
		ps.byFolder = map[pacedFolder]*pacer{}
	}
	if now.Sub(ps.sweptAt) > paceMemory {
		ps.sweptAt = now
		maps.DeleteFunc(ps.byFolder, func(_ pacedFolder, p *pacer) bool { return p.isUnused(now) })
	}
	ps.byFolder[key] = &pacer{lane: l, windowStart: now}
	return ps.byFolder[key]
}

// A pacer spaces requests out after the store has throttled too many. Backing off one call at a time is
// not enough: new calls would go on arriving at the old rate, and the unlucky ones would starve.
type pacer struct {
	lane lane

	mu sync.Mutex
	// rate is the keys allowed in a second, or 0 for any number.
	rate float64
	// least is the latest caller's floor on it.
	least float64
	// next is the earliest time for another request.
	next time.Time
	// throttledAt is when the refusals last called for a cut.
	throttledAt, cutAt time.Time
	refusals           refusalMeter
	// sent counts the keys since windowStart. lastRate is the rate of the window before.
	windowStart time.Time
	sent        int
	lastRate    float64
}

func (p *pacer) isUnused(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Sub(p.windowStart) > paceMemory && now.Sub(p.next) > paceMemory
}

func (p *pacer) isSlowed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rate > 0
}

// wait returns when a request for that many keys may be sent, or ctx has ended. It reports whether that took any time.
func (p *pacer) wait(ctx context.Context, keys int) bool {
	delay := p.reserve(time.Now(), keys)
	if delay > 0 {
		sleep(ctx, delay)
	}
	return delay > 0
}

func (p *pacer) reserve(now time.Time, keys int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	p.sent += keys
	if p.rate == 0 {
		return 0
	}
	delay, seconds := max(p.next.Sub(now), 0), float64(keys)/p.rate
	if p.lane == deletes {
		// Evenly spaced batches would each come just as the last was paid for, and meet none of the refusals that they cause.
		seconds *= min(rand.ExpFloat64(), 4)
	}
	p.next = now.Add(delay + time.Duration(seconds*float64(time.Second)))
	return delay
}

func (p *pacer) advance(now time.Time) {
	age := now.Sub(p.windowStart)
	if age < paceWindow {
		return
	}
	p.lastRate, p.windowStart, p.sent = float64(p.sent)/age.Seconds(), now, 0
	switch calm := now.Sub(p.throttledAt); {
	case calm > paceMemory:
		p.rate = 0
		p.refusals.forgetCuts()
	case calm > paceWindow:
		// The longer the calm, the likelier it is that others have stopped, or that the limit has risen.
		p.rate *= math.Pow(habits[p.lane].growth, max(calm.Seconds(), 1))
	}
}

func (p *pacer) setLeast(rate float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.least = rate; p.rate > 0 {
		p.rate = max(p.rate, rate)
	}
}

// batchKeys returns how many keys one request may delete.
func (p *pacer) batchKeys() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.advance(time.Now()); p.rate == 0 {
		return PageSize
	}
	return int(min(math.Ceil(p.rate*batchTime.Seconds()), PageSize))
}

// noteAnswer takes the answer to a request that had begun to wait at the given time. refused is the part of it, from 0 to 1,
// that the store throttled.
func (p *pacer) noteAnswer(asked time.Time, refused float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A request that was given its turn before the last cut says nothing of the present rate.
	if !asked.After(p.cutAt) || p.refusals.add(refused) < habits[p.lane].excess || refused == 0 {
		return
	}
	now := time.Now()
	if p.throttledAt = now; now.Sub(p.cutAt) < paceWindow {
		return
	}
	// While requests queue here, they leave at the allowed rate. Otherwise they leave as they come.
	actual := max(p.lastRate, float64(p.sent)/paceWindow.Seconds())
	if p.rate > 0 && (p.rate < actual || p.next.After(now)) {
		actual = p.rate
	}
	least := max(p.least, habits[p.lane].leastRate)
	cutTo := habits[p.lane].cut * actual
	if p.lane == deletes && p.rate == 0 {
		// Whole pages show nothing of the store's limit, and dozens of shards may each be coming down from them.
		cutTo = 0
	}
	p.rate, p.cutAt = max(least, cutTo), now
	// Deletes give way to other processes' writes, so their own cuts are not meant to end the refusals.
	if undoTo := p.refusals.noteCut(actual, p.rate, p.rate == least); p.lane == deletes {
		p.refusals.forgetCuts()
	} else {
		p.rate = max(p.rate, undoTo)
	}
}
