package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const fanIn = 4

// plan follows the table, and merges every four adjacent runs that are free. The table has one cell.
// It keeps no state: after a restart, or beside a second planner, Tamp refuses what is out of date.
func (e engine) plan(ctx context.Context) error {
	follower := e.tamp.Follow(&tampv1.ListFilesRequest{Table: table})
	for {
		listing, err := follower.Next(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(e.out, "version %d has %d runs\n", listing.GetTable().GetVersion(), len(listing.GetRuns()))
		jobs, err := e.tamp.ListJobs(ctx, &tampv1.ListJobsRequest{Table: table})
		if err != nil {
			return err
		}
		reserved := map[uint64]bool{}
		for _, status := range jobs.GetJobs() {
			for _, run := range status.GetJob().GetInputs() {
				reserved[run.GetPosition()] = true
			}
		}
		for runs := listing.GetRuns(); len(runs) >= fanIn; {
			if slices.ContainsFunc(runs[:fanIn], func(run *tampv1.Run) bool { return reserved[run.GetPosition()] }) {
				runs = runs[1:]
				continue
			}
			// A conflict means that the table has moved on, and the next listing will show how.
			if _, err := e.tamp.SubmitJob(ctx, table, runs[:fanIn]...); err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
				return err
			}
			runs = runs[fanIn:]
		}
	}
}
