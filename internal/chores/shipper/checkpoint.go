package shipper

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	checkpointRest = 500 * time.Millisecond
	// However small the state, this much log may follow its checkpoint.
	leastLogBytes = 16 << 20
	// However large, no more than this, since a checkpoint costs only what has changed.
	mostLogBytes = 256 << 20
	// Each turn leaves a claim, which a look must list too.
	checkpointTurns = 100
)

// A frozenLink is a link that is in the store, and the state at its end, which is not.
type frozenLink struct {
	tenure, count uint64
	link          chain.Link
	state         io.WriterTo
	upload        *chain.Upload
}

// checkpointIsDue bounds what a restore must replay, and what a look must list.
func (s *Shipper) checkpointIsDue(t *turn) bool {
	if s.unsaved.Load() != nil || s.saved.Load() != nil {
		return false
	}
	from := t.path.Checkpoint
	age := time.Duration(s.nowMs()-t.checkpointMs) * time.Millisecond
	return s.rotten.Load() || age.Abs() >= s.cfg.CheckpointEvery || len(t.path.Links()) >= s.cfg.CheckpointLinks ||
		t.path.LogBytes() >= min(max(2*from.Bytes(), leastLogBytes), mostLogBytes) || t.mine.Turn() >= from.Name().Turn()+checkpointTurns
}

// planUpload decides, once, which pieces a draft's checkpoint shares. After damage in the store it shares none.
func (s *Shipper) planUpload(ctx context.Context, at site, d *draft) error {
	if d.state == nil || d.upload != nil {
		return nil
	}
	t := s.turn.Load()
	latest := t.path.Checkpoint
	if t.sawDamage || s.rotten.Load() {
		latest = chain.Checkpoint{}
	}
	pieces, err := at.Reusable(ctx, latest, d.floor)
	if err == nil && !t.needsCheckpoint { // Links wait for one that is needed.
		pieces, err = s.withoutBackedUp(ctx, pieces)
	}
	if err == nil {
		d.upload = &chain.Upload{Reusable: pieces}
	}
	return err
}

// withoutBackedUp leaves out the pieces that a backup may need, so that one which rots cannot spoil the later backups too.
func (s *Shipper) withoutBackedUp(ctx context.Context, pieces []*wire.Piece) ([]*wire.Piece, error) {
	var holds []*wire.BackupHold
	if err := s.shard.Inspect(ctx, func(c *catalog.Reader) { holds = c.Backups().GetHolds() }); err != nil {
		return nil, err
	}
	latest := ""
	for _, h := range holds {
		if h.Settled {
			latest = max(latest, h.At.GetLink())
		}
	}
	// A piece's name starts with that of the link that first needed it.
	return slices.DeleteFunc(pieces, func(p *wire.Piece) bool { return latest != "" && p.Object < latest+"~" }), nil
}

// saveCheckpoint is a chore of its own, so that links go on while a large state is written.
func (s *Shipper) saveCheckpoint(ctx context.Context) (time.Duration, error) {
	f := s.unsaved.Load()
	if f == nil {
		return checkpointRest, nil
	}
	v, err := s.view(ctx)
	if err != nil {
		return 0, err
	}
	// A checkpoint is only a shorter way to a link that is whole without it. In a full store it must not take the room of a link.
	if t := s.turn.Load(); t == nil || t.tenure != f.tenure || t.mine.Claim() != f.link.Name.Claim() || v.GetFull() {
		s.unsaved.CompareAndSwap(f, nil)
		return checkpointRest, nil
	}
	if !v.IsAgreed(f.count) {
		return checkpointRest, nil
	}
	at, err := s.site(v)
	if err != nil || v.GetTenure() != f.tenure {
		return checkpointRest, err
	}
	checkpoint, err := at.PutCheckpoint(ctx, f.link, f.state, f.upload)
	if errors.Is(err, chain.ErrUnreadableState) || errors.Is(err, chain.ErrManifestInDoubt) {
		s.unsaved.CompareAndSwap(f, nil)
	}
	if err != nil {
		return 0, err
	}
	s.saved.Store(&checkpoint)
	s.unsaved.CompareAndSwap(f, nil)
	return checkpointRest, nil
}

// takeCheckpoint starts the turn's path at a checkpoint that it has saved. One of an earlier turn may have pieces that this one is condemning.
func (s *Shipper) takeCheckpoint() {
	if checkpoint := s.saved.Swap(nil); checkpoint != nil && checkpoint.Name().Claim() == s.turn.Load().mine.Claim() {
		s.update(func(t *turn) { t.path = t.path.From(*checkpoint) })
	}
}
