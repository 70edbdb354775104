package tableops

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADeletionThatIsForgottenOrCancelledIsNotRepeated(t *testing.T) {
	records := []*tampv1.Deletion{
		{Number: 2, Description: catalog.ForgottenDescription},
		{Number: 3, Description: "k = 1", State: tampv1.DeletionState_DELETION_STATE_CANCELLED},
	}
	for number, want := range map[uint64]string{1: "no longer records", 2: "no longer records", 3: "cancelled"} {
		if got := differenceFromRecord("k = 1", number, records); !strings.Contains(got, want) {
			t.Errorf("deletion %d gives %q", number, got)
		}
	}
}
