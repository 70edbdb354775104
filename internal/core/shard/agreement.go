package shard

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// Replicas apply the same entries, so they hold the same state, unless there is a bug or a fault in memory. To find that
// out, each takes a digest at the same places of the log, and sends it to the leader as a ballot. A place is known by its
// index in Raft's log, which no damage to the state can move. There is one at each entry that names a link, every few
// seconds in a busy shard, and wherever the log comes to rest.
//
// The leader works out which digest is right (see jury), and tells those who sent one. A replica that has another knows
// that it is damaged.

const (
	// The log has come to rest after this long without an entry. It is then compared again and again.
	restAfter, compareRestingEvery = time.Second, 10 * time.Second
	// A shard that does not rest, and names no link, is compared after this long.
	compareBusyAfter = 6 * time.Second
	// A follower repeats its latest ballot this often until it has the verdict.
	repeatBallotEvery = 500 * time.Millisecond
	// A replica remembers this many of its ballots, which outlasts the replay of a chain.
	keptBallots = 2048
)

// agreement is one replica's part in comparing.
type agreement struct {
	// By rising index.
	own     []*wire.Ballot
	takenAt time.Duration
	// The last entry that it applied and when, and when it applied the first after its last ballot.
	applied              uint64
	appliedAt, busySince time.Duration
	// The term in which it has sent its ballots, how many it has yet to send, and when it last sent one.
	term   uint64
	unsent int
	sentAt time.Duration
	// The index of the latest verdict that it has had, and whether that was against it.
	judged  uint64
	damaged bool
	// When the present spell of refusing to give its state began, and when it last refused.
	firstRefusedAt, lastRefusedAt time.Duration
}

// takeBallot records the state after the entry with this index.
func (s *Shard) takeBallot(index uint64, link uint64) {
	a := &s.agreement
	ballot := &wire.Ballot{Index: index, Link: link, Digest: s.catalog.Storage().FreshDigest()}
	if last := len(a.own) - 1; last >= 0 && a.own[last].GetIndex() == index {
		ballot.Link, a.own = a.own[last].GetLink(), a.own[:last]
		a.judged = min(a.judged, index-1)
	}
	a.own = append(a.own[max(0, len(a.own)+1-keptBallots):], ballot)
	a.takenAt, a.unsent = s.now, min(a.unsent+1, len(a.own))
}

// voteOnEntry follows each entry that is applied.
func (s *Shard) voteOnEntry() {
	if link, compared := s.catalog.Reader().Compared(); compared && s.old == nil {
		s.takeBallot(s.replica.Status().Applied, link)
	}
}

// compare is called at each tick.
func (s *Shard) compare() {
	a, status := &s.agreement, s.replica.Status()
	unballoted := len(a.own) == 0 || a.own[len(a.own)-1].GetIndex() != status.Applied
	if status.Applied != a.applied {
		a.applied, a.appliedAt = status.Applied, s.now
		if a.busySince <= a.takenAt {
			a.busySince = s.now
		}
	}
	if status.Leader == 0 || s.old != nil || status.Stateless {
		return
	}
	switch resting := s.now-a.appliedAt >= restAfter; {
	case s.cfg.Genesis.GetReplicas() == 1:
	case resting && (unballoted || s.now-a.takenAt >= compareRestingEvery):
		s.takeBallot(status.Applied, 0)
	case s.leader != nil && unballoted && a.busySince > a.takenAt && s.now-a.busySince >= compareBusyAfter:
		a.busySince = s.now
		s.leader.decide(&wire.Command{Op: &wire.Command_Chain{Chain: &wire.ChainStep{Step: &wire.ChainStep_Compare{Compare: true}}}})
	}
	if status.Leader == s.cfg.Replica.ID && s.leader == nil {
		return
	}
	s.sendBallots(status.Leader, status.Term)
	for _, b := range s.replica.TakeBallots() {
		if b.GetVerdict() {
			s.hearVerdict(b.Ballot)
		} else if s.leader != nil {
			s.leader.hearBallot(b.Member, b.Ballot)
		}
	}
	if s.leader != nil {
		s.leader.hearReferee()
	}
}

func (s *Shard) sendBallots(leader, term uint64) {
	a := &s.agreement
	if len(a.own) == 0 {
		return
	}
	// The last link's ballot matters most, and a later one must not hide its loss.
	pending := a.own[len(a.own)-a.unsent:]
	if a.term != term || s.now-a.sentAt >= repeatBallotEvery && a.unsent == 0 {
		chain := s.catalog.Reader().Chain()
		pending = slices.DeleteFunc(slices.Clone(a.own), func(b *wire.Ballot) bool {
			awaited := b.GetLink() == chain.GetNamed() && b.GetLink() > chain.GetAgreed().GetCount()
			return !awaited && (b != a.own[len(a.own)-1] || b.GetIndex() <= a.judged && a.term == term)
		})
		a.sentAt = s.now
	}
	a.term, a.unsent = term, 0
	for _, own := range pending {
		ballot := &wire.Ballot{Index: own.GetIndex(), Link: own.GetLink(), Digest: own.GetDigest(), Voteless: s.replica.Copied() || a.damaged}
		if a.sentAt = s.now; s.leader != nil {
			s.leader.hearBallot(leader, ballot)
		} else {
			s.replica.SendBallot(leader, ballot)
		}
	}
}

func (s *Shard) hearVerdict(right *wire.Ballot) {
	a := &s.agreement
	own := ballotAt(a.own, right.GetIndex())
	if own == nil || right.GetIndex() < a.judged {
		return
	}
	if a.judged, a.damaged = right.GetIndex(), own.GetDigest() != right.GetDigest(); !a.damaged {
		s.replica.Proved()
	}
}

func ballotAt(ballots []*wire.Ballot, index uint64) *wire.Ballot {
	if i := slices.IndexFunc(ballots, func(b *wire.Ballot) bool { return b.GetIndex() == index }); i >= 0 {
		return ballots[i]
	}
	return nil
}
