package shipper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Status names this many stray or damaged objects.
	shownFaults = 3
	// If a listing of the whole path takes several pages, it is made only this often.
	longLookEvery = time.Minute
	// Confirm waits this long for the replicas' digests.
	agreementPatience = 5 * time.Second
)

// look is rule 2: a listing must show the turn's chain whole, with nothing after it.
func (s *Shipper) look(ctx context.Context, at site, t *turn) (*chain.Listing, error) {
	listing, err := s.list(ctx, at, t.path, t.mine)
	// The turn may have written more since it was read. It might do so during every listing, so this one must do.
	if now := s.turn.Load(); errors.Is(err, chain.ErrOvertaken) && now != nil && now.named.Claim() == t.mine.Claim() && listing.Last <= now.named {
		err = at.Judge(listing, t.path, listing.Last)
	}
	if found := s.found.Load(); err == nil && !t.needsCheckpoint && found.isOn(t.path) {
		return listing, fmt.Errorf("%w: %w", chain.ErrBroken, found.fault)
	}
	return listing, err
}

func (s *Shipper) list(ctx context.Context, at site, p chain.Path, mine chain.Name) (*chain.Listing, error) {
	if last := s.longLookAt.Load(); last != nil && s.since(*last) < longLookEvery {
		return at.Glance(ctx, p, mine)
	}
	listing, err := at.Look(ctx, p, mine)
	if err == nil && listing.Long() {
		s.longLookAt.Store(new(s.env.Now()))
	}
	return listing, err
}

func endsTurn(err error) bool {
	return errors.Is(err, chain.ErrOvertaken) || errors.Is(err, chain.ErrBroken)
}

// ownLook is look for the chore that ships, which then goes back to rule 1 if it must.
func (s *Shipper) ownLook(ctx context.Context, at site) (*chain.Listing, error) {
	s.doubted.Store(false)
	t := s.turn.Load()
	listing, err := s.look(ctx, at, t)
	s.lookedAt = s.env.Now()
	if listing == nil {
		s.doubted.Store(true)
		return listing, err
	}
	s.cfg.Lookout.noteAnswer()
	s.noteFaults(listing)
	if errors.Is(err, chain.ErrBroken) {
		if err := s.reviewBreak(ctx, t, listing); err != nil {
			s.doubted.Store(true)
			return listing, err
		}
	}
	if endsTurn(err) {
		if errors.Is(err, chain.ErrBroken) {
			s.rotten.Store(true)
		}
		s.endTurn()
	}
	return listing, err
}

// settle looks, and logs that the turn's last link is settled.
func (s *Shipper) settle(ctx context.Context, v view, at site) error {
	listing, err := s.ownLook(ctx, at)
	if err == nil {
		err = s.heedSeals(ctx, v, at, listing)
	}
	if err != nil {
		return err
	}
	s.update(func(t *turn) { t.settled = t.count })
	t := s.turn.Load()
	if v.IsSettled(t.count) {
		return nil
	}
	_, err = s.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: string(t.mine), Count: t.count}}})
	return err
}

// ErrNoTurn means that the shipper has yet to settle a link, in its present turn, that has what a deletion rests on.
var ErrNoTurn = errors.New(`the shard has not yet found the store to be its own: if this lasts, see "tamp status"`)

// Look must pass just before each request that deletes. What is deleted must have been decided in a link that is
// settled in the given state. Any chore may call it.
func (s *Shipper) Look(ctx context.Context, decided chainstate.State) error {
	v, err := s.view(ctx)
	if err != nil {
		return err
	}
	t := s.turn.Load()
	if t == nil || t.settled < max(1, decided.GetSettled()) || t.tenure != decided.GetTenure() || t.tenure != v.GetTenure() || !v.MayDelete() || !isAgreed(v, t.first) {
		return ErrNoTurn
	}
	at, err := s.site(v)
	if err == nil {
		_, err = s.look(ctx, at, t)
	}
	if endsTurn(err) {
		s.doubted.Store(true)
	}
	return err
}

// InTurn reports, without a request, whether the last look found the store to be the shard's own.
func (s *Shipper) InTurn() bool {
	t := s.turn.Load()
	return t != nil && t.settled > 0 && !s.doubted.Load()
}

// Turn names the present turn, or is "" between two. What was seen in the store counts only within one.
func (s *Shipper) Turn() string {
	if t := s.turn.Load(); t != nil {
		return string(t.mine.Claim())
	}
	return ""
}

// Confirm settles all that the shard has applied, and waits until most replicas have had the same state since.
// It returns the state to give to Look.
func (s *Shipper) Confirm(ctx context.Context) (chainstate.State, error) {
	asked, err := chores.LogChain(ctx, s.shard, s.id, &wire.ChainStep{Step: &wire.ChainStep_Want{Want: true}})
	if err != nil {
		return asked, err
	}
	for began := s.env.Now(); ; {
		v, err := s.view(ctx)
		if err != nil || v.GetTenure() == asked.GetTenure() && v.IsAgreed(asked.GetWanted()) {
			return v.State, err
		}
		if s.since(began) > agreementPatience || !s.env.Sleep(ctx, poll) {
			return v.State, errors.New("most of the shard's replicas have not shown the same state")
		}
	}
}

// isAgreed reports whether most replicas had one state at a link or later, be that settled or not.
func isAgreed(v view, count uint64) bool { return v.GetAgreed().GetCount() >= count }

func damaged(listing *chain.Listing) bool {
	return slices.ContainsFunc(listing.Faults, func(f *chain.Fault) bool { return !errors.Is(f, chain.ErrStray) })
}

// noteFaults keeps a listing's stray and damaged objects for status, with what reading back has lately found.
func (s *Shipper) noteFaults(listing *chain.Listing) {
	all := listing.Faults
	for _, found := range []*finding{s.spoiled.Load(), s.found.Load()} {
		if found != nil && s.since(found.at) < damageShownFor &&
			!slices.ContainsFunc(all, func(f *chain.Fault) bool { return f.Path == found.fault.Path }) {
			all = append([]*chain.Fault{found.fault}, all...)
		}
	}
	var faults []string
	for _, fault := range all[:min(len(all), shownFaults)] {
		if faults = append(faults, fault.Error()); !slices.Contains(s.faults, fault.Error()) {
			s.log.Warn("an object in the chain's folder is passed over", "object", fault.Path, "cause", fault.Cause)
		}
	}
	s.faults = faults
}
