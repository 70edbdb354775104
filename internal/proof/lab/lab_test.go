package lab

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/dev/local"
)

func TestMain(m *testing.M) {
	RunIfChild()
	os.Exit(m.Run())
}

// small comes before a test's own flags, which override it.
const small = " --json --seed 1 --tables 8 --slots 12 --connections 3 "

func runBench(t *testing.T, scenario, flags string) (map[string]any, error) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	if err := Bench(t.Context(), strings.Fields(scenario+small+flags), &stdout, &stderr); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, &stderr)
	}
	var fields map[string]any
	return fields, json.Unmarshal(stdout.Bytes(), &fields)
}

func TestEveryScenarioRunsAndVerifies(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	const fault = " --rate 100 --duration 2s --slots 60 --job-duration 50ms --long-jobs 0 --listings 20"
	const shortDay = " --duration 1s --files-per-s 40 --job-duration 10ms --listings 20 --shards 3"
	for _, test := range []struct {
		scenario, flags string
		exactly         map[string]any
		positive        string
	}{
		{"commit", "--jobs 500", map[string]any{"jobs": 500.0, "inputs_per_job": 8.0, "write_amplification": 1.0}, ""},
		{"cycle", "--jobs 200 --rate 400 --runs-per-ingest 3 --shards 2 --sync-delay 1ms --worker-processes 2",
			map[string]any{"jobs": 200.0, "runs_per_ingest": 3.0, "shards": 2.0}, "listings_per_s worker_cpu_cores"},
		{"cycle", "--jobs 50 --writers 20 --pipeline 8", map[string]any{"jobs": 50.0}, "write_amplification"},
		{"cycle", "--jobs 50 --flush 20 --ship", map[string]any{"jobs": 50.0}, "write_amplification"},
		{"cycle", "--jobs 100 --tables 1 --cells 1 --nodes 1 --listings 10", map[string]any{"cells": 1.0}, "write_amplification"},
		{"burst", "--jobs 30 --worker-processes 2 --listings 50 --upload-first",
			map[string]any{"jobs": 30.0, "files": "real files", "store_exact": true}, "store_jobs_per_s rows_checked"},
		{"burst", "--jobs 30 --worker-processes 2 --listings 50",
			map[string]any{"jobs": 30.0, "runs_per_ingest": 1.0, "store_exact": true}, "life_jobs_per_s rows_checked"},
		{"burst", "--jobs 30 --worker-processes 2 --listings 50 --store distant --store-limits ranges",
			map[string]any{"jobs": 30.0, "store_exact": true, "store_partitions": 1.0}, "life_jobs_per_s rows_checked"},
		{"burst", "--jobs 30 --worker-processes 2 --listings 0 --shards 3 --lose-disks", map[string]any{"jobs": 30.0}, "restore_s rows_restored"},
		{"backfill", "--jobs 60 --file-mb 0.1 --listings 50 --merge-time 200ms --lease 2s --connections 5 --kill-workers-after 1s --kill-leader-after 1s",
			map[string]any{"jobs": 60.0, "files": "stand-in workers", "uncleared_jobs": 0.0}, "cleared_jobs_per_s checks_per_output"},
		{"backfill", "--jobs 10 --file-mb 0.1 --listings 0 --real-workers --worker-processes 2",
			map[string]any{"jobs": 10.0, "files": "real files", "uncleared_jobs": 0.0}, "cleared_jobs_per_s checks_per_output"},
		{"burst", "--jobs 30 --worker-processes 2 --listings 50 --flush 8",
			map[string]any{"jobs": 30.0, "runs_per_ingest": 1.0, "store_exact": true}, "life_jobs_per_s rows_checked"},
		{"metrics", "--cells 4 --deep-cells 7 --deep-files 13 --shrink 200 --late 0.01 --worker-processes 2 --listings 20",
			map[string]any{"ingested_files": 131.0}, "rows_read written_per_byte read_per_byte dollars_per_million_gb runs_at_rest"},
		{"metrics", "--cells 2 --deep-cells 0 --shrink 200 --arrival live --store local --worker-processes 1 --listings 20",
			map[string]any{"ingested_files": 20.0, "jobs": 2.0, "most_runs_at_rest": 1.0}, "rows_read drained_files_per_s"},
		{"day", "--trouble outrun" + shortDay, map[string]any{"trouble": "outrun"}, ""},
		{"day", "--trouble slow-downs" + shortDay, map[string]any{"trouble": "slow-downs"}, ""},
		{"day", "--trouble slow-links" + shortDay, map[string]any{"trouble": "slow-links"}, ""},
		{"day", "--trouble second-failure" + shortDay, map[string]any{"trouble": "second-failure"}, ""},
		{"merge", "--tables 1 --file-mb 1.5", map[string]any{"inputs_per_job": 10.0, "format": "sstable"}, "rows requests fetched_per_input_byte worker_peak_mib"},
		{"idle", "--jobs 2 --gap 100ms", map[string]any{"jobs": 2.0}, "threads"},
		{"hot-table", "--hot-results 200 --rate 100 --duration 900ms --job-duration 2ms --listings 0", nil, "hot_ms hot_backlog_ms"},
		{"failover", "--fault kill" + fault, nil, "stall_ms"},
		{"failover", "--fault pause --victim follower --shards 1" + fault, nil, "stall_ms"},
		{"peak", "--fault zone --duration 1s --writers 8 --slots 8 --connections 2 --listings 20 --shards 3", map[string]any{"failure": "zone"}, "highest_jobs_per_s"},
		{"rolling", fault, nil, "restart_stall_ms"},
		{"crowd", "--tls --crowd 20 --pollers 5 --outage 500ms --duration 500ms --rate 50 --listings 20 --followers 2 --follow-interval 100ms", nil, "resume_s"},
		{"failover", "--fault cut" + fault, nil, "stall_ms"},
		{"overload", "--files 800 --writers 12 --slow-sync 10ms --duration 2s --victim all", map[string]any{"redone_attempts": 0.0}, "slow_sync_ms"},
		{"list", "--tables 1 --files 5000 --duration 500ms --rate 50 --listings 50", map[string]any{"whole_table_files": 5025.0}, "listings_per_s"},
		{"scale", "--files 2000 --big-files 500 --rate 1000000 --listings 20 --duration 1s --quiet-after 1s --no-faults", map[string]any{"live_files": 2000.0}, ""},
		{"scale", "--files 200 --big-files 50 --rate 1000 --listings 0 --duration 1ms --sync-delay 50ms --quiet-after 1s --no-faults", map[string]any{"live_files": 200.0}, ""},
		{"scale", "--tables 800 --slots 1200 --files 200000 --big-files 50000 --scale 0.01 --cold 0.25 --duration 500ms",
			map[string]any{"live_files": 2000.0, "jobs": 100.0}, "bytes_per_file worst_window_p99_ms catch_up_s cold_restart_s"},
	} {
		t.Run(test.scenario+" "+strings.TrimSpace(test.flags), func(t *testing.T) {
			t.Parallel()
			fields, err := runBench(t, test.scenario, test.flags)
			if err != nil {
				t.Fatal(err)
			}
			if fields["verified"] != true {
				t.Errorf("not verified: %v", fields)
			}
			for name, want := range test.exactly {
				if fields[name] != want {
					t.Errorf("%s is %v, want %v", name, fields[name], want)
				}
			}
			for name := range strings.FieldsSeq("jobs_per_s files_retired_per_s syncs_per_job peak_rss_mib " + test.positive) {
				if value, _ := fields[name].(float64); value <= 0 {
					t.Errorf("%s is %v, want it above 0", name, fields[name])
				}
			}
		})
	}
}

func TestSteadyLoadSavesItsLevelsAsItGoes(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	samples := filepath.Join(t.TempDir(), "samples")
	fields, err := runBench(t, "steady", "--tables 2 --rate 40 --flush 4 --revisit 500ms --duration 3s --window 1s --census-every 500ms --worker-processes 2 --listings 20 --shards 1 --samples "+samples)
	if err != nil {
		t.Fatal(err)
	}
	if rows, _ := fields["rows_checked"].(float64); rows == 0 || fields["verified"] != true {
		t.Errorf("not verified: %v", fields)
	}
	saved, err := os.ReadFile(samples)
	if err != nil {
		t.Fatal(err)
	}
	var packs uint64
	var found census
	for line := range bytes.Lines(saved) {
		var l levels
		if err := json.Unmarshal(line, &l); err != nil {
			t.Fatal(err)
		}
		if packs = l.Packs; l.Census != nil {
			found = *l.Census
		}
	}
	if min(found.Files.Objects, found.Packs.Objects, found.Chain.Objects, int64(packs)) == 0 {
		t.Errorf("the samples lack a kind of object:\n%s", saved)
	}
}

func TestTwoLabsShareARunningCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	cluster, err := local.Start(t.Context(), local.Config{MetadataOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	flags := "--jobs 100 --cluster " + strings.Join(cluster.Addresses(), ",")
	profiles := t.TempDir()
	var labs errgroup.Group
	for _, own := range []string{"", " --profile " + profiles} {
		labs.Go(func() error {
			fields, err := runBench(t, "cycle", flags+own)
			if err == nil && fields["jobs"] != 100.0 {
				err = fmt.Errorf("a lab ran %v jobs, want its own 100", fields["jobs"])
			}
			return err
		})
	}
	if err := labs.Wait(); err != nil {
		t.Error(err)
	}
	for _, name := range []string{"lab.pprof", "n3-000.pprof"} {
		if info, err := os.Stat(filepath.Join(profiles, name)); err != nil || info.Size() == 0 {
			t.Errorf("no profile %s: %v", name, err)
		}
	}
	_, err = runBench(t, "cycle", fmt.Sprint(flags, " --start-at ", time.Now().Unix()-1))
	if err == nil || !strings.Contains(err.Error(), "after --start-at") {
		t.Errorf("a lab that missed the common start gave %v", err)
	}
}

func TestBadFlagsAreRefusedWithTheirCause(t *testing.T) {
	for args, want := range map[string]string{
		"sprint":                                 "no scenario",
		"cycle --fault kill":                     "not defined",
		"cycle extra":                            "unexpected argument",
		"cycle --rate NaN":                       "negative",
		"cycle --slots 0":                        "above 0",
		"failover --victim follower":             "--shards 1",
		"cycle --cluster a:1 --shards 2":         "--shards shapes a new cluster",
		"commit --duration 1s":                   "needs --jobs",
		"failover --fault flood":                 "kill, pause or cut",
		"peak --fault zone --nodes 4":            "three equal zones",
		"failover --nodes 1":                     "3 replicas",
		"scale --files 2000001":                  "too few",
		"burst --store garage":                   "minio, seaweedfs or distant",
		"metrics --kinds parquet/time":           "no kind of table",
		"day --trouble rain":                     "give one of",
		"day --trouble slow-downs --store local": "needs --store distant",
		"steady --jobs 5":                        "rather than --jobs",
		"scale --quiet-after 1m":                 "needs --no-faults",
		"burst --slots 5":                        "raise --slots",
		"hot-table --hot-results 3 --json ":      "--hot-results",
	} {
		err := Bench(t.Context(), strings.Fields(args), io.Discard, io.Discard)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", args, err, want)
		}
	}
}

func TestWritersComeFromTheFlagThenTheScenarioThenTheSlots(t *testing.T) {
	for args, want := range map[string]int{"idle --writers 7": 7, "idle": 64, "overload": 8000, "cycle --slots 30": 60} {
		if c, err := parseConfig(strings.Fields(args), io.Discard); err != nil || c.writers != want {
			t.Errorf("%s: got %d writers and %v, want %d", args, c.writers, err, want)
		}
	}
}
