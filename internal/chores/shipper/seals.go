package shipper

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/chainstate"
)

// heedSeals precedes the first settling in a turn. A twin's seal may have been the head until this turn's link beat it,
// and an operator may have followed it. So the link gets a note that says the same, which stops the next claim.
func (s *Shipper) heedSeals(ctx context.Context, v view, at site, listing *chain.Listing) error {
	t := s.turn.Load()
	if t.settled > 0 || v.GetStage() != chainstate.Open {
		return nil
	}
	// If this turn's first link has a checkpoint, the look began there, above any seal.
	settled := chain.Name(v.GetSettledName())
	listing, err := at.Reaching(ctx, listing, settled)
	if err != nil {
		return err
	}
	for _, name := range listing.LinksAfter(settled) {
		if name.Claim() == t.mine.Claim() || v.Owns(string(name)) {
			continue
		}
		header, err := at.Header(ctx, name)
		if _, isDamage := errors.AsType[*chain.Fault](err); isDamage || errors.Is(err, fs.ErrNotExist) || err == nil && header.GetSealedFor() == nil {
			continue
		}
		if err == nil {
			err = at.PutNote(ctx, t.named, header.GetSealedFor().GetEndpoint())
		}
		s.endTurn()
		return cmp.Or[error](err, errTurnOver)
	}
	return nil
}
