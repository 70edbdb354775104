package overview

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/placement"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAQuarantinedRunHidesNoFailingJobs(t *testing.T) {
	genesis, all := healthy(1, 2, 1)
	all[0].Status.Shards[0].QuarantinedRuns, all[0].Status.Shards[1].FailingJobs = 1, 1
	status, _ := Join(genesis, placement.Initial(genesis), all, "")
	if said := strings.Join(status.Warnings, "\n"); !strings.Contains(said, "Quarantined") || !strings.Contains(said, "Failing again and again") {
		t.Error(said)
	}
}

// eventsOfLast returns what the last of some readings, each with one warning or none, adds to the events.
func eventsOfLast(warnings ...string) (events []*tampv1.Event) {
	teller := teller{placement: &tampv1.Placement{}}
	for _, warning := range warnings {
		standing := &tampv1.Standing{}
		if warning != "" {
			standing.Warnings = []string{warning}
		}
		events = teller.tell(&tampv1.Reading{Standing: standing})
	}
	return events
}

func TestAnOutageThatSpreadsToMoreShardsHasNotEnded(t *testing.T) {
	outage := func(ids ...uint32) string {
		return "Nothing is saved to the store or deleted from it in " + shards(ids) + ". See the runbook."
	}
	for _, ids := range [][]uint32{{0, 1}, {0, 1, 2}, {0, 1, 2, 3, 4}} {
		if events := eventsOfLast(outage(0), outage(ids...)); len(events) > 0 {
			t.Error(events)
		}
	}
	if events := eventsOfLast(outage(0), ""); len(events) != 1 {
		t.Errorf("its end gave %v", events)
	}
}

func TestTheEndOfALackOfWorkersIsNotToldAsTheEndOfTheJobs(t *testing.T) {
	events := eventsOfLast(`Jobs of the format "text" are ready, and no worker can take them. Start "tamp worker".`, "")
	if len(events) != 1 || !strings.Contains(events[0].Text, "no worker") {
		t.Error(events)
	}
}

func TestAnOutageOfTheStoreDoesNotEndALackOfWorkers(t *testing.T) {
	events := eventsOfLast(`Jobs of the format "text" are ready, and no worker can take them.`, "Reads and writes wait in shard 0. The store lease has ended.")
	if len(events) != 1 || strings.Contains(events[0].Text, "no worker") {
		t.Error(events)
	}
}
