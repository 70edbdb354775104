package replica

import "github.com/quarrystone/tamp/internal/wire"

// A leader that does not take its ballots has lost the oldest beyond this many.
const maxBallots = 64

// A Ballot is one that a member has sent in the present term.
type Ballot struct {
	Member uint64
	*wire.Ballot
}

// SendBallot sends another member a digest of the machine's state. It may be lost.
func (r *Replica) SendBallot(member uint64, ballot *wire.Ballot) {
	for _, p := range r.peers {
		if p.member == member {
			r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Ballot{Ballot: ballot}, BallotTerm: r.log.term})
		}
	}
}

// receiveBallot drops one of another term, whose index may be that of another history's entry.
func (r *Replica) receiveBallot(p *peer, m *wire.ReplicaMessage) {
	if m.GetBallotTerm() == r.log.term {
		r.ballots = append(r.ballots[max(0, len(r.ballots)+1-maxBallots):], Ballot{p.member, m.GetBallot()})
	}
}

// TakeBallots returns those that have arrived since the last call.
func (r *Replica) TakeBallots() (ballots []Ballot) {
	ballots, r.ballots = r.ballots, nil
	return ballots
}

// Copied reports whether the machine's state goes back to another member's memory, and has not been proved since.
func (r *Replica) Copied() bool { return r.applier.copied }

// Proved says that the machine's state has matched one that was agreed without it.
func (r *Replica) Proved() { r.applier.copied = false }
