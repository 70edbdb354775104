package s3store

import (
	"context"
	"sync"
	"time"
)

const (
	// A pacer reacts to throttling once in each window, since the refusals of one burst come together.
	paceWindow = 250 * time.Millisecond
	// The rate is cut to this share, and grows by growthFactor in each window without throttling.
	cutFactor    = 0.8
	growthFactor = 1.03
	// No store's throttling slows a process below this many requests a second.
	minRate = 10
	// Pacing ends when the store has not throttled for this long.
	paceMemory = 30 * time.Second
)

// A pacer spaces requests out after the store has throttled some. Backing off one call at a time is
// not enough: new calls would go on arriving at the old rate, and the unlucky ones would starve.
// The zero pacer holds nothing back.
type pacer struct {
	mu sync.Mutex
	// rate is the requests allowed in a second, or 0 for any number.
	rate float64
	// next is the earliest time for another request.
	next               time.Time
	throttledAt, cutAt time.Time
	// sent counts the requests since windowStart. lastRate is the rate of the window before.
	windowStart time.Time
	sent        int
	lastRate    float64
}

// wait returns when a request may be sent, or ctx has ended.
func (p *pacer) wait(ctx context.Context) {
	if delay := p.reserve(time.Now()); delay > 0 {
		sleep(ctx, delay)
	}
}

func (p *pacer) reserve(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if age := now.Sub(p.windowStart); age >= paceWindow {
		p.lastRate, p.windowStart, p.sent = float64(p.sent)/age.Seconds(), now, 0
		switch calm := now.Sub(p.throttledAt); {
		case calm > paceMemory:
			p.rate = 0
		case calm > paceWindow:
			p.rate *= growthFactor
		}
	}
	p.sent++
	if p.rate == 0 {
		return 0
	}
	delay := max(p.next.Sub(now), 0)
	p.next = now.Add(delay + time.Duration(float64(time.Second)/p.rate))
	return delay
}

// slowDown records that the store throttled a request, which had begun to wait at the given time.
func (p *pacer) slowDown(asked time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.throttledAt = now
	// A request that was given its turn before the last cut says nothing of the present rate.
	if !asked.After(p.cutAt) || now.Sub(p.cutAt) < paceWindow {
		return
	}
	// While requests queue here, they leave at the allowed rate. Otherwise they leave as they come.
	actual := max(p.lastRate, float64(p.sent)/paceWindow.Seconds())
	if p.rate > 0 && (p.rate < actual || p.next.After(now)) {
		actual = p.rate
	}
	p.rate, p.cutAt = max(minRate, cutFactor*actual), now
}
