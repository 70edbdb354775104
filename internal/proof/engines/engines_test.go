//go:build iceberg

package engines

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/port"
	"github.com/quarrystone/tamp/internal/secret"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var only = flag.String("k", "", "run only the tests that this expression of pytest's chooses")

func TestMain(m *testing.M) {
	if local.IsChild() || os.Getenv("RUN_AS_TAMP") != "" {
		cli.Main()
	}
	os.Exit(m.Run())
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func run(t *testing.T, env []string, name string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Env = env
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(name, err)
	}
}

func TestEngines(t *testing.T) {
	goEngine := filepath.Join(t.TempDir(), "goengine")
	run(t, nil, "go", "-C", "goengine", "build", "-o", goEngine)
	// With next to no delete delay, only editions keep the files that an engine reads.
	cluster := must(local.Start(t.Context(), local.Config{TLS: true, Nodes: 4, Replicas: 3, Shards: 1, Workers: 1, Settings: &tampv1.Settings{DeleteDelayMs: 1, ShipEveryMs: 1000}}))(t)
	defer cluster.Close()
	catalogs := []*local.Process{must(cluster.AddIceberg(t.Context()))(t), must(cluster.AddIceberg(t.Context()))(t)}
	defer func() {
		if t.Failed() {
			t.Log(catalogs[0].LogTail())
		}
	}()
	env := slices.Concat(slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "AWS_") }), cluster.Credentials.Env(), []string{
		"AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1", "AWS_ENDPOINT_URL=" + cluster.Settings.Store.Endpoint,
		"TAMP_CLUSTER=" + strings.Join(cluster.Addresses(), ","), "TAMP_CREDENTIAL=" + cluster.Admin.Credential, "TAMP_CA=" + cluster.Admin.CA,
		"CATALOG=https://" + catalogs[0].Address, "OTHER_CATALOG=https://" + catalogs[1].Address, "TOKEN=" + must(secret.Read(cluster.Admin.Credential))(t),
		"BALANCER=" + startBalancer(t, cluster), "PROXIED=" + startProxied(t, cluster), "REQUESTS_CA_BUNDLE=" + cluster.Admin.CA, "SSL_CERT_FILE=" + cluster.Admin.CA,
		"RUN_AS_TAMP=" + must(os.Executable())(t), "GO_ENGINE=" + goEngine, "PYTHONPATH=../../../python", "PYTHONDONTWRITEBYTECODE=1",
	})
	env = append(env, "TRINO="+startTrino(t, env, cluster.Admin.CA))
	run(t, env, "python3", "-m", "pytest", "-q", "--tb=short", "--durations=3", "-p", "no:cacheprovider", "-p", "engine_fixtures", "-k", cmp.Or(*only, "test"))
}

// startTrino returns its address at once. The tests wait for it.
func startTrino(t *testing.T, env []string, ca string) string {
	t.Helper()
	conda := filepath.Dir(filepath.Dir(must(exec.LookPath("python3"))(t)))
	home, dir := filepath.Join(conda, "opt", "trino-server"), t.TempDir()
	address, held, err := port.Hold(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = held.Close() })
	host, number, _ := strings.Cut(address, ":")
	for path, lines := range map[string][]string{
		"etc/config.properties": {
			"coordinator=true", "node.environment=test", "node.bind-ip=" + host, "node.internal-address=" + host, "http-server.http.port=" + number,
			"discovery.uri=http://" + address, "plugin.dir=plugin", "http-server.log.enabled=false", "web-ui.enabled=false",
		},
		"etc/catalog/tamp.properties": trinoCatalog("CATALOG"), "etc/catalog/balancer.properties": trinoCatalog("BALANCER"),
	} {
		path = filepath.Join(dir, path)
		must(0, cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600)))(t)
	}
	must(0, cmp.Or(os.Mkdir(filepath.Join(dir, "plugin"), 0o700), os.Symlink(filepath.Join(home, "plugin", "iceberg"), filepath.Join(dir, "plugin", "iceberg"))))(t)
	trusted := filepath.Join(dir, "trusted")
	run(t, env, "keytool", "-importcert", "-noprompt", "-file", ca, "-keystore", trusted, "-storepass", "public")
	trino := exec.CommandContext(t.Context(), "java", "-Xmx2G", "-XX:ActiveProcessorCount=4", "-XX:TieredStopAtLevel=1", "-Djdk.attach.allowAttachSelf=true",
		"-Djava.io.tmpdir="+dir, "-Djavax.net.ssl.trustStore="+trusted, "-Djavax.net.ssl.trustStorePassword=public", "-Dconfig=etc/config.properties",
		"-cp", filepath.Join(home, "lib", "*"), "io.trino.server.TrinoServer")
	log := must(os.Create(filepath.Join(dir, "log")))(t)
	trino.Dir, trino.Env, trino.Stdout, trino.Stderr = dir, env, log, log
	must(0, trino.Start())(t)
	t.Cleanup(func() {
		_, _ = trino.Wait(), log.Close() // The end of the test's context has killed it.
		if text, _ := os.ReadFile(log.Name()); trino.ProcessState.Exited() {
			t.Errorf("Trino ended, and so does its log:\n%s", text[max(0, len(text)-4000):])
		}
	})
	return address
}

func trinoCatalog(variable string) []string {
	return []string{
		"connector.name=iceberg", "iceberg.catalog.type=rest", "iceberg.rest-catalog.uri=${ENV:" + variable + "}",
		"iceberg.rest-catalog.security=OAUTH2", "iceberg.rest-catalog.oauth2.token=${ENV:TOKEN}",
		"fs.native-s3.enabled=true", "s3.endpoint=${ENV:AWS_ENDPOINT_URL}", "s3.region=us-east-1", "s3.path-style-access=true",
		"s3.aws-access-key=${ENV:AWS_ACCESS_KEY_ID}", "s3.aws-secret-key=${ENV:AWS_SECRET_ACCESS_KEY}",
	}
}
