package overview

import (
	"fmt"
	"strings"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var threeMembers = &tampv1.Placement{Members: []*tampv1.Member{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2"}, {Id: 3, Name: "n3"}}}

// seen makes an overview. A start of 0 is a member that is down, and a leader of 0 is none.
func seen(leader uint64, starts [3]uint64, warnings ...string) *tampv1.ClusterStatus {
	cluster := &tampv1.ClusterStatus{Genesis: &tampv1.Genesis{Shards: 1}, Placement: threeMembers, Warnings: warnings, Totals: &tampv1.ShardStatus{}}
	if leader != 0 {
		cluster.Shards = []*tampv1.ShardStatus{{State: tampv1.ReplicaState_REPLICA_STATE_LEADER, Leader: leader}}
	} else {
		cluster.UnknownShards, cluster.UncountedShards = 1, 1
	}
	for _, start := range starts {
		member := &tampv1.MemberStatus{Id: uint64(len(cluster.Members) + 1)}
		if start != 0 {
			member.Status = &tampv1.NodeStatus{StartedUnixMs: start}
		}
		cluster.Members = append(cluster.Members, member)
	}
	return cluster
}

func told(h *History) string {
	var text strings.Builder
	for _, e := range h.After(threeMembers, 0).Events {
		fmt.Fprintf(&text, "%d %s %s\n", e.UnixMs/1000, strings.TrimPrefix(e.Kind.String(), "EVENT_KIND_"), e.Text)
	}
	return text.String()
}

func TestAMemberThatWasCutOffAndRestartedTellsTheSameStory(t *testing.T) {
	var n1, n3 History
	for second, cluster := range []*tampv1.ClusterStatus{
		seen(3, [3]uint64{1, 1, 1}),
		seen(0, [3]uint64{1, 1, 0}, "n3 is down: it does not answer"),
		seen(1, [3]uint64{1, 1, 0}, "n3 is down: nothing is listening"),
		seen(1, [3]uint64{1, 1, 9}),
	} {
		n1.Add(time.Unix(int64(second+1), 0), cluster)
	}
	n3.Add(time.Unix(2, 0), seen(0, [3]uint64{0, 0, 1}, "n1 is down: it does not answer", "n2 is down: it does not answer"))
	n3.Merge(n1.Own())
	n1.Merge(n3.Own())
	want := "2 WARNING n3 is down: it does not answer\n3 CHANGE n1 took the lead of shard 0.\n4 ENDED n3 is down\n4 CHANGE n3 restarted.\n"
	if told(&n1) != want || told(&n3) != want {
		t.Errorf("n1 tells\n%s\nn3 tells\n%s\nwant\n%s", told(&n1), told(&n3), want)
	}
}

func TestEventsOutlastReadingsAndBothAreBounded(t *testing.T) {
	var h History
	for minute := range 2000 {
		var warnings []string
		if minute%4 < 2 {
			warnings = []string{fmt.Sprintf("Failing again and again: %d jobs.", minute)}
		}
		h.Add(time.Unix(int64(minute+1)*60, 0), seen(1, [3]uint64{1, 1, 1}, warnings...))
	}
	got := h.After(threeMembers, 0)
	if len(got.Readings) != 61 || len(got.Events) != eventsKept || got.Events[0].UnixMs != 1601*60_000 || len(h.readings) > 61+eventsKept {
		t.Errorf("%d readings of %d are shown, and %d events from %v", len(got.Readings), len(h.readings), len(got.Events), got.Events[0])
	}
	if later := h.After(threeMembers, 1998*60_000); len(later.Readings) != 2 || len(later.Events) != 1 {
		t.Errorf("the last two minutes are %v", later)
	}
}

func TestAReadingAddsUpWhatMembersCountedSinceTheLast(t *testing.T) {
	// The first number of a member is when it started. The third restarts, the fourth goes down and the fifth comes up.
	overview := func(members ...[]uint64) *tampv1.ClusterStatus {
		cluster := &tampv1.ClusterStatus{Genesis: &tampv1.Genesis{Shards: 2}, Shards: []*tampv1.ShardStatus{{}}, UnknownShards: 1, Totals: &tampv1.ShardStatus{BacklogRuns: 5}}
		for _, m := range members {
			member := &tampv1.MemberStatus{Id: uint64(len(cluster.Members) + 1)}
			if m != nil {
				commits := &tampv1.Histogram{Bounds: []float64{1, 2, 4}, Counts: m[1:]}
				member.Status = &tampv1.NodeStatus{StartedUnixMs: m[0], Detail: &tampv1.NodeDetail{CommitSeconds: commits}}
			}
			cluster.Members = append(cluster.Members, member)
		}
		return cluster
	}
	r := readingOf(
		overview([]uint64{1, 7, 0, 0, 0}, []uint64{1, 0, 0, 5, 0}, []uint64{1, 9, 0, 0, 0}, []uint64{1, 1, 0, 0, 0}, nil),
		overview([]uint64{1, 7, 80, 0, 0}, []uint64{1, 0, 0, 25, 0}, []uint64{2, 10, 0, 0, 50}, nil, []uint64{1, 0, 0, 0, 50}), time.Second)
	// One of the two shards is missing, so there is no backlog to show.
	if s := r.CommitSeconds; s.Count != 100 || s.P50 != 1.625 || s.P99 != 3.9 || r.BacklogRuns != nil {
		t.Errorf("got %v", r)
	}
}

func TestAWarningDoesNotEndWhileNobodyCanTell(t *testing.T) {
	const paused, full = "Merging is paused: 1 table of 2.", "n2 is short of disk."
	var h History
	for second, cluster := range []*tampv1.ClusterStatus{
		seen(1, [3]uint64{1, 1, 1}, full, paused),
		seen(0, [3]uint64{1, 0, 0}, noLeader+" for shard 0."),
		seen(1, [3]uint64{1, 1, 1}, full, paused),
		seen(1, [3]uint64{1, 1, 1}),
	} {
		h.Add(time.Unix(int64(second+1), 0), cluster)
	}
	want := "1 WARNING " + full + "\n1 WARNING " + paused + "\n2 WARNING There is no leader for shard 0.\n3 ENDED There is no leader for shard 0\n" +
		"4 ENDED n2 is short of disk\n4 ENDED Merging is paused\n"
	if got := told(&h); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}
