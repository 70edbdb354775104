package shipper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/hedge"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A store lease is renewed this many times in its length. So the store may be away for two thirds of that, unnoticed.
	renewalsPerLease = 3
	// A replica that has a lease asks this often whether it is due, or whether another replica has found something wrong.
	leaseRest = 500 * time.Millisecond
	// A look that did not renew the lease is repeated after at most this long.
	lookAgainAfter = 4 * time.Second
	// While a look hangs after one that nobody answered, other helpers are asked this often.
	helpersRound = 750 * time.Millisecond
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
	// After any bad sign it relies on no sighting, until it has had a good look at its own folder.
	doubts bool
	// It has had such a look in this store. It tries for one at once, so that a cold start or a move waits for no other shard.
	lookedIn string
	// A read has succeeded since the process started.
	caughtUp bool
	// If its last look renewed nothing: when that ended, how long to rest, and the last link that was settled before it.
	failedAt     outbox.Instant
	rest         time.Duration
	failedBeside string
	// Nobody could list the store for that look. Until somebody can, the node's replicas take turns to try.
	unanswered bool
	tenure     uint64
}

func (r *renewer) step(ctx context.Context) (time.Duration, error) {
	// A replica that has just started may be far behind, and so name a store that its shard has since left.
	if r.caughtUp = r.caughtUp || r.shard.Read(ctx, func(*catalog.Reader) {}) == nil; !r.caughtUp {
		return poll / 2, nil
	}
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
	if v.GetTenure() != r.tenure { // The store may be another.
		r.tenure, r.unanswered, r.rest = v.GetTenure(), false, 0
	}
	at := r.folder(v)
	r.doubts = r.sawStrangeLink.Swap(false) || r.doubts
	left, err := r.useSighting(ctx, v, at, length)
	lookout, again := r.cfg.Lookout, min(lookAgainAfter, length/6)
	if left > 0 {
		again = min(again, max(left/4, length/60)) // The store may yet come back in time.
	}
	lender, dueAfter := lookout.lender(left == 0), length/renewalsPerLease
	if lender != nil {
		dueAfter += length / 15 // By then the lender's look has ended.
	}
	switch untilDue := left - length + dueAfter; {
	case err != nil:
	case (r.doubts || r.lookedIn != v.store.GetEndpoint()) && !r.unanswered:
		if began := lookout.Clock(); began.Since(r.failedAt) >= min(r.rest, again) || r.failedBeside != v.GetSettledName() {
			_, err := r.look(ctx, v, at, length, at.RangeFrom(chain.Name(v.GetSettledName())))
			r.conclude(ctx, v, began, err)
		}
	case untilDue > 0:
		return min(untilDue, leaseRest), nil
	default:
		if began, yours := lookout.begin(length/6, again); yours {
			r.borrowOrLook(ctx, v, at, length, left, began, lender)
		}
	}
	return poll / 2, nil
}

// useSighting judges the node's latest sighting, if that is new, and returns how long the lease lasts.
func (r *renewer) useSighting(ctx context.Context, v view, at chain.Folder, length time.Duration) (left time.Duration, err error) {
	s := r.cfg.Lookout.latest()
	isNew := s != r.seen && s.isOf(v, at)
	if r.seen = s; isNew && s.failure == nil {
		isStrange := func(link chain.Name) bool { return !v.Owns(string(link)) }
		r.doubts, r.unanswered = r.doubts || !s.own || slices.ContainsFunc(at.NoticesIn(s.notices), isStrange), false
	}
	err = r.withLease(ctx, func(c *catalog.Reader, lease *outbox.StoreLease) {
		switch {
		case isNew && s.failure != nil:
			lease.Trouble = s.failure.Error()
		case isNew && !r.doubts:
			lease.Renew(s.endpoint, s.began)
		}
		left = lease.Left(c, length)
	})
	return left, err
}

func (s *sighting) isOf(v view, at chain.Folder) bool {
	return s != nil && s.endpoint == v.store.GetEndpoint() && s.chain == at.ID
}

func (r *renewer) withLease(ctx context.Context, f func(*catalog.Reader, *outbox.StoreLease)) error {
	return r.shard.Outbox(ctx, func(c *catalog.Reader, o *outbox.Outbox) {
		o.Lease.Clock = r.cfg.Lookout.Clock
		f(c, &o.Lease)
	})
}

// borrowOrLook gives the node a new sighting. It takes a lender's if that leaves the lease not yet due. A replica that has no
// lease takes any that gives it one, so a member that restarts during a brownout serves like the others.
func (r *renewer) borrowOrLook(ctx context.Context, v view, at chain.Folder, length, left time.Duration, began outbox.Instant, lender Lender) {
	youngerThan := length / renewalsPerLease
	if left == 0 && !r.doubts {
		youngerThan = length
	}
	if lender != nil {
		if s := borrow(ctx, lender, began, youngerThan); s.isOf(v, at) {
			r.cfg.Lookout.publish(began, s)
			return
		}
	}
	// This shard's folder speaks for the store, and the notices for the other shards.
	paths, err := r.look(ctx, v, at, length, at.RangeFrom(chain.Name(v.GetSettledName())), at.NoticesRange())
	s := &sighting{endpoint: v.store.GetEndpoint(), chain: at.ID, began: began, own: err == nil && at.LastLinkIn(paths) != ""}
	s.notices = slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(path, at.Prefix()) })
	if errors.Is(err, errUnanswered) {
		s.failure = err
	}
	r.cfg.Lookout.publish(began, s)
	r.seen = s
	r.conclude(ctx, v, began, err)
}

// conclude renews or ends the lease, after a look at the shard's own folder.
func (r *renewer) conclude(ctx context.Context, v view, began outbox.Instant, finding error) {
	_, wrong := errors.AsType[wrongStore](finding)
	if wrong {
		r.doubted.Store(true) // If this replica leads, its shipper then tells the whole cluster.
		r.missedLinks.Store(errors.Is(finding, errLacksLinks))
	}
	r.unanswered = errors.Is(finding, errUnanswered)
	r.doubts = finding != nil && (r.doubts || !r.unanswered)
	switch r.failedAt, r.failedBeside = r.cfg.Lookout.Clock(), v.GetSettledName(); {
	case finding == nil:
		r.rest, r.lookedIn = 0, v.store.GetEndpoint()
	case wrong || errors.Is(finding, errNotArrived):
		r.rest = time.Second
	default:
		r.rest = poll
	}
	_ = r.withLease(ctx, func(_ *catalog.Reader, lease *outbox.StoreLease) { // A replica that has gone needs no lease.
		switch {
		case finding == nil:
			lease.Renew(v.store.GetEndpoint(), began)
		case wrong:
			lease.End(finding.Error())
		default:
			lease.Trouble = finding.Error()
		}
	})
}

// look returns a listing that shows the store to be the shard's own. The node's own listing has the last word, unless the node
// has another store. A helper's word against the store counts only if no other helper speaks for it, since that one
// machine may have the wrong address.
func (r *renewer) look(ctx context.Context, v view, at chain.Folder, length time.Duration, ranges ...*tampv1.StoreRange) ([]string, error) {
	ctx, cancel := context.WithTimeout(hedge.WithLimit(ctx, requestPatience), max(length/2, 2*requestPatience))
	defer cancel()
	var helpers []Looker
	if r.cfg.Lookout.Helpers != nil {
		helpers = r.cfg.Lookout.Helpers()
	}
	hanging, ownEnded := context.WithCancel(ctx)
	defer ownEnded()
	own := func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		defer ownEnded()
		return r.listHere(ctx, look)
	}
	if r.unanswered && r.cfg.Lookout.Helpers != nil {
		helpers = append(helpers, r.laterHelpers(hanging))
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
		// Another store can show that this cluster has a rival, but nothing else.
		if ignored := isOwn && r.cfg.Lookout.HasOtherStore() && !errors.Is(judged, errHasRival); !final && !ignored {
			listed, finding, final = paths, judged, judged == nil || isOwn
		}
		return final
	})
	if final || finding != nil {
		return listed, finding
	}
	return nil, fmt.Errorf("%w: %w", errUnanswered, cmp.Or(err, errOtherStore))
}

// laterHelpers keeps asking new helpers for as long as the node's own listing hangs. A worker that has the store may have
// been started since the look began.
func (r *renewer) laterHelpers(hanging context.Context) Looker {
	return func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		for hanging.Err() == nil && ctx.Err() == nil {
			round, end := context.WithTimeout(ctx, helpersRound)
			helpers := r.cfg.Lookout.Helpers()
			var first atomic.Pointer[[]string]
			_ = chores.Each(r.env, len(helpers), len(helpers), func(i int) error {
				if paths, err := helpers[i](round, look); err == nil {
					first.CompareAndSwap(nil, &paths)
					end()
				}
				return nil
			})
			<-round.Done()
			if end(); first.Load() != nil {
				return *first.Load(), nil
			}
		}
		return nil, errUnanswered
	}
}

// judge takes the last link of a listing that began after a view.
func (r *renewer) judge(ctx context.Context, before view, last chain.Name, reachesStore bool) error {
	v, err := r.view(ctx)
	if err == nil && last != "" && !v.Owns(string(last)) {
		// This replica may be behind. A name is logged before it is written, so a read that follows the listing knows all its own.
		if err = r.shard.Read(ctx, func(*catalog.Reader) {}); err == nil {
			v, err = r.view(ctx)
		}
	}
	switch {
	case err != nil:
		return err
	case v.GetStage() == chainstate.Sealed || !v.store.SameObjects(before.store):
		return errNewTenure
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
