package sim

import (
	"context"
	"runtime/debug"
	"time"
)

// A routine runs blocking code, such as a shipped chore, inside a process. It has a goroutine, but that runs only
// while the world's waits for it, so a seed still replays exactly.
type routine struct {
	*process
	// The world sends on wake, and then waits for the routine to send on parked.
	wake, parked chan struct{}
	cancel       context.CancelFunc
	// stopped is set when the run is over. From then on no call waits, and each fails.
	stopped, ended bool
	// wokeAt is when it last ended a rest.
	wokeAt time.Duration
	// lastSeen is the last link or claim that it has listed since it last deleted.
	lastSeen *link
}

// spawn starts a routine in the process's next step.
func (p *process) spawn(body func(context.Context)) {
	p.after(0, func() {
		ctx, cancel := context.WithCancel(context.Background())
		r := &routine{process: p, wake: make(chan struct{}), parked: make(chan struct{}), cancel: cancel, wokeAt: p.now}
		p.routines = append(p.routines, r)
		go func() {
			defer func() {
				if cause := recover(); cause != nil {
					p.fail("panic: %v\n%s", cause, debug.Stack())
				}
				r.ended = true
				r.parked <- struct{}{}
			}()
			<-r.wake
			body(ctx)
		}()
		r.proceed()
	})
}

// proceed lets the routine run until it next waits, or ends.
func (r *routine) proceed() {
	r.running = r
	r.wake <- struct{}{}
	<-r.parked
	r.running = nil
}

// block parks the running routine until start's callback is called, which must be in a later step of its process.
// It returns an error if the run is over.
func (w *world) block(start func(done func())) error {
	r := w.running
	if !r.stopped {
		start(r.proceed)
		r.parked <- struct{}{}
		<-r.wake
	}
	if r.stopped {
		return context.Canceled
	}
	return nil
}

// atOnce runs the simulator's own code, whose requests take no time even if a routine has the turn.
func (u *universe) atOnce(do func()) {
	running := u.running
	u.running = nil
	do()
	u.running = running
}

// sleep parks the running routine for a time.
func (w *world) sleep(d time.Duration) error {
	return w.block(func(done func()) { w.running.after(d, done) })
}

// stopRoutines ends every goroutine of the run.
func (w *world) stopRoutines() {
	for _, r := range w.routines {
		r.stopped = true
		r.cancel()
		if !r.ended {
			r.proceed()
		}
	}
	w.routines = nil
}
