package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fault is one way to break something.
type fault struct {
	kind   string
	effect check.Effect
	// losesState counts against the minority that may have lost state and not yet recovered.
	losesState bool
	// everyNode is true if it has no one victim.
	everyNode bool
	// inject breaks a victim, and returns what mends it.
	inject func(v victim) (mend func() error, err error)
}

// A victim is a process, and the means to break it.
type victim struct {
	*run
	// ctx outlasts the load, so that a fault is always mended.
	ctx     context.Context
	random  *rand.Rand
	process *local.Process
	node    int
}

func kindsOf(faults []fault) (kinds []string) {
	for _, f := range faults {
		kinds = append(kinds, f.kind)
	}
	return kinds
}

func allKinds() []string {
	return kindsOf(slices.Concat(nodeFaults, nameFaults, clientFaults, storeFaults))
}

// A deck deals every fault once before it deals any twice.
type deck struct {
	random    *rand.Rand
	all, left []fault
}

func (d *deck) deal() fault {
	if len(d.left) == 0 {
		d.left = slices.Clone(d.all)
		d.random.Shuffle(len(d.left), func(i, j int) { d.left[i], d.left[j] = d.left[j], d.left[i] })
	}
	f := d.left[0]
	d.left = d.left[1:]
	return f
}

// tracks returns the series of faults that run side by side until loading ends: one each for the nodes,
// the clients and the store. The rests between faults leave time in which every bound must hold.
func (r *run) tracks() (tracks []func(ctx, loading context.Context) error) {
	for i, track := range []struct {
		faults  []fault
		rest    time.Duration
		episode func(context.Context, *deck) error
	}{
		{slices.Concat(nodeFaults, nameFaults), time.Second, r.breakNodes},
		{clientFaults, 4 * time.Second, r.breakClient},
		{storeFaults, 12 * time.Second, r.breakStore},
	} {
		chosen := slices.DeleteFunc(slices.Clone(track.faults), func(f fault) bool { return !slices.Contains(r.kinds, f.kind) || r.minority && f.everyNode })
		if len(chosen) == 0 {
			continue
		}
		d := &deck{random: r.plan.random(streamFaults, uint64(i), 0), all: chosen}
		rest := min(track.rest, r.duration/4)
		tracks = append(tracks, func(ctx, loading context.Context) error {
			for sleep(loading, startDelay); sleep(loading, between(d.random, rest/2, 3*rest/2)); {
				if err := track.episode(ctx, d); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return tracks
}

// A blow is a fault in progress.
type blow struct {
	fault
	victim victim
	target string
	from   int64
	mend   func() error
}

func (r *run) strike(f fault, v victim) (b blow, err error) {
	b = blow{fault: f, victim: v, target: v.process.Name, from: r.history.now()}
	if f.everyNode {
		b.target = "all"
	}
	r.sayf("%s %s", f.kind, b.target)
	b.mend, err = f.inject(v)
	return b, err
}

// breakNodes is one episode: overlapping faults on different nodes, then their ends, then recovery.
func (r *run) breakNodes(ctx context.Context, d *deck) error {
	r.nodeEpisode.Lock()
	defer r.nodeEpisode.Unlock()
	statuses, err := r.cluster.awaitWhole(ctx)
	if err != nil {
		return err
	}
	minority := int(r.facts.Replicas) / 2
	// Each node is hit once at most. Two times in three, the first is a leader.
	nodes := d.random.Perm(len(r.cluster.Nodes))
	if leader := leaderOf(statuses, d.random.Uint32N(r.facts.Shards)); d.random.IntN(3) > 0 && leader >= 0 {
		i := slices.Index(nodes, leader)
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	size := 1 + d.random.IntN(minority)
	if d.random.IntN(4) == 0 && !r.minority {
		size = minority + 1
	}
	var blows []blow
	outageFrom := int64(0)
	defer func() { r.recordBlows(blows, outageFrom) }()
	for lost := 0; len(blows) < size; {
		f := d.deal()
		if f.losesState && lost == minority || len(blows) > 0 && (f.everyNode || blows[0].everyNode) {
			d.left = slices.Insert(d.left, 0, f)
			break
		}
		if f.losesState {
			lost++
		}
		if len(blows) > 0 {
			sleep(ctx, between(d.random, 0, 700*time.Millisecond))
		}
		node := nodes[len(blows)]
		b, err := r.strike(f, victim{r, ctx, d.random, r.cluster.Nodes[node], node})
		blows = append(blows, b)
		if len(blows) == minority+1 {
			outageFrom = b.from
		}
		if err != nil {
			return err
		}
	}
	// Some end within an election, and some long after clients have left.
	sleep(ctx, between(d.random, 100*time.Millisecond, 3*time.Second))
	for _, i := range d.random.Perm(len(blows)) {
		if err := blows[i].mend(); err != nil {
			return err
		}
	}
	_, err = r.cluster.awaitWhole(ctx)
	return err
}

// recordBlows ends an episode. From outageFrom, unless that is 0, more than a minority was hit.
func (r *run) recordBlows(blows []blow, outageFrom int64) {
	now := r.history.now()
	for _, b := range blows {
		r.history.fault(b.kind, b.target, b.effect, b.from, now)
		if b.effect == outage {
			outageFrom = b.from
		}
	}
	if outageFrom != 0 {
		r.history.fault("", "", outage, outageFrom, now)
		// Every client's door has failed, and clients find one as after a failover.
		r.history.fault("", "", failover, now, now+int64(time.Second))
	}
}

// leaderOf returns the index of a shard's leader, or -1.
func leaderOf(statuses []*tampv1.NodeStatus, shard uint32) int {
	return slices.IndexFunc(statuses, func(node *tampv1.NodeStatus) bool {
		return slices.ContainsFunc(node.GetShards(), func(s *tampv1.ShardStatus) bool {
			return s.GetShard() == shard && s.GetState() == tampv1.ReplicaState_REPLICA_STATE_LEADER
		})
	})
}

const (
	killWorker  = "kill-worker"
	pauseWorker = "pause-worker"
	killWriter  = "kill-writer"
	pauseWriter = "pause-writer"
)

var clientFaults = []fault{
	{kind: killWorker, effect: check.Effect_EFFECT_CLIENT, inject: victim.kill},
	{kind: pauseWorker, effect: check.Effect_EFFECT_CLIENT, inject: victim.pause},
	{kind: killWriter, inject: victim.kill},
	{kind: pauseWriter, effect: check.Effect_EFFECT_CLIENT, inject: victim.pause},
}

// breakClient kills a client and starts another, or pauses one past its leases.
func (r *run) breakClient(ctx context.Context, d *deck) error {
	f, among := d.deal(), r.workers
	if f.kind == killWriter || f.kind == pauseWriter {
		among = r.writers
	}
	hold := between(d.random, r.plan.Lease, 3*r.plan.Lease/2)
	if f.kind == killWorker || f.kind == killWriter {
		hold = 0
	}
	return r.breakOne(f, victim{run: r, ctx: ctx, random: d.random, process: among[d.random.IntN(len(among))]}, hold)
}

func (r *run) breakOne(f fault, v victim, hold time.Duration) error {
	b, err := r.strike(f, v)
	if err == nil {
		sleep(v.ctx, hold)
		err = b.mend()
	}
	r.history.fault(b.kind, b.target, b.effect, b.from, r.history.now())
	// There is no store lease to end until the last release's cluster has been upgraded.
	if b.effect == check.Effect_EFFECT_STORE_LOSS && (r.lastRelease == "" || r.mayBeUpgraded.Load()) {
		r.history.fault("", "", check.Effect_EFFECT_WRONG_STORE, b.from, r.history.now())
	}
	return err
}

func (v victim) kill() (func() error, error) {
	err := mustRun(v.process)
	v.process.Kill()
	return v.start, err
}

func (v victim) start() error {
	ctx, cancel := context.WithTimeout(v.ctx, patience)
	defer cancel()
	if err := v.process.Start(ctx); err != nil && !errors.Is(err, context.Canceled) {
		return found(12, "no restart", "%v", err)
	}
	return v.ctx.Err()
}

func (v victim) pause() (func() error, error) {
	v.process.Pause()
	return func() error { v.process.Resume(); return nil }, nil
}
