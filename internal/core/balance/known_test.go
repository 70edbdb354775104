package balance

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// A member first asks whether it has the store when a commit has waited for 7 s of its 10.
func TestKnownBugAMemberThatAloneLacksTheStoreLeadsForTooLong(t *testing.T) {
	c := newCluster(3, 6, 1)
	c.run(time.Minute)
	c.machines[0].lacksStore = true
	var wrong error
	if c.run(3 * time.Second); c.leads()[0] > 0 {
		wrong = fmt.Errorf("they lead %v", c.leads())
	}
	if c.run(time.Minute); c.leads()[0] > 0 {
		t.Fatalf("a minute later they lead %v", c.leads())
	}
	known.Bug(t, wrong)
}
