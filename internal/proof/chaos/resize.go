package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	maxSpares = 3
	// Balancing must end within this time, whatever fails meanwhile.
	movePatience = 5 * time.Minute
)

// A resizeDrill counts the changes of members, and the faults that struck while seats moved.
type resizeDrill struct{ Added, Removed, RemovedDead, Faults int }

// A resizing is one round: the cluster grows by some spares and loses one of its own nodes, live or dead. That node then
// comes back empty, as a new member, and the spares leave. So the other faults always find the nodes that they know.
// A move is recorded as no fault, so the time bounds must hold across it.
type resizing struct {
	*run
	random *rand.Rand
	// nodes are the cluster's own, and then the spares.
	nodes []*local.Process
	// leaving holds those whose process may stop by itself. dead is the one that is being removed while down, if any.
	leaving []*local.Process
	dead    *local.Process
}

func (r *run) resize(ctx, loading context.Context) error {
	random := r.plan.random(streamFaults, 0, 3)
	var spares []*local.Process
	for range maxSpares {
		spare, err := r.cluster.AddSpare()
		if err != nil {
			return err
		}
		spares = append(spares, spare)
	}
	// Taking the nodes in turn replaces every one of them, in a run that is long enough.
	for round := 0; sleep(loading, min(r.duration/4, between(random, time.Second, 10*time.Second))); round++ {
		z := &resizing{run: r, random: random, nodes: slices.Concat(r.cluster.Nodes, spares[:1+random.IntN(maxSpares)])}
		if err := r.betweenEpisodes(ctx, func() error { return z.play(ctx, r.cluster.Nodes[round%len(r.cluster.Nodes)]) }); err != nil {
			return err
		}
	}
	return nil
}

// grow too is recorded as no fault.
func (r *run) grow(ctx, loading context.Context) error {
	sleep(loading, startDelay+r.duration/8)
	return r.betweenEpisodes(ctx, func() error {
		r.sayf("grow to five replicas")
		if _, err := r.cluster.inspector.AddReplicas(ctx, 5); err != nil {
			return err
		}
		z := &resizing{run: r, random: r.plan.random(streamFaults, 0, 4), nodes: r.cluster.Nodes}
		if err := z.awaitMoves(ctx); err != nil {
			return err
		}
		r.sayf("every shard has five replicas")
		r.mu.Lock()
		defer r.mu.Unlock()
		r.facts.Replicas = 5
		return nil
	})
}

func (z *resizing) play(ctx context.Context, replaced *local.Process) error {
	spares := z.nodes[len(z.cluster.Nodes):]
	if err := z.add(ctx, spares...); err != nil {
		return err
	}
	from := z.history.now()
	switch z.random.IntN(3) {
	case 0:
		z.sayf("death %s", replaced.Name)
		z.dead = replaced
		replaced.Kill()
	case 1:
		if err := z.awaitMoves(ctx); err != nil {
			return err
		}
	}
	err := z.remove(ctx, replaced)
	if z.dead != nil {
		z.history.fault("death", replaced.Name, failover, from, z.history.now())
		z.dead = nil
		z.count(func(d *resizeDrill) { d.RemovedDead++ })
	}
	if err != nil {
		return err
	}
	if err := z.add(ctx, replaced); err != nil {
		return err
	}
	if err := z.remove(ctx, spares...); err != nil {
		return err
	}
	_, err = z.cluster.awaitWhole(ctx)
	return err
}

func (z *resizing) count(change func(*resizeDrill)) {
	z.mu.Lock()
	defer z.mu.Unlock()
	change(&z.facts.Resizes)
}

// add empties nodes that are down, starts them, and makes them members.
func (z *resizing) add(ctx context.Context, nodes ...*local.Process) error {
	var addresses []string
	for _, node := range nodes {
		z.sayf("add %s", node.Name)
		// The copy that old-disk keeps is of a member that no longer exists.
		if err := errors.Join(os.RemoveAll(node.DataDir), os.RemoveAll(node.DataDir+".old"), z.victim(ctx, node).start()); err != nil {
			return err
		}
		addresses = append(addresses, node.Address)
	}
	z.count(func(d *resizeDrill) { d.Added += len(nodes) })
	return await(ctx, patience, 100*time.Millisecond, 0, "node not added", func(ctx context.Context) error {
		_, err := z.cluster.inspector.AddNodes(ctx, addresses...)
		return err
	})
}

// remove returns once the nodes' seats have moved, and their processes have stopped by themselves.
func (z *resizing) remove(ctx context.Context, nodes ...*local.Process) error {
	var names []string
	for _, node := range nodes {
		z.sayf("remove %s", node.Name)
		names = append(names, node.Name)
	}
	z.leaving = nodes
	defer func() { z.leaving = nil }()
	z.count(func(d *resizeDrill) { d.Removed += len(nodes) })
	err := await(ctx, patience, 100*time.Millisecond, 0, "node not removed", func(ctx context.Context) error {
		_, err := z.cluster.inspector.RemoveNodes(ctx, names...)
		return err
	})
	if err == nil {
		err = z.awaitMoves(ctx)
	}
	if err != nil {
		return err
	}
	return await(ctx, patience, 100*time.Millisecond, 0, "removed node did not stop as it should", func(context.Context) error {
		for _, node := range nodes {
			if node.Running() || node != z.dead && !strings.Contains(node.LogTail(), "has been removed from its cluster") {
				return fmt.Errorf("the log of %s ends:\n%s", node.Name, node.LogTail())
			}
		}
		return nil
	})
}

func (z *resizing) victim(ctx context.Context, node *local.Process) victim {
	return victim{z.run, ctx, z.random, node, slices.Index(z.nodes, node)}
}

// awaitMoves strikes one node after another until every member says that the moves are over.
func (z *resizing) awaitMoves(ctx context.Context) error {
	for deadline := time.Now().Add(movePatience); ; {
		var settled bool
		err := await(ctx, patience, 50*time.Millisecond, 12, "no recovery", func(ctx context.Context) (err error) {
			settled, err = z.look(ctx)
			return err
		})
		switch {
		case err != nil || settled:
			return err
		case time.Now().After(deadline):
			overview, _ := z.cluster.inspector.Overview(ctx, z.nodes[slices.IndexFunc(z.nodes, (*local.Process).Running)].Address, "")
			return found(0, "moves do not end", "after %v: %s", movePatience, overview.GetMoves())
		}
		sleep(ctx, between(z.random, 200*time.Millisecond, 3*time.Second))
		if err := z.strikeOne(ctx); err != nil {
			return err
		}
	}
}

// look fails while a node has yet to recover from the last fault.
func (z *resizing) look(ctx context.Context) (settled bool, _ error) {
	settled = true
	for _, node := range z.nodes {
		leaving := slices.Contains(z.leaving, node)
		if node == z.dead || leaving && !node.Running() {
			continue
		}
		if err := mustRun(node); err != nil {
			return false, err
		}
		status, err := admin.Status(ctx, z.cluster.inspector, node.Address)
		if err != nil {
			return false, err
		}
		recovering := slices.ContainsFunc(status.Shards, func(s *tampv1.ShardStatus) bool { return s.Leader == 0 })
		if recovering || !leaving && !status.Ready {
			return false, fmt.Errorf("%s has not recovered: %s", node.Name, status.Unfit)
		}
		settled = settled && status.Placement.Settled()
	}
	return settled, nil
}

// strikeOne kills, reboots or pauses a node, and brings it back. It strikes none while one is dead, since that is a second failure.
func (z *resizing) strikeOne(ctx context.Context) error {
	v := z.victim(ctx, z.nodes[z.random.IntN(len(z.nodes))])
	kind, hold := []string{"kill", "reboot", "pause"}[z.random.IntN(3)], between(z.random, 0, 2*time.Second)
	if z.random.IntN(8) == 0 {
		hold = 7 * time.Second // Long enough to be taken for dead, so that a move to it is cancelled.
	}
	if z.dead != nil || !v.process.Running() {
		return nil
	}
	z.sayf("%s %s", kind, v.process.Name)
	z.count(func(d *resizeDrill) { d.Faults++ })
	defer func(from int64) { z.history.fault(kind, v.process.Name, failover, from, z.history.now()) }(z.history.now())
	if kind == "pause" {
		v.process.Pause()
		sleep(ctx, hold)
		v.process.Resume()
		return nil
	}
	v.process.Kill()
	if kind == "reboot" {
		if err := v.loseMarker(); err != nil {
			return err
		}
	}
	sleep(ctx, hold)
	// A member that has stored its own removal refuses to start.
	if err := v.start(); err != nil && !slices.Contains(z.leaving, v.process) {
		return err
	}
	return nil
}
