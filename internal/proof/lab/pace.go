package lab

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// A schedule numbers tasks from 0 and says when each is due.
type schedule struct {
	began time.Time
	// rate is in tasks a second. At 0, a task is due as soon as a goroutine is free for it.
	rate float64
	// more ends the schedule at the first task for which it is false.
	more func(i int, due time.Time) bool
}

func (s schedule) due(i int) time.Time {
	if s.rate == 0 {
		return time.Now()
	}
	return s.began.Add(time.Duration(float64(i+1) / s.rate * float64(time.Second)))
}

// run does the tasks on width goroutines, and stops at an error. A task that finds them all busy is
// not skipped, and keeps the time at which it was due.
func (s schedule) run(ctx context.Context, width int, do func(ctx context.Context, i int, due time.Time) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	tasks := make(chan int, width)
	for range width {
		group.Go(func() error {
			// With a context of its own, a goroutine shares no lock with the others for each wait.
			ctx, cancel := context.WithCancel(groupCtx)
			defer cancel()
			for i := range tasks {
				if err := do(ctx, i, s.due(i)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for i := 0; groupCtx.Err() == nil && s.more(i, s.due(i)); i++ {
		sleep(groupCtx, time.Until(s.due(i)))
		select {
		case tasks <- i:
		case <-groupCtx.Done():
		}
	}
	close(tasks)
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// parallel does n tasks, width at a time, and stops at an error.
func parallel(ctx context.Context, width, n int, do func(ctx context.Context, i int) error) error {
	all := schedule{more: func(i int, _ time.Time) bool { return i < n }}
	return all.run(ctx, min(width, n), func(ctx context.Context, i int, _ time.Time) error { return do(ctx, i) })
}

// sleep reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// await asks again and again until done is true or fails.
func await(ctx context.Context, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !sleep(ctx, 20*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// mix hashes numbers with the SplitMix64 finalizer, so that any goroutine can make any of a seed's choices.
func mix(numbers ...uint64) (x uint64) {
	for _, n := range numbers {
		x += n + 0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		x ^= x >> 31
	}
	return x
}

// fraction maps a hash evenly onto [0, 1).
func fraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }
