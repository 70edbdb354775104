package transport

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADoorAsksForSharedFiltersAndGetsThemRestored(t *testing.T) {
	f, reports := startFar(t), make(chan *wire.Report, 1)
	f.saw = func(p *wire.Parcel) {
		for _, forward := range p.Forwards {
			if !forward.SharesFilters {
				t.Error("the door did not say that it shares filters")
			}
		}
		for _, r := range p.Reports {
			reports <- r
		}
	}
	near := f.connect(t)
	f.await(near, 0)
	grant := &wire.Outcome{Filters: []uint32{1, 0}, Lease: &tampv1.Lease{Job: &tampv1.Job{Rewrite: &tampv1.Rewrite{}}}}
	near.Report(2, &wire.Report{Outcomes: []*wire.Outcome{grant}, Filters: []*tampv1.RowFilter{{Through: 9}, {Through: 5}}})
	near.Flush()
	if got := (<-reports).Outcomes[0].Lease.Job.Rewrite.Deletes; len(got) != 2 || got[0].Through != 5 || got[1].Through != 9 {
		t.Errorf("the job has the filters %v", got)
	}
}
