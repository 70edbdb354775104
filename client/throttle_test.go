package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An overload throttles ingests as a node does whose schedule of retries is full.
type overload struct {
	*scripted.Cluster
	hasRoom         func(table string) bool
	refused, served int
}

func (o *overload) serve(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		frame, ok := o.Within(time.Until(end))
		if !ok {
			return
		}
		answers := make([]*tampv1.Answer, len(frame.Calls))
		for i, call := range frame.Calls {
			if o.hasRoom != nil && o.hasRoom(call.GetBeginIngest().GetTable()) {
				answers[i] = scripted.Refusal(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) // Final, and leaves no lease to renew.
				o.served++
			} else {
				answers[i] = &tampv1.Answer{Refusal: &tampv1.Refusal{Code: throttled, RetryAfterMs: 60_000, QueuedMs: 59_800}}
				o.refused++
			}
		}
		frame.Answer(answers...)
	}
}

func writeToTables(t *testing.T, c *client.Client, prefix string, tables int) {
	for i := range tables {
		start(func() (*client.Ingest, error) { return c.BeginIngest(t.Context(), fmt.Sprint(prefix, i)) })
	}
}

func TestACrowdCostsLittleDuringAnOverloadAndIsThroughSoonAfterIt(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		const writers = 3000
		o := &overload{Cluster: cluster}
		writeToTables(t, c, "t", writers)
		if o.serve(20 * time.Second); o.refused > writers+20*100 {
			t.Errorf("%d writers were refused %d times in 20 s", writers, o.refused)
		}
		o.hasRoom = func(string) bool { return true }
		if o.serve(3 * time.Second); o.served != writers {
			t.Errorf("%d of %d writers were served within 3 s of the overload's end", o.served, writers)
		}
	})
}

func TestACrowdThatStaysThrottledHoldsUpNoOtherTable(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		o := &overload{Cluster: cluster}
		writeToTables(t, c, "full", 2000)
		o.serve(30 * time.Second)
		writeToTables(t, c, "other", 1)
		o.serve(100 * time.Millisecond)
		o.hasRoom = func(table string) bool { return table == "other0" }
		if o.serve(time.Second); o.served != 1 {
			t.Error("a table that was throttled once waits behind the crowd")
		}
	})
}
