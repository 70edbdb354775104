package shipper

import (
	"context"
	"errors"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/hedge"
)

// lookAfterLapse is the chore that lets a leader serve once all its shard's replicas have been stopped or paused. A recovery
// may have taken the store meanwhile. If the store is down, commits go on.
func (l *firstLooker) lookAfterLapse(ctx context.Context) (time.Duration, error) {
	var lapse uint64
	if err := l.shard.Outbox(ctx, func(_ *catalog.Reader, o *outbox.Outbox) { lapse = o.Lapse }); err != nil || lapse == 0 {
		return poll, err
	}
	err := l.findNoSuccessor(hedge.WithLimit(ctx, requestPatience))
	if _, waits := errors.AsType[waiting](err); waits {
		return askEvery, nil
	}
	return poll, l.shard.Outbox(ctx, func(_ *catalog.Reader, o *outbox.Outbox) { o.LookedAfter = lapse })
}

// findNoSuccessor gives a waiting if it has found another history.
func (l *firstLooker) findNoSuccessor(ctx context.Context) error {
	if l.cfg.StoreIsNotLeft != nil {
		if err := l.cfg.StoreIsNotLeft(ctx); err != nil {
			return err
		}
	}
	v, err := l.view(ctx)
	if err != nil {
		return err
	}
	at, err := l.site(v)
	if err != nil {
		return err
	}
	head, err := at.Head(ctx)
	if err != nil {
		return err
	}
	// A name is logged before it is written, so a view that is later than the listing knows all its own.
	if v, err = l.view(ctx); err == nil && head.Link.Name != "" && !v.Owns(string(head.Link.Name)) {
		return errors.Join(l.lose(ctx, v, head.Link), waiting{})
	}
	return l.findNoRivalOfFirst(ctx, at)
}
