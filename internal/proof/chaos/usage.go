package chaos

import (
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// usagePeriod is how long each of a run's figures for memory covers.
const usagePeriod = 10 * time.Second

// usage is the most that any node reported.
type usage struct {
	// LiveHeapMiB has one figure for each period, so that memory which never levels off shows.
	LiveHeapMiB   []uint64 `json:"live_heap_mib"`
	PeakRSSMiB    uint64   `json:"peak_rss_mib"`
	RationedCalls uint64   `json:"rationed_calls"`
}

func (r *run) noteUsage(status *tampv1.NodeStatus) {
	period := int(time.Duration(r.history.now()) / usagePeriod)
	r.mu.Lock()
	defer r.mu.Unlock()
	u := &r.facts.Usage
	for len(u.LiveHeapMiB) <= period {
		u.LiveHeapMiB = append(u.LiveHeapMiB, 0)
	}
	u.LiveHeapMiB[period] = max(u.LiveHeapMiB[period], status.GetLiveHeapBytes()>>20)
	u.PeakRSSMiB = max(u.PeakRSSMiB, status.GetPeakRssBytes()>>20)
	u.RationedCalls = max(u.RationedCalls, status.GetRationedCalls())
}
