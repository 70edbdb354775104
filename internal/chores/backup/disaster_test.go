package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	m.Run()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a cluster of real processes.
type rig struct {
	*local.Cluster
	t     testing.TB
	ctx   context.Context
	store *s3store.Store
	vault *backup.Vault
}

func start(t testing.TB, config local.Config) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	config.WorkerArgs, config.StoreArgs = []string{"--slots", "2"}, []string{"--no-sync"}
	cluster, err := local.Start(ctx, config)
	must(t, err)
	t.Cleanup(func() {
		for _, p := range cluster.Processes() {
			if t.Failed() {
				t.Logf("The log of %s ends:\n%s", p.Name, p.LogTail())
			}
		}
		must(t, cluster.Close())
	})
	t.Setenv("AWS_ACCESS_KEY_ID", cluster.Credentials.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", cluster.Credentials.SecretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("TAMP_CLUSTER", strings.Join(cluster.Addresses(), ","))
	r := &rig{Cluster: cluster, t: t, ctx: ctx}
	r.store, err = s3store.Open(cluster.Settings.Store)
	must(t, err)
	r.vault, err = backup.Open(cluster.Settings)
	must(t, err)
	return r
}

func run(ctx context.Context, input string, args ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	err := cli.Run(ctx, args, strings.NewReader(input), &stdout, &stderr)
	return stdout.String(), err
}

func (r *rig) tamp(args ...string) string {
	r.t.Helper()
	out, err := run(r.ctx, "", args...)
	if err != nil {
		r.t.Fatalf("tamp %v: %v", args, err)
	}
	return strings.TrimSpace(out)
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for !done() {
		select {
		case <-r.ctx.Done():
			r.t.Fatalf("gave up waiting for %s", what)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (r *rig) createTables(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("t", i))
		_, err := r.Client.CreateTable(r.ctx, &tampv1.TableSpec{Name: names[i], Format: "sstable", Policy: &tampv1.Policy{FanIn: 2, QuietMs: 200}})
		must(r.t, err)
	}
	return names
}

// batch returns the rows of one sequence: a key of its own, and one that others overwrite.
func batch(sequence uint64) map[string]string {
	return map[string]string{fmt.Sprint("own", sequence): fmt.Sprint(sequence), fmt.Sprint("shared", sequence%3): fmt.Sprint(sequence)}
}

func put(ctx context.Context, table string, sequence uint64) error {
	var rows strings.Builder
	for key, value := range batch(sequence) {
		fmt.Fprintf(&rows, `{"key": %q, "value": %q}`+"\n", key, value)
	}
	_, err := run(ctx, rows.String(), "put", table, "--producer", "p", "--sequence", fmt.Sprint(sequence))
	return err
}

func (r *rig) sequence(table string) uint64 {
	sequence, err := r.Client.Sequence(r.ctx, table, "p")
	must(r.t, err)
	return sequence
}

// advance waits until the writers have added so many batches to every table, and returns where they were before.
func (r *rig) advance(tables []string, batches uint64) map[string]uint64 {
	before := map[string]uint64{}
	for _, table := range tables {
		before[table] = r.sequence(table)
	}
	for _, table := range tables {
		r.await("the writers", func() bool { return r.sequence(table) >= before[table]+batches })
	}
	return before
}

func (r *rig) checkRows(table string, through uint64) {
	r.t.Helper()
	want, got := map[string]string{}, map[string]string{}
	for sequence := range through {
		maps.Copy(want, batch(sequence+1))
	}
	lines := slices.Collect(strings.Lines(r.tamp("scan", table, "--json")))
	for _, line := range lines {
		var row struct{ Key, Value string }
		must(r.t, json.Unmarshal([]byte(line), &row))
		got[row.Key] = row.Value
	}
	if len(lines) != len(want) || !maps.Equal(got, want) {
		r.t.Fatalf("%s has %d rows, %v; want those of %d batches, %v", table, len(lines), got, through, want)
	}
}

func (r *rig) backups() []backup.Info {
	infos, err := r.vault.List(r.ctx)
	must(r.t, err)
	return infos
}

// stored returns the data files in the store.
func (r *rig) stored() []string {
	var paths []string
	for after := ""; ; {
		page, err := r.store.List(r.ctx, "", after)
		must(r.t, err)
		for _, object := range page {
			after = object.Path
			if _, isData := rules.ParsePath("tamp", after); isData {
				paths = append(paths, after)
			}
		}
		if len(page) < s3store.PageSize {
			return paths
		}
	}
}

// named returns the files of the live tables and of every backup, in order.
func (r *rig) named(tables []string) []string {
	paths := map[string]bool{}
	add := func(run *tampv1.Run) bool {
		for _, f := range run.Files {
			paths[f.Path] = true
		}
		return true
	}
	for _, table := range tables {
		listing, err := r.Client.List(r.ctx, &tampv1.ListFilesRequest{Table: table})
		must(r.t, err)
		for _, run := range listing.Runs {
			add(run)
		}
	}
	for _, in := range r.backups() {
		for shard := range in.Shards {
			c, err := r.vault.Load(r.ctx, in, shard)
			if err != nil {
				return nil // It is expiring.
			}
			for t := range c.TablesAfter(0) {
				t.Image().List(&tampv1.ListFilesRequest{}, add)
			}
		}
	}
	return slices.Sorted(maps.Keys(paths))
}

func (r *rig) awaitMerged(tables []string) {
	for _, table := range tables {
		r.await("merging", func() bool {
			info, err := r.Client.GetTable(r.ctx, table)
			must(r.t, err)
			return info.Runs == 1 && (info.GarbageFiles == info.HeldFiles || info.DeletingPaused)
		})
	}
}

func (r *rig) resumeDeleting(tables []string) {
	for _, table := range tables {
		_, err := r.Client.AlterTable(r.ctx, &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(false)})
		must(r.t, err)
	}
}

func (r *rig) restore(id string, addresses ...string) string {
	return r.tamp("init", strings.Join(addresses, ","), "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
}

func TestEveryRowOfABackupOutlivesEveryDisk(t *testing.T) {
	for _, shape := range []local.Config{{Nodes: 3, Shards: 1}, {Nodes: 4, Shards: 3}} {
		t.Run(fmt.Sprintf("shards=%d,nodes=%d", shape.Shards, shape.Nodes), func(t *testing.T) { loseEveryDisk(t, shape) })
	}
}

func loseEveryDisk(t *testing.T, config local.Config) {
	config.Workers, config.Settings = 2, &tampv1.Settings{DeleteDelayMs: 1}
	r := start(t, config)
	tables := r.createTables(5)
	writing, stopWriting := context.WithCancel(r.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriting()
	for _, table := range tables {
		writers.Go(func() {
			for sequence := uint64(1); writing.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if put(writing, table, sequence) == nil {
					sequence++
				}
			}
		})
	}
	r.advance(tables, 10)
	atLeast := r.advance(tables, 0)
	id := r.tamp("backup", "create")
	atMost := r.advance(tables, 20)
	// By now the collector has had its chance at whatever the backup names.
	files := r.stored()
	r.await("a later file to be deleted", func() bool {
		now := r.stored()
		return slices.ContainsFunc(files, func(path string) bool { return !slices.Contains(now, path) })
	})

	// One worker runs on through the disaster. The other is frozen, and wakes in the new cluster.
	zombie := r.Workers[0]
	r.await("the zombie to be frozen with a job", func() bool {
		zombie.Resume()
		r.advance(tables, 1)
		zombie.Pause()
		r.advance(tables, 2)
		list, err := r.Client.ListJobs(r.ctx, &tampv1.ListJobsRequest{})
		must(t, err)
		return slices.ContainsFunc(list.Jobs, func(j *tampv1.JobStatus) bool {
			return j.Worker == zombie.Name && j.State == tampv1.JobState_JOB_STATE_RUNNING
		})
	})
	old, err := client.New(client.Config{Addresses: r.Addresses()})
	must(t, err)
	defer old.Close()
	ingest, err := old.BeginIngest(r.ctx, tables[0])
	must(t, err)
	reached := r.advance(tables, 0)
	for _, node := range r.Nodes {
		node.Kill()
		must(t, os.RemoveAll(node.DataDir))
	}
	stopWriting()
	writers.Wait()
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	atDisaster := r.stored()
	if report := r.restore(id, r.Addresses()...); !strings.Contains(report, "missing from the store: 0.") || !strings.Contains(report, "newer than the backup") {
		t.Errorf("the restore said: %s", report)
	}
	zombie.Resume()
	newer := strings.Fields(r.tamp("backup", "check", id, "--show", "newer"))
	newer = slices.DeleteFunc(newer, func(path string) bool { return !slices.Contains(atDisaster, path) })
	if _, err := ingest.Commit(r.ctx); err == nil {
		t.Error("a token of the old cluster committed")
	}

	for _, table := range tables {
		at := r.sequence(table)
		if at < atLeast[table] || at > atMost[table] {
			t.Fatalf("%s is restored at sequence %d, but the backup was made between %d and %d", table, at, atLeast[table], atMost[table])
		}
		r.checkRows(table, at)
		for ; at < reached[table]; at++ {
			must(t, put(r.ctx, table, at+1))
		}
	}
	r.awaitMerged(tables)
	now := r.stored()
	if gone := slices.DeleteFunc(atDisaster, func(path string) bool { return slices.Contains(now, path) }); len(gone) > 0 {
		t.Errorf("with deleting off, these went: %v", gone)
	}

	// The restored state is as durable as any: a member loses its disk, and then all restart.
	r.Nodes[0].Kill()
	must(t, os.RemoveAll(r.Nodes[0].DataDir))
	must(t, r.Nodes[0].Start(r.ctx))
	r.await("n1 to recover", func() bool {
		status, _ := admin.Status(r.ctx, r.Client, r.Nodes[0].Address)
		return status.GetReady() && !slices.ContainsFunc(status.GetShards(), func(s *tampv1.ShardStatus) bool {
			return s.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING
		})
	})
	for _, node := range r.Nodes {
		node.Kill()
	}
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.resumeDeleting(tables)
	r.awaitMerged(tables)
	for _, table := range tables {
		r.checkRows(table, reached[table])
	}
	r.tamp("backup", "check", id)
	now = r.stored()
	if len(newer) == 0 || slices.ContainsFunc(newer, func(path string) bool { return !slices.Contains(now, path) }) {
		t.Errorf("the files newer than the backup were not all kept: %v", newer)
	}
	if !zombie.Running() {
		t.Error("the zombie worker died")
	}
}
