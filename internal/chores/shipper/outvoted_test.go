package shipper_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

// The third can catch up only from its leader, whose state is wrong.
func TestAReplicaThatDiffersAndMustLeadIsRebuiltFromTheChain(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		behind, files := leaveOnlyAWrongLeader(c)
		time.Sleep(time.Minute)

		var served bool
		c.On(behind, 0, func(s *shard.Shard) {
			s.Read(0, func(state *catalog.Reader, err error) {
				served = err == nil && state.Table(c.Name) != nil && int(state.Table(c.Name).Files()) == len(files)
			})
		})
		if time.Sleep(3 * time.Second); !served {
			c.T.Fatal("the member that was behind does not serve the table")
		}
		files = append(files, c.Ingest(1)...)
		time.Sleep(time.Minute)
		wantNamed(c)
		wantRestorable(c, files...)
	})
}

// leaveOnlyAWrongLeader stops the sound member, and resumes one that is far behind.
func leaveOnlyAWrongLeader(c onebox.Table) (behind uint64, files []string) {
	sound := c.Leader(0)
	wrong, behind := sound%3+1, (sound+1)%3+1
	c.Crash(behind)
	files = c.Ingest(20)
	time.Sleep(10 * time.Second)
	damage(c, wrong)
	time.Sleep(time.Minute)
	wantNamed(c, wrong)
	c.Crash(sound)
	c.Resume(behind)
	return behind, files
}
