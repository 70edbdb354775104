//go:build interop

package dashboard_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// startRestartable starts three members, and returns what starts each again.
func startRestartable(t *testing.T, shards uint32) ([]*servertest.Node, []server.Config) {
	t.Helper()
	nodes, configs := make([]*servertest.Node, 3), make([]server.Config, 3)
	genesis := &tampv1.Genesis{ClusterId: 1, Incarnation: 1, Shards: shards, Replicas: 3, Level: wire.ReleaseLevel}
	for i := range nodes {
		configs[i].Node = node.Config{DataDir: t.TempDir(), MarkerDir: t.TempDir()}
		nodes[i] = servertest.Run(t, configs[i])
		configs[i].Listen = nodes[i].Address
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(i + 1), Name: fmt.Sprint("n", i+1), Address: nodes[i].Address})
	}
	for i, n := range nodes {
		_, err := servertest.Dial(t, n.Address).Init(t.Context(), &tampv1.InitRequest{Genesis: genesis, Id: uint64(i + 1)})
		check(t, err)
	}
	return nodes, configs
}

func TestAnyMemberShowsAnIncidentAfterwards(t *testing.T) {
	t.Parallel()
	nodes, configs := startRestartable(t, 1)
	b := newBrowser(t)
	b.open("http://" + nodes[0].Address)
	b.await("#plots .reading", "0 runs")
	// The readings during the incident may have no backlog, so three must come before it.
	const line, hasThreePoints = ".plot path.tone-accent:not(.area)", `return String(document.querySelector(args[0])?.getAttribute("d").split(/[ML]/).length > 3)`
	b.awaitResult(hasThreePoints, line, "true")
	began := time.Now()
	nodes[2].Stop()
	b.await("#events", "n3 is down")
	servertest.Run(t, configs[2])
	b.await("#events", "n3 restarted")

	// The member that was down has the readings from before, although this page has never been open.
	b.open("http://" + nodes[2].Address)
	b.await("#events tr", "begann3 is down", "endedn3 is down", "n3 restarted")
	b.await("#summary", "Healthy")
	first := b.eval(`
		const { history } = await (await fetch("/v1/overview?history_after_ms=0")).json();
		return history.readings[0].unix_ms <= args[0];`, began.UnixMilli())
	drawn := b.eval(hasThreePoints, line)
	if first != "true" || drawn != "true" {
		t.Errorf("readings from before the restart: %s; drawn: %s", first, drawn)
	}
	b.screenshot("after-an-incident")
}

func TestASearchFindsTheExactNameFirstAndStaysCurrent(t *testing.T) {
	t.Parallel()
	n := servertest.Start(t, 1, 3, 1, nil)[0]
	long := strings.Repeat("warehouse.metrics.", 10)
	names := []string{long + "east", long + "west"}
	for i := 3000; i > 0; i-- {
		names = append(names, fmt.Sprint("tenant-", i))
	}
	var creating errgroup.Group
	creating.SetLimit(200)
	for _, name := range names {
		creating.Go(func() error {
			_, err := n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: name, Format: "f"}})
			return err
		})
	}
	check(t, creating.Wait())

	const found = `return "^" + [...document.querySelectorAll(args[0])].map((a) => a.textContent).join(" ")`
	b := newBrowser(t)
	b.open("http://" + n.Address)
	b.act("#search", "value", object{"text": " Tenant-2 "})
	b.awaitResult(found, "#found a", "^tenant-2 tenant-20 tenant-21 ")
	b.await("#found", "there are more")
	create(t, n, "tenant-2b", "f")
	b.await("#found a", "tenant-2b")

	b.act("#search", "clear", object{})
	b.act("#search", "value", object{"text": "metrics"})
	b.await("#found a", "east", "west")
	if whole := b.eval(`return [...document.querySelectorAll("#found a")].every((a) => a.scrollWidth <= a.clientWidth + 1 && a.getBoundingClientRect().right <= innerWidth)`); whole != "true" {
		t.Error("the end of a long name is hidden")
	}
	b.wantClean()
}

func TestALinkFromAnotherSiteOpensATable(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	create(t, n, "events", "f")
	wiki := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><a href="http://%s/#table=events">events</a>`, n.Address)
	}))
	defer wiki.Close()
	b := newBrowser(t)
	b.open(wiki.URL)
	b.act("a", "click", object{})
	b.await("#table", "events", "The table has no files.")
}

func TestWhatIsOutOfDateSaysSo(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 3, 1, 3, nil)
	// Requests under this path hang, as they do at a node that is frozen.
	var frozen atomic.Value
	frozen.Store("/none")
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: nodes[0].Address})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for strings.HasPrefix(r.URL.Path, frozen.Load().(string)) && r.Context().Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	defer frozen.Store("/none")

	const stale = `return document.querySelector(args[0]).dataset.stale ?? "fresh"`
	b := newBrowser(t)
	b.open(proxy.URL)
	b.await("#summary", "Healthy")
	b.await("#failing", "None.")
	frozen.Store("/v1/")
	b.await("#summary", "No data")
	b.await("#alerts a", nodes[1].Address, nodes[2].Address)
	b.awaitResult(stale, "#plots", "Out of date")
	b.awaitResult(stale, "#failing", "Out of date")
	b.screenshot("frozen")

	// The slow answer does not put the next request off for long.
	frozen.Store("/none")
	b.await("#summary", "Healthy")
	b.awaitResult(stale, "#failing", "fresh")
	b.eval(`performance.clearResourceTimings()`)
	b.awaitResult(`return performance.getEntriesByType("resource").filter((e) => e.name.includes(args[0])).length > 1`, "/v1/jobs", "true")
}

func TestAStoreThatHangsIsNotHealthy(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	behind, err := url.Parse(storetest.Start(t).Store.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(behind)
	// Init refuses a store that does not answer, so this one hangs only afterwards.
	var hangs atomic.Bool
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !hangs.Load() {
			proxy.ServeHTTP(w, r)
			return
		}
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(store.Close)
	n := servertest.Start(t, 1, 1, 1, &tampv1.Settings{Store: &tampv1.Store{Endpoint: store.URL, Bucket: storetest.Bucket}})[0]
	hangs.Store(true)
	b := newBrowser(t)
	b.open("http://" + n.Address)
	b.await("#alerts", "n1 cannot use the store")
	b.await("#summary", "warning")
}

func TestThePageShowsBytesAndEachTablesShareOfTheWorkers(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	for table, jobs := range map[string]int64{"large": 3, "small": 1} {
		create(t, n, table, "f")
		for window := range jobs {
			ingest(t, n, table, window, 1<<20, 1<<20, 1<<20, 1<<20)
		}
	}
	// The worker takes all four jobs, and keeps a fifth slot idle.
	work := func() error {
		_, err := n.Poll(t.Context(), &tampv1.PollRequest{Formats: []string{"f"}, Worker: "w", Build: "b", Slots: 5, WaitMs: 1000})
		return err
	}
	go func() {
		for t.Context().Err() == nil {
			_ = work()
			time.Sleep(10 * time.Millisecond)
		}
	}()

	b := newBrowser(t)
	b.open("http://" + n.Address)
	b.await("#totals", "Live size16 MiB", "Waiting for a slot0 jobs", "Garbage size0 B")
	b.await("#worst tbody tr:first-child", "large", "60%")
	b.await("#worst tbody tr:last-child", "small", "20%")
	b.act("#search", "value", object{"text": "small"})
	b.await("#found", "20%")
	b.act("#worst a", "click", object{})
	b.await("#table", "Of all slots60%Weight1", "12 MiB")
	b.wantClean()
}

func TestThePageShowsEachTablesAmplification(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	create(t, n, "merged", "f")
	create(t, n, "fresh", "other")
	ingest(t, n, "merged", 0, 1<<20, 1<<20, 1<<20, 1<<20)
	ingest(t, n, "fresh", 0, 4<<20)
	lease, err := poll(t.Context(), n, "f")
	check(t, err)
	output := &tampv1.File{Path: lease.Prefix + "out", Bytes: 2 << 20, Rows: 4, MinKey: []byte("a"), MaxKey: []byte("z")}
	verdict, err := n.Commit(t.Context(), &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{output}}}, InputsHash: lease.Job.InputsHash()})
	if verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatal(verdict, err)
	}

	b := newBrowser(t)
	b.open("http://" + n.Address)
	b.await("#totals", "Write amplification1.3×")
	b.act("#search", "value", object{"text": "fresh"})
	b.await("#found tbody", "4 MiB1×")
	b.open("http://" + n.Address + "/#table=merged")
	b.await("#table", "Ingested4 MiBWrite amplification1.5×")
	b.wantClean()
}

func TestThePageSaysWhatTheBalancerDoesAndWhy(t *testing.T) {
	t.Parallel()
	nodes, configs := startRestartable(t, 6)
	pause := func(paused bool) {
		_, err := servertest.Dial(t, nodes[0].Address).Configure(t.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{BalancerPaused: &paused}})
		check(t, err)
	}
	b := newBrowser(t)
	b.open("http://" + nodes[0].Address)
	b.await("#balancer tbody", "n1", "n2", "n3")
	pause(true)
	b.await("#balancer .heading", "paused")
	b.await("#alerts", "The balancer is paused")

	nodes[2].Stop()
	servertest.Run(t, configs[2])
	b.await("#balancer tbody tr:last-child", "n30")
	pause(false)
	b.await("#balancer", "leads more shards than n3")
	b.screenshot("balancer")
}

func TestWhatOnlyALeaderKnowsIsADashWithoutOne(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 3, 1, 3, nil)
	create(t, nodes[0], "t", "f")
	ingest(t, nodes[0], "t", 0, 1<<20)
	b := newBrowser(t)
	b.open("http://" + nodes[0].Address)
	b.await("#totals", "Live files1Live size1 MiB")
	nodes[1].Stop()
	nodes[2].Stop()
	b.await("#totals", "Live files1Live size–")
}
