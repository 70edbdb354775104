package s3store

import (
	"context"
	"net/http"

	"github.com/quarrystone/tamp/internal/hedge"
)

// The time of a larger write depends too much on its size.
const maxHedgedBytes = 1 << 20

type hedges struct {
	budget        hedge.Budget
	reads, writes hedge.Times
	// Requests with a limit have their own, so that no others use up their copies.
	limitedBudget hedge.Budget
	limited       hedge.Times
}

// open is send for a caller that reads the answer's body itself, and closes it.
func (s *Store) open(ctx context.Context, r request) (*http.Response, error) {
	times := s.timesFor(ctx, r)
	if times == nil {
		return s.openOnce(ctx, r)
	}
	send := func(ctx context.Context) (*http.Response, error) { return s.openOnce(ctx, r) }
	budget := &s.hedges.budget
	if hedge.LimitOf(ctx) != 0 {
		budget, times = &s.hedges.limitedBudget, &s.hedges.limited
	}
	return hedge.Do(ctx, budget, times, send, func(answer *http.Response) { _ = answer.Body.Close() })
}

// timesFor returns nil for a request that must not be sent twice at once.
func (s *Store) timesFor(ctx context.Context, r request) *hedge.Times {
	times, l := &s.hedges.reads, reads
	switch kind := r.kind(); {
	case kind == putRequest && r.query == nil && r.body.Size() <= maxHedgedBytes && hedge.AllowsWrites(ctx):
		times, l = &s.hedges.writes, writes
	case kind == listRequest && hedge.LimitOf(ctx) != 0:
	case kind != getRequest && kind != headRequest:
		return nil
	}
	if ctx.Value(beforeRetryKey{}) != nil || s.pacers.find(l, folderOf(r.path)).isSlowed() {
		return nil
	}
	return times
}
