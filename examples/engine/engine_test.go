//go:build interop

package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

type rig struct {
	*testing.T
	ctx context.Context
}

func (r rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r rig) engine(args ...string) string {
	r.Helper()
	var out strings.Builder
	r.check(command(r.ctx, args, &out))
	return out.String()
}

func (r rig) tamp(stdin string, args ...string) string {
	r.Helper()
	var out strings.Builder
	r.check(cli.Run(r.ctx, args, strings.NewReader(stdin), &out, io.Discard))
	return out.String()
}

func (r rig) until(what string, done func() bool) {
	r.Helper()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if r.ctx.Err() != nil {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (r rig) start(settings *tampv1.Settings, config local.Config) *local.Cluster {
	config.Settings = settings
	cluster, err := local.Start(r.ctx, config)
	r.check(err)
	r.Cleanup(func() { _ = cluster.Close() })
	r.Setenv("TAMP_CLUSTER", strings.Join(cluster.Addresses(), ","))
	return cluster
}

func TestEngineMovesInAndOut(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	r := rig{t, ctx}
	cluster := r.start(&tampv1.Settings{DeleteDelayMs: 300}, local.Config{Shards: 2})
	t.Setenv("AWS_ACCESS_KEY_ID", cluster.Credentials.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", cluster.Credentials.SecretKey)
	store, err := s3store.Open(cluster.Settings.GetStore())
	r.check(err)
	defer store.Close()
	oldObjects := func() int {
		objects, err := store.List(ctx, "engine/", "")
		r.check(err)
		return len(objects)
	}
	want := "user000=new\n"
	for i := 2; i < (pastFiles+1)*rowsPerFile/2; i++ {
		want += fmt.Sprintf("user%03d=%d\n", i, min(i/(rowsPerFile/2), pastFiles-1))
	}
	checkRows := func(when string) {
		if got := r.engine("scan"); got != want {
			t.Fatalf("%s the rows are\n%s\nwant\n%s", when, got, want)
		}
	}

	manifest := r.engine("past")
	wrongSize := strings.Replace(manifest, `"bytes":100`, `"bytes":101`, 1)
	err = cli.Run(ctx, []string{"import", "-"}, strings.NewReader(wrongSize), io.Discard, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Fatalf("a wrong size gave %v", err)
	}
	r.tamp(manifest, "import", "-")
	r.tamp("", "verify")
	r.engine("put", "user000=new", "user001")
	r.engine("put", "user000=new")
	checkRows("after the import")

	running, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- command(running, []string{"run"}, io.Discard) }()
	r.until("the engine has planned", func() bool { return strings.Contains(r.tamp("", "jobs"), "waiting") })
	r.tamp("", "resume", table)
	cluster.Nodes[0].Kill()
	r.until("every old file is unneeded", func() bool {
		checkRows("while merging")
		return strings.Count(r.tamp("", "unneeded"), "engine/") == pastFiles
	})
	if n := oldObjects(); n != pastFiles {
		t.Fatalf("%d of %d imported objects are left before any release", n, pastFiles)
	}
	r.tamp("", "unneeded", "release", "--yes")
	r.until("the old files are deleted", func() bool { return oldObjects() == 0 })
	checkRows("after the release")
	stop()
	r.check(<-ended)

	r.tamp("", "pause", "--all", "--merging", "--deleting")
	exported := r.tamp("", "export")
	r.start(&tampv1.Settings{Root: "second", Store: cluster.Settings.GetStore()}, local.Config{Nodes: 1, MetadataOnly: true, Credentials: cluster.Credentials})
	r.tamp(exported, "import", "-")
	checkRows("in the second cluster")
	// The same manifest, except that an export without a pause hands no object over.
	lineChecks := regexp.MustCompile(`,"check":"\w+"`)
	exported = strings.Replace(lineChecks.ReplaceAllString(exported, ""), `"borrowed":false`, `"borrowed":true`, 1)
	if again := lineChecks.ReplaceAllString(r.tamp("", "export", "--unpaused"), ""); again != exported {
		t.Fatalf("the second cluster exports\n%s\nwant\n%s", again, exported)
	}
}
