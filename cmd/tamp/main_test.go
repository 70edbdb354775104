package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
)

// Only a failing test waits this long.
const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	testscript.Main(m, map[string]func(){"tamp": main, "scrape": scrape})
}

// scrape ADDRESS prints a process's metrics.
func scrape() {
	request, _ := http.NewRequestWithContext(context.Background(), http.MethodGet, "http://"+os.Args[1]+"/metrics", nil)
	if answer, err := http.DefaultClient.Do(request); err == nil {
		defer answer.Body.Close()
		_, _ = io.Copy(os.Stdout, answer.Body)
	}
}

// TestScripts runs testdata/*.txtar against real processes.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("HOME", env.WorkDir)
			// No script may fall back on the default addresses, where a developer's own cluster could be.
			env.Setenv("TAMP_CLUSTER", "unset")
			env.Values[fixtureKey{}] = &fixture{}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"cluster":    startCluster,
			"node":       faultNode,
			"ports":      pickPorts,
			"eventually": eventually,
			"object":     changeObject,
			"empty":      emptyFolder,
			"prices":     writePrices,
			"receiver":   receiveTraces,
			"readings":   writeReadings,
		},
	})
}

type fixtureKey struct{}

type fixture struct{ cluster *local.Cluster }

// cluster WORKERS [SHARDS] starts a local cluster, and sets TAMP_CLUSTER, the store's keys, and N1 to N3.
func startCluster(ts *testscript.TestScript, _ bool, args []string) {
	workers, err := strconv.Atoi(args[0])
	ts.Check(err)
	shards, err := strconv.ParseUint(append(args, "0")[1], 10, 32)
	ts.Check(err)
	cluster, err := local.Start(context.Background(), local.Config{Shards: uint32(shards), Workers: workers, WorkerArgs: []string{"--slots", "2"}})
	ts.Check(err)
	ts.Defer(func() {
		for _, p := range cluster.Processes() {
			ts.Logf("The log of %s ends:\n%s", p.Name, p.LogTail())
		}
		ts.Check(cluster.Close())
	})
	ts.Value(fixtureKey{}).(*fixture).cluster = cluster
	ts.Setenv("TAMP_CLUSTER", strings.Join(cluster.Addresses(), ","))
	for _, node := range cluster.Nodes {
		ts.Setenv(strings.ToUpper(node.Name), node.Address)
	}
	for _, pair := range cluster.Credentials.Env() {
		name, value, _ := strings.Cut(pair, "=")
		ts.Setenv(name, value)
	}
}

// node kill|start|reboot|wipe n1|n2|n3|leader
func faultNode(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cluster := ts.Value(fixtureKey{}).(*fixture).cluster
	name := args[1]
	if name == "leader" {
		leader, err := cluster.Leader(ctx, 0)
		ts.Check(err)
		name = leader.Name
	}
	i := slices.IndexFunc(cluster.Nodes, func(p *local.Process) bool { return p.Name == name })
	node := cluster.Nodes[i]
	switch args[0] {
	case "kill":
		node.Kill()
		return
	case "start":
	case "reboot":
		node.Kill()
		ts.Check(os.RemoveAll(cluster.MarkerDir(i)))
		ts.Check(os.Mkdir(cluster.MarkerDir(i), 0o700))
	case "wipe":
		node.Kill()
		ts.Check(os.RemoveAll(node.DataDir))
	default:
		ts.Fatalf("no such fault: %s", args[0])
	}
	ts.Check(node.Start(ctx))
}

// ports sets PORT to the first of five free ports in a row, and A1 to A5 to their addresses.
// Given a letter, it uses that in place of A.
// They lie below the range from which the kernel hands out free ports.
func pickPorts(ts *testscript.TestScript, _ bool, args []string) {
	letter := append(args, "A")[0]
	const n = 5
	for range 100 {
		first := 10000 + (n+1)*rand.IntN(3500)
		var listeners []io.Closer
		for i := range n + 1 {
			address := fmt.Sprintf("127.0.0.1:%d", first+i)
			if listener, err := net.Listen("tcp", address); err == nil {
				listeners = append(listeners, listener)
				ts.Setenv(fmt.Sprint(letter, i+1), address)
			}
		}
		if len(listeners) > n {
			// The last port stays bound, which keeps other scripts off the whole row.
			claim := listeners[n]
			ts.Defer(func() { ts.Check(claim.Close()) })
			ts.Setenv("PORT", strconv.Itoa(first))
		}
		for _, listener := range listeners[:min(n, len(listeners))] {
			ts.Check(listener.Close())
		}
		if len(listeners) > n {
			return
		}
	}
	ts.Fatalf("found no free ports")
}

// eventually PATTERN COMMAND... repeats the command until its output or its error matches.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		_ = ts.Exec(args[1], args[2:]...) // Failing is one of the states to wait through, or for.
		if pattern.MatchString(ts.ReadFile("stdout") + ts.ReadFile("stderr")) {
			return
		}
		if time.Since(start) > patience {
			ts.Fatalf("no match for %q", args[0])
		}
	}
}

// empty DIR checks that a folder holds nothing.
func emptyFolder(ts *testscript.TestScript, _ bool, args []string) {
	left, err := filepath.Glob(filepath.Join(ts.MkAbs(args[0]), "*"))
	ts.Check(err)
	if len(left) > 0 {
		ts.Fatalf("left behind: %v", left)
	}
}
