package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestPlainCallsCarryAJobThroughAnyNode(t *testing.T) {
	nodes := servertest.Start(t, 3, 1, 3, longLeases)
	ctx := t.Context()
	create(t, nodes[0], "t")
	ingest(t, nodes[1], "t", 1, nil)
	lease := must(nodes[2].Poll(ctx, pollRequest))(t)
	if v := must(nodes[0].Renew(ctx, &tampv1.RenewRequest{Token: lease.Token}))(t); v.Kind != tampv1.VerdictKind_VERDICT_KIND_RENEWED {
		t.Fatal(v)
	}
	verdict := must(nodes[1].Commit(ctx, resultOf(lease)))(t)
	for _, n := range nodes {
		parts := must(listFiles(t, n, &tampv1.ListFilesRequest{Table: "t"}))(t)
		if parts[0].Table.Version != verdict.Version || runsIn(parts) != 1 {
			t.Fatalf("after %v: %v", verdict, parts)
		}
		if v := must(n.Commit(ctx, resultOf(lease)))(t); v.Kind != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
			t.Fatal(v)
		}
	}
}

func TestAPlainPollStaysAliveWhileItWaits(t *testing.T) {
	n := oneNode(t)
	if lease := must(n.Poll(t.Context(), &tampv1.PollRequest{Formats: []string{"f"}, WaitMs: 1}))(t); lease.Token != nil {
		t.Fatal(lease)
	}
	granted := make(chan *tampv1.Lease)
	go func() {
		lease, _ := n.Poll(t.Context(), pollRequest)
		granted <- lease
	}()
	time.Sleep(time.Second) // Longer than a session may be silent.
	ingest(t, n, "t", 1, nil)
	if lease := <-granted; lease.GetJob() == nil {
		t.Fatal(lease)
	}
}

func TestACancelledPollLeavesNothingBehind(t *testing.T) {
	n := oneNode(t)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = n.Poll(ctx, pollRequest) }()
	n.Await(t, "the poll", func(s *tampv1.NodeStatus) bool { return s.WaitingSlots == 1 })
	cancel()
	n.Await(t, "the poll to go", func(s *tampv1.NodeStatus) bool { return s.WaitingSlots == 0 && s.Sessions == 0 })
}

func TestARefusalIsAStatusWithDetails(t *testing.T) {
	n := oneNode(t)
	_, err := n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "other"}})
	wantCode(t, err, codes.AlreadyExists)
	if d := status.Convert(err).Details(); len(d) != 1 || d[0].(*tampv1.Refusal).Code != tampv1.RefusalCode_REFUSAL_CODE_EXISTS {
		t.Fatal(d)
	}
	_, err = listFiles(t, n, &tampv1.ListFilesRequest{Table: "absent"})
	wantCode(t, err, codes.NotFound)
	_, err = n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "\xff"})
	wantCode(t, err, codes.InvalidArgument)
	_, err = n.Configure(t.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Root: "elsewhere"}})
	wantCode(t, err, codes.FailedPrecondition)
}

func TestANodeWithoutALeaderSendsCallersOn(t *testing.T) {
	nodes := servertest.Start(t, 3, 1, 3, longLeases)
	create(t, nodes[0], "t")
	nodes[1].Stop()
	nodes[2].Stop()
	n := nodes[0]
	n.Await(t, "the loss of its leader", func(s *tampv1.NodeStatus) bool { return !s.Ready })
	_, err := n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"})
	wantCode(t, err, codes.Unavailable)
	_, err = n.Poll(t.Context(), pollRequest)
	wantCode(t, err, codes.Unavailable)
	_, err = n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t"})
	wantCode(t, err, codes.Unavailable)
	s := openSession(t, n)
	s.send()
	if resp := must(s.stream.Recv())(t); !resp.Elsewhere {
		t.Fatal(resp)
	}
}

func TestInitRefusesABadGenesisAndLeavesTheNodeEmpty(t *testing.T) {
	n := servertest.StartNode(t)
	good := &tampv1.Genesis{ClusterId: 1, Incarnation: 1, Shards: 1, Replicas: 1, Members: []*tampv1.Member{{Id: 1, Name: "n1", Address: n.Address}}}
	for name, spoil := range map[string]func(*tampv1.Genesis){
		"no shards":         func(g *tampv1.Genesis) { g.Shards = 0 },
		"too many shards":   func(g *tampv1.Genesis) { g.Shards = 1 << 20 },
		"too many replicas": func(g *tampv1.Genesis) { g.Replicas = 3 },
		"no members":        func(g *tampv1.Genesis) { g.Members = nil },
		"name not UTF-8":    func(g *tampv1.Genesis) { g.Members[0].Name = "\xff" },
		"address not UTF-8": func(g *tampv1.Genesis) { g.Members[0].Address = "\xff:1" },
		"root climbs":       func(g *tampv1.Genesis) { g.Settings = &tampv1.Settings{Root: "../x"} },
		"no bucket": func(g *tampv1.Genesis) {
			g.Settings = &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://" + n.Address}}
		},
	} {
		bad := proto.CloneOf(good)
		spoil(bad)
		if _, err := n.Init(t.Context(), &tampv1.InitRequest{Genesis: bad, Id: 1}); status.Code(err) != codes.InvalidArgument {
			t.Fatalf("%s: %v", name, err)
		}
	}
	_, err := n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"})
	wantCode(t, err, codes.Unavailable)
	must(n.Init(t.Context(), &tampv1.InitRequest{Genesis: good, Id: 1}))(t)
	must(n.Init(t.Context(), &tampv1.InitRequest{Genesis: good, Id: 1}))(t)
	good.ClusterId++
	_, err = n.Init(t.Context(), &tampv1.InitRequest{Genesis: good, Id: 1})
	wantCode(t, err, codes.FailedPrecondition)
}

func TestALongListingIsOneVersion(t *testing.T) {
	n := oneNode(t)
	for range 4 {
		ingest(t, n, "t", 1000, nil)
	}
	slow := servertest.Dial(t, n.Address, grpc.WithStaticStreamWindowSize(64<<10))
	stream := must(slow.ListFiles(t.Context(), &tampv1.ListFilesRequest{Table: "t"}))(t)
	first := must(stream.Recv())(t)
	ingest(t, n, "t", 10, nil)
	for range 20 {
		must(n.Commit(t.Context(), resultOf(must(n.Poll(t.Context(), pollRequest))(t))))(t)
	}
	parts := append(must(drain(stream))(t), first)
	if got := runsIn(parts); got != 40_000 || first.Table.Runs != 40_000 {
		t.Fatalf("got %d runs of %v", got, first.Table)
	}
	for _, part := range parts {
		if size := part.SizeVT(); size > 256<<10 || (part.Table != nil) != (part == first) {
			t.Fatalf("a part of %d bytes with table %v", size, part.Table)
		}
	}
}

func TestEveryNodeReadsEveryShard(t *testing.T) {
	const tables = 24
	nodes := servertest.Start(t, 4, 4, 3, longLeases)
	for i := range tables {
		create(t, nodes[i%4], fmt.Sprint("t", i))
		ingest(t, nodes[i%4], fmt.Sprint("t", i), 1, nil)
		must(nodes[i%4].Poll(t.Context(), pollRequest))(t)
	}
	must(nodes[0].Configure(t.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{LeaseMs: 7_200_000}}))(t)
	read := func(n *servertest.Node) {
		listed := 0
		for _, part := range must(drain(must(n.ListTables(t.Context(), &tampv1.ListTablesRequest{}))(t)))(t) {
			for _, table := range part.Tables {
				listed++
				name := table.Spec.Name
				got := must(n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: name}))(t).Table
				runs := runsIn(must(listFiles(t, n, &tampv1.ListFilesRequest{Table: name}))(t))
				jobs := must(n.ListJobs(t.Context(), &tampv1.ListJobsRequest{Table: name}))(t).Jobs
				lease := must(n.Pin(t.Context(), &tampv1.PinRequest{Table: name}))(t)
				if got.Id != table.Id || runs != 10 || len(jobs) != 1 || lease.DurationMs != 7_200_000 {
					t.Fatalf("%v has %d runs, %d jobs and leases of %d ms", got, runs, len(jobs), lease.DurationMs)
				}
				_, err := n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: name + "-absent"})
				wantCode(t, err, codes.NotFound)
			}
		}
		all := must(n.ListJobs(t.Context(), &tampv1.ListJobsRequest{Limit: tables}))(t)
		cut := must(n.ListJobs(t.Context(), &tampv1.ListJobsRequest{Limit: tables - 1}))(t)
		if listed != tables || len(all.Jobs) != tables || all.More || len(cut.Jobs) != tables-1 || !cut.More {
			t.Fatalf("%d tables; %d jobs, more %v; cut to %d, more %v", listed, len(all.Jobs), all.More, len(cut.Jobs), cut.More)
		}
	}
	for _, n := range nodes {
		read(n)
	}
	nodes[3].Stop()
	for _, n := range nodes[:3] {
		n.Await(t, "new leaders", func(s *tampv1.NodeStatus) bool { return s.Ready })
		read(n)
	}
}

func TestListTablesPagesAndFilters(t *testing.T) {
	n := oneNode(t)
	options := strings.Repeat("x", 60<<10)
	for i := range 100 {
		spec := &tampv1.TableSpec{Name: fmt.Sprint("big", i), Format: "f", FormatOptions: options}
		table := must(n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: spec}))(t)
		if i%10 == 0 {
			must(n.DropTable(t.Context(), &tampv1.DropTableRequest{Table: spec.Name, Id: table.Id}))(t)
		}
	}
	names := map[string]bool{}
	for _, part := range must(drain(must(n.ListTables(t.Context(), &tampv1.ListTablesRequest{Prefix: "big"}))(t)))(t) {
		for _, table := range part.Tables {
			names[table.Spec.Name] = true
		}
	}
	if len(names) != 90 {
		t.Fatalf("got %d tables, want 90", len(names))
	}
}

func BenchmarkListFiles(b *testing.B) {
	const files = 1_000_000
	n := oneNode(b)
	for range files / 10_000 {
		ingest(b, n, "t", 1000, nil)
	}
	for b.Loop() {
		if got := runsIn(must(listFiles(b, n, &tampv1.ListFilesRequest{Table: "t"}))(b)); got != files {
			b.Fatal(got)
		}
	}
	b.ReportMetric(float64(b.N)*files/b.Elapsed().Seconds(), "files/s")
}
