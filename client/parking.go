package client

import (
	"context"
	"sync"

	"github.com/quarrystone/tamp/internal/core/prefetch"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Thousands of writers run between one's call and its answer, so all that is touched to wake it has left the caches. A select
// touches two channels, their queues and the writer's stack, and a condition only the call. So a writer waits on that if its context
// cannot end, or is shared and has one watcher for all its calls. journal/results-as-values.md has the gain.

// A parking is where a blocking call's goroutine waits.
type parking struct {
	// done is that of the context. It is set before the call is asked.
	done <-chan struct{}

	mu                    sync.Mutex
	woken                 sync.Cond
	answered, interrupted bool
	answer                *tampv1.Answer
}

func (p *parking) inUse() bool { return p.woken.L != nil }

func (p *parking) deliver(answer *tampv1.Answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answered, p.answer = true, answer
	p.woken.Signal()
}

func (p *parking) interrupt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.interrupted = true
	p.woken.Signal()
}

func (p *parking) wait(interruptible bool) (answer *tampv1.Answer, answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.answered && (!interruptible || !p.interrupted) {
		p.woken.Wait()
	}
	prefetch.Callers()
	prefetch.Object(p.answer)
	return p.answer, p.answered
}

// wait asks a blocking call, and returns its answer unless ctx has ended and the call was given up.
func (s *session) wait(ctx context.Context, b *call) (answer *tampv1.Answer, answered bool) {
	if b.done = ctx.Done(); b.done != nil && s.client.waits.shared(ctx) == nil {
		s.ask(b)
		select {
		case answer = <-b.answers:
			return answer, true
		case <-b.done:
		}
		if s.cancel(b, ignore) {
			return nil, false
		}
		return <-b.answers, true
	}
	b.woken.L = &b.mu
	s.ask(b)
	// The watcher of a context that has just ended may have missed this call.
	if ctx.Err() == nil {
		if answer, answered = b.wait(true); answered {
			return answer, true
		}
	}
	if s.cancel(b, ignore) {
		return nil, false
	}
	return b.wait(false)
}

// interrupt wakes the callers that are parked with a context which has ended.
func (c *Client) interrupt(done <-chan struct{}) {
	for _, s := range append([]*session{c.session}, c.router.shortcutsFor(nil)...) {
		s.mu.Lock()
		for _, b := range s.calls() {
			if !b.over && b.done == done {
				b.interrupt()
			}
		}
		s.mu.Unlock()
	}
}
