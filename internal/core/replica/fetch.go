package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

// A member that is copying renews its Hold this often, and the Hold lasts this long.
const holdEveryTicks, holdTicks = 8, 120

// fetch is another member's state on its way here.
type fetch struct {
	file, donor uint64
	// least is an index that the state includes. term is this member's when the fetch began.
	least, term uint64
	// These are set when it arrives.
	snapshot *wire.Snapshot
	state    any
}

// sendHolds asks everyone to keep what follows the copy in progress: any of them may lead by its end.
func (r *Replica) sendHolds() {
	hold, recipients := &wire.Hold{}, r.peers
	if r.handover.tenure != wire.Tenure_TENURE_HOLDING {
		recipients = r.handover.outsiders
	}
	switch {
	case r.handover.tenure == wire.Tenure_TENURE_DEPARTED:
		return
	case r.snapshots.fetch != nil:
		hold.Index = r.snapshots.fetch.least
	case r.copying != nil:
		hold.Index = r.copying.End().Index
	case r.raft == nil && r.census == nil, r.disk.synced < r.log.snapshot.GetIndex():
		// Storing a large copy can outlast a Hold, and no leader hears of its entries until then.
		hold.Index = r.log.last().Index
	default:
		return
	}
	for _, p := range recipients {
		r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hold{Hold: hold}})
	}
}

func (r *Replica) hold(p *peer, index uint64) { p.held, p.heldAt = index, max(r.ticks, 1) }

// receiveOffer handles a leader's MsgSnap, which Raft sees only once the file is here.
func (r *Replica) receiveOffer(p *peer, m *wire.RaftMessage) {
	if m.GetTerm() < r.log.term || m.GetOffer() == nil {
		return
	}
	// shared is the last entry that the leader is sure to have, or to have had.
	shared := r.log.at(r.log.commit)
	if offered := recovery.PositionOf(m.GetSnapshot()); r.log.last().Term == m.GetTerm() {
		shared = r.log.last()
	} else if offered.Index > shared.Index && r.log.holds(offered) {
		shared = offered
	}
	probe := r.fromLeader(pb.MsgApp, p.id, m.GetTerm())
	probe.Index, probe.LogTerm = &shared.Index, &shared.Term
	r.step(probe)
	// The leader may need this member for a majority, so a copy from a member that has gone silent must not hold it up.
	if f := r.snapshots.fetch; f != nil && f.snapshot == nil && shared.Index < m.GetIndex() && slices.Contains(m.GetOffer().GetUnheard(), f.donor) {
		r.dropFetch()
	}
	// The leader may only have been out of date, as it is after this member's recovery.
	// The reply to the probe then lets it go on from its log.
	if shared.Index < m.GetIndex() && r.snapshots.fetch == nil {
		r.fetchSnapshot(p, m.GetOffer())
	}
}

func (r *Replica) fetchSnapshot(from *peer, offer *wire.SnapshotOffer) {
	file := r.newFile()
	r.snapshots.fetch = &fetch{file: file, donor: from.member, least: offer.GetIndex(), term: r.log.term}
	r.chores = append(r.chores, func() { r.env.FetchSnapshot(from.member, offer.GetTicket(), file) })
	r.sendHolds()
}

// SnapshotFetched ends a FetchSnapshot. It gets the file's place in the log, size and decoded state, or nil for a failure.
func (r *Replica) SnapshotFetched(_ time.Duration, file uint64, snapshot *wire.Snapshot, state any) {
	f := r.snapshots.fetch
	switch {
	case f == nil || f.file != file:
		if snapshot != nil {
			r.deleteSnapshot(file)
		}
	case snapshot == nil:
		r.snapshots.fetch = nil
		if r.copying != nil {
			r.abandonCopy()
		}
	default:
		snapshot.File, snapshot.Copied = file, true
		f.snapshot, f.state, f.least = snapshot, state, snapshot.GetIndex()
		if r.copying != nil {
			r.copying.StartFrom(recovery.PositionOf(snapshot))
			r.continueCopy()
		}
		r.mendWithFetched()
		r.offerFetchedToRaft()
	}
}

// offerFetchedToRaft presents an arrived snapshot as coming from the current leader. It holds only
// committed entries, so any leader of its timeline could have sent it, and an election wastes no copy.
func (r *Replica) offerFetchedToRaft() {
	f := r.snapshots.fetch
	if f == nil || f.snapshot == nil || r.election.leader == raft.None {
		return
	}
	if !r.leads() && recovery.Timeline(f.term) == recovery.Timeline(r.log.term) {
		m := r.fromLeader(pb.MsgSnap, r.election.leader, r.log.term)
		m.Snapshot = r.log.describe(f.snapshot)
		r.step(m)
	}
	r.dropFetch()
}

func (r *Replica) installFetched() {
	f := r.snapshots.fetch
	r.snapshots.fetch = nil
	r.replaceLog(f.snapshot, f.state)
}

// dropFetch gives up a fetch. One that is still running is deleted when it ends.
func (r *Replica) dropFetch() {
	if f := r.snapshots.fetch; f != nil && f.snapshot != nil {
		r.deleteSnapshot(f.file)
	}
	r.snapshots.fetch = nil
}
