package ageing

import (
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// settle sets a table's steps, and returns its listing once they are done and each cell is one run.
func (r *rig) settle(table *ParquetTable, steps ...*tampv1.JoinStep) *tampv1.Listing {
	now := time.Now().Unix()
	r.must(table.Alter(r.ctx, &tampv1.AlterTableRequest{Table: table.Name, Joining: &tampv1.Joining{Steps: steps}}))
	for follower := r.client.Follow(&tampv1.ListFilesRequest{Table: table.Name}); ; {
		listing, err := follower.Next(r.ctx)
		r.must(err)
		settled := true
		for i, run := range listing.Runs {
			settled = settled && isJoined(run, steps, now) && (i == 0 || run.Window != listing.Runs[i-1].Window)
		}
		if settled {
			return listing
		}
	}
}

func TestAYearOfHoursSettlesToAbout130Cells(t *testing.T) {
	const day, hours = 24 * Window, 365 * 24
	r := newRig(t)
	table := r.table("year")
	_, err := table.Create(r.ctx, Kind{Tied: true})
	r.must(err)
	r.must(table.Alter(r.ctx, &tampv1.AlterTableRequest{Table: table.Name, Policy: &tampv1.Policy{FanIn: 10, TargetFileBytes: 128 << 20, FullRunBytes: 1 << 30}}))
	rows, written := make([]Row, hours), model{}
	for i, last := 0, time.Now().Unix()/Window*Window; i < hours; i++ {
		rows[i] = Row{Time: last - int64(i)*Window, Series: i % Series}
	}
	written.write(rows, false)
	for batch := range hours / 120 {
		r.must(table.Commit(r.ctx, uint64(batch+1), rows[120*batch:][:120], nil))
	}

	// One job for each new cell of several is one rewrite of each row.
	steps := []*tampv1.JoinStep{{Seconds: day, AgeSeconds: 2 * day}, {Seconds: 7 * day, AgeSeconds: 30 * day}}
	var listing *tampv1.Listing
	var made uint64
	for i := range steps {
		listing = r.settle(table, steps[:i+1]...)
		for _, run := range listing.Runs {
			if run.WindowSeconds == steps[i].Seconds {
				made++
			}
		}
		t.Logf("after step %d: %d cells", i+1, len(listing.Runs))
	}
	status, err := r.client.Status(r.ctx)
	r.must(err)
	// Midnight may make one more day meanwhile.
	if jobs := status.Shards[0].CommittedJobs; jobs > made+1 || len(listing.Runs) < 120 || len(listing.Runs) > 160 {
		t.Errorf("%d jobs merged %d new cells, and %d cells are left", jobs, made, len(listing.Runs))
	} else {
		t.Logf("%d jobs merged %d new cells", jobs, made)
	}
	for _, cells := range []*tampv1.Cells{{}, {MinWindow: &rows[5000].Time, MaxWindow: &rows[4990].Time}} {
		_, got, err := table.Scan(r.ctx, Query{Choice: Choice{Cells: cells}})
		r.must(err)
		r.must(written.check(Choice{Cells: cells}, got, 0))
	}
}
