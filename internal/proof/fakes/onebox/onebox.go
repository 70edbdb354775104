// Package onebox runs a cluster's shards and all their chores inside a test's synctest bubble, beside a store in memory.
// It is for scenarios that take hours of virtual time. It has no doors, and its network and disks are instant.
package onebox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/chores/roster"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Endpoint is that of a cluster's first store.
const Endpoint = "http://store.invalid"

// Options describe a cluster. The zero value has one member and one shard.
type Options struct {
	// LacksStore, if it is set, says whether a member is cut off from every store.
	LacksStore func(member uint64) bool
	// StoreOf, if it is set, may give a member another store than that of the address. Members then compare their stores.
	StoreOf         func(member uint64) *Store
	Members, Shards uint32
	// Lookout may change each member's, as to give it other clocks or a worker.
	Lookout func(member uint64, l *shipper.Lookout)
	// Level is this release's unless it is set.
	Level uint32
	// Settings override a delete delay of 3 s, leases of an hour, and one backup a day.
	Settings *tampv1.Settings
	// SnapshotFloor is that of replica.Config. If it is low, a member that is replaced has to copy a state.
	SnapshotFloor uint64
	// Shipper may change the default config.
	Shipper func(*shipper.Config)
	Env     chores.Env
	// ChoreLag is how long a chore waits for the answer to what it logs.
	ChoreLag time.Duration
	// FailsCallsToCrashedShards has Log fail after a moment, as a door does, and not wait for such a shard.
	FailsCallsToCrashedShards bool
	// Stores are by endpoint. If it is nil, the cluster gets an empty store.
	Stores map[string]*Store

	restoredFrom string
	// The genesis has only Settings, and the root.
	bare bool
}

// WithoutStoreLease is for tests of what a cluster does while it serves on beside a store that is down or wrong. It may do
// that for as long as its lease lasts, and for ever once an operator has turned the lease off.
func (o Options) WithoutStoreLease() Options {
	o.Settings = cmp.Or(proto.CloneOf(o.Settings), &tampv1.Settings{})
	o.Settings.StoreLeaseMs = new(uint64(0))
	return o
}

// A Cluster is one history of a cluster.
type Cluster struct {
	T       *testing.T
	Genesis *tampv1.Genesis
	// Store is the one at Endpoint.
	Store *Store

	options Options
	began   time.Time
	stop    func()
	cutOff  atomic.Bool

	mu sync.Mutex
	// By shard, and then by member.
	hosts    [][]*host
	events   []func()
	calls    map[uint64]chan *wire.Outcome
	lastCall uint64
	// senders send each waiting call again. A new leader gets them at once, as from a door.
	senders map[uint64]func()
}

// An Image is a copy of all of a cluster's data folders.
type Image struct {
	genesis *tampv1.Genesis
	options Options
	folders [][]folder
}

// New starts a cluster, and gives it a moment to settle its first links.
func New(t *testing.T, o Options) *Cluster {
	t.Helper()
	o.Members, o.Shards = cmp.Or(o.Members, 1), cmp.Or(o.Shards, 1)
	if o.Stores == nil {
		o.Stores = map[string]*Store{Endpoint: NewStore()}
	}
	const hourMs = 3_600_000
	settings := &tampv1.Settings{Root: "tamp", DeleteDelayMs: 3000, LeaseMs: hourMs, BackupEveryMs: 24 * hourMs, Store: &tampv1.Store{Endpoint: Endpoint}}
	if o.bare {
		settings = &tampv1.Settings{Root: "tamp"}
	}
	proto.Merge(settings, o.Settings)
	im := Image{options: o, genesis: &tampv1.Genesis{
		ClusterId: rand.Uint64(), Incarnation: rand.Uint32(), Shards: o.Shards, Replicas: o.Members, Level: cmp.Or(o.Level, wire.ReleaseLevel), Settings: settings,
		RestoredFrom: o.restoredFrom, AcceptDataLoss: o.restoredFrom != "", KeepCredentials: o.bare,
	}}
	for id := range uint64(o.Members) {
		im.genesis.Members = append(im.genesis.Members, &tampv1.Member{Id: id + 1, Name: fmt.Sprint("n", id+1)})
	}
	im.folders = make([][]folder, o.Shards)
	for id := range im.folders {
		for range o.Members {
			im.folders[id] = append(im.folders[id], emptyFolder(replica.Birth().State))
		}
	}
	c := im.Start(t)
	time.Sleep(3 * time.Second)
	return c
}

// Image copies the folders as they are now.
func (c *Cluster) Image() Image {
	im := Image{genesis: c.Genesis, options: c.options, folders: make([][]folder, len(c.hosts))}
	c.turn(func() {
		for id, group := range c.hosts {
			for _, h := range group {
				im.folders[id] = append(im.folders[id], h.folder.clone())
			}
		}
	})
	return im
}

// Start boots the folders with no sync markers: a cold start.
func (im Image) Start(t *testing.T) *Cluster {
	t.Helper()
	c := &Cluster{
		T: t, Genesis: im.genesis, Store: im.options.Stores[Endpoint], options: im.options, began: time.Now(),
		hosts: make([][]*host, len(im.folders)), calls: map[uint64]chan *wire.Outcome{}, senders: map[uint64]func(){},
	}
	for id, group := range im.folders {
		for i, f := range group {
			h := &host{c: c, member: uint64(i + 1), id: uint32(id), folder: f.clone()}
			c.hosts[id] = append(c.hosts[id], h)
			c.boot(h)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	c.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(c.stop)
	running.Go(func() {
		for (chores.Machine{}).Sleep(ctx, replica.TickInterval) {
			c.turn(func() { c.eachUp(func(h *host) { h.shard.Tick(c.now()) }) })
		}
	})
	lookouts := map[uint64]*shipper.Lookout{}
	for _, member := range c.Genesis.GetMembers() {
		lookouts[member.GetId()] = c.newLookout(member.GetId(), lookouts)
	}
	c.eachUp(func(h *host) { running.Go(func() { c.runChores(ctx, h, lookouts[h.member]) }) })
	return c
}

func (c *Cluster) boot(h *host) {
	boot := replica.Boot{State: h.folder.state, Entries: h.folder.entries}
	if s := boot.State.GetSnapshot(); s != nil {
		boot.Snapshot = h.decode(s.GetFile())
	}
	cfg := shard.Config{OldLevels: legacy.Opener{}, Genesis: c.Genesis, Placement: placement.Initial(c.Genesis), Shard: h.id, Replica: replica.Config{ID: h.member, Seed: rand.Uint64(), SnapshotFloor: c.options.SnapshotFloor}}
	h.shard, h.down = shard.New(c.now(), cfg, boot, h), false
}

// newLookout has a member borrow the first one's looks, and ask the others that reach the store.
func (c *Cluster) newLookout(member uint64, all map[uint64]*shipper.Lookout) *shipper.Lookout {
	l := shipper.NewLookout()
	if member != 1 {
		l.Lender = func(bool) shipper.Lender {
			return func(context.Context) (*wire.Sighting, error) { return all[1].Lend(), nil }
		}
	}
	l.Helpers = func() (helpers []shipper.Looker) {
		for _, other := range c.Genesis.GetMembers() {
			if (c.options.LacksStore != nil || c.options.StoreOf != nil) && other.GetId() != member && !c.lacksStore(other.GetId()) {
				helpers = append(helpers, c.lookerOf(other.GetId()))
			}
		}
		return helpers
	}
	if c.options.StoreOf != nil {
		l.Members = func() (all []shipper.Looker, first shipper.Looker) {
			if leader := c.Leader(0); leader != 0 && leader != member {
				first = c.lookerOf(leader)
			}
			return l.Helpers(), first
		}
	}
	if c.options.Lookout != nil {
		c.options.Lookout(member, l)
	}
	return l
}

func (c *Cluster) lacksStore(member uint64) bool {
	return c.options.LacksStore != nil && c.options.LacksStore(member)
}

func (c *Cluster) openAs(member uint64, config *tampv1.Store) (*Store, error) {
	if c.options.StoreOf != nil {
		if other := c.options.StoreOf(member); other != nil {
			return other, nil
		}
	}
	return c.Open(config)
}

func (c *Cluster) lookerOf(member uint64) shipper.Looker {
	return func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		store, err := c.openAs(member, look.GetStore())
		if err != nil {
			return nil, err
		}
		return s3store.Look(ctx, store, look)
	}
}

// LookAtStore is a shipper.Looker that no member's lack of the store hinders.
func (c *Cluster) LookAtStore(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
	store, err := c.Open(look.GetStore())
	if err != nil {
		return nil, err
	}
	return s3store.Look(ctx, store, look)
}

func (c *Cluster) runChores(ctx context.Context, h *host, lookout *shipper.Lookout) {
	cfg := shipper.DefaultConfig()
	cfg.Lookout = lookout
	if cfg.Writer = fmt.Sprint("n", h.member); c.options.Shipper != nil {
		c.options.Shipper(&cfg)
	}
	runner := chores.Runner{Env: cmp.Or[chores.Env](c.options.Env, chores.Machine{}), Shard: h, Log: slog.New(slog.DiscardHandler)}
	open := func(config *tampv1.Store) (*Store, error) {
		if c.cutOff.Load() || c.lacksStore(h.member) {
			return nil, ErrDown
		}
		return c.openAs(h.member, config)
	}
	runner.RepeatAll(ctx, roster.Chores(runner.Env, cfg, c.Genesis, h.id, h, checks.NewDesk(runner.Env.Now, 0), open, runner.Log))
}

// Open returns the store at an endpoint.
func (c *Cluster) Open(config *tampv1.Store) (*Store, error) {
	if s := c.options.Stores[config.GetEndpoint()]; s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("there is no store at %s", config.GetEndpoint())
}

// CutOff keeps this cluster's members, and no other cluster's, from every store, or ends that.
func (c *Cluster) CutOff(cut bool) { c.cutOff.Store(cut) }

// Stop is a power cut.
func (c *Cluster) Stop() { c.stop() }

// Crash stops one member's replicas.
func (c *Cluster) Crash(member uint64) {
	c.turn(func() {
		for _, group := range c.hosts {
			group[member-1].down = true
		}
	})
}

// CrashShard stops all of one shard's replicas.
func (c *Cluster) CrashShard(id uint32) {
	c.turn(func() {
		for _, h := range c.hosts[id] {
			h.down = true
		}
	})
}

// Replace starts a member again with empty disks, so that it copies another's state.
func (c *Cluster) Replace(member uint64) {
	c.turn(func() {
		for _, group := range c.hosts {
			h := group[member-1]
			h.folder = emptyFolder(nil)
			c.boot(h)
		}
	})
}

func (c *Cluster) now() time.Duration { return time.Since(c.began) }

func (c *Cluster) check(err error) {
	if err != nil {
		c.T.Error(err)
	}
}

func (c *Cluster) eachUp(f func(*host)) {
	for _, group := range c.hosts {
		for _, h := range group {
			if !h.down {
				f(h)
			}
		}
	}
}

// turn runs f, and then every replica until all are quiet.
func (c *Cluster) turn(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	for more := true; more; {
		events := c.events
		c.events, more = nil, false
		for _, event := range events {
			event()
		}
		c.eachUp(func(h *host) {
			h.shard.AllowCut()
			more = h.shard.Advance(c.now()) || more
			if term := h.shard.Outbox().Term; h.leads() && term != h.ledIn {
				h.ledIn, c.events = term, slices.AppendSeq(c.events, maps.Values(c.senders))
			}
		})
		more = more || len(c.events) > 0
	}
}

func (c *Cluster) leaderOf(id uint32) *host {
	for _, h := range c.hosts[id] {
		if h.leads() {
			return h
		}
	}
	return nil
}

// Leader waits for a shard to have one, and returns its member.
func (c *Cluster) Leader(id uint32) (member uint64) {
	for began := time.Now(); member == 0; {
		c.turn(func() {
			if h := c.leaderOf(id); h != nil {
				member = h.member
			}
		})
		if member == 0 {
			if time.Sleep(replica.TickInterval); time.Since(began) > time.Minute {
				c.T.Fatalf("shard %d has no leader", id)
			}
		}
	}
	return member
}

// On shows f one member's replica.
func (c *Cluster) On(member uint64, id uint32, f func(*shard.Shard)) {
	c.turn(func() { f(c.hosts[id][member-1].shard) })
}

// ReadOn shows f what a linearizable read of one member's replica sees, unless that fails.
func (c *Cluster) ReadOn(member uint64, id uint32, f func(*catalog.Reader)) {
	_ = c.hosts[id][member-1].Read(c.T.Context(), f)
}

// Look shows f the leader's catalog.
func (c *Cluster) Look(id uint32, f func(*catalog.Reader)) {
	c.On(c.Leader(id), id, func(s *shard.Shard) { f(s.Catalog().Reader()) })
}

// Status returns the leader's status.
func (c *Cluster) Status(id uint32) (status *tampv1.ShardStatus) {
	c.On(c.Leader(id), id, func(s *shard.Shard) { status = s.Status() })
	return status
}

// Try returns a command's outcome, which may be a refusal, or nil if ctx ends first.
func (c *Cluster) Try(ctx context.Context, id uint32, cmd *wire.Command) *wire.Outcome {
	answer, call := make(chan *wire.Outcome, 1), uint64(0)
	send := func() {
		c.lastCall++
		if call == 0 {
			call, c.calls[c.lastCall] = c.lastCall, answer
		}
		if h := c.leaderOf(id); h != nil && c.calls[call] != nil {
			h.shard.Forward(c.now(), h.member, &wire.Forward{Shard: id, Door: 1, Number: c.lastCall, Ids: []uint64{call}, Commands: []*wire.Command{cmd}})
		}
	}
	defer c.turn(func() { delete(c.senders, call) })
	for {
		c.turn(func() {
			send()
			c.senders[call] = send
		})
		select {
		case outcome := <-answer:
			return outcome
		case <-ctx.Done():
			return nil
		case <-time.After(resendEvery):
		}
	}
}

// Log implements chores.Logger.
func (c *Cluster) Log(ctx context.Context, id uint32, commands ...*wire.Command) (first *wire.Outcome, err error) {
	if c.options.FailsCallsToCrashedShards {
		var up bool
		if c.turn(func() { up = slices.ContainsFunc(c.hosts[id], func(h *host) bool { return !h.down }) }); !up {
			time.Sleep(time.Second)
			return nil, errors.New("the shard has no leader")
		}
	}
	for _, cmd := range commands {
		outcome := c.Try(ctx, id, cmd)
		if outcome == nil {
			return nil, ctx.Err()
		}
		if outcome.Refusal != nil {
			return outcome, errors.New(outcome.Refusal.Reason)
		}
		first = cmp.Or(first, outcome)
	}
	return first, nil
}
