package replica

import (
	"errors"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// Replica is one member of a shard's group.
type Replica struct{}

// New starts a replica from what its disk holds.
func New(now time.Duration, cfg Config, boot Boot, env Env, m Machine) *Replica { return &Replica{} }

// Tick advances the timers by one TickInterval.
func (r *Replica) Tick(now time.Duration) {}

// Receive takes a message from another member.
func (r *Replica) Receive(now time.Duration, from uint64, m *wire.ReplicaMessage) {}

// Written ends the Write in flight.
func (r *Replica) Written(now time.Duration) {}

// SnapshotSaved ends a SaveSnapshot, with the file's size.
func (r *Replica) SnapshotSaved(now time.Duration, file, bytes uint64) {}

// SnapshotFetched ends a FetchSnapshot, with the decoded state or an error.
func (r *Replica) SnapshotFetched(now time.Duration, file uint64, state any, err error) {}

// Override ends a recovery's wait by trusting the disks that have replied. It does nothing on a
// replica that is not waiting, and fails if those disks are too few.
func (r *Replica) Override(now time.Duration) error { return errors.ErrUnsupported }

// Flush hands out messages and writes. It applies nothing.
func (r *Replica) Flush(now time.Duration) {}

// Apply applies a bounded amount of what is committed and runs the reads that are ready.
// It reports whether more remains.
func (r *Replica) Apply() bool { return false }

// Propose adds an entry to the log. It refuses unless the machine leads, and while leadership is
// being handed over or too much is unsynced. A refused entry is not in the log: offer it again.
func (r *Replica) Propose(data []byte) bool { return false }

// Uncommitted counts this leader's proposals that are not yet known to be committed.
func (r *Replica) Uncommitted() int { return 0 }

// Read calls done from Apply: with nil once the machine holds everything that was acknowledged
// before this call, or with ErrNoLeader.
func (r *Replica) Read(now time.Duration, done func(error)) {}

// TransferLeadership asks a leader to hand over to a member, or to the most caught-up one if to is 0.
// It does nothing if that member is silent or far behind. Status shows the result.
func (r *Replica) TransferLeadership(to uint64) {}

// Status returns the replica's own view.
func (r *Replica) Status() Status { return Status{} }
