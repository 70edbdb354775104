package overview

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/placement"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type members []*tampv1.MemberStatus

// healthy returns the answers of a cluster in which each shard has its preferred leader and a backlog of 10.
func healthy(nodes int, shards, replicas uint32) (*tampv1.Genesis, members) {
	genesis := &tampv1.Genesis{ClusterId: 1, Shards: shards, Replicas: replicas}
	var all members
	for i := range nodes {
		id, name := uint64(i+1), fmt.Sprint("n", i+1)
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: id, Name: name})
		all = append(all, &tampv1.MemberStatus{Id: id, Name: name, Status: &tampv1.NodeStatus{Genesis: genesis, Id: id, Ready: true}})
	}
	for id := range shards {
		group := placement.Initial(genesis).Holders(id)
		for i, member := range group {
			s := &tampv1.ShardStatus{Shard: id, State: tampv1.ReplicaState_REPLICA_STATE_FOLLOWER, Leader: group[0], Term: 1, BacklogRuns: 10}
			if i == 0 {
				s.State, s.KeepingUp = tampv1.ReplicaState_REPLICA_STATE_LEADER, slices.Clone(group[1:])
			}
			all[member-1].Status.Shards = append(all[member-1].Status.Shards, s)
		}
	}
	return genesis, all
}

func (m members) down(i int) { m[i-1].Status, m[i-1].Error = nil, "gone" }

func (m members) lacksStore(i int) {
	m[i-1].Status.LacksStore, m[i-1].Status.Warnings = true, []string{"cannot use the store"}
}

func (m members) lacksRoom(i int) {
	m[i-1].Status.Resources, m[i-1].Status.Warnings = []*tampv1.Resource{{Name: "disk", UsedBytes: 2, LimitBytes: 1}}, []string{"is short of disk"}
}

func (m members) recovering(i int) {
	m[i-1].Status.Shards[0].State = tampv1.ReplicaState_REPLICA_STATE_RECOVERING
}

func TestAStopIsAllowedOnlyIfEveryShardKeepsASoundMajority(t *testing.T) {
	for name, c := range map[string]struct {
		nodes            int
		shards, replicas uint32
		fault            func(members)
		mayStop          string
	}{
		"healthy":                  {3, 9, 3, func(members) {}, "n1 n2 n3"},
		"alone":                    {1, 1, 1, func(members) {}, ""},
		"one down":                 {3, 1, 3, func(m members) { m.down(3) }, "n3"},
		"one recovering":           {3, 1, 3, func(m members) { m.recovering(2) }, "n2"},
		"one with a stalled disk":  {3, 3, 3, func(m members) { m[1].Status.Unfit = "disk" }, "n2"},
		"one wiped":                {3, 1, 3, func(m members) { m[1].Status = &tampv1.NodeStatus{} }, "n2"},
		"one behind in one shard":  {3, 9, 3, func(m members) { m[0].Status.Shards[0].KeepingUp = []uint64{2} }, "n3"},
		"no leader":                {3, 1, 3, func(m members) { m.down(1) }, ""},
		"one of five down":         {5, 1, 5, func(m members) { m.down(5) }, "n1 n2 n3 n4 n5"},
		"two of five down":         {5, 1, 5, func(m members) { m.down(4); m.down(5) }, "n4 n5"},
		"one of five recovering":   {5, 1, 5, func(m members) { m.recovering(5) }, "n5"},
		"one has the store":        {3, 1, 3, func(m members) { m.lacksStore(2); m.lacksStore(3) }, "n2 n3"},
		"two have the store":       {3, 1, 3, func(m members) { m.lacksStore(2) }, "n1 n2 n3"},
		"none has the store":       {3, 1, 3, func(m members) { m.lacksStore(1); m.lacksStore(2); m.lacksStore(3) }, "n1 n2 n3"},
		"one has no room":          {3, 1, 3, func(m members) { m.lacksRoom(3) }, "n3"},
		"two have no room":         {3, 1, 3, func(m members) { m.lacksRoom(2); m.lacksRoom(3) }, "n1 n2 n3"},
		"two of five have no room": {5, 1, 5, func(m members) { m.lacksRoom(4); m.lacksRoom(5) }, "n4 n5"},
		"one down in other groups": {6, 2, 3, func(m members) { m.down(6) }, "n1 n2 n3 n6"},
	} {
		genesis, all := healthy(c.nodes, c.shards, c.replicas)
		c.fault(all)
		status, _ := Join(genesis, placement.Initial(genesis), all, "")
		var mayStop []string
		for _, m := range status.Members {
			if m.StopRisk == "" {
				mayStop = append(mayStop, m.Name)
			}
		}
		if got := strings.Join(mayStop, " "); got != c.mayStop {
			t.Errorf("%s: %q may stop, not %q", name, got, c.mayStop)
		}
		if quiet := len(status.Warnings) == 0; quiet != (name == "healthy" || name == "alone") {
			t.Errorf("%s: the warnings are %q", name, status.Warnings)
		}
	}
}

func TestEachShardAndWorkerCountsOnce(t *testing.T) {
	genesis, all := healthy(5, 9, 3)
	all[0].Status.Detail = &tampv1.NodeDetail{Workers: []*tampv1.Worker{{Name: "moved", Slots: 4, SilentMs: 900, Door: "n1"}}}
	all[1].Status.Detail = &tampv1.NodeDetail{Workers: []*tampv1.Worker{{Name: "moved", Slots: 4, Door: "n2"}}}
	status, _ := Join(genesis, placement.Initial(genesis), all, "")
	if status.Totals.BacklogRuns != 90 || status.Slots != 4 || status.WorkerCount != 1 || status.Workers[0].Door != "n2" {
		t.Fatalf("got %v and %v", status.Totals, status.Workers)
	}
}

func TestALeaderThatGivesNoDiagnosisIsNotSaidToBeMissing(t *testing.T) {
	genesis, all := healthy(3, 1, 3)
	status, err := Join(genesis, placement.Initial(genesis), all, "t")
	if err != nil || !strings.Contains(status.Diagnosis.Findings[0].Text, "is led by n1") {
		t.Fatalf("got %v, %v", status.GetDiagnosis(), err)
	}
}

func TestATableWithoutALeaderIsNotSaidToBeMissing(t *testing.T) {
	genesis, all := healthy(3, 1, 3)
	all.down(1)
	status, err := Join(genesis, placement.Initial(genesis), all, "t")
	if err != nil || status.Diagnosis.Findings[0].Kind != tampv1.FindingKind_FINDING_KIND_NO_LEADER {
		t.Fatalf("got %v, %v", status.GetDiagnosis(), err)
	}
}

func TestAStopIsRefusedIfTheMembersThatStayCannotReachEachOther(t *testing.T) {
	for _, c := range []struct {
		nodes     int
		unreached []uint64 // By n2.
		mayStop   string
		warning   string
	}{
		{3, []uint64{3}, "n2 n3", "n2 is unable to reach n3."},
		{5, []uint64{3}, "n1 n2 n3 n4 n5", "n2 is unable to reach n3."},
		{5, []uint64{3, 4, 5}, "n1 n2 n3 n4 n5", "n2 is unable to reach n3, n4 and n5."},
	} {
		genesis, all := healthy(c.nodes, 1, uint32(c.nodes))
		all[1].Status.Unreached = c.unreached
		status, _ := Join(genesis, placement.Initial(genesis), all, "")
		var mayStop []string
		for _, m := range status.Members {
			if m.StopRisk == "" {
				mayStop = append(mayStop, m.Name)
			}
		}
		if got := strings.Join(mayStop, " "); got != c.mayStop {
			t.Errorf("%v: %q may stop", c, got)
		}
		if len(status.Warnings) != 1 || !strings.HasPrefix(status.Warnings[0], c.warning) {
			t.Errorf("%v: the warnings are %q", c, status.Warnings)
		}
	}
}

func TestOnlyTheMemberWhoseReplicaDiffersMayStop(t *testing.T) {
	genesis, all := healthy(3, 1, 3)
	for _, member := range all {
		member.Status.Shards[0].Diverged = []uint64{2}
	}
	status, _ := Join(genesis, placement.Initial(genesis), all, "")
	for _, m := range status.Members {
		if strings.Contains(m.StopRisk, "n2 differs") == (m.Name == "n2") || m.Name == "n2" && m.StopRisk != "" {
			t.Errorf("the risk of stopping %s is %q", m.Name, m.StopRisk)
		}
	}
}

func TestALinkThatHasYetToConnectHoldsUpAStopButIsNoWarning(t *testing.T) {
	genesis, all := healthy(3, 1, 3)
	all[1].Status.Unconnected = []uint64{3}
	if status, _ := Join(genesis, placement.Initial(genesis), all, ""); status.Members[0].StopRisk == "" || len(status.Warnings) != 0 {
		t.Errorf("n1's risk is %q, and the warnings are %q", status.Members[0].StopRisk, status.Warnings)
	}
}

func TestNobodyIsSaidToBeCutOffFromAMemberThatIsDown(t *testing.T) {
	genesis, all := healthy(3, 1, 3)
	all.down(3)
	all[1].Status.Unreached = []uint64{3}
	if status, _ := Join(genesis, placement.Initial(genesis), all, ""); len(status.Warnings) != 1 {
		t.Errorf("the warnings are %q", status.Warnings)
	}
}
