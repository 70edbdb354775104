package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const (
	// A shared context gets this many channels.
	doneCopies = 64
	// One wait in this many is sampled.
	sampleEvery = 64
)

// sharedContexts keeps waiting cheap when thousands of goroutines wait on one context. Every select on its Done
// channel takes that channel's lock twice, which halved the rate of 6,000 writers. So a context that two samples in
// a row have met gets many channels that close when it ends, and each wait picks one at random.
type sharedContexts struct {
	copies  sync.Map // From a context's Done channel to its *doneChannels.
	sampled atomic.Value
	// ended is told the Done channel of each that ends.
	ended func(<-chan struct{})
}

type doneChannels struct {
	channels [doneCopies]chan struct{}
	stop     func() bool
}

// done returns a channel that closes when ctx ends.
func (s *sharedContexts) done(ctx context.Context) <-chan struct{} {
	if copies := s.shared(ctx); copies != nil {
		return copies.channels[rand.Uint32()%doneCopies]
	}
	return ctx.Done()
}

// shared returns nil unless ctx is.
func (s *sharedContexts) shared(ctx context.Context) *doneChannels {
	done := ctx.Done()
	if done == nil {
		return nil
	}
	if copies, shared := s.copies.Load(done); shared {
		return copies.(*doneChannels)
	}
	if rand.Uint32()%sampleEvery == 0 && s.sampled.Swap(done) == done {
		s.share(ctx)
	}
	return nil
}

func (s *sharedContexts) share(ctx context.Context) {
	copies := &doneChannels{}
	for i := range copies.channels {
		copies.channels[i] = make(chan struct{})
	}
	copies.stop = context.AfterFunc(ctx, func() {
		s.copies.Delete(ctx.Done())
		for _, c := range copies.channels {
			close(c)
		}
		s.ended(ctx.Done())
	})
	if _, raced := s.copies.LoadOrStore(ctx.Done(), copies); raced {
		copies.stop()
	} else if ctx.Err() != nil {
		s.copies.Delete(ctx.Done())
	}
}

// close lets go of the contexts, which may outlive the client.
func (s *sharedContexts) close() {
	for _, copies := range s.copies.Range {
		copies.(*doneChannels).stop()
	}
}
