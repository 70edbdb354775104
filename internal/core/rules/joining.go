package rules

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	maxJoinSteps     = 8
	maxJoinedSeconds = 366 * 24 * 3600
)

// CheckJoining reports why no table could join its windows in this way.
func CheckJoining(joining *tampv1.Joining) error {
	if err := atMost("the number of steps that join windows", len(joining.GetSteps()), maxJoinSteps); err != nil {
		return err
	}
	shorter := &tampv1.JoinStep{Seconds: 1}
	for _, step := range joining.GetSteps() {
		if err := checkLonger(shorter.Seconds, step.GetSeconds()); err != nil {
			return err
		}
		if step.AgeSeconds < shorter.AgeSeconds || step.AgeSeconds > maxRetentionSeconds {
			return fmt.Errorf("windows of %d s would be joined at an age of %d s, which must be from %d to %d", step.Seconds, step.AgeSeconds, shorter.AgeSeconds, int64(maxRetentionSeconds))
		}
		shorter = step
	}
	seconds := int64(1)
	for _, j := range joining.GetJoined() {
		if err := cmp.Or(checkLonger(seconds, j.GetSeconds()), CheckJoined(j)); err != nil {
			return err
		}
		seconds = j.Seconds
		for _, step := range joining.GetSteps() {
			if max(seconds, step.Seconds)%min(seconds, step.Seconds) != 0 {
				return fmt.Errorf("the table has joined windows of %d s, which windows of %d s would cut: choose a multiple of that length, or an even part", seconds, step.Seconds)
			}
		}
	}
	return nil
}

func checkLonger(shorter, seconds int64) error {
	switch {
	case seconds < 2 || seconds > maxJoinedSeconds:
		return fmt.Errorf("joined windows would be %d s long, and must be from 2 s to a year", seconds)
	case seconds <= shorter || seconds%shorter != 0:
		return fmt.Errorf("joined windows of %d s follow those of %d s, and each length must be a greater multiple of the one before", seconds, shorter)
	}
	return nil
}

// CheckJoined reports why no table could have come so far with one length.
func CheckJoined(j *tampv1.Joined) error {
	if err := checkLonger(1, j.GetSeconds()); err != nil {
		return err
	}
	for _, window := range [...]int64{j.Before, j.Target, j.NextWindow} {
		if window < 0 || window > runstore.MaxTimedWindow || window%j.Seconds != 0 {
			return fmt.Errorf("%d is not the start of a joined window of %d s", window, j.Seconds)
		}
	}
	if j.Target != 0 && (j.NextWindow < j.Before || j.NextWindow >= j.Target) {
		return errors.New("the next window to join is not among those that are being joined")
	}
	return checkText("the next partition to join", j.NextPartition, maxLabelBytes+1) // It may be the least text after a label.
}
