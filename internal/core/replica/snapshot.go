package replica

import (
	"io"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	defaultSnapshotFloor = 64 << 20
	// maxSnapshotGap bounds the log that a boot replays.
	maxSnapshotGap = 1 << 30
	// For members that are catching up, a replica keeps this much log, or four snapshots' worth if that is more.
	minHeldBytes = 256 << 20
	// A leader repeats an offer that no Hold has followed for this long.
	offerTicks = 20
)

type snapshots struct {
	// saving is being written. It is unwanted if the log was replaced meanwhile.
	saving   *wire.Snapshot
	unwanted bool
	saved    uint64
	// extraBytes sums what the machine's Apply has returned since the last was begun.
	extraBytes uint64
	// droppedBytes sums what Dropped has been given since then.
	droppedBytes uint64
	// requested says that the driver wants one, however little the log has grown.
	requested bool
	// logBudget is from SetLogBudget.
	logBudget uint64
	fetch     *fetch
	// recipients wait for the state to be frozen.
	recipients []recipient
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
	gap += gap * uint64(r.self) / uint64(2*len(r.log.seats))
	grown := l.bytesThrough(r.applier.index) - l.bytesThrough(l.snapshot.GetIndex()) + s.extraBytes
	if s.requested {
		gap = 1
	}
	if s.droppedBytes > max(r.cfg.SnapshotFloor/2, l.snapshot.GetSegmentBytes()/4) {
		gap = 0
	}
	if s.saving != nil || r.mending.damaged && r.mending.rebuilding != 0 || grown < gap {
		return
	}
	if snapshot, state := r.freeze(); state != nil {
		s.saving, s.unwanted, s.requested, snapshot.File = snapshot, false, false, r.newFile()
		s.extraBytes, s.droppedBytes, snapshot.SegmentBytes = 0, 0, segment.SetOf(state).Bytes()
		r.chores = append(r.chores, func() { r.env.SaveSnapshot(snapshot.GetFile(), state) })
	}
}

// SaveSnapshotSoon asks for a snapshot, so that the driver can free the stored log. One that is under way will do.
func (r *Replica) SaveSnapshotSoon() { r.snapshots.requested = r.snapshots.saving == nil }

// SaveSnapshotIfDropped asks for a snapshot, if that would let segments leave the disk.
func (r *Replica) SaveSnapshotIfDropped() {
	if s := &r.snapshots; s.droppedBytes > 0 {
		s.droppedBytes = math.MaxInt64
	}
}

// Dropped counts segments that the machine no longer needs. The last snapshot keeps them on the disk, so enough of them bring the next.
func (r *Replica) Dropped(bytes uint64) { r.snapshots.droppedBytes += bytes }

// freeze returns the machine's state and its place in the log. The state is nil until the machine is ready.
func (r *Replica) freeze() (*wire.Snapshot, io.WriterTo) { return r.place(), r.machine.Freeze() }

func (r *Replica) place() *wire.Snapshot {
	at := r.log.at(r.applier.index)
	return &wire.Snapshot{Index: at.Index, Term: at.Term, Era: r.applier.timeline, Copied: r.applier.copied}
}

// AppliedIndex returns the entry that the machine is applying, or else the last that it has.
func (r *Replica) AppliedIndex() uint64 { return r.applier.index }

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

// SnapshotFailed ends a SaveSnapshot whose state could not be read.
func (r *Replica) SnapshotFailed(now time.Duration, file uint64) {
	r.snapshots.unwanted = true
	r.SnapshotSaved(now, file, 0)
}

// retireSnapshot precedes a change of the log's snapshot. The old file goes once the disk names the new.
func (r *Replica) retireSnapshot() {
	r.disk.dirty = true
	if old := r.log.snapshot; old != nil {
		r.disk.next.files = append(r.disk.next.files, old.GetFile())
	}
}

// replaceLog starts the log and the machine again from a snapshot, or from nothing if that is nil.
func (r *Replica) replaceLog(s *wire.Snapshot, state any) {
	r.retireSnapshot()
	r.log.reset(s)
	r.restartMachine(s, state)
}

func (r *Replica) restartMachine(s *wire.Snapshot, state any) {
	r.snapshots.unwanted, r.snapshots.extraBytes, r.snapshots.droppedBytes = true, 0, 0
	r.mending.damaged, r.mending.stateless, r.mending.unreadable, r.mending.replaced = false, false, false, true
	a := &r.applier
	a.index, a.booted, a.timeline, a.restoring, a.state = s.GetIndex(), 0, s.GetEra(), true, state
	a.copied, a.expected = s.GetCopied(), 0
}

// SetLogBudget says how much log the replica may keep for members that are away or copying, if its state is large.
func (r *Replica) SetLogBudget(bytes uint64) { r.snapshots.logBudget = bytes }

// truncate frees the entries that the snapshot covers and no member needs. A few more stay,
// for a member that is just behind when this one starts to lead.
func (r *Replica) truncate() {
	l := &r.log
	covered := l.snapshot.GetIndex()
	budget, stateBytes := r.snapshots.logBudget, l.snapshot.GetSegmentBytes()
	forLive := l.indexBefore(covered, max(r.shareOfMemory(minHeldBytes), 4*l.snapshot.GetBytes(), min(budget, 4*stateBytes)))
	// Replaying so much takes about as long as a copy.
	forAway := l.indexBefore(covered, min(budget, stateBytes/4))
	through := l.indexBefore(covered, r.share(r.cfg.SnapshotFloor/8))
	keepAfter := func(index, lowest uint64) {
		if index >= lowest {
			through = min(through, index)
		}
	}
	for _, p := range slices.Concat(r.peers, r.handover.outsiders) {
		if p.heldAt != 0 && r.ticks < p.heldAt+holdTicks {
			keepAfter(p.held, forLive)
		}
	}
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		lowest := forAway
		if r.ticks-p.heardAt < holdTicks {
			lowest = forLive
		}
		keepAfter(progress.Match, lowest)
		keepAfter(progress.Next-1, lowest)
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
