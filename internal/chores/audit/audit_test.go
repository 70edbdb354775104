package audit

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheReplicaThatDiffersIsNamedUntilItAgreesAgain(t *testing.T) {
	// Each member's digests are those of checkpoints 1, 2 and so on. 0 stands for one that it lacks.
	for _, test := range []struct {
		name     string
		digests  [][]uint64
		diverged []uint64
		want     string
	}{
		{"all agree", [][]uint64{{7, 8}, {7, 8}, {7, 8}}, nil, "no news"},
		{"a follower differs", [][]uint64{{7, 8}, {7, 9}, {7, 8}}, nil, "[2] at 2"},
		{"the leader differs", [][]uint64{{7, 9}, {7, 8}, {7, 8}}, nil, "[1] at 2"},
		{"one that is behind differs", [][]uint64{{7, 8}, {7, 8}, {6}}, nil, "[3] at 1"},
		{"two differ and the third is down", [][]uint64{{7}, {6}}, nil, "[1 2] at 1"},
		{"one was outvoted, and then a sound one stops", [][]uint64{{7}, {6}}, []uint64{2}, "no news"},
		{"two differ, and the third is still down", [][]uint64{{7}, {6}}, []uint64{1, 2}, "no news"},
		{"one was outvoted, and now all differ", [][]uint64{{7}, {6}, {5}}, []uint64{2}, "[1 2 3] at 1"},
		{"nobody else has a checkpoint", [][]uint64{{7}, {0}, {0}}, nil, "no news"},
		{"the named member is down", [][]uint64{{7}, {7}}, []uint64{3}, "no news"},
		{"the named member is replaced", [][]uint64{{7, 8}, {7, 8}, {0, 8}}, []uint64{3}, "[] at 2"},
	} {
		replicas := map[uint64]*tampv1.ShardStatus{}
		for i, digests := range test.digests {
			replica := &tampv1.ShardStatus{Diverged: test.diverged}
			for number, digest := range digests {
				if digest != 0 {
					replica.Checkpoints = append(replica.Checkpoints, &tampv1.Checkpoint{Number: uint64(number + 1), Digest: digest})
				}
			}
			replicas[uint64(i+1)] = replica
		}
		got := "no news"
		if found := compare(replicas, []uint64{1, 2, 3, 4, 5}, 1); found != nil {
			got = fmt.Sprint(found.GetMembers(), " at ", found.GetCheckpoint())
		}
		if got != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestAReplicaWithNothingToCompareGetsACheckpoint(t *testing.T) {
	with := func(applied uint64, numbers ...uint64) *tampv1.ShardStatus {
		replica := &tampv1.ShardStatus{AppliedIndex: applied}
		for _, number := range numbers {
			replica.Checkpoints = append(replica.Checkpoints, &tampv1.Checkpoint{Number: number, Digest: 7})
		}
		return replica
	}
	for _, test := range []struct {
		name          string
		leader, other *tampv1.ShardStatus
		want          bool
	}{
		{"both have the last", with(1, 1, 2), with(1, 2), false},
		{"one is a little behind", with(2, 1, 2), with(1, 1), false},
		{"one has loaded a snapshot", with(1, 1, 2), with(1), true},
		{"the leader has loaded a snapshot", with(1), with(1, 1, 2), true},
		{"one has yet to load any state", with(1, 1, 2), with(0), false},
	} {
		if got := lacksCheckpoint(map[uint64]*tampv1.ShardStatus{1: test.leader, 2: test.other}, 1); got != test.want {
			t.Errorf("%s: got %v", test.name, got)
		}
	}
}

func TestKnownBugAMemberThatCopiedOneOfTwoThatDifferOutvotesTheOther(t *testing.T) {
	const sound, damaged = 7, 6
	with := func(digest uint64) *tampv1.ShardStatus {
		return &tampv1.ShardStatus{Diverged: []uint64{1, 2}, Checkpoints: []*tampv1.Checkpoint{{Number: 1, Digest: digest}}}
	}
	// Member 3 was far behind, and has caught up from the leader's state.
	found := compare(map[uint64]*tampv1.ShardStatus{1: with(damaged), 2: with(sound), 3: with(damaged)}, []uint64{1, 2, 3}, 1)
	var wrong error
	if slices.Equal(found.GetMembers(), []uint64{2}) {
		wrong = errors.New("only the sound member is named")
	}
	known.Bug(t, wrong)
}

func TestKnownBugAReplicaWhoseTimeHasJumpedIsNeverCompared(t *testing.T) {
	at := func(timeMs, checkpoint uint64) *tampv1.ShardStatus {
		return &tampv1.ShardStatus{AppliedIndex: 9, TimeMs: timeMs, Checkpoints: []*tampv1.Checkpoint{{Number: checkpoint, Digest: 7}}}
	}
	replicas := map[uint64]*tampv1.ShardStatus{1: at(60_000, 12), 2: at(60_000, 12), 3: at(5000|1<<33, 1)}
	var wrong error
	if compare(replicas, []uint64{1, 2, 3}, 1) == nil {
		wrong = errors.New("a replica that has the same entries and another time is not named")
	}
	known.Bug(t, wrong)
}
