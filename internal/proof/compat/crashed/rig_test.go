package crashed

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/versity/versitygw/backend/meta"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/home"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

var keys = local.Credentials{AccessKey: "recorded", SecretKey: "recorded-secret-key"}

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	for _, pair := range append(keys.Env(), "AWS_SESSION_TOKEN=", "TAMP_CLUSTER=unset") {
		name, value, _ := strings.Cut(pair, "=")
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// served is what a cluster's own release said of it: see record.py.
type served struct {
	Addresses []string
	Endpoint  string
	Tables    map[string]contents
	Backups   map[string]struct {
		ID     string
		Tables map[string]contents
	}
	Manifests   map[string]string
	Credentials map[string]struct{ Revoked bool }
}

type contents struct {
	Files []run
	Rows  []any
}

type run struct {
	Partition, Window, Position string
	Files                       []struct{ Path, Bytes, Rows string }
}

// A rig is one recorded cluster, of which only the store runs at first.
type rig struct {
	served
	t        *testing.T
	ctx      context.Context
	dir      string
	children *local.Cluster
	nodes    []*local.Process
	store    *s3store.Store
}

func open(t *testing.T, name string) *rig {
	t.Parallel()
	r := &rig{t: t, dir: t.TempDir()}
	archive, err := zip.OpenReader(name + ".zip")
	must(t, err)
	defer archive.Close()
	must(t, os.CopyFS(r.dir, archive))
	r.decode("served.json", &r.served)
	var attributes map[string]map[string][]byte
	r.decode("store-attributes.json", &attributes)
	for path, values := range attributes {
		for name, value := range values {
			must(t, meta.XattrMeta{}.StoreAttribute(nil, filepath.Join(r.dir, "store"), path, name, value))
		}
	}
	r.awaitTurn()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // Only a failing test waits this long.
	t.Cleanup(cancel)
	r.ctx = ctx
	r.children, err = local.Bare(r.dir, keys)
	must(t, err)
	t.Cleanup(func() {
		for _, p := range r.children.Processes() {
			if t.Failed() {
				t.Logf("The log of %s ends:\n%s", p.Name, p.LogTail())
			}
		}
		must(t, r.children.Close())
	})
	r.spawn("store", strings.TrimPrefix(r.Endpoint, "http://"), "store", "--data", filepath.Join(r.dir, "store"))
	r.store, err = s3store.Open(&tampv1.Store{Endpoint: r.Endpoint, Bucket: "tamp"})
	must(t, err)
	t.Cleanup(r.store.Close)
	return r
}

func (r *rig) decode(name string, into any) {
	text, err := os.ReadFile(filepath.Join(r.dir, name))
	must(r.t, err)
	must(r.t, json.Unmarshal(text, into))
}

// awaitTurn keeps two tests, even of two processes, off a cluster's addresses, which its folders fix.
func (r *rig) awaitTurn() {
	host, _, _ := net.SplitHostPort(r.Addresses[0])
	for deadline := time.Now().Add(20 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		lock, err := net.Listen("tcp", host+":19404")
		if err == nil {
			r.t.Cleanup(func() { must(r.t, lock.Close()) })
			return
		}
		if time.Now().After(deadline) {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) spawn(name, address string, args ...string) *local.Process {
	p, err := r.children.Spawn(name, append(args, "--listen", address)...)
	must(r.t, err)
	r.await(name+" to listen", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return p
}

// start runs the members on folders with a prefix, after a reboot.
func (r *rig) start(prefix string) {
	r.nodes = nil
	for i, address := range r.Addresses {
		name := fmt.Sprint(prefix, i+1)
		r.nodes = append(r.nodes, r.spawn(name, address, "server", "--data", filepath.Join(r.dir, name), "--marker-dir", r.t.TempDir()))
	}
}

// startOriginals makes the recorded folders pass for the cluster's own disks, and starts them.
func (r *rig) startOriginals() {
	for i := range r.Addresses {
		must(r.t, home.Settle(filepath.Join(r.dir, fmt.Sprint("n", i+1))))
	}
	r.start("n")
}

// cloneOf returns a rig whose commands go to a clone of one node.
func (r *rig) cloneOf(backup string) *rig {
	clone := *r
	clone.Addresses = []string{strings.Replace(r.Addresses[0], ":19400", ":19405", 1)}
	clone.start("clone")
	r.tamp("clone", clone.Addresses[0], "--backup", backup, "--allow-missing") // One of the tables is exported.
	return &clone
}

func (r *rig) kill() {
	for _, p := range r.nodes {
		p.Kill()
	}
}

func (r *rig) run(input string, args ...string) (string, error) {
	if args[0] != "init" {
		args = append(args, "--cluster", strings.Join(r.Addresses, ","))
	}
	var stdout, stderr bytes.Buffer
	err := cli.Run(r.ctx, args, strings.NewReader(input), &stdout, &stderr)
	return stdout.String(), err
}

func (r *rig) tamp(args ...string) string {
	r.t.Helper()
	out, err := r.run("", args...)
	if err != nil {
		r.t.Fatalf("tamp %v: %v", args, err)
	}
	return out
}

func lines[T any](r *rig, args ...string) (all []T) {
	r.t.Helper()
	for line := range strings.Lines(r.tamp(append(args, "--json")...)) {
		all = append(all, *new(T))
		must(r.t, json.Unmarshal([]byte(line), &all[len(all)-1]))
	}
	return all
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for !done() {
		select {
		case <-r.ctx.Done():
			r.t.Fatalf("gave up waiting for %s", what)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// awaitShards waits until the status of every shard passes.
func (r *rig) awaitShards(what string, passes func(*tampv1.ShardStatus) bool) {
	r.t.Helper()
	node := servertest.Dial(r.t, r.Addresses[0])
	r.await(what, func() bool {
		overview, _ := node.Overview(r.ctx, &tampv1.OverviewRequest{})
		return overview.GetReady() && !slices.ContainsFunc(overview.GetShards(), func(s *tampv1.ShardStatus) bool { return !passes(s) })
	})
}

func (r *rig) awaitChain() {
	r.t.Helper()
	r.awaitShards("the chain to begin", func(s *tampv1.ShardStatus) bool {
		return s.GetChain().GetPhase() == tampv1.ChainPhase_CHAIN_PHASE_OPEN && s.GetChain().GetSettledLink() != ""
	})
}

func (r *rig) finishUpgrade() {
	r.t.Helper()
	r.tamp("upgrade", "finish")
	r.awaitShards("this release's level", func(s *tampv1.ShardStatus) bool { return s.GetLevel() == wire.Level })
}

// awaitWarning waits until "tamp status" has some words.
func (r *rig) awaitWarning(words string) {
	r.t.Helper()
	r.await("status to say "+words, func() bool {
		out, _ := r.run("", "status")
		return strings.Contains(strings.Join(strings.Fields(out), " "), words)
	})
}

func (r *rig) contents(table string, flags ...string) contents {
	r.t.Helper()
	return contents{lines[run](r, append([]string{"files", table}, flags...)...), lines[any](r, append([]string{"scan", table}, flags...)...)}
}

func (r *rig) wantTables(tables map[string]contents, flags ...string) {
	r.t.Helper()
	for name, want := range tables {
		got := r.contents(name, flags...)
		if len(want.Rows) == 0 || !reflect.DeepEqual(got, want) {
			r.t.Errorf("%s %v has\n%v\nand had\n%v", name, flags, got, want)
		}
	}
}

func (r *rig) wantCredentials() {
	r.t.Helper()
	var list *tampv1.CredentialList
	node := servertest.Dial(r.t, r.Addresses[0])
	r.await("a shard to vouch for the credentials", func() bool {
		list, _ = node.ListCredentials(r.ctx, &tampv1.ListCredentialsRequest{})
		return list != nil
	})
	for name, want := range r.Credentials {
		if !slices.ContainsFunc(list.GetCredentials(), func(c *tampv1.Credential) bool { return c.Name == name && c.Revoked == want.Revoked && !c.Suspended }) {
			r.t.Errorf("%s should be revoked: %v, and the credentials are %v", name, want.Revoked, list)
		}
	}
}

func (r *rig) put(table string, flags ...string) error {
	_, err := r.run(`{"key": "new", "value": "row"}`, append([]string{"put", table}, flags...)...)
	return err
}

func (r *rig) paths(prefix string) (paths []string) {
	must(r.t, r.store.Walk(r.ctx, prefix, func(object s3store.Entry) { paths = append(paths, object.Path) }))
	return paths
}

func (r *rig) touch(path string) { must(r.t, r.store.Put(r.ctx, path, strings.NewReader(""), 0)) }

func (r *rig) remove(paths ...string) {
	for _, err := range r.store.Delete(r.ctx, paths) {
		must(r.t, err)
	}
}

// count returns how many of some objects the store has.
func (r *rig) count(paths []string) int {
	all := r.paths("tamp/")
	return len(slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !slices.Contains(all, path) }))
}

func (c contents) paths() (paths []string) {
	for _, run := range c.Files {
		for _, f := range run.Files {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

// cluster returns the id of the first cluster that used the store.
func (r *rig) cluster() string { return r.Backups["plain"].ID[:16] }
