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
}

type doneChannels struct {
	channels [doneCopies]chan struct{}
	stop     func() bool
}

// done returns a channel that closes when ctx ends.
func (s *sharedContexts) done(ctx context.Context) <-chan struct{} {
	done := ctx.Done()
	if done == nil {
		return nil
	}
	random := rand.Uint32()
	if copies, shared := s.copies.Load(done); shared {
		return copies.(*doneChannels).channels[random%doneCopies]
	}
	if random%sampleEvery == 0 && s.sampled.Swap(done) == done {
		s.share(ctx)
	}
	return done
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
