package overview

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/placement"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// diagnosed returns all that status says of a table about which its leader has one finding, beside a worker of two slots.
func diagnosed(t *testing.T, table *tampv1.Table, kind tampv1.FindingKind, text string, idleSlots uint32) string {
	t.Helper()
	genesis, all := healthy(1, 1, 1)
	table.Spec = &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{TargetFileBytes: 128 << 20}}
	all[0].Status.Detail = &tampv1.NodeDetail{
		Diagnosis:      &tampv1.Diagnosis{Table: table, Findings: []*tampv1.Finding{{Kind: kind, Text: text}}},
		Workers:        []*tampv1.Worker{{Name: "w", Formats: []string{"f"}, Slots: 2, IdleSlots: idleSlots}},
		HeldBackTables: []*tampv1.HeldBackTable{{Table: "t", Reason: text}},
	}
	status, err := Join(genesis, placement.Initial(genesis), all, "t")
	if err != nil {
		t.Fatal(err)
	}
	return status.Diagnosis.String() + status.HeldBackTables[0].Reason
}

func TestWorkersAreAdvisedOnlyIfNoSlotIsIdle(t *testing.T) {
	for kind, text := range map[tampv1.FindingKind]string{
		tampv1.FindingKind_FINDING_KIND_READY:     "A job is ready.",
		tampv1.FindingKind_FINDING_KIND_THROTTLED: "Writers that wait: 1, since its writers are slowed: add workers.",
	} {
		for idle := range uint32(3) {
			if said := diagnosed(t, &tampv1.Table{}, kind, text, idle); strings.Contains(said, "add workers") != (idle == 0) {
				t.Errorf("with %d idle slots: %s", idle, said)
			}
		}
	}
}

func TestATableOfManySmallCellsIsSaidToBeSlow(t *testing.T) {
	for table, slow := range map[*tampv1.Table]bool{
		{Files: 4664, Runs: 4664, Bytes: 4664 << 12}:                    true,
		{Files: 4664, Runs: 4664, Bytes: 4664 << 25}:                    false,
		{Files: 10, Runs: 10, Bytes: 10 << 12}:                          false,
		{Files: 4664, Runs: 4664, Bytes: 4664 << 12, BacklogRuns: 9}:    true,
		{Files: 4664, Runs: 4664, Bytes: 4664 << 12, BacklogRuns: 4000}: false,
		{}: false,
	} {
		said := diagnosed(t, table, tampv1.FindingKind_FINDING_KIND_NOTHING_TO_MERGE, "There is nothing to merge.", 1)
		if strings.Contains(said, "4,664 files, of 4.0 KiB on average") != slow || strings.Contains(said, "--join-windows") != slow {
			t.Errorf("status says %s", said)
		}
	}
}
