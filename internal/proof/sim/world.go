package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
	// A run that takes more steps than this is spinning.
	maxSteps = 5_000_000
)

// A world is one run.
type world struct {
	*rand.Rand
	now   time.Duration
	queue queue
	steps int
	err   error

	plan   *plan
	nodes  []*node
	groups []*group
	// placement is the latest that any node has heard of.
	placement *tampv1.Placement
	net       network
	store     store
	clients   []*client
	weather   weather
	// upgrader is nil unless the build knows a next level.
	upgrader *upgrader
	// dropped holds the ids of the tables whose drop, or that of some of their rows, has been asked for.
	dropped map[uint64]bool
	// pausedSince holds, by table, when a pause of deleting that is still in force was acknowledged.
	pausedSince map[uint64]time.Duration
	// routines holds all that were started, and running the one that has the turn, if any.
	routines []*routine
	running  *routine

	checker *check.Checker
	events  int
	digest  *xxhash.Digest
	reached map[string]int
	trace   io.Writer
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0x74616d70)), now: ms, dropped: map[uint64]bool{}, pausedSince: map[uint64]time.Duration{},
		checker: check.New(), digest: xxhash.New(), reached: map[string]int{}, trace: trace,
	}
	w.plan = w.drawPlan()
	w.plan.curated = seed%4 == 3
	return w
}

func (w *world) start() {
	w.logf("%v; %v; tables %v", w.plan, w.plan.genesis.GetSettings(), w.plan.tables)
	w.record(&check.Event{What: &check.Event_Settings{Settings: w.plan.genesis.GetSettings()}})
	w.startStore()
	w.startNodes()
	for i := range w.plan.writers {
		w.startClient(fmt.Sprint("writer", i), startWriter)
	}
	for i := range w.plan.workers {
		w.startClient(fmt.Sprint("worker", i), startWorker)
	}
	w.startClient("reader", startReader)
	w.startClient("operator", startOperator)
	if w.plan.curated {
		w.startClient("mender", startMender)
		w.startClient("follower", startFollower)
	}
	if w.plan.replacing {
		w.startClient("replacer", startReplacer)
	}
	w.startClient("archivist", startArchivist)
	w.startFaults()
	w.startChangingMembers()
	w.startUpgrade()
}

type step struct {
	at    time.Duration
	order int
	// in is the process that takes the step, or nil for the world itself.
	in *process
	do func()
}

type queue struct {
	steps []*step
	added int
}

func (q *queue) Len() int      { return len(q.steps) }
func (q *queue) Swap(i, j int) { q.steps[i], q.steps[j] = q.steps[j], q.steps[i] }

func (q *queue) Less(i, j int) bool {
	a, b := q.steps[i], q.steps[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (q *queue) Push(x any) {
	s, _ := x.(*step)
	q.steps = append(q.steps, s)
}

func (q *queue) Pop() any {
	s := q.steps[len(q.steps)-1]
	q.steps = q.steps[:len(q.steps)-1]
	return s
}

func (w *world) schedule(in *process, d time.Duration, do func()) {
	w.queue.added++
	heap.Push(&w.queue, &step{w.now + d, w.queue.added, in, do})
}

func (w *world) after(d time.Duration, do func()) { w.schedule(nil, d, do) }

func (w *world) runUntil(end time.Duration) {
	for w.err == nil && w.queue.Len() > 0 && w.queue.steps[0].at <= end {
		s, _ := heap.Pop(&w.queue).(*step)
		w.now = s.at
		s.in.run(s.do)
		w.steps++
		if w.steps > maxSteps {
			w.fail("the run has taken %d steps, so something is spinning", w.steps)
		}
	}
	if w.err == nil {
		w.now = max(w.now, end)
	}
}

// A process is one life of a node or of a client. Its steps wait while it is paused, and end with it.
type process struct {
	*world
	dead    bool
	pauses  int
	waiting []func()
}

func (p *process) after(d time.Duration, do func()) { p.schedule(p, d, do) }

func (p *process) run(do func()) {
	switch {
	case p == nil || !p.dead && p.pauses == 0:
		do()
	case !p.dead:
		p.waiting = append(p.waiting, do)
	}
}

// resume takes the waiting steps in any order, as goroutines that wake together would.
func (p *process) resume() {
	p.pauses--
	if p.pauses == 0 {
		for _, do := range p.waiting {
			p.after(p.between(0, 2*ms), do)
		}
		p.waiting = nil
	}
}

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Int64N(int64(hi-lo)+1))
}

func (w *world) oneIn(n int) bool { return w.IntN(n) == 0 }

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *world) reach(state string) { w.reached[state]++ }

func (w *world) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %w", w.now, fmt.Errorf(format, args...))
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) record(e *check.Event) {
	w.events++
	_, _ = w.digest.Write(w.encode(e))
	if w.trace != nil {
		w.logf("event %d: %v", w.events, e)
	}
	w.checker.Add(e)
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// encode and decode stand between machines, so that they share no memory.
func (w *world) encode(m message) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		w.fail("encoding %T: %w", m, err)
	}
	return data
}

func decode[M any, P interface {
	*M
	message
}](w *world, data []byte) P {
	_, _ = w.digest.Write(data)
	m := P(new(M))
	if err := m.UnmarshalVT(data); err != nil {
		w.fail("decoding %T: %w", m, err)
	}
	return m
}

// A plan is what a seed fixes for the whole run.
type plan struct {
	genesis                 *tampv1.Genesis
	tables                  []*tampv1.TableSpec
	writers, workers, slots int
	snapshotFloor           uint64
	// ballast crowds every door, and lag slows what the first node sends.
	ballast int
	lag     time.Duration
	// Each is the longest of a range.
	netDelay, syncTime, ingestGap, collectGap time.Duration
	// mischief is how rare a client's misdeeds are, as one in so many.
	mischief     int
	idleOperator bool
	// In a curated run, data is also removed, mended and followed.
	curated bool
	// In an archiving run, an operator asks for backups.
	archiving bool
	keyShape  keyShape
	// In a cutting run, some workers honour cut keys.
	cutting bool
	// In a run with blocks, writers take tokens ahead of time.
	blocks bool
	// In a replacing run, a writer replaces cells that it has read.
	replacing bool
	// If set, many outputs that commit were never stored.
	losingOutputs bool
	// If set, every job of one partition fails until the faults end. The other cells of its table must not wait for that.
	failingPartition bool
	// In a moving run, members are added and removed.
	moving bool
	// calmFor is how long the load goes on once the cluster has recovered from the last fault. Every time bound holds then.
	calmFor time.Duration

	faultsFor, faultGap time.Duration
	faults              []faultKind
	// An override keeps the promises only on intact disks, so a run has either overrides or lost disks.
	overrides bool
}

func (w *world) drawPlan() *plan {
	shape := pick(w, []struct{ nodes, replicas, shards uint32 }{
		{1, 1, 1}, {3, 3, 1}, {3, 3, 1}, {3, 3, 1}, {3, 3, 1}, {5, 5, 1}, {5, 5, 1}, {3, 3, 2}, {4, 3, 2}, {5, 3, 3}, {6, 5, 2}, {2, 1, 2},
	}...)
	p := &plan{
		genesis: &tampv1.Genesis{
			ClusterId: w.Uint64(), Incarnation: w.Uint32() | 1, Shards: shape.shards, Replicas: shape.replicas, Level: wire.ReleaseLevel,
			Settings: &tampv1.Settings{
				LeaseMs: pick[uint64](w, 900, 1500, 2400), DeleteDelayMs: pick[uint64](w, 1, 300, 1500),
				VerdictMemoryMs: pick[uint64](w, 500, 600_000), NoProgressMs: 4000, MaxPinMs: 4000, Root: root,
				Store: &tampv1.Store{Endpoint: "http://store.invalid", Bucket: "simulated"},
			},
		},
		writers: 1 + w.IntN(3), workers: 2 + w.IntN(2), slots: 1 + w.IntN(3),
		snapshotFloor: pick[uint64](w, 500, 4000, 4000, 0),
		netDelay:      pick(w, 200*us, 2*ms, 10*ms), syncTime: pick(w, 200*us, 4*ms, 25*ms),
		ingestGap: pick(w, 100*ms, 300*ms, 300*ms, time.Second), collectGap: 250 * ms, mischief: pick(w, 5, 15, 50),
		faultsFor: w.between(4*time.Second, 12*time.Second), faultGap: pick(w, 300*ms, time.Second, time.Second, 5*time.Second),
	}
	p.overrides, p.archiving = w.oneIn(6), w.oneIn(2)
	p.genesis.Settings.BackupsKept = pick[uint32](w, 1, 2)
	// Only a busy run has enough results for a percentile, or for verdicts to be forgotten.
	if w.oneIn(20) {
		p.writers, p.slots, p.ingestGap, p.mischief = 8, 4, 10*ms, 100
	}
	for id := range uint64(shape.nodes) {
		p.genesis.Members = append(p.genesis.Members, &tampv1.Member{Id: id + 1, Name: fmt.Sprint("n", id+1)})
	}
	inParts := w.oneIn(3) && p.writers < 8
	p.keyShape, p.cutting, p.calmFor = crowdedKeys, !w.oneIn(5), w.between(0, 8*time.Second)
	// A cluster that the first release made has one incarnation for all its shards.
	p.genesis.IncarnationPerShard = !w.oneIn(4)
	p.blocks, p.replacing = w.oneIn(2), w.oneIn(4)
	p.failingPartition = w.oneIn(8)
	if inParts {
		p.keyShape = w.drawKeyShape()
		p.losingOutputs = p.keyShape.rising && w.oneIn(2)
	}
	for i := range int(shape.shards) + w.IntN(3) {
		p.tables = append(p.tables, &tampv1.TableSpec{
			Name: fmt.Sprint("t", i, "-", w.IntN(100)), Format: pick(w, "rows", "rows", "columns"),
			MergeRule: pick(w, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY),
			Policy:    w.drawPolicy(inParts),
		})
	}
	// A run with only some kinds of fault goes deeper into each than a run with all.
	for _, kind := range faultKinds() {
		if w.oneIn(2) {
			p.faults = append(p.faults, kind)
		}
	}
	return p
}

func (p *plan) String() string {
	return fmt.Sprintf("%d nodes, %d shards of %d replicas", len(p.genesis.GetMembers()), p.genesis.GetShards(), p.genesis.GetReplicas())
}

func (p *plan) lease() time.Duration {
	return time.Duration(p.genesis.GetSettings().GetLeaseMs()) * ms
}
