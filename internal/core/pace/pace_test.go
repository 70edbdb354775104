package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
)

const step = 50 * time.Microsecond

// run drives a door for five seconds. Each batch is answered after a millisecond, and each of the callers then sends
// again after a moment. Other commands arrive at a steady rate. Only the last second's batches are counted.
func run(callers int, perSecond float64) (commands, batches int, longestWait time.Duration) {
	random := rand.New(rand.NewPCG(1, 1))
	var p Pacer
	var waitingSince time.Duration
	var waiting, waitingCallers int
	var answers []time.Duration
	returns := slices.Repeat([]time.Duration{0}, callers)
	for now := step; now < 5*time.Second; now += step {
		past := func(at time.Duration) bool { return at <= now }
		answers = slices.DeleteFunc(answers, past)
		away := len(returns)
		returns = slices.DeleteFunc(returns, past)
		if waiting == 0 {
			waitingSince = now
		}
		waiting, waitingCallers = waiting+away-len(returns), waitingCallers+away-len(returns)
		for chance := perSecond * step.Seconds(); random.Float64() < chance; chance-- {
			waiting++
		}
		if due, _ := p.Forward(now, waiting, len(answers)); due {
			answers = append(answers, slices.Repeat([]time.Duration{now + time.Millisecond}, waiting)...)
			for range waitingCallers {
				returns = append(returns, now+time.Millisecond+time.Duration(random.IntN(4))*step)
			}
			commands, longestWait = commands+waiting, max(longestWait, now-waitingSince)
			if now > 4*time.Second {
				batches++
			}
			waiting, waitingCallers = 0, 0
		}
	}
	return commands, batches, longestWait
}

func TestASteadyStreamLeavesOnTheBeat(t *testing.T) {
	for perSecond, mostBatches := range map[float64]int{3000: 100, 50_000: 1000} {
		if _, batches, longest := run(0, perSecond); batches > mostBatches || longest > timing.DoorBeat {
			t.Errorf("%v commands a second left in %d batches, after waits of up to %v", perSecond, batches, longest)
		}
	}
}

func TestABatchWaitsLongerWhileItIsSmallBesideThoseInFlight(t *testing.T) {
	var p Pacer
	const inFlight = 100 * manyCommands
	if due, wakeAt := p.Forward(0, manyCommands, inFlight); due || wakeAt != timing.BusyBeat {
		t.Errorf("a small batch is due: %v, or waits until %v", due, wakeAt)
	}
	if due, _ := p.Forward(shortBeat, inFlight/batchesInFlight, inFlight); !due {
		t.Error("a batch that has grown still waits")
	}
}

func TestCallersThatWaitForAnswersAreNotSlowed(t *testing.T) {
	for _, c := range []struct {
		callers   int
		perSecond float64
	}{{1, 0}, {1, 200}, {fewCallers, 0}, {30, 0}, {30, 20}} {
		// Unpaced, each would send about 4,600 commands.
		if commands, _, _ := run(c.callers, c.perSecond); commands < 3800*c.callers {
			t.Errorf("%+v: each caller sent %d commands", c, commands/c.callers)
		}
	}
}

// The sockets are read twice a beat, a moment after its middle and its end.
func TestCommandsThatAreReadTogetherLeaveWithTheirBeat(t *testing.T) {
	for name, test := range map[string]struct {
		inMiddle, atEnd int
		patient         bool
	}{"a steady stream": {10, 10, true}, "callers that wait": {20, 0, false}, "callers that are slow to return": {0, 20, false}} {
		var p Pacer
		now, waiting := time.Duration(0), 0
		for beat := range judgedWaits {
			for half, commands := range []int{test.inMiddle, test.atEnd} {
				now, waiting = now+timing.ReadBeat, waiting+commands
				p.Backdate(now)
				if due, _ := p.Forward(now+step, waiting, 0); due != (half == 1) {
					t.Fatalf("%s: in half %d of beat %d, the commands are due: %v", name, half, beat, due)
				}
			}
			waiting = 0
		}
		if p.Patient(now+step) != test.patient {
			t.Errorf("%s: the door is patient: %v", name, !test.patient)
		}
	}
}
