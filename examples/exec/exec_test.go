//go:build interop

// Package exec_test runs merge_lines.py under "tamp worker --exec", against a real cluster and store.
package exec_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

type rig struct {
	*testing.T
	ctx    context.Context
	client *client.Client
	store  *s3store.Store
}

func (r rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func TestPythonMerger(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	// The program is run through tee, which keeps its jobs.
	jobs := filepath.Join(t.TempDir(), "jobs")
	cluster, err := local.Start(ctx, local.Config{Workers: 2, WorkerArgs: []string{
		"--format=lines", "--slots=2", "--exec=sh", "--exec=-c", `--exec=tee -a "$0" | python3 merge_lines.py`, "--exec=" + jobs, "--transforms", "--slices",
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	store, err := s3store.Open(cluster.Settings.GetStore(), s3store.WithKeys(cluster.Credentials.AccessKey, cluster.Credentials.SecretKey))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()

	t.Run("keeps each key's newest value", func(t *testing.T) {
		r := rig{t, ctx, cluster.Client, store}
		r.create("good", &tampv1.Policy{FanIn: 4, TargetFileBytes: 1000, QuietMs: 200})
		random := rand.New(rand.NewPCG(1, 2))
		want := map[string]string{}
		for run := range 16 {
			rows := map[string]string{}
			for range 100 {
				key := fmt.Sprintf("key-%03d", random.IntN(400))
				rows[key] = fmt.Sprintf("%s\tvalue é %d\n", key, run)
				want[key] = rows[key]
				if random.IntN(5) == 0 {
					rows[key] = key + "\n"
					delete(want, key)
				}
			}
			r.ingest("good", sorted(rows))
		}
		run := r.onlyRun("good")
		if got := r.read(run); got != strings.Join(sorted(want), "") || len(run.GetFiles()) < 2 {
			t.Fatalf("the %d files hold\n%s\nwant\n%s", len(run.GetFiles()), got, sorted(want))
		}
	})

	t.Run("does a large merge in slices", func(t *testing.T) {
		r := rig{t, ctx, cluster.Client, store}
		r.create("large", &tampv1.Policy{FanIn: 4, TargetFileBytes: 4000, FullRunBytes: 8000, QuietMs: 200})
		want := map[string]string{}
		for run := range 4 {
			rows := map[string]string{}
			for i := run; i < 2000; i += 3 {
				key := fmt.Sprintf("key-%04d", i)
				rows[key] = fmt.Sprintf("%s\t%d\n", key, run)
			}
			maps.Copy(want, rows)
			r.ingest("large", sorted(rows))
		}
		if got := r.read(r.onlyRun("large")); got != strings.Join(sorted(want), "") {
			t.Errorf("the files hold %d bytes of other rows", len(got))
		}
		given, err := os.ReadFile(jobs)
		r.check(err)
		for _, field := range []string{`"divide_into"`, `"before_key"`, `"shared"`} {
			if !bytes.Contains(given, []byte(field)) {
				t.Errorf("no job had %s", field)
			}
		}
	})

	t.Run("keeps equal keys in order of arrival", func(t *testing.T) {
		r := rig{t, ctx, cluster.Client, store}
		_, err := r.client.CreateTable(ctx, &tampv1.TableSpec{
			Name: "log", Format: "lines", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Policy: &tampv1.Policy{FanIn: 2},
		})
		r.check(err)
		r.ingest("log", []string{"a\t1\n", "a\t2\n"})
		r.ingest("log", []string{"a\t3\n"})
		if got := r.read(r.onlyRun("log")); got != "a\t1\na\t2\na\t3\n" {
			t.Fatalf("the merged file holds %q", got)
		}
	})

	t.Run("reads the files of a pack", func(t *testing.T) {
		r := rig{t, ctx, cluster.Client, store}
		_, err := r.client.CreateTable(ctx, &tampv1.TableSpec{Name: "packed", Format: "lines", Packs: tampv1.Packs_PACKS_ON, Policy: &tampv1.Policy{FanIn: 2}})
		r.check(err)
		ingest, err := r.client.BeginIngest(ctx, "packed")
		r.check(err)
		defer ingest.Close()
		var runs []*tampv1.Run
		for _, key := range []string{"a", "b"} {
			file, err := worker.NewTask(ingest.Lease.Lease, store, ingest).Upload(ctx, key, strings.NewReader(key+"\t1\n"), 4)
			r.check(err)
			file.Rows, file.MinKey, file.MaxKey = 1, []byte(key), []byte(key)
			runs = append(runs, &tampv1.Run{Files: []*tampv1.File{file}})
		}
		_, err = ingest.Commit(ctx, runs...)
		r.check(err)
		if _, offset := client.Locate(runs[1].GetFiles()[0]); offset != 4 {
			t.Fatalf("the files share no pack: %v", runs)
		}
		if got := r.read(r.onlyRun("packed")); got != "a\t1\nb\t1\n" {
			t.Fatalf("the merged file holds %q", got)
		}
	})

	t.Run("downsamples by its transform", func(t *testing.T) {
		r := rig{t, ctx, cluster.Client, store}
		table, err := r.client.CreateTable(ctx, &tampv1.TableSpec{Name: "old", Format: "lines"})
		r.check(err)
		r.ingest("old", []string{"a1\t1\n", "a2\t2\n", "b1\t3\n", "b2\t4\n"})
		r.ingest("old", []string{"a2\t5\n", "b2\n"})
		_, err = r.client.AlterTable(ctx, &tampv1.AlterTableRequest{
			Table: "old", Id: table.GetId(), Revision: table.GetRevision(), Downsampling: &tampv1.Downsampling{AgeSeconds: 3600, Transform: "1"},
		})
		r.check(err)
		if got := r.read(r.onlyRun("old")); got != "a2\t5\nb1\t3\n" {
			t.Fatalf("the file holds %q", got)
		}
	})

	t.Run("gets an unsorted file quarantined", func(t *testing.T) {
		r := rig{t, ctx, cluster.Client, store}
		r.create("bad", &tampv1.Policy{FanIn: 2})
		bad := r.ingest("bad", []string{"a\t1\n", "c\t1\n", "b\t1\n"})
		r.ingest("bad", []string{"a\t2\n", "b\t2\n", "c\t2\n"})
		r.until("the file is quarantined", func() bool {
			failing, err := r.client.ListJobs(ctx, &tampv1.ListJobsRequest{Table: "bad", Failing: true})
			r.check(err)
			return slices.ContainsFunc(failing.GetJobs(), func(job *tampv1.JobStatus) bool {
				return job.GetState() == tampv1.JobState_JOB_STATE_QUARANTINED && job.GetBadPath() == bad && strings.Contains(job.GetLastFailure(), "line 3")
			})
		})
	})
}

func sorted(rows map[string]string) []string { return slices.Sorted(maps.Values(rows)) }

func (r rig) create(table string, policy *tampv1.Policy) {
	_, err := r.client.CreateTable(r.ctx, &tampv1.TableSpec{Name: table, Format: "lines", Policy: policy})
	r.check(err)
}

// ingest is the format's writer. It hashes rows as the merger does, so the coordinator checks the digests.
func (r rig) ingest(table string, lines []string) (path string) {
	ingest, err := r.client.BeginIngest(r.ctx, table)
	r.check(err)
	defer ingest.Close()
	key := func(line string) []byte {
		key, _, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		return []byte(key)
	}
	var digest uint64
	for _, line := range lines {
		hash := sha256.Sum256([]byte(line))
		digest += binary.BigEndian.Uint64(hash[:])
	}
	body := strings.NewReader(strings.Join(lines, ""))
	file := &tampv1.File{
		Path: ingest.Path("rows.txt"), Bytes: uint64(body.Size()), Rows: uint64(len(lines)),
		MinKey: key(lines[0]), MaxKey: key(lines[len(lines)-1]), Digest: &digest,
	}
	r.check(r.store.Put(r.ctx, file.GetPath(), body, body.Size()))
	_, err = ingest.Commit(r.ctx, &tampv1.Run{Window: 1_700_000_000, Files: []*tampv1.File{file}})
	r.check(err)
	return file.GetPath()
}

// onlyRun waits until a table is merged.
func (r rig) onlyRun(table string) *tampv1.Run {
	var runs []*tampv1.Run
	r.until("one run is left", func() bool {
		listing, err := r.client.List(r.ctx, &tampv1.ListFilesRequest{Table: table, ReadsPacks: true})
		r.check(err)
		runs = listing.GetRuns()
		return len(runs) == 1
	})
	return runs[0]
}

func (r rig) read(run *tampv1.Run) string {
	var text bytes.Buffer
	for _, file := range run.GetFiles() {
		body, err := r.store.Get(r.ctx, file.GetPath(), 0, int64(file.GetBytes()))
		r.check(err)
		_, err = io.Copy(&text, body)
		r.check(err)
		r.check(body.Close())
	}
	return text.String()
}

func (r rig) until(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(50 * time.Second); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			jobs, _ := r.client.ListJobs(r.ctx, &tampv1.ListJobsRequest{})
			r.Fatalf("gave up waiting until %s; the jobs are %v", what, jobs)
		}
	}
}
