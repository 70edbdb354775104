package catalog

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAShardThatAwaitsItsRestoreCallsNoTokenInvalid(t *testing.T) {
	lost := newBackedUp()
	commit := lost.beginIngest(1)
	restoring := New(0, 2, lost.Reader().Settings())
	restoring.Offline().AwaitRestore()
	if outcome := (&backedUp{Catalog: restoring}).do(commit); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_TOO_OLD {
		t.Errorf("the retry of a commit that it may be about to get hears %v", outcome)
	}
}
