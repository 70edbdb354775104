package timing

import (
	"testing"
	"time"
)

func TestTheTimingsFitEachOther(t *testing.T) {
	const (
		election = MaxElectionTicks * Tick
		// Promises 7 and 9 allow this much more when a leader or a door fails.
		failover = 2 * time.Second
	)
	for _, c := range []struct {
		why           string
		shorter, long time.Duration
	}{
		{"a follower keeps its leader through three lost heartbeats", 4 * HeartbeatTicks * Tick, LeaseTicks * Tick},
		{"a follower campaigns only once the others' leases have ended", LeaseTicks * Tick, MinElectionTicks * Tick},
		{"a leader that cannot hear resigns no later than followers would replace a silent one", ResignTicks * Tick, election},
		{"the last of four successors campaigns before any timeout", 4 * SuccessorTicks * Tick, MinElectionTicks * Tick},
		{"a busy replica keeps its term through one lost repeat", (HeartbeatTicks + 2*RepeatTicks) * Tick, LeaseTicks * Tick},
		{"a stuck leader is replaced within a failover", MaxRepeatedTicks*Tick + election, failover},
		{"so is a silent one among starved members", StarvedSlackTicks*Tick + election, failover},
		{"one that was prompt until then is replaced within a second", SuddenRepeatedTicks*Tick + election, time.Second},

		{"pacing holds a command for less than a tick", ReadBeat + DoorBeat + EntryBeat + SyncPatience, Tick},
		{"a door keeps offering slots through two lost reports", 3 * Report, ShardSilence},
		{"a leader counts on a door through three lost pings", 4 * DoorPing, DoorSilence},
		{"a door resends to a silent leader only after it has taken its slots back", ShardSilence, Resend},
		{"an ordinary election sends no client elsewhere", DoorPing + election + Report + DoorBeat, Unreachable},
		{"doors have resent before a new leader expires a lease, even if its first report is lost", 2*Report + DoorBeat + EntryBeat, ExpiryGrace},

		{"a worker keeps getting jobs through one late ping", 2 * ClientPing, SessionAlive},
		{"a client stays with a node through one late answer", 2 * ClientPing, ClientPatience},
		{"a node has a ping to answer before its client doubts it", ClientPing + 2*Tick, ClientDoubt},
		{"every client speaks twice while a node drains", 2 * ClientPing, Drain},
		{"a client leaves a dead node, and its shards have leaders, within a failover", ClientPatience + election, failover},

		{"a silent connection is replaced within a failover", (SilentLinkPings+1)*LinkPing + Redial + election, failover},
		{"a snapshot's copy outlasts an election at its donor", election, CopyPatience},
	} {
		if c.shorter >= c.long {
			t.Errorf("%v is not less than %v, so it no longer holds that %s", c.shorter, c.long, c.why)
		}
	}
}
