package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An interrupter ends a command at one of its reports of progress.
type interrupter struct {
	left   atomic.Int32
	cancel func()
}

func (i *interrupter) Write(p []byte) (int, error) {
	if i.left.Add(-1) == 0 {
		i.cancel()
	}
	return len(p), nil
}

func TestATableRestoreGoesOnWhereverItIsInterrupted(t *testing.T) {
	cluster, err := local.Start(t.Context(), local.Config{TLS: true, Shards: 1, StoreArgs: []string{"--no-sync"}, Settings: &tampv1.Settings{BackupsKept: 1}})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	for _, pair := range cluster.Credentials.Env() {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
	run := func(ctx context.Context, stdin string, stderr io.Writer, args string) string {
		var out strings.Builder
		words := append(strings.Fields(args), "--cluster", strings.Join(cluster.Addresses(), ","), "--credential", cluster.Admin.Credential, "--ca", cluster.Admin.CA, "--timeout=2m")
		if err := cli.Run(ctx, words, strings.NewReader(stdin), &out, stderr); err != nil {
			return "failed: " + err.Error()
		}
		return out.String()
	}
	expect := func(want, stdin, args string) string {
		t.Helper()
		got := run(t.Context(), stdin, io.Discard, args)
		if !strings.Contains(got, want) {
			t.Fatalf("%s gives %.500q, want %q", args, got, want)
		}
		return got
	}
	// Three runs in each of 250 cells make two batches, and one cell is in both.
	expect("ready", "", "table create t")
	for round := range 3 {
		rows := "key,value,window\n"
		for window := range 250 {
			rows += fmt.Sprintf("k,%d,%d\n", round, window)
		}
		expect("Committed", rows, "put t")
	}
	// The table is over its limit when it is backed up, and so is the new one after its first batch.
	expect("500 runs", "", "table alter t --max-backlog 100")
	want := expect(`"value":"2"`, "", "scan t --json")
	expect("-", "", "backup create")
	expect("dropped", "", "table drop t --yes")

	// The first run ends within the first batch, and the second within the last.
	for _, reports := range []int32{2, 4} {
		ctx, cancel := context.WithCancel(t.Context())
		stopper := &interrupter{cancel: cancel}
		stopper.left.Store(reports)
		got := run(ctx, "", stopper, "table restore t --backup latest")
		if cancel(); !strings.Contains(got, "The restore is unfinished") {
			t.Fatalf("the interrupted restore gives %q", got)
		}
		expect("part-way through its restore", "", "scan t")
		expect("still being restored", `{"key":"k","value":"early"}`, "put t")
		expect("t (being restored)", "", "table list")
		// Only one backup is kept, so this would expire the one that is being copied.
		expect("-", "", "backup create")
		expect("being copied to 1 table", "", "backup list")
	}
	// A cancel that is refused leaves the backup claimed.
	expect("", "", "pause t --deleting")
	expect("paused", "", "table restore t --backup latest --cancel")
	expect("being copied to 1 table", "", "backup list")
	expect("500 files in 500 runs", "", "table show t")
	expect("750 rows in 750 files", "", "table restore t --backup latest")
	if got := expect("", "", "scan t --json"); got != want {
		t.Errorf("the restored table has %.300q, want %.300q", got, want)
	}
	if list := expect("complete", "", "backup list"); strings.Contains(list, "being copied") {
		t.Errorf("the backup is still claimed:\n%s", list)
	}
}
