package iceberg_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// These benchmarks run real coordinators, a real store and a real catalog. The files are only records, and the merges stand-ins.
// Give them -benchtime 1x.

const (
	tenants   = 1000
	firstHour = 480_000
)

var (
	windows = flag.Int("windows", 1000, "the table has a file in so many windows of each of 1,000 partitions")
	keep    = flag.Duration("keep", time.Hour, "how long a load's files stay")
	length  = flag.Duration("length", 30*time.Second, "of each kind of traffic")
	gap     = flag.Duration("gap", time.Second, "the rest between two loads")
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	m.Run()
}

type bench struct {
	*testing.B
	*local.Cluster
	writer  *client.Client
	catalog *local.Process
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func start(tb *testing.B) (b bench) {
	var err error
	b.B = tb
	b.Cluster, err = local.Start(b.Context(), local.Config{Shards: 1, Settings: &tampv1.Settings{DeleteDelayMs: 3_600_000}})
	b.must(err)
	b.Cleanup(func() { b.must(b.Close()) })
	b.catalog, err = b.AddIceberg(b.Context())
	b.must(err)
	b.writer, err = client.New(client.Config{Addresses: b.Addresses(), Capabilities: []string{parquet.TiedCells}})
	b.must(err)
	b.Cleanup(func() { b.must(b.writer.Close()) })
	_, err = b.writer.CreateTable(b.Context(), &tampv1.TableSpec{
		Name: "t", Format: parquet.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Iceberg: &tampv1.Iceberg{KeepMs: uint64(keep.Milliseconds())},
		FormatOptions: `{"sort_by":["id"],"partition_by":"tenant","window_by":"at","window_seconds":3600,` +
			`"columns":{"id":"INT64","tenant":"BYTE_ARRAY/STRING","at":"INT64/TIMESTAMP(MICROS,UTC)"}}`,
	})
	b.must(err)
	var filling errgroup.Group
	filling.SetLimit(4)
	for tenant := range tenants {
		for first := 0; first < *windows; first += 1000 {
			filling.Go(func() error { return b.ingest(b.Context(), tenant, first, min(first+1000, *windows)) })
		}
	}
	b.must(filling.Wait())
	return b
}

func (b bench) ingest(ctx context.Context, tenant, from, upTo int) error {
	ingest, err := b.writer.BeginIngest(ctx, "t")
	if err != nil {
		return err
	}
	defer ingest.Close()
	var runs []*tampv1.Run
	for hour := from; hour < upTo; hour++ {
		window := int64(firstHour+hour) * 3600
		key := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{0}, 1<<63+n+rand.Uint64N(1e6)) }
		at := func(second int64) string {
			return string(predicate.AppendInt(nil, (window+second)*1e6+rand.Int64N(1e6)))
		}
		bounds := predicate.Bounds{Column: "at", Type: predicate.Type{Kind: predicate.Timestamp, Scale: 6}, HasValues: true, Least: at(0), Most: at(3599)}
		runs = append(runs, &tampv1.Run{Partition: fmt.Sprintf("tenant-%03d", tenant), Window: window, Files: []*tampv1.File{{
			Path: ingest.Path(fmt.Sprint(hour, ".parquet")), Bytes: 20e6 + rand.Uint64N(1e6), Rows: 1e6 + rand.Uint64N(1e5), MinKey: key(0), MaxKey: key(1e9), Bounds: bounds.Append(nil),
		}}})
	}
	_, err = ingest.Commit(ctx, runs...)
	return err
}

// merge stands in for a worker.
func (b bench) merge(ctx context.Context, commits *atomic.Int64) {
	for ctx.Err() == nil {
		lease, _ := b.writer.Poll(ctx, &tampv1.PollRequest{Worker: "w", Formats: []string{parquet.Name}, Capabilities: []string{parquet.TiedCells}})
		if lease.GetJob() == nil {
			continue
		}
		output, inputsHash := lease.Job.Inputs[0].Files[0], lease.Job.InputsHash()
		for _, run := range lease.Job.Inputs[1:] {
			output.Rows, output.Bytes = output.Rows+run.Files[0].Rows, output.Bytes+run.Files[0].Bytes
		}
		output.Path = lease.Prefix + "0.parquet"
		verdict, _ := b.writer.Commit(ctx, &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{output}}}, InputsHash: inputsHash})
		if verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
			commits.Add(1)
		}
	}
}

func (b bench) call(method, path, body string) ([]byte, time.Duration) {
	began := time.Now()
	request, err := http.NewRequestWithContext(b.Context(), method, "http://"+b.catalog.Address+"/v1/namespaces/default/tables/t"+path, strings.NewReader(body))
	b.must(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	b.must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if b.must(err); response.StatusCode != http.StatusOK {
		b.Fatalf("%s", answer)
	}
	return answer, time.Since(began).Round(time.Millisecond / 10)
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("median %v, worst %v of %d", times[len(times)/2], times[len(times)-1], len(times))
}

func (b bench) footprint() string {
	store, err := s3store.Open(b.Settings.Store, s3store.WithKeys(b.Credentials.AccessKey, b.Credentials.SecretKey))
	b.must(err)
	defer store.Close()
	var objects, size int64
	b.must(store.Walk(b.Context(), "tamp/iceberg/", func(e s3store.Entry) { objects, size = objects+1, size+e.Bytes }))
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.catalog.PID())) // Only Linux has it.
	return fmt.Sprintf("the store has %d MB in %d objects; %s", size/1e6, objects, regexp.MustCompile(`VmHWM.*`).Find(status))
}

func BenchmarkLoad(tb *testing.B) {
	b := start(tb)
	_, first := b.call("GET", "", "")
	fmt.Printf("the first load: %v; %s\n", first, b.footprint())
	for _, traffic := range []struct {
		name             string
		fanIn            uint32
		ingests, windows int
	}{{"newest", 10, 455, 1}, {"spread", 10, 500, *windows}, {"merging", 2, 250, *windows}} {
		b.Run(traffic.name, func(*testing.B) {
			_, err := b.writer.AlterTable(b.Context(), &tampv1.AlterTableRequest{Table: "t", Policy: &tampv1.Policy{FanIn: traffic.fanIn}})
			b.must(err)
			b.loadBeside(traffic.ingests, traffic.windows)
		})
	}
}

func (b bench) loadBeside(ingestsPerSecond, lastWindows int) {
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var commits, begun atomic.Int64
	began := time.Now()
	for range 100 {
		running.Go(func() { b.merge(ctx, &commits) })
		running.Go(func() {
			for ctx.Err() == nil {
				time.Sleep(time.Until(began.Add(time.Duration(begun.Add(1)) * time.Second / time.Duration(ingestsPerSecond))))
				if hour := *windows - 1 - rand.IntN(lastWindows); b.ingest(ctx, rand.IntN(tenants), hour, hour+1) == nil {
					commits.Add(1)
				}
			}
		})
	}
	var times []time.Duration
	for shown := began; time.Since(began) < *length; {
		time.Sleep(*gap)
		_, took := b.call("GET", "", "")
		if times = append(times, took); time.Since(shown) >= min(*length, 30*time.Second) {
			shown = time.Now()
			fmt.Printf("after %.0f s at %.0f commits/s: %s; %s\n", time.Since(began).Seconds(), float64(commits.Load())/time.Since(began).Seconds(), spread(times), b.footprint())
		}
	}
}

func BenchmarkPlan(tb *testing.B) {
	b := start(tb)
	loaded, first := b.call("GET", "", "")
	fmt.Printf("the first load: %v; %s\n", first, b.footprint())
	snapshot := `"snapshot-id":` + string(regexp.MustCompile(`"current-snapshot-id":(\d+)`).FindSubmatch(loaded)[1]) + ","
	hours := func(count int) string {
		from := time.Unix(int64(firstHour+rand.IntN(*windows-count+1))*3600, 0).UTC()
		return fmt.Sprintf(`{"type":"and","left":{"type":"gt-eq","term":"at","value":%q},"right":{"type":"lt","term":"at","value":%q}}`,
			from.Format(time.RFC3339), from.Add(time.Duration(count)*time.Hour).Format(time.RFC3339))
	}
	plan := func(of, at string) {
		for name, filter := range map[string]func() string{
			"one window": func() string { return hours(1) },
			"one partition": func() string {
				return fmt.Sprintf(`{"type":"and","left":{"type":"eq","term":"tenant","value":"tenant-%03d"},"right":%s}`, rand.IntN(tenants), hours(1000))
			},
		} {
			var times []time.Duration
			for range 20 {
				answer, took := b.call("POST", "/plan", fmt.Sprintf(`{%s"filter":%s}`, at, filter()))
				if times = append(times, took); bytes.Count(answer, []byte("file-path")) != 1000 {
					b.Fatalf("the plan has %d files", bytes.Count(answer, []byte("file-path")))
				}
			}
			fmt.Printf("1,000 files of %s, in %s: %s\n", name, of, spread(times))
		}
	}
	plan("a snapshot", snapshot)
	b.catalog.Kill()
	b.must(b.catalog.Start(b.Context()))
	plan("a snapshot, by a new process", snapshot)
}
