package disaster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// loseTo has the cluster acknowledge some writes that never reach the chain. An image from before them then wins the store,
// and the cluster takes it over again.
func (r *rig) loseTo(acknowledged, winners func()) {
	r.t.Helper()
	image := r.restartUnshipped()
	acknowledged()
	own := r.takeDisks()
	r.win(image, winners)
	r.takeBack(own)
}

// restartUnshipped returns an image, and goes on with no more links.
func (r *rig) restartUnshipped() (image disks) {
	r.awaitShipped()
	own := r.takeDisks()
	image = r.imageOf(own)
	r.store.blockChain()
	r.boot(own)
	return image
}

func (r *rig) win(image disks, does func()) {
	r.store.unblock()
	r.boot(image)
	does()
	r.tamp("backup", "create")
	r.takeDisks()
}

func (r *rig) takeBack(own disks) {
	r.boot(own)
	r.awaitPhase(chainstate.Lost, chainstate.Halted)
	r.tamp(takeover()...)
}

// add commits a row with no producer.
func (o operator) add(table, key string, value any) {
	o.t.Helper()
	_, err := o.run(fmt.Sprintf(`{"key": %q, "value": "%v"}`, key, value), "put", table)
	must(o.t, err)
}

// wantValues takes them in the order of a scan.
func (o operator) wantValues(table string, want ...string) {
	o.t.Helper()
	var got []string
	for line := range strings.Lines(o.tamp("scan", table, "--json")) {
		_, value, _ := strings.Cut(line, `"value":"`)
		value, _, _ = strings.Cut(value, `"`)
		got = append(got, value)
	}
	if !slices.Equal(got, want) {
		o.t.Fatalf("%s has %v; want %v", table, got, want)
	}
}

func (o operator) wantOutput(text string, args ...string) {
	o.t.Helper()
	if out := o.tamp(args...); !strings.Contains(strings.Join(strings.Fields(out), " "), text) {
		o.t.Fatalf("tamp %v printed:\n%s\nwant %q", args, out, text)
	}
}

func (o operator) totals() *tampv1.ShardStatus {
	overview, _ := servertest.Dial(o.t, o.addresses[0]).Overview(o.ctx, &tampv1.OverviewRequest{})
	return overview.GetTotals()
}

func TestALosersAcknowledgedRowsAreSalvagedInOrderAndOnce(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 2})
	sequenced, keyed := r.createTable(tableIn(0)), r.createTable(tableIn(1))
	r.tamp("table", "create", "log", "--append-only")
	r.write(sequenced, 1, 2)
	r.add(keyed, "a", 0)
	r.loseTo(func() {
		r.write(sequenced, 3, 6)
		for i := 1; i <= 3; i++ {
			r.add(keyed, "a", i)
			r.add("log", "a", i)
		}
	}, func() { r.add("log", "b", 4) })
	r.wantRows(sequenced, 2)
	r.await("status to count them", func() bool { return r.totals().GetUnsalvagedIngests() == 10 && r.totals().GetEarlierUploads() == 10 })
	r.wantOutput(`Run "tamp salvage"`, "status")
	r.tamp("resume", "--all", "--deleting")
	r.wantFailure(`first run "tamp salvage"`, "salvage", "--remove-uploads", "--yes")

	files := r.store.files()
	r.wantOutput(sequenced+" 4 8 0 0 0", "salvage", "--dry-run")
	if r.wantRows(sequenced, 2); !slices.Equal(files, r.store.files()) {
		t.Error("a dry run has changed the store")
	}
	// The list outlives every disk, and two salvages may race.
	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore("latest", r.store)...)
	var racing sync.WaitGroup
	for range 2 {
		racing.Go(func() {
			if _, err := r.run("", "salvage"); err != nil {
				t.Error(err)
			}
		})
	}
	racing.Wait()
	r.wantOutput("nothing to salvage", "salvage")
	wantAll := func() {
		r.wantRows(sequenced, 6)
		r.wantValues(keyed, "3")
		r.wantValues("log", "1", "2", "3", "4")
	}
	wantAll()
	r.write(sequenced, 6, 6) // The producer's sequence has come back too.

	r.wantFailure("this would delete", "salvage", "--remove-uploads")
	r.wantFailure("deleting is paused", "salvage", "--remove-uploads", "--yes")
	r.store.wantFiles(files)
	r.tamp("resume", "--all", "--deleting")
	r.tamp("salvage", "--remove-uploads", "--yes")
	wantAll()
	live := slices.Concat(r.liveFiles(sequenced), r.liveFiles(keyed), r.liveFiles("log"))
	slices.Sort(live)
	r.await("a sweep to take the copies that lost the race", func() bool { return slices.Equal(r.store.files(), live) })
	if status := r.tamp("status"); strings.Contains(status, "salvage") {
		t.Errorf("the status is:\n%s", status)
	}
}

func TestASalvageThatIsKilledOrLosesAgainCommitsEachIngestOnce(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "log", "--append-only")
	r.loseTo(func() {
		for i := range 6 {
			r.add("log", fmt.Sprint(i), i)
		}
	}, func() {})

	// Three copies are committed and never shipped. Then the power fails, and another image wins.
	image := r.restartUnshipped()
	var copies atomic.Int32
	r.store.watch(func(req *http.Request) bool {
		if req.Header.Get("X-Amz-Copy-Source") != "" && copies.Add(1) > 3 {
			<-req.Context().Done()
		}
		return req.Context().Err() != nil || strings.Contains(req.URL.Path, "/chain/") && req.Method == http.MethodPut
	})
	interrupted := r.operator
	var interrupt context.CancelFunc
	interrupted.ctx, interrupt = context.WithCancel(r.ctx)
	var salvaging sync.WaitGroup
	salvaging.Go(func() { _, _ = interrupted.run("", "salvage") })
	r.await("the fourth copy", func() bool { return copies.Load() > 3 })
	r.wantValues("log", "0", "1", "2")
	own := r.takeDisks()
	interrupt()
	salvaging.Wait()
	stale := r.imageOf(own)
	r.win(image, func() {})
	r.takeBack(own)
	r.wantOutput("log 6 6 0 0 0", "salvage")

	// A disk that has the same list, and three of the copies, brings none of them back.
	r.takeDisks()
	r.takeBack(stale)
	r.wantOutput("nothing to salvage", "salvage")
	r.wantValues("log", "0", "1", "2", "3", "4", "5")
}

func TestNothingIsSalvagedThatTheWinnerHadToo(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "log", "--append-only", "--fan-in", "2", "--quiet-after", "200ms")
	r.awaitShipped()
	r.store.blockChain()
	r.add("log", "a", 1)
	r.add("log", "b", 2)
	inputs, own := r.liveFiles("log"), r.takeDisks()
	saved := r.store.contents("tamp/")
	r.win(r.imageOf(own), func() {
		r.merge("log")
		r.await("the inputs to go", func() bool {
			r.turnOver()
			return r.store.hasNone(inputs)
		})
	})
	for _, path := range inputs {
		r.store.put(contents{path: saved[path]}) // As a bucket's copy that never deletes would have them.
	}
	r.takeBack(own)
	r.wantOutput("nothing to salvage", "salvage")
	r.wantValues("log", "1", "2")
}

func TestASalvageStopsATableAtWhatItCannotCommitSafely(t *testing.T) {
	r := start(t, oneNode)
	for _, table := range []string{"overwritten", "replayed", "reused", "missing", "dropped"} {
		r.write(r.createTable(table), 1, 1)
	}
	var upload string
	r.loseTo(func() {
		r.add("overwritten", "shared1", "older")
		r.write("replayed", 2, 4)
		r.write("reused", 2, 2)
		r.add("missing", "a", 1)
		r.add("missing", "b", 2)
		r.write("dropped", 2, 2)
		r.write(r.createTable("new"), 1, 2)
		r.write(r.createTable("scratch"), 1, 1)
		r.tamp("table", "drop", "scratch", "--yes")
		upload = r.liveFiles("missing")[1]
	}, func() {
		r.add("overwritten", "shared1", "newer")
		r.tamp("table", "drop", "dropped", "--yes")
	})
	r.store.remove(upload)
	r.write("replayed", 2, 2)
	_, err := r.run(`{"key": "other", "value": "rows"}`, "put", "reused", "--producer", "p", "--sequence", "2")
	must(t, err)

	forecast := strings.TrimSuffix(r.tamp("salvage", "--dry-run"), "\nThis was a dry run, and nothing was changed.")
	report, err := r.run("", "salvage")
	if err == nil || !strings.Contains(err.Error(), "7 ingests could not be committed") || report != forecast {
		t.Fatalf("the salvage gave %v and:\n%s\nThe dry run gave:\n%s", err, report, forecast)
	}
	for _, cause := range []string{"add --as-newest", "has since been committed with", "lacks its upload", "no such table"} {
		if !strings.Contains(report, cause) || strings.Contains(report, "scratch") {
			t.Errorf("the report lacks %q:\n%s", cause, report)
		}
	}
	r.wantRows("replayed", 4)
	r.wantValues("overwritten", "1", "newer")
	r.wantRows("missing", 1)

	r.tamp("table", "create", "new", "--append-only")
	r.wantOutput("merge rule is not the one", "salvage", "new", "--dry-run")
	r.tamp("table", "drop", "new", "--yes")
	r.createTable("new")
	epochs := epochBackup.FindAllStringSubmatch(r.tamp("backup", "list"), -1)
	r.tamp("table", "restore", "dropped", "--backup", epochs[0][1])
	r.tamp("salvage", "new", "dropped")
	r.wantRows("new", 2)
	r.wantRows("dropped", 2)
	r.tamp("salvage", "overwritten", "--as-newest")
	r.wantValues("overwritten", "1", "older")
	r.wantOutput("missing 1 1 0 1 0", "salvage", "--give-up")
	r.wantValues("missing", "2", "1", "1")
	r.wantOutput("nothing to salvage", "salvage")
}

// putParquet commits one row, of a struct's fields.
func putParquet[Row any](o operator, table string, row Row, flags ...string) {
	o.t.Helper()
	path := filepath.Join(o.t.TempDir(), "rows.parquet")
	must(o.t, parquet.WriteFile(path, []Row{row}))
	o.tamp(append([]string{"put", table, path}, flags...)...)
}

func TestParquetRowsAreSalvagedAcrossChangesOfTheSchema(t *testing.T) {
	type (
		plain  struct{ K, V int32 }
		mine   struct{ K, V, Mine int32 }
		theirs struct{ K, V, Theirs int32 }
		wide   struct {
			K int32
			V int64
		}
	)
	r := start(t, oneNode)
	tables := []string{"winner-adds", "winner-widens", "winner-drops", "loser-adds", "loser-widens", "both-add", "loser-first"}
	for _, table := range tables {
		r.tamp("table", "create", table, "--format", "parquet", "--format-options", `{"sort_by": ["K"]}`, "--fan-in", "2", "--quiet-after", "200ms")
	}
	for _, table := range tables[:6] {
		putParquet(r.operator, table, plain{1, 1})
	}
	sequenced := []string{"--producer", "p", "--sequence", "1"}
	var clashing string
	r.loseTo(func() {
		for _, table := range []string{"winner-adds", "winner-widens", "winner-drops", "loser-first"} {
			putParquet(r.operator, table, plain{2, 2})
		}
		putParquet(r.operator, "loser-adds", mine{2, 2, 7})
		putParquet(r.operator, "loser-widens", wide{2, 1 << 40})
		putParquet(r.operator, "both-add", mine{2, 2, 7}, sequenced...)
		clashing = r.liveFiles("both-add")[1]
	}, func() {
		putParquet(r.operator, "winner-adds", theirs{3, 3, 9})
		putParquet(r.operator, "both-add", theirs{3, 3, 9})
		putParquet(r.operator, "winner-widens", wide{3, 1 << 40})
		r.tamp("table", "drop-columns", "winner-drops", "V", "--yes")
	})
	r.wantOutput("has field id", "salvage", "--dry-run")
	if schema := r.tamp("table", "schema", "loser-adds"); strings.Contains(schema, "Mine") {
		t.Errorf("after a dry run the schema is:\n%s", schema)
	}
	r.wantFailure("1 ingest could not be committed", "salvage")

	fetched := filepath.Join(t.TempDir(), "fetched.parquet")
	must(t, os.WriteFile(fetched, r.store.contents(clashing)[clashing], 0o600))
	r.tamp(append([]string{"put", "both-add", fetched}, sequenced...)...)
	r.tamp("salvage", "both-add", "--give-up")
	r.merge(tables...)
	for table, row := range map[string]string{
		"winner-adds": `{"K":2,"V":2}`, "winner-widens": `{"K":2,"V":2}`, "winner-drops": `{"K":2}`, "loser-first": `{"K":2,"V":2}`,
		"loser-adds": `{"K":2,"Mine":7,"V":2}`, "loser-widens": `{"K":2,"V":1099511627776}`, "both-add": `{"K":2,"Mine":7,"V":2}`,
	} {
		if rows := r.tamp("scan", table, "--json"); !strings.Contains(rows, row) || strings.Count(rows, `"K":2`) != 1 {
			t.Errorf("%s has:\n%s\nwant %s once", table, rows, row)
		}
	}
}

func TestASalvageStopsAtATableThatWasPublishedOrDownsampledSince(t *testing.T) {
	type (
		narrow struct{ K, V int32 }
		wide   struct {
			K int32
			V int64
		}
		sample struct {
			At time.Time `parquet:"At,timestamp(microsecond)"`
			V  int64
		}
	)
	r := start(t, oneNode)
	r.tamp("table", "create", "published", "--format", "parquet", "--format-options", `{"sort_by": ["K"]}`)
	r.tamp("table", "create", "folded", "--newest-wins", "--format", "parquet", "--format-options", `{"sort_by": ["At"], "newest_wins": true, "window_by": "At", "window_seconds": 3600}`)
	putParquet(r.operator, "published", narrow{1, 1})
	putParquet(r.operator, "folded", sample{time.Unix(1.6e9, 0), 1})
	r.loseTo(func() {
		putParquet(r.operator, "published", wide{2, 1 << 40})
		putParquet(r.operator, "folded", sample{time.Unix(1.6e9, 0), 2})
	}, func() {
		r.tamp("table", "alter", "published", "--iceberg")
		r.tamp("table", "downsample", "folded", "--after", "1d", "--step", "5m", "--max", "V", "--yes")
	})
	r.wantOutput("--no-iceberg", "salvage", "--dry-run")
	r.wantOutput("is downsampled", "salvage", "--dry-run")
	r.wantFailure("2 ingests could not be committed", "salvage")
	r.wantOutput("folded 0 0 0 1 0", "salvage", "folded", "--give-up")
	r.tamp("table", "alter", "published", "--no-iceberg")
	r.wantOutput("published 1 1 0 0 0", "salvage")
}

func TestAnIngestThatReplacedCellsIsNeverSalvaged(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "log", "--append-only")
	r.add("log", "a", 1)
	r.loseTo(func() {
		guard := filepath.Join(t.TempDir(), "guard")
		_, err := r.run(r.tamp("scan", "log", "--json", "--window", "0", "--guard", guard), "put", "log", "--replace", guard)
		must(t, err)
		r.add("log", "b", 2)
	}, func() {})
	r.wantFailure("2 ingests could not be committed", "salvage", "--as-newest")
	r.wantOutput("it replaced cells", "salvage", "log", "--give-up")
	r.wantValues("log", "1", "2")
}

func TestACopyThatOutlastsALeaseIsSalvaged(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, Settings: &tampv1.Settings{LeaseMs: 2000}})
	r.loseTo(func() { r.write(r.createTable("t"), 1, 1) }, func() { r.createTable("t") })
	r.store.watch(func(req *http.Request) bool {
		if req.Header.Get("X-Amz-Copy-Source") != "" {
			time.Sleep(aWhile)
		}
		return false
	})
	r.tamp("salvage")
	r.wantRows("t", 1)
}

func TestAnUploadFromBeforeAnOverrideIsCountedAndRemovedOnlyWhenAnOperatorAsks(t *testing.T) {
	r := start(t, threeNodes)
	table := r.createTable("t")
	r.write(table, 1, 2)
	r.write(r.createTable("kept"), 1, 2)
	id := r.tamp("backup", "create")
	r.tamp("table", "drop", "kept", "--yes")
	ingest, err := r.client().BeginIngest(r.ctx, table)
	must(t, err)
	// Tamp has not named the last two.
	orphan, strangers := ingest.Path("f"), []string{ingest.Path("g/h"), "tamp/00000001/1/1-f"}
	r.store.put(contents{orphan: {1}, strangers[0]: {1}, strangers[1]: {1}})
	r.awaitShipped()
	r.boot(r.takeDisks()[:1])
	must(t, r.override())
	r.tamp("resume", "--all", "--deleting")
	r.await("status to count it", func() bool { return r.totals().GetEarlierUploads() == 1 })
	r.wantOutput("1 of earlier epochs", "status")
	r.wantDeleting(r.store)
	r.store.wantFiles([]string{orphan})

	// Nothing goes until the store has the decision.
	r.store.blockChain()
	r.wantFailure("", "salvage", "--remove-uploads", "--yes", "--timeout", aWhile.String())
	r.store.wantFiles([]string{orphan})
	r.store.unblock()
	r.await("the upload to go", func() bool { return r.store.hasNone([]string{orphan}) })
	r.wantOutput("No upload", "salvage", "--remove-uploads")

	// The permission was for one pass.
	r.store.put(contents{orphan: {1}})
	r.wantFailure("this would delete 1 upload", "salvage", "--remove-uploads")
	r.store.wantFiles([]string{orphan})
	r.wantRows(table, 2)
	r.wantRows("kept", 2, "--backup", id)
	if left := r.store.paths("tamp/"); !slices.Contains(left, strangers[0]) || !slices.Contains(left, strangers[1]) {
		t.Errorf("the store has only %v", left)
	}
}
