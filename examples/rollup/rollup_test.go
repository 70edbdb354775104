//go:build interop

// Package rollup_test runs the example beside a late writer and a reader, and kills the leader meanwhile.
package rollup_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

func TestARollUpLosesAndRepeatsNoRow(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cluster, err := local.Start(ctx, local.Config{Shards: 1, Workers: 1, Settings: &tampv1.Settings{DeleteDelayMs: 500}})
	must(err)
	defer cluster.Close()

	var stderr strings.Builder
	checker := exec.CommandContext(ctx, "python3", "-B", "check_rollup.py")
	checker.Env = slices.Concat(os.Environ(), cluster.Credentials.Env(), []string{
		"PYTHONPATH=../../python", "AWS_EC2_METADATA_DISABLED=true", "TAMP_CLUSTER=" + strings.Join(cluster.Addresses(), ","),
	})
	checker.Stderr = &stderr
	stdin, err := checker.StdinPipe()
	must(err)
	stdout, err := checker.StdoutPipe()
	must(err)
	must(checker.Start())
	lines := bufio.NewScanner(stdout)

	var rollUps, batches, conflicts int
	// await needs roll-ups and writes both to go on, and some of them to have met.
	await := func() {
		t.Helper()
		for goal := [3]int{rollUps + 4, batches + 10, conflicts + 1}; rollUps < goal[0] || batches < goal[1] || conflicts < goal[2]; {
			if !lines.Scan() {
				t.Fatalf("the check ended: %v\n%s", checker.Wait(), &stderr)
			}
			var met int
			_, err := fmt.Sscanf(lines.Text(), "rolled %d %d", &batches, &met)
			must(err)
			rollUps, conflicts = rollUps+1, conflicts+met
		}
	}
	await()
	for range 2 {
		leader, err := cluster.Leader(ctx, 0)
		must(err)
		leader.Kill()
		await()
		must(leader.Restart(ctx))
		must(cluster.WaitReady(ctx))
	}
	must(stdin.Close())
	var last string
	for lines.Scan() {
		last = lines.Text()
	}
	if err := checker.Wait(); err != nil || !strings.HasPrefix(last, "done") {
		t.Fatalf("the check ended with %q: %v\n%s", last, err, &stderr)
	}
	t.Logf("%d roll-ups and %d conflicts, beside %d batches", rollUps, conflicts, batches)
}
