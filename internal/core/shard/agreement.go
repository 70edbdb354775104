package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// Every replica takes a digest of its state at each entry that names a link, and followers tell the leader. Once a
// majority has the leader's, it logs that. Checkpoints and deletes wait for it, so one faulty memory reaches no store.

// A follower repeats its digest this often, until the log says that it is agreed.
const repeatDigestEvery = 500 * time.Millisecond

// agreement is what a replica remembers of comparing digests.
type agreement struct {
	// The last link for which it has sent a digest or logged an agreement, and when.
	count uint64
	at    time.Duration
}

func (s *Shard) compareDigests() {
	chain, own := s.catalog.Chain(), s.catalog.LinkDigests()
	if len(own) == 0 || own[len(own)-1].GetCount() <= chain.GetAgreed().GetCount() {
		return
	}
	news := own[len(own)-1]
	if s.leader != nil {
		news = s.agreedAmong(own)
	}
	if a := &s.agreement; news.GetCount() <= chain.GetAgreed().GetCount() || news.GetCount() == a.count && s.now-a.at < repeatDigestEvery {
		return
	}
	s.agreement = agreement{news.GetCount(), s.now}
	if s.leader == nil {
		s.replica.TellDigest(news)
		return
	}
	step := &wire.ChainStep{Tenure: chain.GetTenure(), Step: &wire.ChainStep_Agreed{Agreed: news}}
	s.leader.decisions = append(s.leader.decisions, &wire.Command{Op: &wire.Command_Chain{Chain: step}})
}

// agreedAmong returns the latest of the leader's digests that a majority has, or nil.
func (s *Shard) agreedAmong(own []*wire.LinkDigest) (agreed *wire.LinkDigest) {
	for _, digest := range own {
		votes := 1
		for _, theirs := range s.replica.Digests() {
			if theirs.GetCount() == digest.GetCount() && theirs.GetDigest() == digest.GetDigest() {
				votes++
			}
		}
		if 2*votes > int(s.cfg.Genesis.GetReplicas()) {
			agreed = digest
		}
	}
	return agreed
}
