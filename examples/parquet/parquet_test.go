//go:build interop

// Package parquet_test runs the example's writers and check.py against a secured cluster whose processes it kills.
package parquet_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const faultRounds = 4

var sources = []string{"a", "b"}

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

type rig struct {
	*testing.T
	ctx     context.Context
	cluster *local.Cluster
	// acknowledgements is the checker's input.
	acknowledgements io.WriteCloser
	// The counts of lines that the writers and the checker have printed.
	added, duplicates, checked atomic.Int64
	// When a writer last printed, and the longest time between two such lines. The log has it, to tell a stall from a slow checker.
	mu           sync.Mutex
	heardAt      time.Time
	longestPause time.Duration
}

func TestAggregatesMatchOnEverySnapshotUnderFaults(t *testing.T) {
	for name, start := range map[string]func(testing.TB) *storetest.Server{"tamp store": storetest.Start, "MinIO": storetest.StartMinIO} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, start(t).Store)
		})
	}
}

func run(t *testing.T, store *tampv1.Store) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	r := &rig{T: t, ctx: ctx}
	var err error
	r.cluster, err = local.Start(ctx, local.Config{
		MetadataOnly: true, // So that it starts no store of its own.
		TLS:          true, Shards: 1, Workers: 2,
		Settings:    &tampv1.Settings{Store: store, LeaseMs: 5000, DeleteDelayMs: 500},
		Credentials: local.Credentials{AccessKey: storetest.AccessKey, SecretKey: storetest.SecretKey},
	})
	r.must(err)
	defer r.cluster.Close()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		t.Logf("%d batches were acknowledged, at most %v apart", r.added.Load(), r.longestPause.Round(time.Millisecond))
	}()

	checker := r.python("check.py")
	r.acknowledgements, err = checker.StdinPipe()
	r.must(err)
	var lastCheck string
	waitForChecker := r.start(checker, func(line string) {
		lastCheck = line
		r.checked.Add(1)
	})
	var checking sync.WaitGroup
	defer checking.Wait()
	defer cancel()
	checking.Go(func() {
		if err := waitForChecker(); err != nil {
			t.Error(err)
			cancel()
		}
	})

	r.injectFaults()
	// The last writers replay everything, and then go on.
	var batches uint64
	for _, source := range sources {
		last, err := r.cluster.Client.Sequence(ctx, "traffic", source)
		r.must(err)
		before := r.duplicates.Load()
		r.must(r.start(r.python("write.py", source, fmt.Sprint(last+5), "--replay"), r.acknowledge)())
		if got := r.duplicates.Load() - before; got < int64(last) {
			t.Errorf("%d of %s's %d repeated batches were duplicates", got, source, last)
		}
		batches += last + 5
	}
	r.must(r.acknowledgements.Close())
	checking.Wait()
	if fields := strings.Fields(lastCheck); t.Failed() || fields[2] != fmt.Sprint(batches) {
		t.Fatalf("the last snapshot should have %d batches: %s", batches, lastCheck)
	}
	files := r.awaitCollection(store)
	if files >= int(batches)/2 {
		t.Errorf("%d batches are still in %d files", batches, files)
	}
	t.Logf("%d snapshots matched; %d batches, %d duplicates, %d files", r.checked.Load(), batches, r.duplicates.Load(), files)
	r.must(r.start(r.python("read.py"), func(line string) { t.Log(line) })())
}

// injectFaults requires both appends and snapshots to go on during each fault.
func (r *rig) injectFaults() {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range faultRounds {
		var crashes []func()
		for _, source := range sources {
			writer := r.python("write.py", source, "1000000")
			wait := r.start(writer, r.acknowledge)
			crashes = append(crashes, func() {
				time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
				_ = writer.Process.Kill() // If it has ended by itself, that is reported below.
				if err := wait(); writer.ProcessState.Exited() {
					r.Fatalf("a writer ended before it was killed: %v", err)
				}
			})
		}
		r.awaitProgress()
		leader, err := r.cluster.Leader(r.ctx, 0)
		r.must(err)
		if round == 1 {
			leader.Pause()
		} else {
			leader.Kill()
		}
		worker := r.cluster.Workers[round%2]
		worker.Kill()
		r.awaitProgress()
		for _, crash := range crashes {
			crash()
		}
		r.must(leader.Restart(r.ctx))
		r.must(worker.Start(r.ctx))
		r.must(r.cluster.WaitReady(r.ctx))
	}
}

func (r *rig) awaitProgress() {
	added, checked := r.added.Load(), r.checked.Load()
	r.await("appends and snapshots", func() bool { return r.added.Load() >= added+10 && r.checked.Load() >= checked+2 })
}

// awaitCollection waits until merging has caught up and the bucket holds exactly the live files,
// beside the cluster's own records. It counts them.
func (r *rig) awaitCollection(config *tampv1.Store) int {
	store, err := s3store.Open(config, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	r.must(err)
	defer store.Close()
	var live, stored []string
	r.await("collection", func() bool {
		listing, err := r.cluster.Client.List(r.ctx, &tampv1.ListFilesRequest{Table: "traffic"})
		r.must(err)
		objects, err := store.List(r.ctx, "", "")
		r.must(err)
		live, stored = nil, nil
		for _, run := range listing.Runs {
			for _, file := range run.Files {
				live = append(live, file.Path)
			}
		}
		for _, object := range objects {
			if !strings.HasPrefix(object.Path, chain.Prefix("tamp")) {
				stored = append(stored, object.Path)
			}
		}
		slices.Sort(live)
		return listing.Table.Jobs == 0 && slices.Equal(live, stored)
	})
	return len(live)
}

func (r *rig) acknowledge(line string) {
	r.mu.Lock()
	if !r.heardAt.IsZero() {
		r.longestPause = max(r.longestPause, time.Since(r.heardAt))
	}
	r.heardAt = time.Now()
	r.mu.Unlock()
	if strings.HasSuffix(line, "duplicate") {
		r.duplicates.Add(1)
	} else {
		r.added.Add(1)
	}
	fmt.Fprintln(r.acknowledgements, line)
}

func (r *rig) python(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.ctx, "python3", args...)
	cmd.Env = slices.Concat(os.Environ(), r.cluster.Credentials.Env(), []string{
		"PYTHONPATH=../../python", "AWS_EC2_METADATA_DISABLED=true", "TAMP_CLUSTER=" + strings.Join(r.cluster.Addresses(), ","),
		"TAMP_CREDENTIAL=" + r.cluster.Admin.Credential, "TAMP_CA=" + r.cluster.Admin.CA,
	})
	return cmd
}

// start passes each whole line that a program prints to heard.
func (r *rig) start(cmd *exec.Cmd, heard func(line string)) (wait func() error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	r.must(err)
	r.must(cmd.Start())
	var reading sync.WaitGroup
	reading.Go(func() {
		for lines := bufio.NewReader(stdout); ; {
			line, err := lines.ReadString('\n')
			if err != nil {
				return
			}
			heard(strings.TrimSpace(line))
		}
	})
	return func() error {
		reading.Wait()
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("%v: %w\n%s", cmd.Args, err, &stderr)
		}
		return nil
	}
}

func (r *rig) await(what string, done func() bool) {
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if err := r.ctx.Err(); err != nil {
			r.Fatalf("waiting for %s: %v", what, err)
		}
	}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}
