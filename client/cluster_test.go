package client_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// idleVariable makes the test binary a client of the address that it holds.
const idleVariable = "TAMP_TEST_IDLE_CLIENT"

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	if address := os.Getenv(idleVariable); address != "" {
		idle(address)
		return
	}
	os.Exit(m.Run())
}

var events = &tampv1.TableSpec{Name: "events", Format: "text", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Policy: &tampv1.Policy{FanIn: 3}}

// startCluster starts one real node with the table "events", and ingests each text as a run.
func startCluster(texts ...string) (*client.Client, *memstore.Store, func()) {
	ctx := context.Background()
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, MetadataOnly: true})
	check(err)
	_, err = cluster.Client.CreateTable(ctx, events)
	check(err)
	store := memstore.New()
	for i, text := range texts {
		check(ingestText(ctx, cluster.Client, store, "setup", uint64(i+1), text))
	}
	return cluster.Client, store, func() { check(cluster.Close()) }
}

func ingestText(ctx context.Context, c *client.Client, store *memstore.Store, producer string, sequence uint64, text string) error {
	ingest, err := c.BeginIngest(ctx, "events")
	if err != nil {
		return err
	}
	defer ingest.Close()
	lines := strings.Fields(text)
	file := &tampv1.File{
		Path: ingest.Path("0.txt"), Bytes: uint64(len(text)), Rows: uint64(len(lines)), MinKey: []byte(lines[0]), MaxKey: []byte(lines[len(lines)-1]),
		Checksum: new(crc32.Checksum([]byte(text), crc32.MakeTable(crc32.Castagnoli))),
	}
	store.SetObject(file.GetPath(), []byte(text))
	ingest.NoteHash(file.GetPath(), xxhash.Sum64String(text))
	_, err = ingest.CommitSequence(ctx, producer, sequence, &tampv1.Run{Partition: "eu", Files: []*tampv1.File{file}})
	return err
}

func TestASnapshotPinsTheTableThatItLists(t *testing.T) {
	t.Parallel()
	ctx := timeout(t, 2*time.Minute)
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, Shards: 1, MetadataOnly: true})
	check(err)
	defer cluster.Close()
	first, err := cluster.Client.CreateTable(ctx, events)
	check(err)

	// The table is dropped and made again between the pin and the listing.
	var once sync.Once
	swap := func(call context.Context, d *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if method == tampv1.Tamp_ListFiles_FullMethodName {
			once.Do(func() {
				check(cluster.Client.DropTable(ctx, "events", first.GetId()))
				_, err := cluster.Client.CreateTable(ctx, events)
				check(err)
			})
		}
		return open(call, d, conn, method, options...)
	}
	var pinned atomic.Pointer[tampv1.Lease]
	reader, err := client.New(client.Config{
		Addresses: cluster.Addresses(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(swap)},
		Observe: func(e client.Event) {
			if lease := e.Answer.GetLease(); lease != nil {
				pinned.Store(lease)
			}
		},
	})
	check(err)
	defer reader.Close()
	snapshot, err := reader.Snapshot(ctx, &tampv1.ListFilesRequest{Table: "events"})
	check(err)
	defer snapshot.Close()
	if id := snapshot.Table.GetId(); id == first.GetId() || !strings.Contains(pinned.Load().GetPrefix(), fmt.Sprintf("/%d/", id)) {
		t.Fatalf("table %d is listed, and the pin is %v", id, pinned.Load())
	}
}

// Writers, a reader and a worker never see an error while the leader is killed and then their door is paused.
func TestRealFailoversAreHidden(t *testing.T) {
	t.Parallel()
	ctx := timeout(t, 2*time.Minute)
	cluster, err := local.Start(ctx, local.Config{Shards: 1, MetadataOnly: true})
	check(err)
	defer cluster.Close()
	c, store := cluster.Client, memstore.New()
	_, err = c.CreateTable(ctx, events)
	check(err)

	load, stopLoad := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stopLoad()
	var jobs atomic.Int64
	running.Go(func() {
		check(worker.Run(load, c, worker.Config{
			Mergers: map[string]worker.Merger{"text": worker.MergerFunc(mergeLines)}, Store: store, Slots: 4,
			Settled: func(_ *tampv1.Lease, err error) {
				if jobs.Add(1); err != nil && load.Err() == nil {
					t.Errorf("an attempt was lost: %v", err)
				}
			},
		}))
	})
	var acknowledged [3]atomic.Uint64
	for w := range acknowledged {
		running.Go(func() {
			for n := uint64(1); load.Err() == nil; n++ {
				if err := ingestText(ctx, c, store, fmt.Sprint(w), n, fmt.Sprintf("%d-%d\n", w, n)); err != nil {
					t.Errorf("an ingest failed: %v", err)
					return
				}
				acknowledged[w].Store(n)
			}
		})
	}
	// audit checks that a snapshot has each acknowledged row, and no row twice.
	audit := func() {
		var due [len(acknowledged)]uint64
		for w := range due {
			due[w] = acknowledged[w].Load()
		}
		snapshot, err := c.Snapshot(ctx, &tampv1.ListFilesRequest{Table: "events"})
		check(err)
		defer snapshot.Close()
		seen := map[string]bool{}
		for _, run := range snapshot.Runs {
			for row := range strings.FieldsSeq(string(store.Object(run.GetFiles()[0].GetPath()))) {
				if seen[row] {
					t.Fatalf("row %s is there twice", row)
				}
				seen[row] = true
			}
		}
		for w, last := range due {
			for n := range last {
				if !seen[fmt.Sprintf("%d-%d", w, n+1)] {
					t.Fatalf("row %d of writer %d is missing", n+1, w)
				}
			}
		}
	}
	work := func() {
		for goal := jobs.Load() + 30; jobs.Load() < goal; {
			audit()
		}
	}

	work()
	leader, err := cluster.Leader(ctx, 0)
	check(err)
	leader.Kill()
	work()
	check(leader.Start(ctx))
	check(cluster.WaitReady(ctx))
	for c.Door() == "" {
		audit()
	}
	door := c.Door()
	for _, node := range cluster.Nodes {
		if node.Address == door {
			node.Pause()
		}
	}
	work()
	stopLoad()
	running.Wait()
	audit()

	err = ingestText(ctx, c, store, "0", acknowledged[0].Load(), fmt.Sprintf("0-%d\n", acknowledged[0].Load()))
	if !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
		t.Errorf("a replayed ingest gave %v, want duplicate", err)
	}
}

// idle keeps a session open, logs to standard output, and makes a call for each line of its input.
func idle(address string) {
	c, err := client.New(client.Config{Addresses: []string{address}, Logger: slog.New(slog.NewTextHandler(os.Stdout, nil))})
	check(err)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		_, err := c.Poll(context.Background(), &tampv1.PollRequest{Formats: []string{"none"}, WaitMs: 300})
		fmt.Println("polled", err)
	}
}

func TestPausedClientDoesNotBlameItsNode(t *testing.T) {
	t.Parallel()
	cluster, err := local.Start(timeout(t, time.Minute), local.Config{Nodes: 1, MetadataOnly: true})
	check(err)
	defer cluster.Close()
	child := exec.CommandContext(timeout(t, time.Minute), os.Args[0])
	child.Env = append(child.Environ(), idleVariable+"="+cluster.Addresses()[0])
	stdin, err := child.StdinPipe()
	check(err)
	stdout, err := child.StdoutPipe()
	check(err)
	check(child.Start())
	defer func() {
		_ = child.Process.Kill()
		_ = child.Wait()
	}()
	lines := bufio.NewScanner(stdout)
	poll := func() {
		_, err := io.WriteString(stdin, "\n")
		check(err)
		for lines.Scan() && lines.Text() != "polled <nil>" {
			if !strings.Contains(lines.Text(), "cannot reach a leader") {
				t.Fatalf("the client said: %s", lines.Text())
			}
		}
	}
	poll()
	check(child.Process.Signal(syscall.SIGSTOP))
	time.Sleep(2 * time.Second)
	check(child.Process.Signal(syscall.SIGCONT))
	poll()
	if lines.Text() != "polled <nil>" {
		t.Fatal("the client ended early")
	}
}

func TestANodeThatHasJustComeBackAnswersAtOnce(t *testing.T) {
	t.Parallel()
	ctx := timeout(t, time.Minute)
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, MetadataOnly: true})
	check(err)
	defer cluster.Close()
	node := cluster.Nodes[0]
	for range 3 {
		node.Kill()
		for range 2 {
			if _, err := cluster.Client.NodeStatus(ctx, node.Address); err == nil {
				t.Fatal("a dead node answered")
			}
		}
		check(node.Start(ctx))
		if _, err := cluster.Client.NodeStatus(ctx, node.Address); err != nil {
			t.Fatal(err)
		}
	}
}

func TestASnapshotIsToldWhenItsPinReachesItsMaximumAge(t *testing.T) {
	t.Parallel()
	ctx := timeout(t, 2*time.Minute)
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, Shards: 1, MetadataOnly: true, Settings: &tampv1.Settings{LeaseMs: 1000, MaxPinMs: 1000}})
	check(err)
	defer cluster.Close()
	ok(cluster.Client.CreateTable(ctx, events))
	snapshot := ok(cluster.Client.Snapshot(ctx, &tampv1.ListFilesRequest{Table: "events"}))
	defer snapshot.Close()
	select {
	case <-snapshot.Context().Done():
	case <-ctx.Done():
	}
	if cause := context.Cause(snapshot.Context()); !errors.Is(cause, client.ErrLeaseLost) {
		t.Errorf("the snapshot ended with %v", cause)
	}
}
