package disaster

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Such a reading would displace those of the other members, which saw it down.
func TestAFrozenMemberDatesNoReadingInItsFreeze(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	conn, err := grpc.NewClient(r.Nodes[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	c := tampv1.NewTampClient(conn)
	var readings []*tampv1.Reading
	awaitReadingAfter := func(at time.Time) {
		r.await("a reading", func() bool {
			seen, _ := c.Overview(t.Context(), &tampv1.OverviewRequest{HistoryAfterMs: new(uint64(0))})
			readings = seen.GetHistory().GetReadings()
			return slices.ContainsFunc(readings, func(r *tampv1.Reading) bool { return int64(r.UnixMs) > at.UnixMilli() })
		})
	}
	awaitReadingAfter(time.Now())
	r.Nodes[0].Pause()
	frozen := time.Now()
	time.Sleep(7 * time.Second)
	r.Nodes[0].Resume()
	awaitReadingAfter(time.Now())
	for _, reading := range readings {
		if after := time.UnixMilli(int64(reading.UnixMs)).Sub(frozen); after > 500*time.Millisecond && after < 3*time.Second {
			t.Errorf("it has a reading from %v into its freeze", after)
		}
	}
}
