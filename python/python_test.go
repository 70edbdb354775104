//go:build interop

// Package python_test runs the Python package's tests against a secured cluster.
package python_test

import (
	"context"
	"log"
	"os"
	"os/exec"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "upload" {
		if err := upload(context.Background(), os.Args[2], os.Args[3]); err != nil {
			log.Fatal(err)
		}
		return
	}
	if local.IsChild() || os.Getenv("RUN_AS_TAMP") != "" {
		cli.Main()
	}
	os.Exit(m.Run())
}

// Each file has a cluster of its own, so that several can run at once.
func TestPackage(t *testing.T) {
	// Asking pytest finds every file that it would run by itself.
	out, err := pytest(t, "--collect-only", "tests").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var files []string
	for _, match := range collected.FindAllSubmatch(out, -1) {
		files = append(files, string(match[1]))
	}
	if len(files) == 0 {
		t.Fatalf("pytest found no tests:\n%s", out)
	}
	clusters := make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/2, 1), 8))
	run := func(name, file string, env ...string) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clusters <- struct{}{}
			defer func() { <-clusters }()
			runFile(t, file, env)
		})
	}
	for _, file := range slices.Compact(files) {
		run(path.Base(file), file)
	}
	// These hold whether a small file is kept in memory or read through the relay.
	for _, name := range []string{"test_checked.py", "test_readable.py", "test_readers.py", "test_values.py"} {
		run(name+"-kept", "tests/"+name, "KEEP_SMALL_FILES=1")
	}
}

var collected = regexp.MustCompile(`(?m)^(\S+\.py)::`)

func pytest(t *testing.T, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), "python3", append([]string{"-m", "pytest", "-q", "--tb=short", "-p", "no:cacheprovider"}, args...)...)
}

func runFile(t *testing.T, file string, env []string) {
	config := local.Config{TLS: true, Shards: 1, Workers: 1, Settings: &tampv1.Settings{LeaseMs: 5000}}
	if path.Base(file) == "test_proxies.py" {
		config.Nodes, config.Replicas = 4, 3
	}
	cluster, err := local.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := pytest(t, "--durations=3", file)
	cmd.Env = slices.Concat(os.Environ(), cluster.Credentials.Env(), env, []string{
		"RUN_AS_TAMP=" + self, "AWS_EC2_METADATA_DISABLED=true", "TAMP_CLUSTER=" + strings.Join(cluster.Addresses(), ","),
		"TAMP_CREDENTIAL=" + cluster.Admin.Credential, "TAMP_CA=" + cluster.Admin.CA,
	})
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
}
