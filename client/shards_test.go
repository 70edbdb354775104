package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A spread is real nodes with as many shards, in groups of three, and a table in each shard.
type spread struct {
	*local.Cluster
	t      *testing.T
	ctx    context.Context
	tables []string // By shard.
}

func startSpread(t *testing.T, config local.Config) *spread {
	s := &spread{t: t, ctx: timeout(t, 2*time.Minute)}
	config.Shards, config.Replicas = uint32(config.Nodes), 3
	var err error
	s.Cluster, err = local.Start(s.ctx, config)
	check(err)
	t.Cleanup(func() { check(s.Close()) })
	for i := 0; len(s.tables) < config.Nodes; i++ {
		if name := fmt.Sprint("t", i); int(rules.ShardOf(name, config.Shards)) == len(s.tables) {
			_, err := s.Client.CreateTable(s.ctx, &tampv1.TableSpec{Name: name, Format: "text", MergeRule: events.GetMergeRule(), Policy: events.GetPolicy()})
			check(err)
			s.tables = append(s.tables, name)
		}
	}
	return s
}

func (s *spread) dial(login local.Login, config client.Config) *client.Client {
	if config.Addresses == nil {
		config.Addresses = s.Addresses()
	}
	c, err := login.Dial(config)
	check(err)
	s.t.Cleanup(func() { check(c.Close()) })
	return c
}

// addJobs ingests the inputs of some jobs, each into a cell of its own.
func (s *spread) addJobs(ctx context.Context, c *client.Client, shard, jobs int) error {
	ingest, err := c.BeginIngest(ctx, s.tables[shard])
	if err != nil {
		return err
	}
	var runs []*tampv1.Run
	for i := range 3 * jobs {
		file := &tampv1.File{Path: ingest.Path(fmt.Sprint(i)), Bytes: 1, Rows: 1, MinKey: []byte("a"), MaxKey: []byte("z")}
		runs = append(runs, &tampv1.Run{Partition: fmt.Sprint(ingest.GetToken().GetCounter()), Window: int64(i / 3), Files: []*tampv1.File{file}})
	}
	_, err = ingest.Commit(ctx, runs...)
	return err
}

// doJob waits for a job, commits it and returns its shard.
func (s *spread) doJob(c *client.Client, granted func()) int {
	slot := c.NewSlot(&tampv1.PollRequest{Formats: []string{"text"}}, func(_ *client.Lease, _ uint64, err error) { check(err) })
	lease, err := slot.Next(s.ctx)
	check(err)
	granted()
	last, cancel := context.WithCancel(s.ctx)
	cancel()
	file := &tampv1.File{Path: lease.Path("out"), Bytes: 3, Rows: 3, MinKey: []byte("a"), MaxKey: []byte("z")}
	_, _ = slot.Commit(last, &tampv1.CommitRequest{Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}}) // It asks for no next job.
	check(slot.Close(s.ctx))
	return int(lease.GetToken().GetShard())
}

func (s *spread) await(what string, done func() bool) {
	s.t.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if s.ctx.Err() != nil {
			s.t.Fatalf("gave up waiting for %s", what)
		}
	}
	s.t.Logf("%s took %v", what, time.Since(began).Round(time.Millisecond))
}

func (s *spread) balanced() bool {
	leaders := map[*local.Process]bool{}
	for shard := range s.tables {
		leader, err := s.Leader(s.ctx, uint32(shard))
		check(err)
		leaders[leader] = true
	}
	return len(leaders) == len(s.Nodes)
}

// loseEvenShards takes the quorum of the first group of six nodes, and waits until the others know.
func (s *spread) loseEvenShards() {
	s.Nodes[0].Kill()
	s.Nodes[1].Kill()
	s.await("the other nodes to serve what is left", func() bool {
		return !slices.ContainsFunc(s.Nodes[2:], func(n *local.Process) bool {
			status, err := s.Client.NodeStatus(s.ctx, n.Address)
			return err != nil || status.GetReady() || !status.GetServing()
		})
	})
}

type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(p []byte) (int, error) {
	c.Add(1)
	return len(p), nil
}

func TestAShardWithoutAQuorumStopsNoOther(t *testing.T) {
	s := startSpread(t, local.Config{Nodes: 6, MetadataOnly: true})
	s.loseEvenShards()

	// One client has a call that must wait, and work for the other shards too.
	mixed := s.dial(s.Admin, client.Config{})
	waited := make(chan error, 1)
	go func() { waited <- s.addJobs(s.ctx, mixed, 0, 1) }()
	var moves lineCounter
	worker := s.dial(s.Admin, client.Config{Addresses: s.Addresses()[2:], Logger: slog.New(slog.NewTextHandler(&moves, nil))})
	var jobs int
	var slowest time.Duration
	for start := time.Now(); time.Since(start) < 4*time.Second; jobs++ {
		shard, began := 1+2*(jobs%3), time.Now()
		check(s.addJobs(s.ctx, mixed, shard, 1))
		if got := s.doJob(worker, func() {}); got != shard {
			t.Fatalf("got a job of shard %d, want %d", got, shard)
		}
		_, err := worker.List(s.ctx, &tampv1.ListFilesRequest{Table: s.tables[shard]})
		check(err)
		slowest = max(slowest, time.Since(began))
	}
	t.Logf("%d rounds of ingest, job and listing; the slowest took %v, and the worker moved %d times", jobs, slowest, moves.Load())

	// A client that has moved owes a decline to every shard, and must still be able to settle down.
	idle, stop := context.WithTimeout(s.ctx, 100*time.Millisecond)
	defer stop()
	slot := worker.NewSlot(&tampv1.PollRequest{Formats: []string{"text"}}, nil)
	_, _ = slot.Next(idle) // There is no job.
	check(slot.Close(s.ctx))
	s.await("a client to stay 3 s with one node", func() bool {
		before := moves.Load()
		_, err := worker.Poll(s.ctx, &tampv1.PollRequest{Formats: []string{"text"}, WaitMs: 3000})
		return err == nil && moves.Load() == before
	})
	for _, node := range s.Nodes[2:] {
		s.await(node.Name+" to pass its probe", func() bool {
			resp, err := http.Get("http://" + node.Address + "/readyz")
			check(err)
			defer resp.Body.Close()
			return resp.StatusCode == http.StatusOK
		})
	}
	select {
	case err := <-waited:
		t.Fatalf("an ingest into a shard without a quorum ended with %v", err)
	default:
	}

	check(s.Nodes[0].Start(s.ctx))
	check(s.Nodes[1].Start(s.ctx))
	check(<-waited)
	s.await("each node to lead one shard again", s.balanced)
}

// refuses reports whether each of some nodes denies a login.
func (s *spread) refuses(login local.Login, nodes []*local.Process) bool {
	return !slices.ContainsFunc(nodes, func(node *local.Process) bool {
		c, err := login.Dial(client.Config{Addresses: []string{node.Address}})
		check(err)
		defer c.Close()
		_, err = c.Status(s.ctx)
		return !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED)
	})
}

func TestCredentialsWorkAndCanBeRevokedWithoutShardZero(t *testing.T) {
	t.Parallel()
	s := startSpread(t, local.Config{Nodes: 6, MetadataOnly: true, TLS: true})
	s.loseEvenShards()
	// This one has no replica of shard 0, and forgets the list.
	s.Nodes[5].Kill()
	check(s.Nodes[5].Start(s.ctx))
	time.Sleep(11 * time.Second) // A list that nothing confirms lasts 10 s.
	for _, node := range s.Nodes[2:] {
		check(s.addJobs(s.ctx, s.dial(s.Admin, client.Config{Addresses: []string{node.Address}}), 1, 1))
		s.doJob(s.dial(s.Worker, client.Config{Addresses: []string{node.Address}}), func() {})
	}

	admin := s.dial(s.Admin, client.Config{Addresses: s.Addresses()[2:]})
	s.await("the worker to be refused", func() bool {
		if err := admin.RevokeCredential(timeout(t, 3*time.Second), "worker"); !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("a revocation that some shards lack ended with %v", err)
		}
		return s.refuses(s.Worker, s.Nodes[2:])
	})
	check(s.Nodes[0].Start(s.ctx))
	check(s.Nodes[1].Start(s.ctx))
	s.await("the nodes that were down to refuse it", func() bool { return s.refuses(s.Worker, s.Nodes) })
	check(admin.RevokeCredential(s.ctx, "worker"))
}

// A node that reaches only the lost shard would never hear of the revocation.
func TestARevocationIsAcknowledgedOnlyOnceEveryShardHasIt(t *testing.T) {
	t.Parallel()
	t.Run("with a store", func(t *testing.T) { revokeInEveryShard(t, true) })
	t.Run("without", func(t *testing.T) { revokeInEveryShard(t, false) })
}

func revokeInEveryShard(t *testing.T, withStore bool) {
	t.Parallel()
	s := startSpread(t, local.Config{Nodes: 6, MetadataOnly: !withStore, TLS: true})
	s.Nodes[3].Kill()
	s.Nodes[4].Kill()
	check(s.Client.CreateCredential(s.ctx, "new", tampv1.Role_ROLE_READER, client.NewSecret()))
	s.await("the worker to be refused", func() bool {
		if err := s.Client.RevokeCredential(timeout(t, 3*time.Second), "worker"); !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("a revocation that some shards lack ended with %v", err)
		}
		return s.refuses(s.Worker, s.Nodes[:3])
	})
	check(s.Nodes[3].Start(s.ctx))
	check(s.Nodes[4].Start(s.ctx))
	check(s.Client.RevokeCredential(s.ctx, "worker"))

	// Nodes that have forgotten it learn it from the copies alone.
	for _, node := range s.Nodes {
		node.Kill()
	}
	for _, node := range s.Nodes[3:] {
		check(node.Start(s.ctx))
	}
	writer := s.dial(s.Admin, client.Config{Addresses: s.Addresses()[3:]})
	if !withStore {
		writer = s.Client // Those nodes cannot know that no override has lost the admin's credential, so they take only the root one.
	}
	check(s.addJobs(s.ctx, writer, 1, 1))
	if !s.refuses(s.Worker, s.Nodes[3:]) {
		t.Error("the revoked credential works again")
	}
}

func TestAnyNodeGivesAnyShardsJobsAndShardsShareWorkers(t *testing.T) {
	for _, nodes := range []int{6, 9} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := startSpread(t, local.Config{Nodes: nodes, MetadataOnly: true})
			s.Nodes[0].Kill()
			check(s.addJobs(s.ctx, s.Client, 0, 1)) // Another node now leads two shards.
			s.doJob(s.Client, func() {})
			check(s.Nodes[0].Start(s.ctx))
			s.await("each node to lead one shard again", s.balanced)
			check(s.WaitReady(s.ctx))
			var slowest time.Duration
			for _, address := range s.Addresses() {
				worker := s.dial(s.Admin, client.Config{Addresses: []string{address}})
				for shard := range s.tables {
					began := time.Now()
					var adding sync.WaitGroup
					adding.Go(func() { check(s.addJobs(s.ctx, s.Client, shard, 1)) })
					if got := s.doJob(worker, func() { slowest = max(slowest, time.Since(began)) }); got != shard {
						t.Fatalf("%s gave a job of shard %d, want %d", address, got, shard)
					}
					adding.Wait()
				}
			}
			t.Logf("the slowest start, from the beginning of its ingest, took %v", slowest)

			// One shard has ten times the backlog of the others, and a head start.
			const rounds = 6
			check(s.addJobs(s.ctx, s.Client, 0, 100*rounds))
			for shard := 1; shard < nodes; shard++ {
				check(s.addJobs(s.ctx, s.Client, shard, 10*rounds))
			}
			worker, shares := s.dial(s.Admin, client.Config{}), make([]int, nodes)
			spent, each := make([]time.Duration, nodes), make([]time.Duration, rounds*nodes)
			for i := range each {
				var began time.Time
				shard := s.doJob(worker, func() {
					began = time.Now()
					time.Sleep(60 * time.Millisecond)
				})
				each[i] = time.Since(began)
				shares[shard], spent[shard] = shares[shard]+1, spent[shard]+each[i]
			}
			// Shards share the slot's time, so a job that a busy machine holds up counts for several.
			usual := slices.Sorted(slices.Values(each))[len(each)/2]
			for shard, jobs := range shares {
				if jobs < rounds/2 && spent[shard] < rounds/2*usual || jobs > 2*rounds {
					t.Fatalf("one slot did %v jobs by shard, in %v, want about %d of each", shares, spent, rounds)
				}
			}
		})
	}
}
