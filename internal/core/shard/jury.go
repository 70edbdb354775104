package shard

import (
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
)

// A jury is a leader's record of the ballots of its term. It finds the right digest for each place in the log:
//
//   - That of a majority of the replicas. One whose state was copied from another's memory has no vote until it has
//     matched a right digest, or a damaged replica would vote twice.
//   - With no majority, the one that replaying the chain gives, if some replica has it. The chain carries log, so it
//     owes nothing to any replica's memory.
//   - Where there is no chain to replay, and so nothing better to go by, copies count too, if nobody disagrees.
//
// The leader logs each link at which its own digest is right, since checkpoints and deletes wait for that. It also logs
// who is wrong, for status.
type jury struct {
	// By member, in the order of their arrival.
	ballots map[uint64][]*wire.Ballot
	// The last link that it has logged as agreed, and the last place by which it has named members.
	agreed, namedAt uint64
	named           []uint64
	referee         outbox.Referee
	// The latest verdict. A resting log is compared again at the same place, where the right digest cannot change.
	latest *wire.Ballot
}

// wasRight reports whether a member had the right digest at the latest verdict.
func (j *jury) wasRight(member uint64) bool {
	b := ballotAt(j.ballots[member], j.latest.GetIndex())
	return b != nil && b.GetDigest() == j.latest.GetDigest()
}

// decide logs a command of the leader's own.
func (l *leader) decide(cmd *wire.Command) { l.decisions = append(l.decisions, cmd) }

func (l *leader) hearBallot(member uint64, ballot *wire.Ballot) {
	j := &l.jury
	if j.ballots == nil {
		j.ballots, j.named = map[uint64][]*wire.Ballot{}, l.catalog.Reader().Diverged()
	}
	earlier := slices.DeleteFunc(j.ballots[member], func(b *wire.Ballot) bool { return b.GetIndex() == ballot.GetIndex() })
	j.ballots[member] = append(earlier[max(0, len(earlier)+1-keptBallots):], ballot)
	l.judge(ballot.GetIndex())
}

// hearReferee judges a link again, once the shipper has replayed it or has found that it cannot.
func (l *leader) hearReferee() {
	if l.jury.referee == l.outbox.Referee {
		return
	}
	l.jury.referee = l.outbox.Referee
	if i := slices.IndexFunc(l.agreement.own, func(b *wire.Ballot) bool { return b.GetLink() == l.jury.referee.Link }); i >= 0 {
		l.judge(l.agreement.own[i].GetIndex())
	}
}

func (l *leader) judge(index uint64) {
	holders, heard := l.replica.Holders(), map[uint64]*wire.Ballot{}
	for _, member := range holders {
		if b := ballotAt(l.jury.ballots[member], index); b != nil {
			heard[member] = b
		}
	}
	right := l.jury.latest
	if right.GetIndex() != index {
		right = l.rightAmong(heard)
	}
	if right.GetIndex() > l.jury.latest.GetIndex() {
		l.jury.latest = right
	}
	l.nameTheWrong(index, heard, right, holders)
	if right == nil {
		return
	}
	for _, member := range slices.Sorted(maps.Keys(heard)) {
		if verdict := (&wire.Ballot{Index: index, Digest: right.GetDigest(), Verdict: true}); member == l.cfg.Replica.ID {
			l.hearVerdict(verdict)
		} else {
			l.replica.SendBallot(member, verdict)
		}
	}
	chain, own := l.catalog.Reader().Chain(), heard[l.cfg.Replica.ID]
	if link := own.GetLink(); link > max(l.jury.agreed, chain.GetAgreed().GetCount()) && own.GetDigest() == right.GetDigest() {
		l.jury.agreed = link
		step := &wire.ChainStep{Tenure: chain.GetTenure(), Step: &wire.ChainStep_Agreed{Agreed: &wire.LinkDigest{Count: link, Digest: own.GetDigest()}}}
		l.decide(&wire.Command{Op: &wire.Command_Chain{Chain: step}})
	}
}

// rightAmong returns a ballot with the right digest, or nil.
func (l *leader) rightAmong(heard map[uint64]*wire.Ballot) *wire.Ballot {
	replicas, referee := len(l.replica.Holders()), l.jury.referee
	votes, all := map[uint64]int{}, map[uint64]int{}
	for _, b := range heard {
		if all[b.GetDigest()]++; !b.GetVoteless() {
			votes[b.GetDigest()]++
		}
	}
	for _, member := range slices.Sorted(maps.Keys(heard)) {
		if b := heard[member]; 2*votes[b.GetDigest()] > replicas {
			return b
		}
	}
	for _, member := range slices.Sorted(maps.Keys(heard)) {
		b := heard[member]
		refereed := b.GetLink() != 0 && b.GetLink() == referee.Link
		undisputed := len(all) == 1 && 2*len(heard) > replicas
		switch {
		case refereed && referee.Replayed && referee.Digest == b.GetDigest(),
			refereed && !referee.Replayed && undisputed,
			(replicas == 1 || !l.catalog.Reader().HasStore()) && undisputed && len(heard) == replicas:
			return b
		}
	}
	return nil
}

// nameTheWrong logs any news of who differs. A member stays named until it has been compared again, or has given up its seat.
func (l *leader) nameTheWrong(index uint64, heard map[uint64]*wire.Ballot, right *wire.Ballot, holders []uint64) {
	j, replicas := &l.jury, len(l.replica.Holders())
	if index < j.namedAt || right == nil && 2*len(heard) <= replicas {
		return
	}
	// A tie overturns no verdict: those that were named have no say in it.
	others := map[uint64]bool{}
	for member, b := range heard {
		if !slices.Contains(j.named, member) {
			others[b.GetDigest()] = true
		}
	}
	named := slices.DeleteFunc(slices.Sorted(slices.Values(holders)), func(member uint64) bool {
		switch b := heard[member]; {
		case b != nil && right != nil:
			return b.GetDigest() == right.GetDigest()
		case b != nil && len(others) > 1:
			return false
		}
		return !slices.Contains(j.named, member)
	})
	// A member that is always a little behind must still be compared, so only news moves this on.
	if !slices.Equal(named, j.named) {
		j.named, j.namedAt = named, index
		l.decide(&wire.Command{Op: &wire.Command_Divergence{Divergence: &wire.Divergence{Members: named}}})
	}
}
