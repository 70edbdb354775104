package shard

import (
	"testing"
	"time"
)

func TestGarbageAgesWhileShardTimeStandsStill(t *testing.T) {
	var lag garbageLag
	for i, step := range []struct {
		nowMs, removedMs, dueBeforeMs int64
		found                         bool
		want                          uint64
	}{
		{0, 0, 500, false, 0},
		{9000, 400, 1000, true, 600},
		{69_000, 400, 1000, true, 60_600},
		{129_000, 900, 1200, true, 120_100}, // Some has gone, and the rest is as late.
		{130_000, 1500, 2000, true, 500},
		{140_000, 1500, 1600, true, 100}, // The delay was raised.
		{150_000, 0, 1600, false, 0},
		{900_000, 1550, 1600, true, 50}, // A pin has ended.
	} {
		if got := lag.measure(time.Duration(step.nowMs)*time.Millisecond, step.removedMs, step.dueBeforeMs, step.found); got != step.want {
			t.Errorf("step %d gives %d ms, want %d", i, got, step.want)
		}
	}
}
