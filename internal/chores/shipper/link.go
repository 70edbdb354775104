package shipper

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

// A draft is a link that is named, and is not yet whole in the store. It is tried again only if the store refused it.
// A write that is in doubt ends the turn, just as a crash of the leader would, so that no second write races with it.
type draft struct {
	name    chain.Name
	count   uint64
	parent  chain.Link
	header  *wire.LinkHeader
	entries [][]byte
	// The state at its end, if it is to have a checkpoint.
	state  io.WriterTo
	upload *chain.Upload
	// The log's floor when it was named.
	floor chain.Name
	// Set once the store has it.
	link chain.Link
}

// A replica that copies a later state never has a ballot for a link. So one that waits this long for them gives way to another.
const ballotPatience = 30 * time.Second

var errTurnOver = waiting{"its turn is over, and it is claiming another", 0}

// cut names the next link. Any doubt ends the turn, since a turn's links have no gaps.
func (s *Shipper) cut(ctx context.Context, v view, at site) error {
	if err := s.setClock(ctx, v, at); err != nil {
		return err
	}
	t := s.turn.Load()
	if err := s.noteSilence(ctx, v, t.head); err != nil {
		return err
	}
	d := &draft{name: t.mine.Next(), parent: t.head}
	checkpoint := t.needsCheckpoint || s.checkpointIsDue(t) || s.purgeWantsCheckpoint(v.purges)
	// Freezing is brief if nearly all tables are prepared.
	for prepared := false; !prepared; {
		err := s.shard.Outbox(ctx, func(c *catalog.Reader, o *outbox.Outbox) {
			if !o.HasLogAfter(string(d.parent.Name)) {
				d.parent, checkpoint = chain.Link{}, true
			}
			prepared = !checkpoint || c.PrepareRoot()
		})
		if err != nil {
			return err
		}
	}
	if d.parent.Name == "" && t.count > 0 {
		s.endTurn() // Only a turn's first link may lack a parent.
		return errTurnOver
	}
	s.cutAt = s.env.Now()
	cut := &wire.Cut{Name: string(d.name), Parent: string(d.parent.Name), Head: string(t.head.Name), Checkpoint: checkpoint, Term: t.term, Purged: v.purges.here}
	after, err := s.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: cut}})
	if err == nil && (after.GetTenure() != t.tenure || after.LastNamed() != string(d.name)) {
		err = errTurnOver
	}
	if d.count, d.floor = after.GetNamed(), chain.Name(after.GetFloor()); err == nil {
		err = s.fill(ctx, d, t)
	}
	if err != nil {
		s.endTurn()
		return err
	}
	s.draft = d
	s.update(func(t *turn) { t.named, t.needsCheckpoint = d.name, t.needsCheckpoint || d.parent.Name == "" })
	return nil
}

// fill takes a link's content from the replica, which may have stopped leading since the cut.
func (s *Shipper) fill(ctx context.Context, d *draft, t *turn) error {
	d.header = &wire.LinkHeader{TimeMs: s.nowMs(), Shards: s.genesis.GetShards(), Writer: s.cfg.Writer}
	if d.parent.Name == "" {
		d.header.Previous = string(t.head.Name)
	}
	if s.id == catalog.ClusterShard && s.cfg.Addresses != nil {
		d.header.Whereabouts = &wire.Whereabouts{Cluster: s.genesis.GetClusterId(), Addresses: s.cfg.Addresses()}
	}
	whole := false
	err := s.shard.Outbox(ctx, func(c *catalog.Reader, o *outbox.Outbox) {
		if d.state = o.TakeState(string(d.name)); d.parent.Name != "" {
			d.entries, whole = o.Log(string(d.parent.Name), string(d.name))
		}
		whole = (whole || d.parent.Name == "") && (d.state != nil || d.parent.Name != "" && !t.needsCheckpoint) && c.Chain().GetTenure() == t.tenure
		o.DescribeEnd(string(d.name), d.header)
		s.header(c, d.header)
	})
	if err == nil && !whole {
		return errTurnOver
	}
	if n := len(d.entries); n > 0 {
		last, _ := wire.ReadEntry(d.entries[n-1]) // It has been applied.
		d.header.TimeMs = cmp.Or(max(last.UnixMs, 0), d.header.TimeMs)
	}
	d.header.ClocksBehindMs = s.clocksBehindMs(ctx, d)
	return err
}

// header adds what a link says of the phase. That is the one at the cut, since any change of it ends the tenure.
func (*Shipper) header(c *catalog.Reader, h *wire.LinkHeader) {
	h.BeatMs = min(c.Settings().GetShipEveryMs(), uint64(beat.Milliseconds()))
	if c.Chain().GetStage() == chainstate.Sealed {
		h.SealedFor = c.Settings().GetStore()
	}
	// A takeover arrives too, in an epoch of its own.
	if now := c.Chain(); now.GetStage() == chainstate.Arriving && now.IsSettled(now.GetEpoch().GetLink()) {
		h.MovedAfter = now.GetSettledName()
	}
}

// send writes the draft, and settles it.
func (s *Shipper) send(ctx context.Context, v view, at site) error {
	d := s.draft
	if d.link.Name == "" {
		link, err := at.PutLink(ctx, d.name, d.parent, d.header, d.entries)
		if errors.Is(err, s3store.ErrInDoubt) {
			return s.giveUpDraft(err)
		} else if err != nil {
			return s.lookAfter(ctx, at, err)
		}
		d.link, d.entries = link, nil
	}
	if err := s.planUpload(ctx, at, d); err != nil {
		return s.lookAfter(ctx, at, err)
	}
	var first chain.Checkpoint
	if s.turn.Load().needsCheckpoint {
		if !isAgreed(v, d.count) && s.since(s.cutAt) > ballotPatience {
			s.endTurn()
			return errTurnOver
		}
		if !isAgreed(v, d.count) {
			// The chain is not to be trusted, or does not reach here.
			return cmp.Or[error](s.tell(ctx, v.GetTenure(), outbox.Referee{Link: d.count}), waiting{"a checkpoint waits for most replicas to have the same state", poll})
		}
		var err error
		if first, err = at.PutCheckpoint(ctx, d.link, d.state, d.upload); errors.Is(err, chain.ErrUnreadableState) {
			s.endTurn()
			return err
		} else if errors.Is(err, chain.ErrManifestInDoubt) {
			return s.giveUpDraft(err)
		} else if err != nil {
			return s.lookAfter(ctx, at, err)
		}
	} else if d.state != nil {
		s.unsaved.Store(&frozenLink{v.GetTenure(), d.count, d.link, d.state, d.upload})
	}
	s.update(func(t *turn) {
		t.mine, t.count, t.head, t.path = d.name, d.count, d.link, t.path.Then(d.link)
		t.first = cmp.Or(t.first, d.count)
		if d.state != nil {
			t.checkpointMs = d.header.GetTimeMs()
		}
		if t.needsCheckpoint {
			t.path, t.needsCheckpoint, t.sawDamage = t.path.From(first), false, false
		}
	})
	if s.draft = nil; d.state != nil {
		s.rotten.Store(false)
	}
	s.start.linkInDoubt = nil
	s.ballast.fit(v, d.link.Bytes)
	return s.settle(ctx, v, at)
}

// giveUpDraft follows a write that is in doubt. The next turn has other names, and its first link has the same entries, unless
// the store shows by then that this one has landed.
func (s *Shipper) giveUpDraft(cause error) error {
	s.endTurn()
	s.start.linkInDoubt = cause
	return cause
}

// lookAfter follows a write that failed. A store that takes none may still show that the turn is over.
func (s *Shipper) lookAfter(ctx context.Context, at site, cause error) error {
	if s.since(s.lookedAt) >= stuckRest {
		if _, err := s.ownLook(ctx, at); s.turn.Load() == nil {
			return errors.Join(cause, err)
		}
	}
	return cause
}
