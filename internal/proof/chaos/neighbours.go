package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A noisy neighbour is a process that does what promise 13 lists, to tables of its own in the hot table's shard.
// Its calls stay out of the history, so it excuses nothing: the other tables must keep their time bounds.

const (
	roleNeighbour = "neighbour"
	// The huge table has this many runs, each in a cell of its own, when it is dropped.
	hugeRuns      = 1_000_000
	runsPerImport = 10_000
	// These are for each node. There are more listings than a node allows.
	unreadSessions, unreadListings = 16, 2100
)

const leaks, neverReads, dropsHuge = "leak", "never-read", "huge-drop"

var noiseKinds = []string{leaks, neverReads, dropsHuge}

type neighbour struct {
	*child
	// It counts what it achieved, for its log.
	leaked, refusals, drops atomic.Int64
}

func (p *plan) noisyPrefix() string { return "noisy-" + p.Name }

// noisyTable returns a table of the hot table's shard. No worker has its format.
func (p *plan) noisyTable(kind string) *tampv1.TableSpec {
	for i := 0; ; i++ {
		name := fmt.Sprint(p.noisyPrefix(), "-", kind, i)
		if rules.ShardOf(name, p.Shards) == rules.ShardOf(p.tableName(0), p.Shards) {
			return &tampv1.TableSpec{Name: name, Format: p.noisyPrefix()}
		}
	}
}

// beNoisy runs the neighbour until the load ends, and drops the tables that it leaves.
func (r *run) beNoisy(ctx, loading context.Context) error {
	if _, err := r.operator.CreateTable(ctx, r.plan.noisyTable("leaky")); err != nil {
		return err
	}
	processes, err := r.spawn(roleNeighbour, 1)
	if err != nil {
		return err
	}
	<-loading.Done()
	if err := stopAll(processes); err != nil {
		return err
	}
	r.sayf("the neighbour's log ends: %s", strings.TrimSpace(processes[0].LogTail()))
	return await(ctx, patience, time.Second, 13, "noisy table not dropped", func(ctx context.Context) error {
		tables, err := r.operator.ListTables(ctx, r.plan.noisyPrefix())
		for _, t := range tables {
			err = errors.Join(err, r.operator.DropTable(ctx, t.GetSpec().GetName(), t.GetId()))
		}
		return err
	})
}

func (n *neighbour) run(ctx context.Context) error {
	group, working := errgroup.WithContext(ctx)
	start := func(kind string, work func(context.Context) error) {
		if slices.Contains(n.Plan.Noise, kind) {
			group.Go(func() error { return work(working) })
		}
	}
	start(leaks, n.leak)
	start(dropsHuge, n.dropHugeTables)
	for _, address := range n.Plan.Addresses {
		start(neverReads, func(ctx context.Context) error { return n.neverRead(ctx, address) })
	}
	err := group.Wait()
	slog.Info("the neighbour ends", "leaked", n.leaked.Load(), "refusals", n.refusals.Load(), "huge drops", n.drops.Load())
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// leak takes ingests and pins as fast as it can, and closes none, so its client goes on renewing them all.
func (n *neighbour) leak(ctx context.Context) error {
	var reasons sync.Map
	c, err := client.New(client.Config{Addresses: n.Plan.Addresses, Observe: func(e client.Event) {
		if refusal := e.Answer.GetRefusal(); refusal != nil {
			n.refusals.Add(1)
			if _, seen := reasons.LoadOrStore(strings.Map(withoutDigits, refusal.GetReason()), true); !seen {
				slog.Info("the leaker is refused", "reason", refusal.GetReason())
			}
		}
	}})
	if err != nil {
		return err
	}
	spec := n.Plan.noisyTable("leaky")
	var leakers sync.WaitGroup
	for i := range 64 {
		leakers.Go(func() {
			for ctx.Err() == nil {
				var err error
				if i%2 == 0 {
					_, err = c.BeginIngest(ctx, spec.GetName())
				} else {
					_, err = c.Snapshot(ctx, &tampv1.ListFilesRequest{Table: spec.GetName()})
				}
				if err == nil {
					n.leaked.Add(1)
				}
			}
		})
	}
	leakers.Wait()
	return nil
}

func withoutDigits(r rune) rune {
	if '0' <= r && r <= '9' {
		return -1
	}
	return r
}

// dropHugeTables imports a huge table, forces it to merge, drops half of its cells and then all of it, again and again.
func (n *neighbour) dropHugeTables(ctx context.Context) error {
	c, err := client.New(client.Config{Addresses: n.Plan.Addresses})
	if err != nil {
		return err
	}
	spec := n.Plan.noisyTable("huge")
	for {
		table, err := c.CreateTable(ctx, spec)
		for first := 0; err == nil && first < hugeRuns; first += runsPerImport {
			request := &tampv1.ImportRequest{Table: spec.GetName(), Id: table.GetId(), Name: "huge"}
			for i := first; i < first+runsPerImport; i++ {
				file := &tampv1.File{Path: fmt.Sprintf("%s/%d/%d", n.Plan.noisyPrefix(), table.GetId(), i), Bytes: 100, Rows: 1, MinKey: []byte("a"), MaxKey: []byte("z")}
				request.Runs = append(request.Runs, &tampv1.Run{Window: int64(i), Files: []*tampv1.File{file}})
			}
			request.More = first+runsPerImport < hugeRuns
			_, err = c.Import(ctx, request)
		}
		for _, change := range []*tampv1.AlterTableRequest{
			{MergingPaused: new(false)}, {Merge: &tampv1.Cells{}}, {Drop: &tampv1.Cells{MaxWindow: new(int64(hugeRuns / 2))}},
		} {
			if err == nil {
				table, err = c.GetTable(ctx, spec.GetName())
			}
			if err == nil {
				change.Table, change.Id, change.Revision = spec.GetName(), table.GetId(), table.GetRevision()
				_, err = c.AlterTable(ctx, change)
			}
			sleep(ctx, time.Second)
		}
		if err == nil {
			err = c.DropTable(ctx, spec.GetName(), table.GetId())
		}
		if err != nil {
			return fmt.Errorf("the huge table: %w", err)
		}
		n.drops.Add(1)
	}
}

// neverRead opens sessions and listings of the huge table at one node, and reads none of their answers.
func (n *neighbour) neverRead(ctx context.Context, address string) error {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	api := tampv1.NewTampClient(conn)
	var senders sync.WaitGroup
	defer senders.Wait()
	for range unreadSessions {
		senders.Go(func() {
			// A fault, or the node, may end a session.
			for sleep(ctx, time.Second) {
				n.flood(ctx, api)
			}
		})
	}
	for range unreadListings {
		sleep(ctx, 5*time.Millisecond)
		senders.Go(func() {
			_, _ = api.ListFiles(ctx, &tampv1.ListFilesRequest{Table: n.Plan.noisyTable("huge").GetName()})
		})
	}
	return nil
}

// flood sends calls on one session for as long as the node takes them.
func (n *neighbour) flood(ctx context.Context, api tampv1.TampClient) {
	stream, err := api.Session(ctx)
	request := &tampv1.SessionRequest{Session: uint64(monotonic())}
	pin := &tampv1.Call_Pin{Pin: &tampv1.PinRequest{Table: n.Plan.noisyTable("leaky").GetName()}}
	for id := uint64(0); err == nil; request = new(tampv1.SessionRequest) {
		for range 100 {
			id++
			request.Calls = append(request.Calls, &tampv1.Call{Id: id, Request: pin})
		}
		err = stream.Send(request)
	}
}
