package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// oneRowIn returns a Write function that makes up a run for each window.
func oneRowIn(windows ...int64) func(context.Context, *client.Ingest) ([]*tampv1.Run, error) {
	return func(_ context.Context, ingest *client.Ingest) (runs []*tampv1.Run, _ error) {
		for i, window := range windows {
			runs = append(runs, &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: ingest.Path(fmt.Sprint(i)), Bytes: 1, Rows: 1, Digest: new(uint64(7))}}})
		}
		return runs, nil
	}
}

func createRetained(ctx context.Context, c *client.Client, spec *tampv1.TableSpec) (thisHour int64) {
	ok(c.CreateTable(ctx, spec))
	ok(c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: spec.Name, Retention: &tampv1.Retention{Seconds: 86400, WindowSeconds: 3600, Cutoff: time.Now().Unix() - 86400 - 3600}}))
	return time.Now().Truncate(time.Hour).Unix()
}

func TestEachAppendOfAFlushHasItsOwnOutcome(t *testing.T) {
	t.Parallel()
	ctx, node := timeout(t, time.Minute), servertest.Start(t, 1, 2, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	filler, c := clientOf(t, node), clientOf(t, node)
	ok(c.CreateTable(ctx, &tampv1.TableSpec{Name: "behind", Format: "f", Policy: &tampv1.Policy{MaxBacklogRuns: 3}}))
	ok(c.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: "f"}))
	hour := createRetained(ctx, c, &tampv1.TableSpec{Name: "retained", Format: "f"})
	ok(0, filler.AppendAll(ctx, []client.Append{
		{Table: "behind", Write: oneRowIn(0, 0, 0, 0, 0, 0, 0, 0, 0, 0)},
		{Table: "t", Write: oneRowIn(0), Producer: "duplicate", To: 50},
		{Table: "t", Write: oneRowIn(0), Producer: "used", To: 50},
		{Table: "t", Write: oneRowIn(0), Producer: "overlap", To: 50},
	}))
	losing := func(leases int) func(context.Context, *client.Ingest) ([]*tampv1.Run, error) {
		return func(ctx context.Context, ingest *client.Ingest) ([]*tampv1.Run, error) {
			if leases--; leases >= 0 {
				ok(c.Release(ctx, &tampv1.ReleaseRequest{Token: ingest.Token}))
			}
			return oneRowIn(0)(ctx, ingest)
		}
	}
	cases := []struct {
		client.Append
		want client.Outcome
		next uint64
	}{
		{client.Append{Table: "retained", Write: oneRowIn(3600, hour, 7200), Producer: "p", To: 9}, client.OutcomeCommitted, 9},
		{client.Append{Table: "retained", Write: oneRowIn(3600), Producer: "all expired", To: 9}, client.OutcomeCommitted, 9},
		{client.Append{Table: "retained", Write: oneRowIn(3600, hour*1000), Producer: "milliseconds", To: 9}, client.OutcomeRefused, 0},
		{client.Append{Table: "behind", Write: oneRowIn(0), Producer: "p", To: 9}, client.OutcomeThrottled, 0},
		{client.Append{Table: "absent", Write: oneRowIn(0)}, client.OutcomeNoTable, 0},
		{client.Append{Table: "t", Write: oneRowIn(0), Producer: "p", Sequence: 1}, client.OutcomeCommitted, 0},
		{client.Append{Table: "t", Write: oneRowIn(0), Producer: "duplicate", To: 50}, client.OutcomeDuplicate, 50},
		{client.Append{Table: "t", Write: oneRowIn(0), Producer: "used", To: 40}, client.OutcomeSequenceUsed, 40},
		{client.Append{Table: "t", Write: oneRowIn(0), Producer: "overlap", To: 60}, client.OutcomeWrongOffset, 50},
		{client.Append{Table: "t", Write: oneRowIn(0), Producer: "gap", From: 5, To: 60}, client.OutcomeWrongOffset, 0},
		{client.Append{Table: "t", Write: losing(2)}, client.OutcomeCommitted, 0},
		{client.Append{Table: "t", Write: losing(3)}, client.OutcomeInterrupted, 0},
		{client.Append{Table: "t", Write: func(context.Context, *client.Ingest) ([]*tampv1.Run, error) { return nil, io.ErrShortWrite }}, client.OutcomeWriteFailed, 0},
		{client.Append{Table: "t"}, client.OutcomeRefused, 0},
		{client.Append{Table: "t", Write: oneRowIn(0), To: 5}, client.OutcomeRefused, 0},
		{client.Append{Table: "t", Write: oneRowIn(0), Producer: "twice", To: 5}, client.OutcomeRefused, 0},
		{client.Append{Table: "t", Write: oneRowIn(0), Producer: "twice", From: 5, To: 6}, client.OutcomeRefused, 5},
	}
	var appends []client.Append
	for _, each := range cases {
		appends = append(appends, each.Append)
	}
	err := c.AppendAll(ctx, appends)
	for i, a := range appends {
		if a.Outcome != cases[i].want || a.Next != cases[i].next || (a.Err == nil) != (a.Outcome <= client.OutcomeDuplicate) {
			t.Errorf("append %d is %v, next %d (%v), want %v, next %d", i, a.Outcome, a.Next, a.Err, cases[i].want, cases[i].next)
		}
	}
	if failed, _ := errors.AsType[*client.AppendError](err); failed == nil || len(failed.Partial) != 2 || !errors.Is(err, io.ErrShortWrite) || errors.Is(err, client.ErrUnknown) {
		t.Errorf("the flush got %v", err)
	}
	if aside := appends[0].SetAside; len(aside) != 2 || aside[1].Run.Window != 7200 || aside[1].Closure != tampv1.Closure_CLOSURE_EXPIRED || aside[1].Cutoff < hour-2*86400 {
		t.Errorf("the runs that were set aside are %v", aside)
	}
	if retained, plain := ok(c.GetTable(ctx, "retained")).Rows, ok(c.GetTable(ctx, "t")).Rows; retained != 1 || plain != 5 {
		t.Errorf("the tables have %d and %d rows, want 1 and 5", retained, plain)
	}
	for prefix, want := range map[string]map[string]uint64{"": {"retained": 9, "t": 1}, "r": {"retained": 9}, "x": {}} {
		if got := ok(c.Offsets(ctx, "p", prefix)); !maps.Equal(got, want) {
			t.Errorf("the offsets under %q are %v, want %v", prefix, got, want)
		}
	}
	if err := c.AppendAll(ctx, appends[3:4]); appends[3].Outcome != client.OutcomeThrottled || ctx.Err() != nil {
		t.Errorf("a throttled table by itself got %v", err)
	}
}

// countingStore keeps nothing.
type countingStore struct{ puts atomic.Int64 }

func (s *countingStore) Put(context.Context, string, io.ReadSeeker, int64) error {
	s.puts.Add(1)
	return nil
}

func TestAStuckAppendHoldsUpNoPackAndAnExpiredRunLeavesItsPackGood(t *testing.T) {
	t.Parallel()
	ctx, node := timeout(t, time.Minute), servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	c, store := clientOf(t, node), &countingStore{}
	const tables = 20
	var appends []client.Append
	for i := range tables {
		name := fmt.Sprint("t", i)
		hour := createRetained(ctx, c, &tampv1.TableSpec{Name: name, Format: "f", Packs: tampv1.Packs_PACKS_ON})
		appends = append(appends, client.Append{Table: name, Producer: "p", To: 100, Write: func(ctx context.Context, ingest *client.Ingest) ([]*tampv1.Run, error) {
			runs, err := oneRowIn(3600, hour)(ctx, ingest)
			for i, run := range runs {
				run.Files[0].Checksum = new(uint32(1))
				run.Files[0].Path = ok(ingest.KeepForPack(store, fmt.Sprint(i), strings.NewReader("x"), 1))
			}
			return runs, err
		}})
	}
	appends = append(appends, client.Append{Table: "t0", Write: func(ctx context.Context, _ *client.Ingest) ([]*tampv1.Run, error) {
		for ctx.Err() == nil {
			if offsets, _ := c.Offsets(ctx, "p", ""); len(offsets) == tables {
				return nil, nil
			}
			time.Sleep(10 * time.Millisecond)
		}
		return nil, ctx.Err()
	}})
	err := c.AppendAll(ctx, appends)
	if failed, _ := errors.AsType[*client.AppendError](err); failed == nil || len(failed.Failed) > 0 || len(failed.Partial) != tables {
		t.Fatalf("the flush got %v", err)
	}
	for _, a := range appends[:tables] {
		runs := ok(c.List(ctx, &tampv1.ListFilesRequest{Table: a.Table, ReadsPacks: true})).Runs
		if object, _ := client.Locate(runs[0].Files[0]); len(runs) != 1 || object == runs[0].Files[0].Path {
			t.Errorf("table %s has %v, want one packed file", a.Table, runs)
		}
	}
	if puts := store.puts.Load(); puts > tables/2 {
		t.Errorf("%d tables took %d uploads", tables, puts)
	}
}

// afterClosedRuns calls a function before it hands on a verdict that names closed runs.
type afterClosedRuns struct {
	grpc.ClientStream
	call func()
}

func (s *afterClosedRuns) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if strings.Contains(fmt.Sprint(m), "CLOSURE_EXPIRED") {
		s.call()
	}
	return err
}

func TestADuplicateStillReportsTheRunsThatWereSetAside(t *testing.T) {
	t.Parallel()
	ctx, node := timeout(t, time.Minute), servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	c := clientOf(t, node)
	hour := createRetained(ctx, c, &tampv1.TableSpec{Name: "t", Format: "f"})
	flush := func(c *client.Client) ([]client.Append, error) {
		appends := []client.Append{{Table: "t", Producer: "p", To: 100, Write: oneRowIn(3600, hour)}}
		return appends, c.AppendAll(ctx, appends)
	}
	// A replica commits the same stretch between this one's two commits.
	slower := ok(client.New(client.Config{Addresses: []string{node.Address}, DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			return &afterClosedRuns{stream, func() { _, _ = flush(c) }}, err
		})}}))
	defer slower.Close()
	appends, err := flush(slower)
	if a := appends[0]; err == nil || a.Outcome != client.OutcomeDuplicate || len(a.SetAside) != 1 {
		t.Errorf("the append is %v, with %d runs set aside and the error %v", a.Outcome, len(a.SetAside), err)
	}
}

// holdingStore holds back the uploads that lack a word, until it is opened.
type holdingStore struct {
	word   string
	opened chan struct{}
}

func (s *holdingStore) Put(ctx context.Context, _ string, body io.ReadSeeker, _ int64) error {
	if !strings.Contains(string(ok(io.ReadAll(body))), s.word) {
		select {
		case <-s.opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func TestASlowPackHoldsUpNoCommitOfAnother(t *testing.T) {
	t.Parallel()
	ctx, node := timeout(t, time.Minute), servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	c, store := clientOf(t, node), &holdingStore{"small", make(chan struct{})}
	var parts []client.FlushPart
	for name, files := range map[string]int{"large": 20, "small": 1} {
		ok(c.CreateTable(ctx, &tampv1.TableSpec{Name: name, Format: "f", Packs: tampv1.Packs_PACKS_ON}))
		ingest := ok(c.BeginIngest(ctx, name))
		runs, text := ok(oneRowIn(make([]int64, files)...)(ctx, ingest)), strings.Repeat(name, 1+files/20*40_000)
		for i, run := range runs {
			run.Files[0].Checksum, run.Files[0].Bytes = new(uint32(1)), uint64(len(text))
			run.Files[0].Path = ok(ingest.KeepForPack(store, fmt.Sprint(i), strings.NewReader(text), int64(len(text))))
		}
		parts = append(parts, client.FlushPart{Ingest: ingest, Runs: runs, Producer: "p", To: 1})
	}
	go func() {
		defer close(store.opened)
		for stored := uint64(0); stored == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			stored, _ = c.Sequence(ctx, "small", "p")
		}
	}()
	if err := c.Flush(ctx, parts); err != nil {
		t.Error(err)
	}
}
