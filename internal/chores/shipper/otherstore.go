package shipper

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/hedge"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// This file finds a member whose address for the store leads to another server than the other members' does.
//
// Suppose that n2's name for the store leads to a copy of the bucket. The shards that n2 leads write their links there, find
// them there, and call them settled. A restore from the real store would lack them all. No look at one shard's folder shows that.
//
// Shard 0 writes a link every few seconds, so the cluster's store is the one that has shard 0's last settled link. A member has
// another store if it lacks that link and some member has it. It also has if it has saved a link that shard 0's leader cannot
// see, as in a mirror that keeps up with the real store. Such a member saves nothing, and hands over its shards. Their next
// leaders find the last links missing, and go on as after a rollback.

const (
	// A member that has saved a link compares stores this often. One that has a doubt does so sooner, and any other later.
	compareEvery, compareInDoubtEvery, compareIdleEvery = beat, time.Second, 10 * time.Minute
	// Once one member has missed a link too, the others get this long. Shards serve beside a store that may be wrong meanwhile.
	lastAnswerPatience = 250 * time.Millisecond
)

var errOtherStore = errors.New("this member's address for the store leads to another store than the other members'")

// A settledLink is a link that every later history of a shard has, and so the cluster's store must have.
type settledLink struct {
	in   chain.Folder
	name chain.Name
}

func (l settledLink) listing() *tampv1.StoreRange { return l.in.RangeFrom(l.name) }

func (l settledLink) reachedBy(paths []string) bool { return l.in.LastLinkIn(paths) >= l.name }

func (l settledLink) isIn(paths []string) bool {
	return slices.Contains(paths, l.in.Prefix()+string(l.name))
}

// An otherStore is the finding that a member has one.
type otherStore struct {
	// onlyHere is a link that shard 0's leader lacked, if that was the evidence.
	onlyHere settledLink
}

// HasOtherStore reports whether this member's address for the store leads to another store than the cluster's.
func (l *Lookout) HasOtherStore() bool { return l.other.Load() != nil }

// mayCompare lets one of the node's replicas compare stores, if none has for some time.
func (l *Lookout) mayCompare(rest time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Clock()
	due := now.Since(l.comparedAt) >= rest
	if due {
		l.comparedAt = now
	}
	return due
}

// A comparer is the chore that has one replica take its turn at comparing stores.
type comparer struct {
	*Shipper
	// The shard's settled link at the last step.
	settled string
}

func (c *comparer) step(ctx context.Context) (time.Duration, error) {
	lookout := c.cfg.Lookout
	if lookout.Members == nil {
		return compareIdleEvery, nil
	}
	v, err := c.view(ctx)
	if err != nil || v.GetSettledName() == "" {
		return compareInDoubtEvery, nil //nolint:nilerr // This node may get a seat in the shard at any moment.
	}
	// The member's latest link speaks for all that it has saved before.
	if c.id != catalog.ClusterShard && c.shard.Leads() && v.GetSettledName() != c.settled {
		lookout.lastToSave.Store(c)
	}
	c.settled = v.GetSettledName()
	rest := compareIdleEvery
	switch {
	case lookout.HasOtherStore() || c.missedLinks.Load():
		rest = compareInDoubtEvery
	case lookout.lastToSave.Load() == c:
		rest = compareEvery
	}
	if lookout.mayCompare(rest) {
		lookout.lastToSave.CompareAndSwap(c, nil)
		c.missedLinks.Store(false)
		c.compareStores(ctx, v)
	}
	return compareInDoubtEvery, nil
}

// compareStores reviews whether this member has another store. What it cannot find out leaves the last finding as it is.
func (s *Shipper) compareStores(ctx context.Context, v view) {
	lookout := s.cfg.Lookout
	if lookout.Members == nil {
		return
	}
	before := lookout.other.Load()
	own := settledLink{s.folder(v), chain.Name(v.GetSettledName())}
	anchor, evidence := s.anchor(ctx, v, own), own
	if before != nil && before.onlyHere.name != "" {
		evidence = before.onlyHere
	}
	look := &tampv1.StoreLook{Store: v.store, Ranges: []*tampv1.StoreRange{anchor.listing()}}
	if evidence.in.Shard != anchor.in.Shard {
		look.Ranges = append(look.Ranges, evidence.listing())
	}
	mine, err := briefly(s.listHere)(ctx, look)
	if err != nil {
		return
	}
	if last := own.in.LastLinkIn(mine); last != "" && !v.Owns(string(last)) {
		s.sawStrangeLink.Store(true)
	}
	members, first := lookout.Members()
	var found *otherStore
	switch {
	case !anchor.isIn(mine):
		// A later link proves nothing, since this member may have written it there. If nobody has this one, the store itself has lost links.
		if has, answered := s.anyHas(ctx, members, look, anchor); has {
			found = &otherStore{}
		} else if !answered {
			return
		}
	case first != nil && evidence.in.Shard != anchor.in.Shard && evidence.isIn(mine):
		theirs, err := briefly(first)(ctx, look)
		if err != nil {
			return
		}
		// A link that is older than the shard's last may be absent there because it was trimmed.
		if anchor.isIn(theirs) && !evidence.isIn(theirs) && (evidence != own || before != nil || !evidence.reachedBy(theirs)) {
			found = &otherStore{evidence}
		}
	}
	if !lookout.other.CompareAndSwap(before, found) {
		return
	}
	if found != nil && before == nil {
		s.log.Error("this member's address for the store leads to another store than the other members', so it hands over its shards", "endpoint", v.store.GetEndpoint())
	} else if found == nil && before != nil {
		s.log.Info("this member has the cluster's store again")
	}
}

// anchor returns shard 0's last settled link. The shard's own stands in for it while shard 0 is down, or in another store.
func (s *Shipper) anchor(ctx context.Context, v view, own settledLink) settledLink {
	if s.id == catalog.ClusterShard {
		return own
	}
	brief, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	first, err := chores.AskChain(brief, s.shard, catalog.ClusterShard)
	if err != nil || first.GetSettledName() == "" || first.GetStage() != chainstate.Open || v.GetStage() != chainstate.Open {
		return own
	}
	return settledLink{own.in.OfShard(catalog.ClusterShard), chain.Name(first.GetSettledName())}
}

// anyHas reports whether any of the lookers finds a link, and whether any has answered.
func (s *Shipper) anyHas(ctx context.Context, lookers []Looker, look *tampv1.StoreLook, link settledLink) (has, answered bool) {
	asking, end := context.WithCancel(ctx)
	defer end()
	var found, heard atomic.Bool
	_ = chores.Each(s.env, len(lookers), len(lookers), func(i int) error {
		if paths, err := briefly(lookers[i])(asking, look); err == nil {
			if heard.Store(true); link.isIn(paths) {
				found.Store(true)
				end()
			} else {
				time.AfterFunc(lastAnswerPatience, end)
			}
		}
		return nil
	})
	return found.Load(), heard.Load() || len(lookers) == 0
}

func briefly(looker Looker) Looker {
	return func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		ctx, cancel := context.WithTimeout(hedge.WithLimit(ctx, requestPatience), 2*requestPatience)
		defer cancel()
		return looker(ctx, look)
	}
}

// listHere is the Looker that has this node's own address and keys.
func (s *Shipper) listHere(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
	store, err := s.open(look.GetStore())
	if err != nil {
		return nil, err
	}
	return s3store.Look(ctx, store, look)
}
