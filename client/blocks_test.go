package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func block(counter uint64, tokens uint32) *tampv1.Answer {
	return &tampv1.Answer{Lease: &tampv1.Lease{Token: &tampv1.Token{Counter: counter}, BlockTokens: tokens, DurationMs: 9000}}
}

func startBegin(ctx context.Context, c *client.Client) func() (*client.Ingest, error) {
	return start(func() (*client.Ingest, error) { return c.BeginIngest(ctx, "t") })
}

func commitWith(t *testing.T, cluster *scripted.Cluster, ingest *client.Ingest, answer *tampv1.Answer) {
	t.Helper()
	commit := start(func() (uint64, error) { return ingest.Commit(t.Context()) })
	cluster.Expect("commit").Answer(answer)
	must(t, commit)
}

// withBlock runs a test whose client knows the table "t", and has used token 101 of the block from 101 to 200.
func withBlock(t *testing.T, test func(*testing.T, *scripted.Cluster, *client.Client)) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Epoch.Store(1)
		commitWith(t, cluster, beginIngest(t, cluster, c), scripted.Verdict(committed))
		second := startBegin(t.Context(), c)
		cluster.Expect("take_block").Answer(block(100, 100))
		commitWith(t, cluster, must(t, second), scripted.Verdict(committed))
		test(t, cluster, c)
	})
}

func TestAnIngestIntoAKnownTableIsOneCall(t *testing.T) {
	withBlock(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		ingest := must(t, startBegin(t.Context(), c))
		if token := ingest.GetToken(); token.GetCounter() != 102 || token.GetTableId() != 1 || ingest.Path("f") != "t/y102-f" {
			t.Fatalf("the lease is %v", ingest.Lease.Lease)
		}
		cluster.Quiet(2900 * time.Millisecond)
		if renewal := cluster.Expect("renew").Calls[0].GetRenew(); renewal.GetToken().GetTableId() != 1 {
			t.Fatalf("a slow ingest is renewed with %v", renewal)
		}
	})
}

func TestAWriterAsksAgainWhenItsMemoryMayBeWrong(t *testing.T) {
	for name, test := range map[string]struct {
		event func(*testing.T, *scripted.Cluster, *client.Client)
		next  string
	}{
		"the epoch changes":   {func(_ *testing.T, cluster *scripted.Cluster, _ *client.Client) { cluster.Epoch.Store(2) }, "begin_ingest"},
		"the node is cut off": {func(_ *testing.T, cluster *scripted.Cluster, _ *client.Client) { cluster.Epoch.Store(0) }, "begin_ingest"},
		"the block grows old": {func(*testing.T, *scripted.Cluster, *client.Client) { time.Sleep(27 * time.Second) }, "take_block"},
		"the table is held back": {func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			commitWith(t, cluster, must(t, startBegin(t.Context(), c)), &tampv1.Answer{Verdict: &tampv1.Verdict{Kind: committed, AskAgain: true}})
		}, "begin_ingest"},
	} {
		t.Run(name, func(t *testing.T) {
			withBlock(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
				test.event(t, cluster, c)
				time.Sleep(300 * time.Millisecond)
				begun := startBegin(timeout(t, time.Second/2), c)
				cluster.Expect(test.next)
				if _, err := begun(); !errors.Is(err, client.ErrUnknown) {
					t.Fatalf("got %v without an answer", err)
				}
			})
		})
	}
}

func TestTheWritersOfAThrottledTableWaitInTheClient(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Epoch.Store(1)
		ctx := timeout(t, 20*time.Second)
		var writers []func() (*client.Ingest, error)
		for range 1000 {
			writers = append(writers, startBegin(ctx, c))
		}
		for ctx.Err() == nil {
			if frame, ok := cluster.Within(time.Second); ok && frame.Kinds() != "begin_ingest" {
				t.Fatalf("1,000 writers sent %d calls at once", len(frame.Calls))
			} else if ok {
				frame.Answer(scripted.Refusal(throttled))
			}
		}
		for _, writer := range writers {
			if _, err := writer(); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("a writer got %v", err)
			}
		}
	})
}

func TestWritersGetSingleLeasesWhileBlocksAreRefused(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Epoch.Store(1)
		commitWith(t, cluster, beginIngest(t, cluster, c), scripted.Verdict(committed))
		first, second := startBegin(t.Context(), c), startBegin(t.Context(), c)
		cluster.Expect("take_block").Answer(scripted.Refusal(throttled))
		cluster.Expect("begin_ingest").Answer(scripted.Grant(2))
		cluster.Expect("begin_ingest").Answer(scripted.Grant(3))
		if sum := must(t, first).GetToken().GetCounter() + must(t, second).GetToken().GetCounter(); sum != 5 {
			t.Fatalf("the counters add up to %d", sum)
		}
	})
}

func TestEachPartOfAFlushHasItsOwnOutcome(t *testing.T) {
	withBlock(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		parts := make([]client.FlushPart, 3)
		for i := range parts {
			parts[i].Ingest = must(t, startBegin(t.Context(), c))
		}
		flush := start(func() (int, error) { return 0, c.Flush(timeout(t, time.Second/2), parts) })
		cluster.Expect("commit commit commit").Answer(scripted.Verdict(committed), scripted.Verdict(invalid), nil)
		if _, err := flush(); !errors.Is(err, client.ErrUnknown) || parts[0].Err != nil || parts[0].Version != 7 ||
			!client.IsVerdict(parts[1].Err, invalid) || !errors.Is(parts[2].Err, client.ErrUnknown) {
			t.Fatalf("got %v, and the parts are %+v", err, parts)
		}
	})
}

func TestEveryAcknowledgedIngestFromBlocksIsListedWhileTablesChange(t *testing.T) {
	t.Parallel()
	ctx := timeout(t, 2*time.Minute)
	nodes := servertest.Start(t, 3, 2, 3, nil)
	operator := connect(t, nodes[0])
	var fromBlocks atomic.Int64
	c, err := client.New(client.Config{Addresses: []string{nodes[1].Address}, Observe: func(e client.Event) {
		if e.Answer != nil && e.Call.GetCommit().GetToken().GetTableId() != 0 {
			fromBlocks.Add(1)
		}
	}})
	check(err)
	defer c.Close()
	var acknowledged [4]atomic.Uint64
	for i := range acknowledged {
		_, err := operator.CreateTable(ctx, &tampv1.TableSpec{Name: fmt.Sprint(i), Format: "f"})
		check(err)
	}
	var writers sync.WaitGroup
	for w := range 32 {
		writers.Go(func() {
			for i := range 40 {
				table := (w + i) % len(acknowledged)
				ingest, err := c.BeginIngest(ctx, fmt.Sprint(table))
				check(err)
				if _, err = ingest.Commit(ctx, oneFile(ingest)); err == nil {
					acknowledged[table].Add(1)
				} else if table != 0 || !client.IsVerdict(err, late) {
					t.Error(err)
				}
				if w == 0 && i%10 == 5 {
					_, err := operator.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "0", FormatOptions: fmt.Sprint(i)})
					check(err)
				}
			}
		})
	}
	writers.Wait()
	for i := range acknowledged {
		if table, err := operator.GetTable(ctx, fmt.Sprint(i)); err != nil || table.GetFiles() != acknowledged[i].Load() {
			t.Errorf("table %d has %d files (%v), and %d were acknowledged", i, table.GetFiles(), err, acknowledged[i].Load())
		}
	}
	if fromBlocks.Load() == 0 {
		t.Error("no ingest used a block")
	}
}

func TestIngestsThatNeedACallBeginTogether(t *testing.T) {
	withBlock(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		begun := start(func() ([]*client.Ingest, error) { return c.BeginIngests(t.Context(), "new", "t", "absent") })
		// Neither is answered until both have been asked.
		frames := []scripted.Frame{}
		for calls := 0; calls < 2; {
			frame, ok := cluster.Within(time.Second / 2)
			if !ok {
				t.Fatalf("only %d calls came", calls)
			}
			frames, calls = append(frames, frame), calls+len(frame.Calls)
		}
		for _, frame := range frames {
			var answers []*tampv1.Answer
			for _, call := range frame.Calls {
				answers = append(answers, map[string]*tampv1.Answer{"new": scripted.Grant(7), "absent": scripted.Refusal(notFound)}[call.GetBeginIngest().GetTable()])
			}
			frame.Answer(answers...)
		}
		ingests, err := begun()
		if !client.IsRefused(err, notFound) || ingests[0].GetToken().GetCounter() != 7 || ingests[1].GetToken().GetCounter() != 102 || ingests[2] != nil {
			t.Fatalf("got %v and %v", ingests, err)
		}
	})
}

func TestABlockOfAMovedStoreBeginsNoIngestInTheOldOne(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Epoch.Store(1)
		commitWith(t, cluster, beginIngest(t, cluster, c), scripted.Verdict(committed))
		// The block comes before the news of the move.
		second, moved := startBegin(t.Context(), c), block(100, 100)
		moved.Lease.Store = &tampv1.Store{Endpoint: "http://new"}
		cluster.Expect("take_block").Answer(moved)
		cluster.Expect("begin_ingest").Answer(scripted.Grant(7))
		if token := must(t, second).GetToken(); token.GetCounter() != 7 {
			t.Fatalf("the ingest has %v", token)
		}
	})
}

func TestATokenIsRenewedByTheLeaseOfItsOwnBlock(t *testing.T) {
	withBlock(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		// The lease is raised, and the table is learnt again.
		cluster.Epoch.Store(2)
		time.Sleep(time.Second)
		next, longer := startBegin(t.Context(), c), scripted.Grant(300)
		longer.Lease.DurationMs = 180_000
		cluster.Expect("begin_ingest").Answer(longer)
		commitWith(t, cluster, must(t, next), scripted.Verdict(committed))
		time.Sleep(time.Second)
		next, fresh := startBegin(t.Context(), c), block(400, 100)
		fresh.Lease.DurationMs = 180_000
		cluster.Expect("take_block").Answer(fresh)
		if ingest := must(t, next); ingest.GetToken().GetCounter() != 401 || ingest.GetDurationMs() != 180_000 {
			t.Fatalf("the ingest has %v for %d ms", ingest.GetToken(), ingest.GetDurationMs())
		}
	})
}

func TestAWriterWithABlockIsHeldBackByABacklogThatOthersMade(t *testing.T) {
	t.Parallel()
	ctx, node := timeout(t, time.Minute), servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	idle, busy := clientOf(t, node), clientOf(t, node)
	ok(busy.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{FanIn: 2, MaxBacklogRuns: 10}}))
	ok(busy.CreateTable(ctx, &tampv1.TableSpec{Name: "other", Format: "f"}))
	// The writer's session also hears what it is to forget by the time of this answer.
	hear := func() {
		ok(idle.Do(ctx, &tampv1.Call{Request: &tampv1.Call_Pin{Pin: &tampv1.PinRequest{Table: "other"}}}))
	}
	fromBlock := func() bool {
		hear()
		hear()
		ingest := ok(idle.BeginIngest(ctx, "t"))
		defer ingest.Close()
		return ingest.GetToken().GetTableId() != 0
	}
	for !fromBlock() {
		check(ctx.Err())
	}
	for round := range 2 {
		ingest := ok(busy.BeginIngest(ctx, "t"))
		var runs []*tampv1.Run
		for i := range 40 {
			runs = append(runs, &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path(fmt.Sprint(i)), Bytes: 1, Rows: 1}}})
		}
		ok(ingest.Commit(ctx, runs...))
		hear()
		hear()
		if _, err := idle.BeginIngest(timeout(t, 300*time.Millisecond), "t"); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("round %d: an ingest into a table that is over its limit got %v", round, err)
		}
		ok(busy.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "t", Drop: &tampv1.Cells{All: true}}))
		fromBlock()
		fromBlock()
	}
}

// A credential that is limited to some tables gets no blocks, but may still write its tables under single leases.
func TestAWriterThatRunsOutOfTimeIsNotToldThatItsBlockWasDenied(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Epoch.Store(1)
		commitWith(t, cluster, beginIngest(t, cluster, c), scripted.Verdict(committed))
		ctx, cancel := context.WithCancel(t.Context())
		var begins []func() (*client.Ingest, error)
		for range 100 {
			begins = append(begins, startBegin(ctx, c))
		}
		cluster.Expect("take_block").Answer(scripted.Refusal(tampv1.RefusalCode_REFUSAL_CODE_DENIED))
		cluster.Expect("begin_ingest")
		cancel()
		for _, begin := range begins {
			if _, err := begin(); !errors.Is(err, context.Canceled) || client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
				t.Fatal(err)
			}
		}
	})
}
