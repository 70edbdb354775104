package top

import (
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/usage"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// OwnRequests follows the requests of this process that are priced as writes, which listings are too.
// Nearly all of a coordinator's reads are checks of outputs, which count for their tables. Deletes are free.
type OwnRequests struct {
	mu      sync.Mutex
	samples []sample // Oldest first.
}

type sample struct {
	at     time.Time
	writes uint64
}

func takeSample() sample {
	s := sample{at: time.Now()}
	for _, used := range s3store.ProcessUsage() {
		switch used.Kind {
		case "put", "post", "copy", "list":
			s.writes += used.Requests
		}
	}
	return s
}

// Sample must be called every few seconds.
func (o *OwnRequests) Sample() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.samples = append(o.samples, takeSample())
	for len(o.samples) > 1 && time.Since(o.samples[1].at) >= usage.Window {
		o.samples = o.samples[1:]
	}
}

// Load returns their rate and price over about the last minute.
func (o *OwnRequests) Load(req *tampv1.TopRequest) *tampv1.Load {
	o.mu.Lock()
	defer o.mu.Unlock()
	load := &tampv1.Load{}
	if now := takeSample(); len(o.samples) > 0 {
		load.OwnWritesPerSecond = float64(now.writes-o.samples[0].writes) / max(1, now.at.Sub(o.samples[0].at).Seconds())
	}
	setPrice(load, req)
	return load
}
