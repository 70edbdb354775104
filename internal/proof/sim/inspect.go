package sim

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Whole states are compared when the applied index is a multiple of this, since each costs a snapshot.
const compareEvery = 32

// A group is what the simulator has seen of one shard's replicas.
type group struct {
	id uint32
	// members are those of init, and so the ids of the seats.
	members    []uint64
	everHosted map[uint64]bool
	// epochs holds, by seat, the latest in which a replica has acted in it.
	epochs  map[uint64]uint64
	leaders map[uint64]uint64
	// warnedAt is when it last had cause to spare its uploads: a rival, a rollback of its links, or a move with no seal.
	warnedAt time.Duration
	// outageSince is when it lost its working majority, or 0 while it has one.
	outageSince, lastOutageAt time.Duration
	// slowSince is the same for a majority with quick disks.
	slowSince time.Duration
	// closedAt is when a leader last took no writes for the phase of its chain, and closedSince when that began, or 0.
	closedAt, closedSince time.Duration
	// fullSince is when it began to hold back leases for a full store, or 0.
	fullSince time.Duration
	// unleasedSince is when its leader lost the store lease, or 0.
	unleasedSince time.Duration
	// clearedMark names the last news of lost links after which it has found its store sound again.
	clearedMark uint64
	// adoptedThrough is the index by which it last took a state from a store.
	adoptedThrough uint64
	// adoptedAs is the incarnation that it then began, which tells a replay of that entry from another adoption.
	adoptedAs uint32
	// opened is set once a leader's chain has been open.
	opened bool
	// epoch is the latest that a replica has begun, and epochAt when that was proposed.
	epoch   uint64
	epochAt time.Duration
	// firstTokens holds the first counter of each epoch that a replica has been in.
	firstTokens map[uint64]bool
	// applied is the highest index that any replica has applied. proposedAt has when each index was first written.
	applied    uint64
	proposedAt map[uint64]time.Duration
	// Hashes by index, of committed entries, of catalogs and of snapshot files.
	entries, catalogs, snapshots, oldSnapshots map[uint64]uint64
}

func newGroup(id uint32, members []uint64) *group {
	return &group{
		id: id, members: members, everHosted: map[uint64]bool{}, epochs: map[uint64]uint64{}, leaders: map[uint64]uint64{},
		entries: map[uint64]uint64{}, catalogs: map[uint64]uint64{}, snapshots: map[uint64]uint64{}, oldSnapshots: map[uint64]uint64{},
		proposedAt: map[uint64]time.Duration{}, firstTokens: map[uint64]bool{},
	}
}

func (h *host) String() string {
	return fmt.Sprintf("history %d, node %d, shard %d,", h.id, h.node.id, h.group.id)
}

func (h *host) leads() bool { return h.status.State == tampv1.ReplicaState_REPLICA_STATE_LEADER }

// hostsOf returns a group's running replicas, apart from those that are arriving or have departed.
func (w *world) hostsOf(g *group) []*host {
	var hosts []*host
	for _, n := range w.nodes {
		if s := n.server; s != nil && s.hosts[g.id] != nil && s.hosts[g.id].isSeated() {
			hosts = append(hosts, s.hosts[g.id])
		}
	}
	return hosts
}

// leaderOf returns the replica that leads in the highest term, or nil.
func (w *world) leaderOf(g *group) *host {
	var leader *host
	for _, h := range w.hostsOf(g) {
		if h.leads() && (leader == nil || h.status.Term > leader.status.Term) {
			leader = h
		}
	}
	return leader
}

// inspect follows every advance.
func (h *host) inspect() {
	before := h.status
	h.status = h.shard.Replica().Status()
	now := h.status
	if before.Damaged && !now.Damaged {
		h.reach("a damaged replica is mended")
	}
	// An outage may end with a restart. If only faults reviewed it, it would last until the next fault, and the last would never be recorded.
	if recovering := tampv1.ReplicaState_REPLICA_STATE_RECOVERING; before.State == recovering && now.State != recovering {
		h.reviewOutage()
	}
	h.inspectMove(before)
	h.inspectClosure(before.State == tampv1.ReplicaState_REPLICA_STATE_LEADER)
	h.inspectRoom()
	if now.State != before.State || now.Term != before.Term || now.Recovery != before.Recovery {
		h.logf("%v is now %+v", h, now)
		if h.leads() {
			h.inspectElection()
		}
	}
	h.inspectStoreLease() // A new leader has had no time for a look, so this follows the note of its election.
	if now.Applied != before.Applied {
		h.inspectDurable(now.Applied)
		h.inspectLevel()
		h.appliedBefore = before.Applied
		h.inspectChain()
		h.group.applied = max(h.group.applied, now.Applied)
		if now.Applied%compareEvery == 0 {
			h.inspectCatalog()
		}
	}
}

func (h *host) inspectElection() {
	if other, ok := h.group.leaders[h.status.Term]; ok && other != h.node.id {
		h.fail("%v leads in term %d, as node %d did", h, h.status.Term, other)
	}
	h.group.leaders[h.status.Term] = h.node.id
	h.electedAt = h.now
	h.reach("leader elected")
	if slices.ContainsFunc(h.hostsOf(h.group), func(other *host) bool { return other != h && other.leads() }) {
		h.reach("two replicas believe that they lead")
	}
	h.trip("election")
}

// inspectDurable checks that an applied entry is on the disks of a majority of the seats, lost ones included. A copy made ahead of a handover does not count.
func (h *host) inspectDurable(index uint64) {
	if index == 1 && h.plan.genesis.GetLevel() < wire.BaseLevel {
		return // Every disk was born with it.
	}
	copies := 0
	holds := func(member uint64) bool {
		d := h.world.node(member).disks[h.group.id]
		return d != nil && (d.forgetful || d.joined && d.last() >= index)
	}
	for _, seat := range h.placement.Shards[h.group.id].Seats {
		if slices.ContainsFunc(seat.Claimants(), holds) {
			copies++
		}
	}
	if 2*copies <= len(h.group.members) || h.placement.Shards[h.group.id].Growth() == tampv1.Growth_GROWTH_DONE && copies < 3 {
		h.fail("%v applied entry %d, which only %d disks hold", h, index, copies)
	}
}

func (h *host) inspectCatalog() {
	c := h.shard.Catalog()
	if err := c.Reader().Check(); err != nil {
		h.fail("%v breaks an invariant at index %d: %w", h, h.status.Applied, err)
	}
	if diverged := c.Reader().Diverged(); len(diverged) > 0 {
		h.fail("%v has logged that replicas differ, though no memory is faulty: %v", h, diverged)
	}
	h.agree(h.group.catalogs, "catalog", h.status.Applied, binary.LittleEndian.AppendUint64(h.bytesOf(c.Storage().Freeze()), c.Storage().Digest()))
}

func (h *host) inspectWrite(write *replica.Write, stored *storedWrite) {
	if write.TruncateFrom != 0 {
		h.compared = min(h.compared, write.TruncateFrom-1)
	}
	for _, e := range slices.Backward(h.disk.entries) {
		if e.index <= h.compared {
			break
		} else if e.index <= stored.commit {
			h.agree(h.group.entries, "committed entry", e.index, e.data)
		}
	}
	h.compared = min(stored.commit, h.disk.last())
	if snapshot := write.State.GetSnapshot(); snapshot != nil && write.DropThrough != 0 {
		h.inspectSnapshot(snapshot.GetIndex(), h.disk.files[snapshot.GetFile()].whole)
	}
}

// A leader converts an earlier level's state one entry before its followers, so one index may have both forms.
func (h *host) inspectSnapshot(index uint64, whole []byte) {
	if r := bufio.NewReader(bytes.NewReader(whole)); legacy.IsSnapshot(r) {
		h.agree(h.group.oldSnapshots, "snapshot of an earlier level", index, whole)
		state, err := shard.Decode(r, nil, legacy.Opener{})
		if err != nil {
			h.fail("%v has a snapshot that does not convert: %w", h, err)
			return
		}
		whole = h.bytesOf(state.(*shard.State).Current().Storage().Freeze())
	}
	h.agree(h.group.snapshots, "snapshot", index, whole)
}

func (h *host) agree(seen map[uint64]uint64, what string, index uint64, data []byte) {
	hash := xxhash.Sum64(data)
	if first, ok := seen[index]; !ok {
		seen[index] = hash
	} else if first != hash {
		h.fail("%v has a %s at index %d that differs from another replica's", h, what, index)
	} else {
		h.reach("checked: equal " + what)
	}
}
