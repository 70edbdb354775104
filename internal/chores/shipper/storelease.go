package shipper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/hedge"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	// A store lease is renewed this many times in its length. So the store may be away for two thirds of that, unnoticed.
	renewalsPerLease = 3
	// A replica that has a lease asks this often whether it is due, or whether another replica has found something wrong.
	leaseRest = 500 * time.Millisecond
	// A look that did not renew the lease is repeated after at most this long.
	lookAgainAfter = 4 * time.Second
)

// A wrongStore is the finding of a look that was answered. Unlike a failure, it ends the lease at once.
type wrongStore string //nolint:errname // It is a finding.

func (w wrongStore) Error() string { return string(w) }

const (
	errLacksLinks = wrongStore("the store lacks the cluster's latest history, so it is empty, rolled back or another store")
	errHasRival   = wrongStore("the store has a later history than this cluster's, so another copy of the cluster may have taken it")
)

var (
	errUnanswered = errors.New("this member cannot list the store, and no other member or worker has")
	errNotArrived = errors.New("the shard has yet to save its state in this store")
)

// A renewer is the chore that keeps one replica's store lease. README.md has the rules.
type renewer struct {
	*Shipper
	// The last of the node's sightings that it has judged.
	seen *sighting
	// Unless it trusts the node's sightings, it looks at its own folder. It does so at first, and after any bad sign.
	trusts bool
	// When its last look ended, if that renewed nothing.
	failedAt *outbox.Instant
	// That look found a wrong store.
	found bool
	// Nobody could list the store for that look. Until somebody can, the node's replicas take turns to try.
	unanswered bool
}

func (r *renewer) step(ctx context.Context) (time.Duration, error) {
	v, err := r.view(ctx)
	length := v.LeaseLength(v.settings)
	switch {
	case err != nil:
		return poll, nil //nolint:nilerr // This node may get a seat in the shard at any moment.
	case v.GetStage() == chainstate.Sealed: // It cannot see who goes on in the next store.
		return poll, nil
	case length == 0 || !v.MayRead():
		return leaseRest, nil
	}
	at := r.folder(v)
	left, err := r.useSighting(ctx, v, at, length)
	lookout, again := r.cfg.Lookout, min(lookAgainAfter, length/6)
	if left > 0 {
		again = min(again, max(left/4, length/60)) // The store may yet come back in time.
	}
	lender, dueAfter := lookout.lender(), length/renewalsPerLease
	if lender != nil {
		dueAfter += length / 15 // By then the lender's look has ended.
	}
	switch untilDue := left - length + dueAfter; {
	case err != nil:
	case !r.trusts && !r.unanswered:
		if began := lookout.Clock(); r.failedAt == nil || began.Since(*r.failedAt) >= r.rest(again) {
			_, err := r.look(ctx, v, at, length, at.RangeFrom(chain.Name(v.GetSettledName())))
			r.conclude(ctx, began, err)
		}
	case untilDue > 0:
		return min(untilDue, leaseRest), nil
	default:
		if began, yours := lookout.begin(length/6, again); yours {
			r.lookForAll(ctx, v, at, length, began, lender)
		}
	}
	return poll / 2, nil
}

// rest is short while the shard may merely be without a leader, as after a cold start.
func (r *renewer) rest(usual time.Duration) time.Duration {
	if r.found {
		return min(usual, time.Second)
	}
	return poll
}

// useSighting judges the node's latest sighting, if that is new, and returns how long the lease lasts.
func (r *renewer) useSighting(ctx context.Context, v view, at chain.Folder, length time.Duration) (left time.Duration, err error) {
	s := r.cfg.Lookout.latest()
	isNew := s != r.seen && s.isOf(v, at)
	if r.seen = s; isNew && s.failure == nil {
		isStrange := func(link chain.Name) bool { return !v.Owns(string(link)) }
		r.trusts, r.unanswered = r.trusts && s.own && !slices.ContainsFunc(at.NoticesIn(s.notices), isStrange), false
	}
	err = r.withLease(ctx, func(lease *outbox.StoreLease) {
		switch {
		case isNew && s.failure != nil:
			lease.Trouble = s.failure.Error()
		case isNew && r.trusts:
			lease.Renew(s.began)
		}
		left = lease.Left(length)
	})
	return left, err
}

func (s *sighting) isOf(v view, at chain.Folder) bool {
	return s != nil && s.endpoint == v.store.GetEndpoint() && s.chain == at.ID
}

func (r *renewer) withLease(ctx context.Context, f func(*outbox.StoreLease)) error {
	return r.shard.Outbox(ctx, func(_ *catalog.Catalog, o *outbox.Outbox) {
		o.Lease.Clock = r.cfg.Lookout.Clock
		f(&o.Lease)
	})
}

// lookForAll looks at this shard's folder and at the notices of all shards, and tells the node's other replicas.
// A lender may spare it that.
func (r *renewer) lookForAll(ctx context.Context, v view, at chain.Folder, length time.Duration, began outbox.Instant, lender Lender) {
	if lender != nil {
		if s := borrow(ctx, lender, began, length/renewalsPerLease); s.isOf(v, at) {
			r.cfg.Lookout.publish(began, s)
			return
		}
	}
	paths, err := r.look(ctx, v, at, length, at.RangeFrom(chain.Name(v.GetSettledName())), at.NoticesRange())
	s := &sighting{endpoint: v.store.GetEndpoint(), chain: at.ID, began: began, own: err == nil && at.LastLinkIn(paths) != ""}
	s.notices = slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(path, at.Prefix()) })
	if errors.Is(err, errUnanswered) {
		s.failure = err
	}
	r.cfg.Lookout.publish(began, s)
	r.seen = s
	r.conclude(ctx, began, err)
}

// conclude renews or ends the lease, after a look at the shard's own folder.
func (r *renewer) conclude(ctx context.Context, began outbox.Instant, finding error) {
	_, wrong := errors.AsType[wrongStore](finding)
	if wrong {
		r.doubted.Store(true) // If this replica leads, its shipper then tells the whole cluster.
	}
	r.found, r.unanswered = wrong, errors.Is(finding, errUnanswered)
	if r.trusts, r.failedAt = finding == nil || r.trusts && r.unanswered, nil; finding != nil {
		r.failedAt = new(r.cfg.Lookout.Clock())
	}
	_ = r.withLease(ctx, func(lease *outbox.StoreLease) { // A replica that has gone needs no lease.
		switch {
		case finding == nil:
			lease.Renew(began)
		case wrong:
			lease.End(finding.Error())
		default:
			lease.Trouble = finding.Error()
		}
	})
}

// look returns a listing that shows the store to be the shard's own. The node's own listing has the last word. A helper's
// word against the store counts only if no other helper speaks for it, since that one machine may have the wrong address.
func (r *renewer) look(ctx context.Context, v view, at chain.Folder, length time.Duration, ranges ...*tampv1.StoreRange) ([]string, error) {
	ctx, cancel := context.WithTimeout(hedge.WithLimit(ctx, requestPatience), max(length/2, 2*requestPatience))
	defer cancel()
	own := func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		store, err := r.open(look.GetStore())
		if err != nil {
			return nil, err
		}
		return s3store.Look(ctx, store, look)
	}
	var helpers []Looker
	if r.cfg.Lookout.Helpers != nil {
		helpers = r.cfg.Lookout.Helpers()
	}
	var (
		mu      sync.Mutex
		listed  []string
		finding error
		final   bool
	)
	err := Race(ctx, r.env, &tampv1.StoreLook{Store: v.store, Ranges: ranges}, own, helpers, min(requestPatience, length/6), func(paths []string, isOwn bool) bool {
		judged := r.judge(ctx, v, at.LastLinkIn(paths), isOwn)
		mu.Lock()
		defer mu.Unlock()
		if !final {
			_, wrong := errors.AsType[wrongStore](judged)
			listed, finding, final = paths, judged, judged == nil || wrong && isOwn
		}
		return final
	})
	if final || finding != nil {
		return listed, finding
	}
	return nil, fmt.Errorf("%w: %w", errUnanswered, err)
}

// judge takes the last link of a listing that began after a view.
func (r *renewer) judge(ctx context.Context, before view, last chain.Name, reachesStore bool) error {
	v, err := r.view(ctx)
	if err == nil && last != "" && !v.Owns(string(last)) {
		// This replica may be behind. A name is logged before it is written, so a read that follows the listing knows all its own.
		if err = r.shard.Read(ctx, func(*catalog.Catalog) {}); err == nil {
			v, err = r.view(ctx)
		}
	}
	switch {
	case err != nil:
		return err
	case last == "" || v.Owns(string(last)):
		return judgeOwnLink(before, last)
	case !reachesStore:
		return errHasRival
	}
	// Only a whole link is a rival's. Anything else with such a name is a stray, or has yet to count.
	at, err := r.site(before)
	if err != nil {
		return err
	}
	head, err := at.Head(ctx)
	if err == nil {
		v, err = r.view(ctx)
	}
	switch {
	case err != nil:
		return err
	case v.GetTenure() != before.GetTenure():
		return errNewTenure
	case head.Link.Name != "" && !v.Owns(string(head.Link.Name)):
		_ = r.lose(ctx, v, head.Link) // The lease ends, whether or not that is logged.
		return errHasRival
	}
	return judgeOwnLink(before, head.Link.Name)
}

// judgeOwnLink fails unless the store has reached the last link that the shard had settled before it was listed.
func judgeOwnLink(before view, last chain.Name) error {
	switch {
	case string(last) >= before.GetSettledName():
		return nil
	case before.GetStage() == chainstate.Arriving: // That link is in the store that it has left.
		return errNotArrived
	}
	return errLacksLinks
}
