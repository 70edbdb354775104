// Package timing holds the periods and timeouts that clients, doors, leaders and replicas must agree on.
//
// None of them is needed for safety. They decide how soon a failure is noticed, and whether a healthy party is
// ever taken for a failed one. Each depends on others, and the package's test states how.
package timing

import "time"

// Tick is how often a node's machines advance their timers. Ticks missed in a pause are not made up.
const Tick = 25 * time.Millisecond

// Between the replicas of a shard, in ticks.
const (
	// HeartbeatTicks is the time between a leader's heartbeats.
	HeartbeatTicks = 2
	// LeaseTicks is how long a follower ignores candidates after hearing from its leader.
	LeaseTicks = 12
	// MinElectionTicks and MaxElectionTicks bound the silence after which a follower campaigns.
	MinElectionTicks, MaxElectionTicks = LeaseTicks + 1, 20
	// SuccessorTicks is how far apart the followers campaign when their leader's process has died.
	SuccessorTicks = 2
	// ResignTicks is how long a leader goes on without replies from a majority.
	ResignTicks = 16
	// RepeatTicks is how many a busy replica may miss before its node repeats its heartbeats for it.
	RepeatTicks = 4
	// MaxRepeatedTicks is how long the node does so. After that the replica may be stuck.
	MaxRepeatedTicks = 56
	// SuddenRepeatedTicks replaces that for a leader that was prompt until it stopped, and so is more likely stuck than busy.
	SuddenRepeatedTicks = 16
	// StarvedSlackTicks is how much longer, at most, two members bear each other's silence while both are short of CPU.
	StarvedSlackTicks = 40
)

// Between a door and a shard's leader.
const (
	// DoorBeat is the longest that a door holds a command back, so that others can join it.
	DoorBeat = 10 * time.Millisecond
	// ReadBeat is the longest that a call waits in its socket, under a steady load. A DoorBeat has two, so that the
	// door can tell whether calls still come in its second half.
	ReadBeat = DoorBeat / 2
	// BusyBeat is the longest that it does so under a heavy load.
	BusyBeat = 4 * time.Millisecond
	// EntryBeat is the longest that a leader does. It covers the spread of the doors' timers, and a short network.
	EntryBeat = 2 * time.Millisecond
	// SyncPatience is the longest that a node's log waits for the other leaders' entries of the same beat.
	SyncPatience = time.Millisecond
	// DoorPing is the longest that a door says nothing to a leader.
	DoorPing = 100 * time.Millisecond
	// DoorSilence is how long a leader counts on a door that it has not heard.
	DoorSilence = 500 * time.Millisecond
	// Report is the longest that a leader says nothing to a door.
	Report = HeartbeatTicks * Tick
	// ShardSilence is how long a door offers slots to a leader that it has not heard.
	ShardSilence = 200 * time.Millisecond
	// Resend is the soonest that a door sends a command again to the same leader, after a message was lost.
	Resend = 300 * time.Millisecond
	// Unreachable is how long a door goes without a leader's echo before it sends its clients elsewhere.
	Unreachable = 750 * time.Millisecond
	// ExpiryGrace is how long a new leader expires no lease, while doors resend what waited at the last one.
	ExpiryGrace = 250 * time.Millisecond
)

// Between a client and a door.
const (
	// ClientPing is the longest that a client says nothing, while it has a call or a lease.
	ClientPing = 250 * time.Millisecond
	// SessionAlive is how long a door gives jobs to a client that it has not heard.
	SessionAlive = 600 * time.Millisecond
	// ClientPatience is how long a client stays with a node that says nothing.
	ClientPatience = 750 * time.Millisecond
	// ClientDoubt is how long it stays if calls are waiting, and another node answers.
	ClientDoubt = 350 * time.Millisecond
	// Drain is how long a node that is stopping waits for its clients to move.
	Drain = 600 * time.Millisecond
)

// Between two nodes.
const (
	// LinkPing is the longest that a connection carries nothing.
	LinkPing = 200 * time.Millisecond
	// SilentLinkPings is how many pings may go without a receipt before the connection is replaced.
	SilentLinkPings = 5
	// Redial is the longest wait between two attempts to connect.
	Redial = 200 * time.Millisecond
	// CopyPatience is how long a replica waits for the next piece of a snapshot.
	CopyPatience = 5 * time.Second
)
