package api

import (
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A session's throttled calls are told to come back this far apart, but none later than maxRetryWait.
	retrySpacing = 5 * time.Millisecond
	maxRetryWait = time.Minute
)

// retrySchedule spreads out the retries of one session's throttled calls. A client with thousands of waiting writers that
// each ask for themselves would otherwise keep the leaders busy with refusing them, and nothing would drain.
type retrySchedule struct{ last time.Time }

// spread lengthens the wait in a refusal, if it is a throttling one, to the schedule's next free moment.
func (r *retrySchedule) spread(refusal *tampv1.Refusal) {
	if refusal.GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
		return
	}
	now := time.Now()
	queued := min(max(r.last.Sub(now), 0)+retrySpacing, maxRetryWait)
	r.last = now.Add(queued)
	refusal.QueuedMs = max(refusal.RetryAfterMs, uint64(queued.Milliseconds())) - refusal.RetryAfterMs
	refusal.RetryAfterMs += refusal.QueuedMs
}
