package shipper_test

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAJobsRepeatedResultWaitsForNoIngestsLink(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Ingest(2)
		job := &tampv1.Job{}
		c.Look(c.Shard, func(state *catalog.Reader) {
			listing.Runs(state.Table(c.Name).Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool { job.Inputs = append(job.Inputs, run); return true })
		})
		var result wire.Result
		result.Unpack(c.BeginMerge().Commit.GetResult())
		result.InputsHash = job.InputsHash()
		commit := &wire.Command{Op: &wire.Command_Result{Result: string(wire.AppendResult(nil, &result)) + result.Runs}}
		ingest := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Stop()
		c.Store.Before(noWrites)
		c = c.Image().Start(c.T).Table("t")
		c.Ingest(1)
		if first, repeat := c.Ask(ingest.Commit), c.Ask(ingest.Commit); first != nil || repeat != nil {
			c.T.Fatal("an ingest from before the power cut was answered with no link")
		}
		if got := c.Ask(commit); got.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
			c.T.Fatalf("the job's result heard %v", got)
		}
		if got := c.Ask(commit); got.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
			c.T.Errorf("the job's repeated result heard %v", got)
		}
	})
}

func TestAnIngestThatGivesAHashStillWaitsForALinkAfterAPowerCut(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		var result wire.Result
		result.Unpack(c.Upload(c.Do(c.BeginIngest()), 1).Commit.GetResult())
		result.InputsHash = 7
		c.Stop()
		c.Store.Before(noWrites)
		c = c.Image().Start(c.T).Table("t")
		c.Ingest(1)
		if got := c.Ask(&wire.Command{Op: &wire.Command_Result{Result: string(wire.AppendResult(nil, &result)) + result.Runs}}); got != nil {
			c.T.Errorf("with no link it heard %v", got)
		}
	})
}
