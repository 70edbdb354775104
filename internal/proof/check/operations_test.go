package check

import (
	"testing"
	"time"
)

// A merge in parts moves a file down into an older run, whose own merge its removal may then bring on.
func TestARemovalCountsForAJobOnlyIfItsFileWasEverInOrUnderItsRuns(t *testing.T) {
	in := &cellKey{}
	for lowest, want := range map[uint64]bool{1: true, 4: false} {
		removed := &object{file: &file{cell: in, lowest: lowest, highest: 4}}
		n := name{operations: []operation{{removed: removed}}}
		if _, counts := n.lastOperated(time.Second, in, 1); counts != want {
			t.Errorf("for a file that was shown at positions 4 and %d, counts is %v", lowest, counts)
		}
	}
}
