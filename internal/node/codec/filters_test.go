package codec

import (
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func largeFilter(through uint64) *tampv1.RowFilter {
	return &tampv1.RowFilter{Through: through, Condition: &tampv1.Condition{Edges: [][]byte{make([]byte, 100<<10)}}}
}

func TestAProcessKeepsOneCopyOfALargeFilterAndOnlyWhileItIsUsed(t *testing.T) {
	filters := []*tampv1.RowFilter{largeFilter(1), {Through: 2}, largeFilter(3)}
	job := &tampv1.Job{Id: 7, Inputs: []*tampv1.Run{{Partition: "p"}}, Rewrite: &tampv1.Rewrite{Deletes: filters}, WindowSeconds: 60}
	want := &tampv1.SessionResponse{Answers: []*tampv1.Answer{{Id: 1, Lease: &tampv1.Lease{Job: job}}}}
	response, _ := Append(nil, want)
	parcel, _ := Append(nil, &wire.Parcel{Reports: []*wire.Report{{Shard: 3, Filters: filters}}})
	var copies [][]*tampv1.RowFilter
	for range 2 {
		got, parcels := &tampv1.SessionResponse{}, Parcels{}
		if err := unmarshal(response, got); err != nil || !proto.Equal(got, want) {
			t.Fatalf("the lease was decoded as another, or with %v", err)
		}
		if err := parcels.UnmarshalVT(parcel); err != nil {
			t.Fatal(err)
		}
		copies = append(copies, got.Answers[0].Lease.Job.Rewrite.Deletes, parcels.Last.Reports[0].Filters)
	}
	for i, c := range copies {
		if c[0] != copies[0][0] || c[2] != copies[0][2] {
			t.Errorf("message %d has a copy of its own", i)
		}
	}
	for deadline, kept := time.Now().Add(time.Minute), 1; kept > 0; time.Sleep(time.Millisecond) {
		if runtime.GC(); time.Now().After(deadline) {
			t.Fatalf("%d filters are kept though nothing uses them", kept)
		}
		sharedFilters.Lock()
		kept = len(sharedFilters.byEncoding)
		sharedFilters.Unlock()
	}
}
