package replica

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// With this much unsynced or unapplied, a replica takes no more entries.
	maxBacklogBytes = 256 << 20
	// Beyond this many, messages that wait for a stalled disk are lost, as the network might lose them.
	maxHeldMessages = 4096
)

// disk tracks the writes. One is in flight at a time, and the next takes everything that has
// changed meanwhile. A change of the commit index alone causes none: Raft learns it again.
type disk struct {
	boot, syncs uint64
	// dirty says that something has changed which must be synced.
	dirty bool
	// marker is the sync marker as the driver has it.
	marker *wire.SyncMarker
	// last and snapshot are as of the latest write handed out; synced and term, of the latest finished.
	last, synced, term uint64
	snapshot           *wire.Snapshot

	writing              *Write
	startedAt, tookTicks uint64
	// What waits for the write in flight, and for the one after it.
	current, next waiters
}

// waiters is what may happen only once a write is synced.
type waiters struct {
	messages []envelope
	// own holds Raft's messages to itself: its vote, and its acknowledgements as a leader.
	own []*pb.Message
	// files are snapshots that the disk's state names until then.
	files []uint64
	start bool
}

func (d *disk) idle() bool { return !d.dirty && d.writing == nil }

func (w *waiters) hold(e envelope) {
	if len(w.messages) < maxHeldMessages {
		w.messages = append(w.messages, e)
	}
}

// sendSynced sends a message once everything that has changed so far is on the disk.
func (r *Replica) sendSynced(p *peer, m *wire.ReplicaMessage) {
	switch d := &r.disk; {
	case d.dirty:
		d.next.hold(r.address(p, m))
	case d.writing != nil:
		d.current.hold(r.address(p, m))
	default:
		r.send(p, m)
	}
}

// stepSynced is sendSynced for Raft's messages to itself.
func (r *Replica) stepSynced(m *pb.Message) {
	switch d := &r.disk; {
	case d.dirty:
		d.next.own = append(d.next.own, m)
	case d.writing != nil:
		d.current.own = append(d.current.own, m)
	default:
		_ = r.raft.Step(m) // Raft refuses only proposals and strangers.
	}
}

// startAfterWrite starts Raft once the state and a new marker are stored. Even an intact disk needs
// this write: it may be one ahead of its marker, and Raft is about to rely on all of it.
func (r *Replica) startAfterWrite() {
	r.disk.dirty, r.disk.next.start = true, true
}

// nextWrite returns the write to start now, if any.
func (r *Replica) nextWrite() *Write {
	d, l := &r.disk, &r.log
	if d.writing != nil {
		return nil
	}
	r.answerHellos()
	if !d.dirty {
		return nil
	}
	w := &Write{
		Entries: entriesToWire(l.after(max(l.handed, l.snapshot.GetIndex()), math.MaxUint64)),
		State: &wire.DiskState{
			Term: l.term, Vote: l.vote, Commit: l.commit, Snapshot: l.snapshot,
			Origin: r.origin, Lives: slices.Clone(r.generations),
			Seat: r.seat, Tenure: r.handover.tenure, Handover: r.handover.request,
			Voucher: r.vouchers.own, KeptVouchers: r.vouchers.kept, Growth: int32(l.growth), Unclaimed: r.handover.unclaimed,
			Trusted: r.trusted, Predecessors: r.storedPredecessors(),
		},
	}
	if earlier := r.handover.neverRan; r.handover.standsIn {
		w.State.Tenure, w.State.NeverRan = wire.Tenure_TENURE_ARRIVING, append([]*wire.Generation{r.generations[r.self]}, earlier[:min(len(earlier), maxNeverRan)]...)
	}
	// A marker would vouch for the disk at the next boot, so only one that is already trusted gets it.
	if r.handover.standsIn || r.census == nil && (d.marker != nil || !r.vouchers.owesClaim()) {
		w.State.Marker, w.State.PreviousMarker = &wire.SyncMarker{Boot: d.boot, Syncs: d.syncs + 1}, d.marker
	}
	if l.handed < d.last {
		w.TruncateFrom = l.handed + 1
	}
	if l.snapshot != d.snapshot {
		w.DropThrough = l.snapshot.GetIndex()
	}
	d.synced = min(d.synced, l.handed)
	l.handed = l.last().Index
	d.last, d.snapshot = l.handed, l.snapshot
	d.dirty, d.writing, d.startedAt = false, w, r.ticks
	d.current, d.next = d.next, waiters{}
	return w
}

// Written ends the Write in flight.
func (r *Replica) Written(_ time.Duration) {
	d := &r.disk
	done, state := d.current, d.writing.State
	d.writing, d.current = nil, waiters{}
	d.syncs++
	d.marker, d.term, d.synced, d.tookTicks = state.GetMarker(), state.GetTerm(), d.last, r.ticks-d.startedAt

	r.outbox = append(r.outbox, done.messages...)
	for _, file := range done.files {
		r.deleteSnapshot(file)
	}
	for _, m := range done.own {
		r.step(m)
	}
	if done.start {
		r.startRaft()
		r.campaignIfFirst()
	}
}

// backlogged reports whether the disk or the machine is too far behind the commits to take more
// entries. Entries that are not yet committed have the leader's own limit. The log that a boot found
// does not count, or no majority would form before most members had replayed it.
func (r *Replica) backlogged() bool {
	done := min(r.disk.synced, max(r.applier.index, r.applier.booted))
	return r.log.bytesThrough(r.log.commit)-r.log.bytesThrough(done) > r.shareOfMemory(maxBacklogBytes)
}
