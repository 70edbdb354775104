// Package sim runs the shipped core on a simulated network, disks and clocks, from a seed.
//
// A seed picks a cluster, a load and a set of faults. The run injects the faults, then ends them and
// demands that the cluster finish all its work. Package check judges what the clients saw, and the
// simulator checks what they cannot see. Only one goroutine runs at a time, so a seed replays exactly.
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Err says what went wrong, and how to replay it.
	Err error
	// Digest covers every message, write and recorded event.
	Digest uint64
	// Reached counts the faults, states and checks that the run came to.
	Reached   map[string]int
	Simulated time.Duration
}

// Run simulates one seed. If trace is not nil, it gets a line for each fault, change of state and recorded event.
func Run(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.plan.moving = seed%4 == 1 && wire.Level == wire.ReleaseLevel
	return w.result(seed, "TestSeeds")
}

// RunDisasters is Run with several histories of the cluster: images, overrides, restores, takeovers, moves and rollbacks.
func RunDisasters(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.planDisasters()
	return w.result(seed, "TestDisasters")
}

func (w *world) result(seed uint64, test string) Result {
	w.play()
	result := Result{Seed: seed, Digest: w.digest.Sum64(), Reached: w.reached, Simulated: w.now}
	if w.err != nil {
		result.Err = fmt.Errorf("seed %d (%v): %w\nreplay: go test ./internal/proof/sim -run %s -v -seeds %d -steps", seed, w.plan, w.err, test, seed)
	}
	return result
}

func (w *world) play() {
	defer w.stopRoutines()
	defer func() {
		if cause := recover(); cause != nil {
			w.fail("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	if w.plan.disasters != nil {
		w.playDisasters()
	} else {
		w.start()
		w.runUntil(w.plan.faultsFor)
		w.heal()
		w.runUntil(w.weather.deathsEndAt)
		w.settle()
	}
	for _, each := range w.worlds {
		each.judge()
	}
	w.err = errors.Join(w.err, errors.Join(w.verdicts...))
}

// A Summary is the outcome of a range of seeds.
type Summary struct {
	Seeds int
	// Failures are in order of seed.
	Failures  []Result
	Simulated time.Duration
	// Reached adds up the results' counts, and ReachedIn counts the seeds that had each.
	Reached, ReachedIn map[string]int
}

// RunRange simulates the seeds from first to last on every processor, until ctx ends.
func RunRange(ctx context.Context, first, last uint64, run func(uint64, io.Writer) Result) *Summary {
	s := &Summary{Reached: map[string]int{}, ReachedIn: map[string]int{}}
	var (
		taken   atomic.Uint64
		mu      sync.Mutex
		runners sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		runners.Go(func() {
			for n := taken.Add(1) - 1; first <= last && n <= last-first && ctx.Err() == nil; n = taken.Add(1) - 1 {
				result := run(first+n, nil)
				mu.Lock()
				s.add(result)
				mu.Unlock()
			}
		})
	}
	runners.Wait()
	slices.SortFunc(s.Failures, func(a, b Result) int { return int(a.Seed - b.Seed) })
	return s
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.Simulated += r.Simulated
	for state, n := range r.Reached {
		s.Reached[state] += n
		s.ReachedIn[state]++
	}
	if r.Err != nil {
		s.Failures = append(s.Failures, r)
	}
}

// String gives the totals, and how often each state was reached.
func (s *Summary) String() string {
	text := fmt.Appendf(nil, "%12s %8s\n", "times", "seeds")
	for _, state := range slices.Sorted(maps.Keys(s.Reached)) {
		text = fmt.Appendf(text, "%12d %8d  %s\n", s.Reached[state], s.ReachedIn[state], state)
	}
	return string(fmt.Appendf(text, "%d seeds, %v simulated, %d failed", s.Seeds, s.Simulated.Round(time.Second), len(s.Failures)))
}

// ParseSeeds reads "N" or "FIRST-LAST".
func ParseSeeds(text string) (first, last uint64, err error) {
	if _, err := fmt.Sscanf(text+"\n", "%d\n", &first); err == nil {
		return first, first, nil
	}
	if _, err := fmt.Sscanf(text+"\n", "%d-%d\n", &first, &last); err != nil || last < first {
		return 0, 0, fmt.Errorf("the seeds are %q: give one number, or a rising range such as 1-1000", text)
	}
	return first, last, nil
}
