package overview

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/placement"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAClusterIsNotReadyWhileAShardRefusesCallsForWantOfItsStore(t *testing.T) {
	for name, c := range map[string]struct {
		chain         *tampv1.ChainStatus
		says, warning string
	}{
		"no lease":      {&tampv1.ChainStatus{NoStoreLease: "the store lease has ended"}, "no table is served in shard 0", "Reads and writes wait"},
		"lost":          {&tampv1.ChainStatus{Phase: chainstate.Lost}, "no table is served in shard 0", "This cluster has lost its store"},
		"not recovered": {&tampv1.ChainStatus{Phase: chainstate.AwaitingTakeover}, "no table is served in shard 0", "A recovery has begun"},
		"a cold start":  {&tampv1.ChainStatus{AwaitsLook: true, Late: true, Trouble: "it has not answered"}, "no table is served in shard 0", "Nothing is saved"},
		"unsaved":       {&tampv1.ChainStatus{WritesWait: "writes wait"}, "writes wait in shard 0", "Nothing is saved"},
	} {
		genesis, all := healthy(3, 1, 3)
		all.lacksStore(1)
		all[0].Status.Shards[0].Chain = c.chain
		ready := &tampv1.Finding{Kind: tampv1.FindingKind_FINDING_KIND_READY}
		all[0].Status.Detail = &tampv1.NodeDetail{Diagnosis: &tampv1.Diagnosis{Table: &tampv1.Table{}, Findings: []*tampv1.Finding{ready}}}
		status, err := Join(genesis, placement.Initial(genesis), all, "t")
		if err != nil || status.Ready || !strings.HasPrefix(WhyNotReady(status), c.says) || !strings.HasPrefix(status.Warnings[0], c.warning) {
			t.Fatalf("%s: ready %v, because %s; warnings %q; error %v", name, status.GetReady(), WhyNotReady(status), status.GetWarnings(), err)
		}
		if first := status.Diagnosis.Findings[0]; first.Kind != tampv1.FindingKind_FINDING_KIND_NO_STORE && first.Text != "Writes wait." {
			t.Errorf("%s: the table's first finding is %v", name, first)
		}
	}
}

func TestALimitedReaderHearsThatNoWorkerTakesItsOwnJobs(t *testing.T) {
	for pool, warned := range map[string]bool{"ads/": true, "": false} {
		genesis, all := healthy(3, 1, 3)
		all[0].Status.Shards[0].ReadyFormats = []string{"f"}
		all[0].Status.Detail = &tampv1.NodeDetail{Backlogs: []*tampv1.Backlog{{Format: "f", Pool: pool, Runs: 10, Ready: true}}}
		for _, m := range all {
			Confine(m.Status, "ads/")
		}
		if status, _ := Join(genesis, placement.Initial(genesis), all, ""); (len(status.Warnings) > 0) != warned {
			t.Errorf("a backlog in the pool %q gives the warnings %q", pool, status.Warnings)
		}
	}
}

func TestATableWhoseJobsNoWorkerTakesIsNotSaidToMerge(t *testing.T) {
	genesis, all := healthy(3, 1, 3)
	findings := []*tampv1.Finding{{Kind: tampv1.FindingKind_FINDING_KIND_READY}, {Kind: tampv1.FindingKind_FINDING_KIND_MERGING}}
	all[0].Status.Detail = &tampv1.NodeDetail{Diagnosis: &tampv1.Diagnosis{Table: &tampv1.Table{}, Findings: findings}}
	status, _ := Join(genesis, placement.Initial(genesis), all, "t")
	if found := status.Diagnosis.Findings; len(found) != 1 || found[0].Kind != tampv1.FindingKind_FINDING_KIND_NO_WORKER {
		t.Errorf("the findings are %v", found)
	}
}
