package shipper

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	// A shard that waits for another, or watches for a twin, asks this often.
	askEvery = 500 * time.Millisecond
	// One that has lost, or lacks files, reads the store this often.
	stuckRest = 5 * time.Second
	// However often links are written, shard 0 watches this long.
	leastWatch = 3 * time.Second
)

// A turn is one leader's run of links. Each value is replaced, never changed.
type turn struct {
	tenure, term uint64
	// The last claim or link that it has written, and the last that it has named.
	mine, named chain.Name
	// The count of mine, or 0 for the claim, and that of the last link which a look has settled.
	count, settled uint64
	// The count of its first link. Until that is agreed, nothing vouches for this replica's own state.
	first uint64
	// The last link of the chain, and the way to it from a checkpoint.
	head chain.Link
	path chain.Path
	// When that checkpoint's link was written, by the store's clock.
	checkpointMs int64
	// The first link must have a checkpoint before it counts.
	needsCheckpoint bool
	// The listing that began it showed damage, and no checkpoint has followed.
	sawDamage bool
}

// update is for the chore that ships.
func (s *Shipper) update(change func(*turn)) {
	next := *s.turn.Load()
	change(&next)
	s.turn.Store(&next)
}

func (s *Shipper) endTurn() {
	s.turn.Store(nil)
	s.draft = nil
}

// dropDraft lets go of a state that would keep its files on the disk.
func (s *Shipper) dropDraft() {
	if s.draft != nil {
		s.endTurn()
	}
}

// A start is since when a shipper has been able to read the head, in some tenure.
type start struct {
	tenure uint64
	at     time.Time
	// How long the last reading took.
	reading time.Duration
	// The head of shard 0 when another shard began to watch it.
	first *chain.Head
	// The last claim whose write got no answer.
	claimInDoubt chain.Name
	// Why the last turn was given up, until a link has been written since.
	linkInDoubt error
}

var errNewTenure = waiting{"the shard has just begun an epoch or changed its phase", poll}

// beginTurn is rule 1: read, claim, and read again. The first reading only keeps a stale copy from disturbing anybody.
func (s *Shipper) beginTurn(ctx context.Context, tenure uint64) error {
	if s.start.at.IsZero() || s.start.tenure != tenure {
		// A new leader's first entry may begin an epoch.
		if _, err := chores.AskChain(ctx, s.shard, s.id); err != nil {
			return err
		}
		s.start = start{tenure: tenure, at: s.env.Now()}
	}
	askedAt := s.env.Now()
	v, at, head, err := s.readOwnHead(ctx, tenure)
	if s.start.reading = s.since(askedAt); err != nil {
		// An original could write no link in that time either.
		if s.start.at = s.env.Now(); !errors.Is(err, errNewTenure) {
			s.unhinderedAt = s.start.at
		}
		return err
	}
	if err := s.setClock(ctx, v, at); err != nil {
		return err
	}
	if err := s.heedHints(ctx, v, head); err != nil {
		return err
	}
	checked := s.mayLackFiles(v, head)
	if checked {
		began := s.env.Now()
		if err := s.cfg.FilesAreThere(ctx); err != nil {
			return waiting{err.Error(), max(stuckRest, s.since(began))}
		}
	}
	claim, err := s.claim(ctx, v.term, at, head)
	if err != nil {
		return err
	}
	switch v, at, head, err = s.readOwnHead(ctx, tenure); {
	case err != nil:
		return err
	case head.Last != claim:
		return fmt.Errorf("the store's last name is %q, just after the claim %q", head.Last, claim)
	case s.mayLackFiles(v, head) && !checked:
		return chain.ErrBroken
	}
	t := &turn{tenure: tenure, term: v.term, mine: claim, named: claim, head: head.Link, path: head.Path, sawDamage: damaged(head.Listing)}
	t.needsCheckpoint = checked || s.rotten.Load() || t.sawDamage
	if from := head.Path.Checkpoint.Name(); from != "" {
		h, err := at.Header(ctx, from)
		if _, isDamage := errors.AsType[*chain.Fault](err); err != nil && !isDamage {
			return err
		}
		t.checkpointMs, t.needsCheckpoint = h.GetTimeMs(), t.needsCheckpoint || err != nil
	}
	s.turn.Store(t)
	s.ballast, s.lookedAt = ballast{}, s.env.Now()
	// A store may answer claims and no link. Status must then go on showing that, and the turns must not follow each other at full speed.
	return s.start.linkInDoubt
}

// claim writes one that is above the head and the log. Any time may have passed since the head was read, in some term.
func (s *Shipper) claim(ctx context.Context, term uint64, at site, head *chain.Head) (chain.Name, error) {
	v, err := s.view(ctx)
	if err != nil {
		return "", err
	}
	if v.term != term {
		return "", errTurnOver
	}
	// An earlier claim of this replica's may still be on its way, and must not overtake this one.
	claim := chain.Claim(max(head.Last.Turn(), chain.Name(v.LastNamed()).Turn(), s.start.claimInDoubt.Turn())+1, s.env.Uint64())
	if err = at.PutClaim(ctx, claim); errors.Is(err, s3store.ErrInDoubt) {
		s.start.claimInDoubt = claim
	}
	return claim, err
}

// readOwnHead fails unless the head is in the shard's past. It logs the news that it is not, that it is again, or that links have gone.
func (s *Shipper) readOwnHead(ctx context.Context, tenure uint64) (v view, at site, head *chain.Head, err error) {
	if v, err = s.view(ctx); err != nil {
		return v, at, nil, err
	}
	if at, err = s.site(v); err != nil {
		return v, at, nil, err
	}
	if head, err = at.Head(ctx); err != nil {
		return v, at, nil, err
	}
	s.noteFaults(head.Listing)
	before := v
	// A name is logged before it is written, so a view that is later than the listing knows all its own.
	switch v, err = s.view(ctx); {
	case err != nil:
	case before.GetTenure() != tenure || v.GetTenure() != tenure:
		err = errNewTenure
	case head.Link.Name != "" && !v.Owns(string(head.Link.Name)):
		err = s.lose(ctx, v, head.Link)
	case v.Phase() == chainstate.Lost:
		err = s.regain(ctx, v, head)
	case !v.MayClaim():
		err = errNewTenure
	case wasRolledBack(head, before):
		err = s.noteRollback(ctx, v)
	}
	return v, at, head, err
}

// mayLackFiles reports whether the store may not be the one in which the shard has been committing files.
func (s *Shipper) mayLackFiles(v view, head *chain.Head) bool {
	// A rival whose links are no longer whole may have deleted files all the same.
	strangeLink := head.LastLink() > head.Link.Name && !v.Owns(string(head.LastLink()))
	return v.Phase() == chainstate.Arriving || string(head.Link.Name) < v.GetSettledName() || strangeLink
}

// lose logs that the head is another history's, and stops the other shards.
func (s *Shipper) lose(ctx context.Context, v view, head chain.Link) error {
	rival := &tampv1.Rival{Link: string(head.Name), Writer: head.Header.GetWriter(), SinceUnixMs: uint64(head.Header.GetTimeMs())}
	now, err := s.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Lost{Lost: rival}})
	if err != nil {
		return err
	}
	if now.Phase() != chainstate.Lost {
		return waiting{"this replica is behind its shard", poll}
	}
	if v.Phase() != chainstate.Lost {
		s.log.Error("another copy of the cluster has continued this shard's history, so this one takes no more writes", "link", head.Name, "writer", rival.GetWriter())
	}
	for other := range s.genesis.GetShards() {
		if other != s.id {
			// One that is down hears of it the next time.
			_, _ = chores.LogChain(ctx, s.shard, other, siblingStep(s.id, true))
		}
	}
	return waiting{"", stuckRest}
}

// regain ends a loss once the rival's links have left the store. The rival may have deleted files, or be about to write
// its chain again, so an empty store is not enough.
func (s *Shipper) regain(ctx context.Context, v view, head *chain.Head) error {
	if head.Link.Name == "" || head.LastLink() != head.Link.Name || s.cfg.FilesAreThere(ctx) != nil {
		return waiting{"", stuckRest}
	}
	if err := s.noteRollback(ctx, v); err != nil {
		return err
	}
	if _, err := s.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Found{Found: v.GetRival().GetLink()}}); err != nil {
		return err
	}
	s.log.Warn("the store no longer has the other copy's links, so this cluster goes on")
	return errNewTenure
}

// reviewSiblings lets a halted shard go on once the shards that halted it are no longer lost.
func (s *Shipper) reviewSiblings(ctx context.Context, v view) {
	if len(v.GetLostShards()) == 0 || s.since(s.askedAt) < askEvery {
		return
	}
	s.askedAt = s.env.Now()
	for _, other := range v.GetLostShards() {
		if theirs, err := chores.AskChain(ctx, s.shard, other); err != nil || theirs.Phase() == chainstate.Lost {
			return
		}
		_, _ = chores.LogChain(ctx, s.shard, s.id, siblingStep(other, false)) // The next review tries again.
	}
}

func siblingStep(shard uint32, lost bool) *wire.ChainStep {
	return &wire.ChainStep{Step: &wire.ChainStep_Sibling{Sibling: &wire.Sibling{Shard: shard, Lost: lost}}}
}
