package cli

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARemovalThatWasTakenBackIsNotDone(t *testing.T) {
	with := func(state tampv1.MemberState) *tampv1.Placement {
		return &tampv1.Placement{Members: []*tampv1.Member{{Id: 1, Name: "n1", State: state}}}
	}
	decided := with(tampv1.MemberState_MEMBER_STATE_LEAVING)
	removed, kept := checkNotUndone(decided, with(tampv1.MemberState_MEMBER_STATE_REMOVED)), checkNotUndone(decided, with(0))
	if removed != nil || kept == nil {
		t.Errorf("a removal gives %v, and one that was taken back %v", removed, kept)
	}
}
