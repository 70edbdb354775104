package replica

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

// A damaged replica that no peer gives a copy asks its driver to make the state again from elsewhere. It takes the
// result only for a place in its own committed log, so the source need not be trusted to be current, or even of this history.

const (
	// Peers have this long to offer a copy, and a failed rebuild is repeated after as long.
	rebuildAfterTicks = 80
	// Callers are kept waiting for a rebuild for this long.
	strandedAfterTicks = 400
)

// A Rebuild is a request for the state at one of some committed entries. It never changes.
type Rebuild struct {
	// File names the snapshot file to make.
	File uint64
	// Applied is the machine's place.
	Applied *wire.Snapshot
	// After is the index of the replica's snapshot. An earlier state is of no use.
	After uint64
	// Snapshot is its place and file, or nil.
	Snapshot *wire.Snapshot
	entries  []*pb.Entry
}

// Find returns the place of the entry with an index, if what the machine proposed in it has this xxhash. Otherwise it returns nil.
func (b *Rebuild) Find(index, sum uint64) *wire.Snapshot {
	if index <= b.After || index > b.After+uint64(len(b.entries)) {
		return nil
	}
	e := b.entries[index-b.After-1]
	if data := e.GetData(); len(data) == 0 || data[0] != kindMachine || xxhash.Sum64(data[1:]) != sum {
		return nil
	}
	// A machine proposes only after the override entry of its term's timeline.
	return &wire.Snapshot{Index: index, Term: e.GetTerm(), Era: recovery.Timeline(e.GetTerm())}
}

// BeginRebuild returns one if it is due. The driver must end it with Rebuilt, and no snapshot is saved until then.
func (r *Replica) BeginRebuild() *Rebuild {
	m, l := &r.mending, &r.log
	if !r.mayMend() || m.rebuilding != 0 || r.snapshots.saving != nil || r.ticks < max(m.soundAt, m.rebuiltAt)+rebuildAfterTicks {
		return nil
	}
	m.rebuilding = r.newFile()
	after := l.snapshot.GetIndex()
	return &Rebuild{File: m.rebuilding, Applied: r.place(), After: after, Snapshot: proto.CloneOf(l.snapshot), entries: slices.Clone(l.checked(after+1, l.commit+1))}
}

// SinceSnapshot returns the file of the replica's snapshot, and a function that lists what the machine is given from there through a place.
// Any goroutine may call that. It is nil if the log does not lead to that place.
func (r *Replica) SinceSnapshot(place *wire.Snapshot) (file uint64, entries func() [][]byte) {
	l, to := &r.log, recovery.PositionOf(place)
	if to.Index < l.snapshot.GetIndex() || !l.holds(to) {
		return 0, nil
	}
	from, end := l.snapshot.GetIndex()-l.base.Index, to.Index-l.base.Index
	logged, sums := slices.Clone(l.entries[from:end]), slices.Clone(l.sums[from:end])
	return l.snapshot.GetFile(), func() [][]byte {
		for i, sum := range sums {
			sum.Check(logged[i])
		}
		return proposals(logged)
	}
}

// Place returns the machine's.
func (r *Replica) Place() *wire.Snapshot { return r.place() }

func (r *Replica) mayMend() bool {
	return r.mending.damaged && r.keepsOwnLog() && r.copying == nil && r.snapshots.fetch == nil && r.handover.tenure == wire.Tenure_TENURE_HOLDING
}

// Rebuilt is like SnapshotFetched. For a failure it gets the cause.
func (r *Replica) Rebuilt(_ time.Duration, snapshot *wire.Snapshot, state any, cause error) {
	m, l := &r.mending, &r.log
	file := m.rebuilding
	m.rebuilding, m.rebuiltAt, m.failure = 0, r.ticks, cause
	if snapshot == nil {
		return
	}
	if at := recovery.PositionOf(snapshot); !r.mayMend() || at.Index < l.snapshot.GetIndex() || at.Index > l.commit || !l.holds(at) {
		r.deleteSnapshot(file)
		return
	}
	if r.leads() {
		r.resign()
	}
	snapshot.File, snapshot.Copied = file, false
	r.retireSnapshot()
	l.snapshot = snapshot
	r.restartMachine(snapshot, state)
}

// hasNoDonor reports whether a majority, this replica among them, has lately been unable to give it a state.
func (r *Replica) hasNoDonor() bool {
	lately := func(tick uint64) bool { return tick != 0 && r.ticks < tick+rebuildAfterTicks }
	return r.mayMend() && r.ticks >= r.mending.soundAt+rebuildAfterTicks &&
		!slices.ContainsFunc(r.peers, func(p *peer) bool { return lately(p.couldMendAt) }) &&
		r.isQuorum(true, func(p *peer) bool { return lately(p.couldNotMendAt) })
}

func (r *Replica) describeDamage(s *Status) {
	m := &r.mending
	if s.Damaged, s.NoDonor = m.damaged, r.hasNoDonor(); s.NoDonor {
		s.RebuildFailure = m.failure
		s.Stranded = m.failure != nil || r.ticks >= m.soundAt+strandedAfterTicks
	}
	if m.stateless {
		s.Stateless, s.Applied = true, 0
	}
}
