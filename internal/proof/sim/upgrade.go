package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/server/upgrade"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In a build with the tag nextlevel, every run is also a rolling upgrade. Nodes go to the next release and back,
// an operator keeps trying to finish, and a client keeps trying the next release's command.
//
// All nodes run the same code, so a node's release is only a label here. The run fails wherever a node with the old
// label would have met something of the new level. Package chaos runs the two real builds.

// An upgrader is the operator of a rolling upgrade, and its upgrade.Cluster.
type upgrader struct {
	*process
	// Both are by member. Neither has an entry while it is at the base level.
	known, stored map[uint64]uint32
	// acknowledged has, by shard, the highest number that the new command has been known to store.
	acknowledged map[uint32]uint64
}

func (w *world) startUpgrade() {
	if wire.Level == wire.ReleaseLevel || w.plan.disasters != nil {
		return
	}
	u := &upgrader{process: &process{world: w}, known: map[uint64]uint32{}, stored: map[uint64]uint32{}, acknowledged: map[uint32]uint64{}}
	w.upgrader = u
	u.roll()
	u.tryNewCommand()
	u.spawn(u.finish)
}

func (u *upgrader) roll() {
	u.after(u.between(0, u.plan.faultsFor/time.Duration(2*len(u.nodes))), func() {
		if u.weather.healed {
			return
		}
		n, release := pick(u.world, u.nodes...), uint32(wire.Level)
		for _, other := range u.nodes {
			if u.known[other.id] != wire.Level && !u.wasAdded(other.id) {
				n = other
			}
		}
		if u.oneIn(4) {
			n, release = pick(u.world, u.nodes...), wire.ReleaseLevel
		}
		// A release refuses a folder above its level.
		if !u.wasAdded(n.id) && u.stored[n.id] <= release && max(u.known[n.id], wire.ReleaseLevel) != release {
			u.inject(faultKind{fmt.Sprint("restart at the release of level ", release), check.Effect_EFFECT_FAILOVER, func(w *world, n *node) func() {
				u.known[n.id] = release
				return w.takeDown(n, false)
			}}, n)
		}
		u.roll()
	})
}

func (u *upgrader) finish(ctx context.Context) {
	for u.sleep(u.between(0, 500*ms)) == nil {
		var members []*tampv1.Member
		for _, m := range u.placement.Current() {
			members = append(members, &tampv1.Member{Id: m.GetId(), Name: fmt.Sprint("n", m.GetId())})
			if u.weather.healed || u.wasAdded(m.GetId()) {
				u.known[m.GetId()] = wire.Level
			}
		}
		if level, err := upgrade.Finish(ctx, u, members); err == nil && level == wire.Level {
			u.logf("the upgrade is finished")
			if !u.weather.healed {
				u.reach("upgrade finished among faults")
			}
			return
		}
		if len(u.stored) > 0 {
			u.reach("upgrade cut short")
		}
	}
}

// StoreLevel implements upgrade.Cluster. It may strike its member just before or after the write.
func (u *upgrader) StoreLevel(_ context.Context, member uint64, level uint32) (*wire.MemberLevels, error) {
	n := u.node(member)
	if level > wire.ReleaseLevel && len(u.plan.faults) > 0 && u.oneIn(6) {
		u.world.after(u.between(0, 2*u.plan.syncTime), func() { u.inject(pick(u.world, u.plan.faults...), n) })
	}
	if err := u.sleep(u.between(0, u.plan.syncTime)); err != nil || n.server == nil || n.server.pauses > 0 {
		return nil, errNoAnswer
	}
	known := max(u.known[member], wire.ReleaseLevel)
	if level > known {
		return nil, errors.New("its release is too old")
	}
	if level > wire.ReleaseLevel {
		u.stored[member] = level
	}
	if err := u.sleep(u.between(0, u.plan.syncTime)); err != nil || n.server == nil {
		return nil, errNoAnswer
	}
	return &wire.MemberLevels{Known: known, Stored: max(u.stored[member], wire.ReleaseLevel)}, nil
}

// RaiseShards implements upgrade.Cluster.
func (u *upgrader) RaiseShards(_ context.Context, level uint32) error {
	for _, g := range u.groups {
		var outcome *wire.Outcome
		cmd := &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: &wire.ClusterRecord{Level: level}}}
		err := u.block(func(done func()) {
			commandTo(u.process, pick(u.world, u.nodes...).server, &g.id, cmd, func(o *wire.Outcome) {
				outcome = o
				done()
			})
		})
		if err != nil || outcome == nil {
			return errNoAnswer
		}
	}
	return nil
}

// tryNewCommand goes through a door of the new release, since any other would refuse it by itself.
func (u *upgrader) tryNewCommand() {
	u.after(u.between(0, 300*ms), func() {
		if !u.weather.drained {
			u.tryNewCommand()
		}
		n, shard := pick(u.world, u.nodes...), pick(u.world, u.groups...).id
		if u.known[n.id] != wire.Level {
			return
		}
		// A low number changes nothing, and so reads what the shard holds.
		value, before := pick(u.world, 1, uint64(u.now)), u.acknowledged[shard]
		commandTo(u.process, n.server, &shard, wire.TrialCommand(value), func(outcome *wire.Outcome) {
			switch got := wire.TrialField(outcome); {
			case outcome == nil, outcome.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED:
			case outcome.GetRefusal() != nil && before == 0:
				u.reach("new command refused at the old level")
			case got < max(before, value):
				u.fail("shard %d had stored %d under the new level, and now answers %v", shard, before, outcome)
			default:
				u.reach("new command applied")
				u.acknowledged[shard] = max(u.acknowledged[shard], got)
				u.demandNewRelease("the new command was applied")
			}
		})
	})
}

// wasAdded reports whether a member came after the genesis. Such a one runs the new release, and may learn the stored
// level from a peer's greeting, which is not simulated.
func (u *upgrader) wasAdded(member uint64) bool {
	return member > uint64(len(u.plan.genesis.GetMembers()))
}

func (u *upgrader) demandNewRelease(because string) {
	for _, n := range u.nodes {
		if u.wasAdded(n.id) || u.placement.Member(n.id).IsRemoved() {
			continue
		}
		if u.known[n.id] != wire.Level || u.stored[n.id] != wire.Level {
			u.fail("%s, and node %d knows level %d and has stored level %d", because, n.id, u.known[n.id], u.stored[n.id])
		}
	}
}

// inspectLevel follows each apply.
func (h *host) inspectLevel() {
	if h.upgrader != nil && h.shard.Catalog().Reader().Level() > wire.ReleaseLevel {
		h.upgrader.demandNewRelease(fmt.Sprint(h, " is at the new level"))
	}
}

// awaitUpgrade demands that an upgrade can finish once the faults have ended.
func (w *world) awaitUpgrade() {
	if w.upgrader == nil {
		return
	}
	w.await(resumeWithin, func() string {
		for _, g := range w.groups {
			for _, h := range w.hostsOf(g) {
				if h.shard.Catalog().Reader().Level() != wire.Level {
					return fmt.Sprint(h, " is at the old level")
				}
			}
		}
		return ""
	})
}
