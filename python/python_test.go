//go:build interop

// Package python_test runs the Python package's tests against a secured cluster.
package python_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestMain(m *testing.M) {
	if local.IsChild() || os.Getenv("RUN_AS_TAMP") != "" {
		cli.Main()
	}
	os.Exit(m.Run())
}

func TestPackage(t *testing.T) {
	cluster, err := local.Start(t.Context(), local.Config{TLS: true, Shards: 1, Workers: 1, Settings: &tampv1.Settings{LeaseMs: 5000}})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "python3", "-m", "pytest", "-q", "--tb=short", "-p", "no:cacheprovider", "tests")
	cmd.Env = slices.Concat(os.Environ(), cluster.Credentials.Env(), []string{
		"RUN_AS_TAMP=" + self, "AWS_EC2_METADATA_DISABLED=true", "TAMP_CLUSTER=" + strings.Join(cluster.Addresses(), ","),
		"TAMP_CREDENTIAL=" + cluster.Admin.Credential, "TAMP_CA=" + cluster.Admin.CA,
	})
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
}
