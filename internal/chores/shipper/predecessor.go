package shipper

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/hedge"
	"github.com/quarrystone/tamp/internal/wire"
)

// A recovery waits one part in this many longer than the lease, in case its clock runs faster than its predecessor's.
const clockRateMargin = 50

// A waiter is the chore that lets a recovery serve, once the cluster that had the store can serve no more.
//
// Suppose that the lease is 30 s, and that the recovery's notice reaches the store at noon. Any look of the old cluster's that
// begins after noon shows the notice or the link, and renews nothing. One that began before noon lets it serve until 12:00:30
// at the latest. So the recovery serves from then on.
//
// Every replica times the wait, so a change of leader does not begin it again.
type waiter struct {
	*Shipper
	// Since when it has known of the notice, by the monotonic clock alone, and in which tenure.
	timing bool
	since  time.Duration
	tenure uint64
}

func (w *waiter) step(ctx context.Context) (time.Duration, error) {
	v, err := w.view(ctx)
	noticed := v.GetStoreLease().GetNoticed()
	w.timing = w.timing && noticed && w.tenure == v.GetTenure()
	switch {
	case err != nil || !v.AwaitsPredecessor():
		return time.Second, nil //nolint:nilerr // This node may get a seat in the shard at any moment.
	case !noticed:
		return poll, w.giveNotice(ctx, v)
	case !w.timing:
		w.timing, w.since, w.tenure = true, w.cfg.Lookout.Clock().Monotonic, v.GetTenure()
	}
	lease := v.PredecessorsLease()
	if left := lease + lease/clockRateMargin - (w.cfg.Lookout.Clock().Monotonic - w.since); left > 0 {
		return min(left, time.Second), nil
	}
	_, err = w.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Waited{Waited: true}})
	return poll, err
}

// giveNotice is for the leader. A recovery's phase is Open once its first link is settled.
func (w *waiter) giveNotice(ctx context.Context, v view) error {
	if v.Phase() != chainstate.Open || !w.shard.Leads() {
		return nil
	}
	at, err := w.site(v)
	if err == nil {
		err = at.PutNotice(hedge.WithLimit(ctx, requestPatience), chain.Name(v.GetSettledName()))
	}
	if err == nil {
		_, err = w.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Noticed{Noticed: true}})
	}
	return err
}
