package shipper_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
)

// Its snapshot may hold the wrong state too, so nothing in reach has the right one.
func TestKnownBugAReplicaThatDiffersAndMustLeadWaitsForTheStore(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		leaveOnlyAWrongLeader(c)
		c.Store.Before(down)
		time.Sleep(time.Minute)
		var wrong error
		if c.Ask(c.BeginIngest()).GetLease() == nil {
			wrong = errors.New("a majority is up, and takes no write")
		}
		c.Store.Before(nil)
		time.Sleep(time.Minute)
		c.Ingest(1)
		known.Bug(c.T, wrong)
	})
}
