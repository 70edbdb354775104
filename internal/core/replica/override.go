package replica

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

// Override ends a recovery's wait by trusting the disks that have replied. It does nothing on a
// replica that is not waiting, and fails if those disks are too few. It covers the other members
// that have replied and are waiting too.
//
// It moves the term into a new timeline. No leader of that timeline lets its machine lead before an override
// entry is in the log, and no follower goes on before checking that what it applied is still there.
//
// The timeline is also later than that of heard, the highest term that a door is known to have followed.
// The trusted disks may have missed the override which began that one.
func (r *Replica) Override(_ time.Duration, heard uint64) error {
	if donor, err := r.OverrideDonor(); donor == 0 {
		return err
	}
	if r.stranded() != nil {
		r.recoverSeat()
	}
	r.census.Trust()
	r.log.term, r.log.vote = recovery.OverrideTerm(max(r.log.term, r.census.Term(), heard), r.random.Uint64()), r.seat
	r.disk.dirty = true
	for _, p := range r.peers {
		if !slices.Contains(r.census.Missing(), p.id) {
			p.trusted = r.generations[p.place]
		}
	}
	r.copyIfProven()
	return nil
}

// OverrideDonor returns the member whose log an override would take now, or 0 if this replica is not
// waiting. It fails if the disks that have replied are too few.
func (r *Replica) OverrideDonor() (uint64, error) {
	if r.vouchers.stage == claiming {
		return 0, errors.New("cannot override: " + r.explainVoucher())
	}
	census := cmp.Or(r.census, r.stranded())
	if census == nil || r.copying != nil {
		return 0, nil
	}
	if !census.Trustworthy() {
		return 0, errors.New("cannot override: " + census.Explain(r.nameOfHolder))
	}
	best, _ := census.Proof()
	return r.memberIn(best.Donor), nil
}

// PassOverDonor follows a failure to read the state of the OverrideDonor. Another member with the same log then takes its place.
func (r *Replica) PassOverDonor() {
	if r.census != nil {
		best, _ := r.census.Proof()
		r.census.PassOver(best.Donor)
	}
}

// Unapplied returns what the machine would be given if the rest of the log committed.
func (r *Replica) Unapplied() [][]byte {
	return proposals(r.log.after(r.applier.index, math.MaxUint64))
}

func proposals(logged []*pb.Entry) (entries [][]byte) {
	for _, e := range logged {
		if data := e.GetData(); len(data) > 0 {
			entries = append(entries, data[1:])
		}
	}
	return entries
}

// alignment checks this member's last committed entry against a leader of a later timeline.
// Raft takes committed entries on trust, and an override may have lost some.
type alignment struct {
	// The question last asked, at tick askedAt, of the leader of term.
	id, term, askedAt uint64
	commit            position
	// confirmed is the last term whose leader had the entry.
	confirmed uint64
}

// aligned reports whether Raft may hear from the leader of a term. If not, it asks the question.
func (r *Replica) aligned(leader *peer, term uint64) bool {
	a, commit := &r.alignment, r.log.at(r.log.commit)
	if recovery.Timeline(commit.Term) == recovery.Timeline(term) || commit.Index == 0 || r.log.last().Term == term || a.confirmed == term {
		return true
	}
	if a.term != term || a.commit != commit {
		a.id, a.term, a.commit = r.random.Uint64(), term, commit
	} else if r.ticks-a.askedAt < resendTicks {
		return false
	}
	a.askedAt = r.ticks
	r.send(leader, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Fetch{Fetch: &wire.Fetch{Id: a.id, After: commit.Wire()}}})
	return false
}

func (r *Replica) receiveAlignment(leader *peer, m *wire.Fetched) {
	a := &r.alignment
	stale := m.GetId() != a.id || m.GetTerm() != a.term || a.term < r.log.term || a.commit != r.log.at(r.log.commit)
	if r.raft == nil || stale || r.log.last().Term == a.term {
		return
	}
	if m.GetFound() {
		// Entering the leader's term at once keeps an older leader from committing more here.
		a.confirmed = a.term
		r.step(r.fromLeader(pb.MsgHeartbeat, leader.id, a.term))
		return
	}
	// A log that reaches the leader's term holds everything that this member may have helped to commit.
	r.stopRaft()
	r.dropFetch()
	r.beginCopy(leader, recovery.Proof{Donor: leader.id, Target: position{Term: a.term}, Term: a.term})
}
