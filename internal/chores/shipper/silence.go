package shipper

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file notices a silence: 7 s or more in which shard 0 wrote no link, though it normally writes one every 5 s. With a short
// --ship-every, another copy watches for less, down to 3 s, and so a shorter silence counts.
//
// During a silence, another copy of the cluster can take over the store, and acknowledge an ingest that this cluster
// began. If the store is then rolled back, that copy's links vanish, and the silence is the only sign that it may have
// existed. So shard 0 tells every shard of each silence, and each shard keeps the uploads of the writers that vanished
// around it. catalog/lapsed.go has a worked case.

// SilenceMessage is what the leader of shard 0 then logs.
const SilenceMessage = "nothing was saved to the store for a while, so the uploads of writers that vanished meanwhile are not swept"

// noteSilence precedes the link that follows a head.
func (s *Shipper) noteSilence(ctx context.Context, v view, head chain.Link) error {
	silent := s.nowMs()-head.Header.GetTimeMs() >= v.watch(watch).Milliseconds()
	// A new epoch has spared all earlier uploads, and a new store has only a copy of the chain.
	resumes := v.Phase() != chainstate.Arriving && v.IsSettled(v.GetEpoch().GetLink())
	if !silent || !resumes || s.id != catalog.ClusterShard || v.level < wire.Level4 || v.HasHeardOfSilence(string(head.Name)) {
		return nil
	}
	s.log.Info(SilenceMessage)
	return s.tellOfSilence(ctx, s.id, string(head.Name))
}

func (s *Shipper) tellOfSilence(ctx context.Context, shard uint32, after string) error {
	_, err := chores.LogChain(ctx, s.shard, shard, &wire.ChainStep{Step: &wire.ChainStep_SilentAfter{SilentAfter: after}})
	return err
}

// A silenceTeller is shard 0's chore that tells the others soon, so that they do not spare later uploads too.
type silenceTeller struct {
	*Shipper
	told string
}

func (t *silenceTeller) step(ctx context.Context) (time.Duration, error) {
	v, err := t.view(ctx)
	if err != nil || v.GetSilentAfter() == t.told || v.GetSilentAfter() == "" {
		return time.Second, err
	}
	t.told = v.GetSilentAfter()
	return time.Second, t.eachOtherShard(func(other uint32) error {
		_ = t.tellOfSilence(ctx, other, t.told) // One that is down asks before it sweeps.
		return nil
	})
}
