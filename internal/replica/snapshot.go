package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/tamp/internal/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	defaultSnapshotFloor = 64 << 20
	// maxSnapshotGap bounds the log that a boot replays and a recovery writes at once.
	maxSnapshotGap = 1 << 30
	// For members that are catching up, a replica keeps this much log, or four snapshots' worth if that is more.
	minHeldBytes = 256 << 20
	// A member that is copying renews its Hold this often, and the Hold lasts this long.
	holdEveryTicks, holdTicks = 8, 120
	// A leader repeats an offer that no Hold has followed for this long.
	offerTicks = 20
	// After this many failed copies of its snapshot, a member suspects the file and saves another.
	maxFailedCopies = 3
)

type snapshots struct {
	// saving is being written. It is unwanted if the log was replaced meanwhile.
	saving   *wire.Snapshot
	unwanted bool
	fetch    *fetch

	saved        uint64
	failedCopies int
}

// fetch is another member's snapshot on its way here.
type fetch struct {
	from   *peer
	source uint64
	local  *wire.Snapshot
	// term is this member's when it began.
	term    uint64
	arrived bool
	state   any
}

func (r *Replica) newFile() uint64 { return r.random.Uint64() | 1 }

func (r *Replica) deleteSnapshot(file uint64) {
	r.chores = append(r.chores, func() { r.env.DeleteSnapshot(file) })
}

// saveSnapshotIfDue saves once the log has grown by half the last snapshot, so that snapshots cost
// a bounded multiple of the log whatever the size of the state. Each member adds a different share,
// which keeps them from all saving together.
func (r *Replica) saveSnapshotIfDue() {
	s, l := &r.snapshots, &r.log
	gap := max(r.cfg.SnapshotFloor, min(l.snapshot.GetBytes()/2, maxSnapshotGap))
	gap += gap * uint64(r.self) / uint64(2*len(r.cfg.Members))
	grown := l.bytesThrough(r.applier.index) - l.bytesThrough(l.snapshot.GetIndex())
	if s.saving != nil || grown < gap && s.failedCopies < maxFailedCopies {
		return
	}
	state := r.machine.Freeze()
	if state == nil {
		return
	}
	at, file := l.at(r.applier.index), r.newFile()
	s.saving, s.unwanted = &wire.Snapshot{File: file, Index: at.Index, Term: at.Term, Era: r.applier.era}, false
	r.chores = append(r.chores, func() { r.env.SaveSnapshot(file, state) })
}

// SnapshotSaved ends a SaveSnapshot, with the file's size.
func (r *Replica) SnapshotSaved(_ time.Duration, file, bytes uint64) {
	s := &r.snapshots
	saved := s.saving
	s.saving = nil
	if s.unwanted {
		r.deleteSnapshot(file)
		return
	}
	s.saved++
	saved.Bytes = bytes
	r.retireSnapshot()
	r.log.snapshot = saved
	r.truncate()
}

// retireSnapshot precedes a change of the log's snapshot. The old file goes once the disk names the new.
func (r *Replica) retireSnapshot() {
	r.disk.dirty, r.snapshots.failedCopies = true, 0
	if old := r.log.snapshot; old != nil {
		r.disk.next.files = append(r.disk.next.files, old.GetFile())
	}
}

// replaceLog starts the log and the machine again from a snapshot, or from nothing if that is nil.
func (r *Replica) replaceLog(s *wire.Snapshot, state any) {
	r.retireSnapshot()
	r.snapshots.unwanted = true
	r.log.reset(s)
	a := &r.applier
	a.index, a.era, a.restoring, a.state = s.GetIndex(), s.GetEra(), true, state
}

// truncate frees the entries that the snapshot covers and no live member needs. A few more stay,
// for a member that is just behind when this one starts to lead.
func (r *Replica) truncate() {
	l := &r.log
	covered := l.snapshot.GetIndex()
	lowest := l.indexBefore(covered, max(minHeldBytes, 4*l.snapshot.GetBytes()))
	through := l.indexBefore(covered, r.cfg.SnapshotFloor/8)
	keepAfter := func(index uint64) {
		if index >= lowest {
			through = min(through, index)
		}
	}
	for _, p := range r.peers {
		if p.heldAt != 0 && r.ticks < p.heldAt+holdTicks {
			keepAfter(p.held)
		}
	}
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		if r.ticks-p.heardAt < holdTicks {
			keepAfter(progress.Match)
			keepAfter(progress.Next - 1)
		}
	})
	l.dropThrough(through)
}

func (r *Replica) eachFollower(visit func(*peer, tracker.Progress)) {
	if !r.leads() {
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.peer(id); p != nil {
			visit(p, progress)
		}
	})
}

func (r *Replica) tickSnapshots() {
	r.offerFetchedToRaft()
	if r.ticks%holdEveryTicks != 0 {
		return
	}
	r.sendHolds()
	r.truncate()
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot && r.ticks > max(p.offeredAt, p.heldAt)+offerTicks {
			r.raft.ReportSnapshot(p.id, raft.SnapshotFailure)
		}
	})
}

// sendHolds asks everyone to keep what follows the copy in progress: any of them may lead by its end.
func (r *Replica) sendHolds() {
	hold := &wire.Hold{}
	switch {
	case r.copying != nil:
		hold.Index = r.copying.End().Index
	case r.snapshots.fetch != nil:
		hold.Index = r.snapshots.fetch.local.GetIndex()
	case r.raft == nil && r.census == nil, r.disk.synced < r.log.snapshot.GetIndex():
		// Storing a large copy can outlast a Hold, and no leader hears of its entries until then.
		hold.Index = r.log.last().Index
	default:
		return
	}
	for _, p := range r.peers {
		r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hold{Hold: hold}})
	}
}

func (r *Replica) receiveHold(p *peer, m *wire.Hold) {
	switch m.GetFailedFile() {
	case 0:
		r.hold(p, m.GetIndex())
	case r.log.snapshot.GetFile():
		r.snapshots.failedCopies++
	}
}

func (r *Replica) hold(p *peer, index uint64) { p.held, p.heldAt = index, max(r.ticks, 1) }

// receiveOffer handles a leader's MsgSnap, which Raft sees only once the file is here.
func (r *Replica) receiveOffer(p *peer, m *wire.RaftMessage) {
	if m.GetTerm() < r.log.term || m.GetSnapshot() == nil {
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
	// The leader may only have been out of date, as it is after this member's recovery.
	// The reply to the probe then lets it go on from its log.
	if shared.Index < m.GetIndex() && r.snapshots.fetch == nil {
		r.fetchSnapshot(p, m.GetSnapshot())
	}
}

func (r *Replica) fetchSnapshot(from *peer, s *wire.Snapshot) {
	local := &wire.Snapshot{File: r.newFile(), Index: s.GetIndex(), Term: s.GetTerm(), Bytes: s.GetBytes(), Era: s.GetEra()}
	r.snapshots.fetch = &fetch{from: from, source: s.GetFile(), local: local, term: r.log.term}
	r.chores = append(r.chores, func() { r.env.FetchSnapshot(from.id, s.GetFile(), local.GetFile()) })
	r.sendHolds()
}

// SnapshotFetched ends a FetchSnapshot, with the decoded state or an error.
func (r *Replica) SnapshotFetched(_ time.Duration, file uint64, state any, err error) {
	f := r.snapshots.fetch
	switch {
	case f == nil || f.local.GetFile() != file:
		if err == nil {
			r.deleteSnapshot(file)
		}
	case err != nil:
		r.send(f.from, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hold{Hold: &wire.Hold{FailedFile: f.source}}})
		r.snapshots.fetch = nil
		if r.copying != nil {
			r.abandonCopy()
		}
	default:
		f.arrived, f.state = true, state
		r.finishCopyIfDone()
		r.offerFetchedToRaft()
	}
}

// offerFetchedToRaft presents an arrived snapshot as coming from the current leader. It holds only
// committed entries, so any leader of its era could have sent it, and an election wastes no copy.
func (r *Replica) offerFetchedToRaft() {
	f := r.snapshots.fetch
	if f == nil || !f.arrived || r.election.leader == raft.None {
		return
	}
	if !r.leads() && recovery.Era(f.term) == recovery.Era(r.log.term) {
		m := r.fromLeader(pb.MsgSnap, r.election.leader, r.log.term)
		m.Snapshot = r.log.describe(f.local)
		r.step(m)
	}
	r.dropFetch()
}

func (r *Replica) installFetched() {
	f := r.snapshots.fetch
	r.snapshots.fetch = nil
	r.replaceLog(f.local, f.state)
}

// dropFetch gives up a fetch. One that is still running is deleted when it ends.
func (r *Replica) dropFetch() {
	if f := r.snapshots.fetch; f != nil && f.arrived {
		r.deleteSnapshot(f.local.GetFile())
	}
	r.snapshots.fetch = nil
}
