package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"

	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var day = time.Now().Add(-72 * time.Hour).Truncate(24 * time.Hour).Unix()

type sample struct {
	series string
	timeMs int64
}

// samples has each one's value, as text.
type samples map[sample]string

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// scrape writes one replica's block, and notes its samples. Each replica misses other stretches, and has a series of its own.
func scrape(t *testing.T, written samples, replica int, from, seconds int64) string {
	parent := t.TempDir()
	w, err := tsdb.NewBlockWriter(quiet, parent, 4*seconds*1000)
	must(t, err)
	defer w.Close()
	for at := from; at < from+seconds; at += 60 {
		a := w.Appender(t.Context())
		for pod := range 300 {
			if (int(at/600)+pod)%5 != replica {
				l, value := labels.FromStrings("__name__", "requests_total", "pod", fmt.Sprint("p", pod)), math.Sqrt(float64((at-day)*int64(pod)))
				_, err := a.Append(0, l, at*1000, value)
				must(t, err)
				written[sample{l.String(), at * 1000}] = fmt.Sprint(value)
			}
		}
		for _, l := range []labels.Labels{labels.FromStrings("__name__", "latency"), labels.FromStrings("__name__", "latency", "replica", fmt.Sprint(replica))} {
			h := tsdbutil.GenerateTestHistogram(at - day)
			written[sample{l.String(), at * 1000}] = h.String()
			_, err := a.AppendHistogram(0, l, at*1000, h, nil)
			must(t, err)
		}
		must(t, a.Commit())
	}
	id, err := w.Flush(t.Context())
	must(t, err)
	return filepath.Join(parent, id.String())
}

// read gets a table, and has Prometheus read all of it.
func read(t *testing.T, table string) samples {
	folder := filepath.Join(t.TempDir(), "data")
	must(t, command(t.Context(), []string{"get", table, folder}))
	db, err := tsdb.OpenDBReadOnly(folder, t.TempDir(), quiet)
	must(t, err)
	defer db.Close()
	q, err := db.Querier(math.MinInt64, math.MaxInt64)
	must(t, err)
	defer q.Close()
	found, set := samples{}, q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	for set.Next() {
		name, it := set.At().Labels().String(), set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				at, value := it.At()
				found[sample{name, at}] = fmt.Sprint(value)
			} else {
				at, h := it.AtHistogram(nil)
				found[sample{name, at}] = h.String()
			}
		}
		must(t, it.Err())
	}
	must(t, set.Err())
	return found
}

type rig struct {
	*local.Cluster
	executable string
}

// start runs a cluster and this program's worker.
func start(t *testing.T) rig {
	executable := filepath.Join(t.TempDir(), "tamp")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-C", "../..", "-o", executable, "./cmd/tamp").CombinedOutput(); err != nil {
		t.Fatalf("building tamp: %v\n%s", err, out)
	}
	cluster, err := local.Start(t.Context(), local.Config{Nodes: 1, Shards: 1, Executable: executable})
	must(t, err)
	t.Cleanup(func() { must(t, cluster.Close()) })
	t.Setenv("TAMP_CLUSTER", strings.Join(cluster.Addresses(), ","))
	t.Setenv("AWS_ACCESS_KEY_ID", cluster.Credentials.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", cluster.Credentials.SecretKey)
	ended := make(chan error)
	go func() { ended <- command(t.Context(), []string{"work"}) }()
	t.Cleanup(func() { must(t, <-ended) })
	return rig{cluster, executable}
}

func (r rig) tamp(t *testing.T, line string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), r.executable, strings.Fields(line)...).CombinedOutput()
	if err != nil {
		t.Fatalf("tamp %s: %v\n%s", line, err, out)
	}
	return string(out)
}

// mergeInto waits until a table has so many runs, and no job.
func (r rig) mergeInto(t *testing.T, name string, runs uint64) *tampv1.Table {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		table, err := r.Client.GetTable(ctx, name)
		switch {
		case err != nil:
			t.Fatalf("waiting for %d runs: %v\n%s%s", runs, err, r.tamp(t, "status "+name), r.tamp(t, "jobs"))
		case table.GetRuns() == runs && table.GetJobs() == 0:
			return table
		case table.GetJobs() == 0:
			r.tamp(t, "table merge "+name)
		}
	}
}

func TestEverySampleSurvivesMergesAndJoins(t *testing.T) {
	r, written := start(t), samples{}
	var blocks []string
	for window := range int64(3) {
		for replica := range 3 {
			blocks = append(blocks, scrape(t, written, replica, day+window*windowSeconds, windowSeconds))
		}
	}
	// Each block has about 250 kB, so in the second table it is over the full size, as one of several GiB is by default.
	for name, policy := range map[string]string{"small": "", "large": "--full-run-size 128KiB --target-file-size 32KiB"} {
		t.Run(name, func(t *testing.T) {
			check := func(when string, merged *tampv1.Table) {
				t.Helper()
				if found := read(t, name); !maps.Equal(found, written) {
					t.Fatalf("%s, the table's %d samples are not the %d that were written", when, len(found), len(written))
				}
				if merged != nil && (merged.GetRows() != uint64(len(written)) || (merged.GetFiles() > merged.GetRuns()) != (name == "large")) {
					t.Fatalf("%s, there are %d rows in %d files, for %d samples", when, merged.GetRows(), merged.GetFiles(), len(written))
				}
			}
			r.tamp(t, "table create "+name+" --format prometheus "+policy)
			r.tamp(t, "pause "+name)
			must(t, command(t.Context(), append([]string{"put", name}, blocks...)))
			must(t, command(t.Context(), []string{"put", name, blocks[0]}))
			check("before any merge", nil)
			r.tamp(t, "resume "+name)
			check("after the merges", r.mergeInto(t, name, 3))
			r.tamp(t, "table alter "+name+" --join-windows 1d@1d --keys-decide-windows")
			check("after the join", r.mergeInto(t, name, 1))
		})
	}

	t.Run("bad input", func(t *testing.T) {
		r.tamp(t, "table create empty --format prometheus")
		r.tamp(t, "table create rows")
		deleted := scrape(t, samples{}, 0, day, 600)
		block, err := tsdb.OpenBlock(quiet, deleted, nil, nil)
		must(t, err)
		must(t, block.Delete(t.Context(), 0, math.MaxInt64, labels.MustNewMatcher(labels.MatchEqual, "pod", "p1")))
		must(t, block.Close())
		for cause, args := range map[string][]string{
			"meta.json":           {"put", "empty", blocks[0], t.TempDir()},
			"one window":          {"put", "empty", blocks[0], scrape(t, samples{}, 0, day+windowSeconds-300, 600)},
			"deleted samples":     {"put", "empty", deleted},
			"--format prometheus": {"put", "rows", blocks[0]},
			"name a new folder":   {"get", "small", os.TempDir()},
			"give a command":      {"put", "empty"},
		} {
			if err := command(t.Context(), args); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("%v gets %v, want an error with %q", args, err, cause)
			}
		}
		r.mergeInto(t, "empty", 0)
	})
}

func TestNoShareSpansACutKeyOrPartsAHash(t *testing.T) {
	block, err := tsdb.OpenBlock(quiet, scrape(t, samples{}, 0, day, 60), nil, nil)
	must(t, err)
	defer block.Close()
	var all []series
	for _, hash := range []uint64{1, 1, 2, 3, 3, 4, math.MaxUint64} {
		all = append(all, series{hash: hash, block: block})
	}
	sizes := func(shares [][]series) (counts []int) {
		for _, share := range shares {
			counts = append(counts, len(share))
		}
		return counts
	}
	// A cut key may have any length.
	cuts := [][]byte{{0}, all[2].key(), append(all[3].key(), 0), {1}, {2}, append(all[6].key(), 0)}
	if got := fmt.Sprint(sizes(divide(all, cuts, math.MaxUint64)), sizes(divide(all, nil, 1))); got != "[2 3 1 1] [2 1 2 1 1]" {
		t.Errorf("by cuts and by size, the shares have %s series", got)
	}
}
