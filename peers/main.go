// Command peers runs the compaction metadata workload against an existing
// system. It starts the system on loopback in a temporary folder, runs the
// work, verifies every replica, prints one JSON line and stops the system.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"time"
)

const (
	replicas    = 3
	spareJobs   = 4 // loaded after the timed jobs, for checkMixedBatch
	recordBytes = 150
	leaseTime   = 30 * time.Second
)

type lease struct {
	job   int
	token int64 // 0: the claim was refused
}

// stale returns the lease with a wrong token.
func (l lease) stale() lease { return lease{l.job, l.token - 1} }

// A tableState is what one replica holds for one table.
type tableState struct{ inputs, outputs, leases, version int }

type peer interface {
	// start brings up the replicas, loads the inputs and returns the version.
	start(ctx context.Context, g *group) (string, error)
	// claim durably leases jobs in one transaction. No other worker was given
	// the numbers in next; the peer takes those jobs or as many from its queue.
	claim(ctx context.Context, next []int) ([]lease, error)
	// commit durably applies results together. It reports false for each one
	// with a wrong token or that was applied before, and applies the others.
	commit(ctx context.Context, results []lease) ([]bool, error)
	// state reads one replica after it has caught up.
	state(ctx context.Context, replica int) ([]tableState, error)
	close()
}

var (
	peerName = flag.String("peer", "", "etcd, postgres, or disk (fdatasync only)")
	jobs     = flag.Int("jobs", 40000, "jobs to load and run")
	tables   = flag.Int("tables", 4000, "tables")
	fanIn    = flag.Int("fan-in", 8, "input files of each job")
	workers  = flag.Int("workers", 600, "workers, and so the most jobs in flight")
	rate     = flag.Float64("rate", 0, "open loop: jobs scheduled each second (default: closed loop)")
	batch    = flag.Bool("batch", false, "group the waiting claims, and the waiting commits, into shared transactions")
	chain    = flag.Bool("chain", false, "with -peer postgres -batch: a worker's commit and its next claim share a transaction and a round trip")
	lanes    = flag.Int("lanes", 4, "with -batch: lanes for claims, and as many for commits")
	batchMax = flag.Int("batch-max", 600, "with -batch: the most jobs in a transaction")
	skew     = flag.Float64("zipf", 1.1, "Zipf exponent, above 1")
	seed     = flag.Uint64("seed", 1, "seed for the choice of tables")
	basePort = flag.Int("port", 21000, "first of six loopback ports")
	parent   = flag.String("dir", "", "where to make the temporary folder; must be a real disk (default: the system's)")
	timeout  = flag.Duration("timeout", 5*time.Minute, "limit for the whole command")
)

func main() {
	flag.Parse()
	// The driver shares the peer's cores, and each collection scans every writer's stack.
	debug.SetGCPercent(800)
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func run() (err error) {
	if min(*jobs, *tables, *fanIn, *workers, *lanes, *batchMax) < 1 || !(*rate >= 0) || !(*skew > 1) {
		return errors.New("-jobs, -tables, -fan-in, -workers, -lanes and -batch-max must be positive, -rate 0 or more, and -zipf above 1")
	}
	if *chain && (*peerName != "postgres" || !*batch || *rate > 0) {
		return errors.New("-chain needs -peer postgres and -batch, and no -rate: in an open loop the next job is not yet due")
	}
	switch {
	case *pgSchema != "files" && *pgSchema != "slice":
		return errors.New("-pg-schema must be files or slice")
	case *pgSchema == "slice" && (*peerName != "postgres" || !*batch || *chain || *rate > 0 || min(*writers, *flush) < 1 || *spread < 0):
		return errors.New("-pg-schema slice needs -peer postgres, -batch, positive -writers and -flush, and neither -chain nor -rate")
	case !(*listings >= 0 && *listings <= 1e6) || hasUpkeep() && *pgSchema != "slice":
		return errors.New("-listings, from 0 to 1,000,000, and -free need -pg-schema slice")
	case *pgServers != "" && len(strings.Split(*pgServers, ",")) != replicas:
		return errors.New("-pg-servers needs three addresses")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, *timeout)
	defer cancel()

	dir, err := os.MkdirTemp(*parent, "peers-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	res := result{Peer: *peerName, Cores: runtime.NumCPU()}
	switch p := newPlan(); *peerName {
	case "disk":
		res.Disk, err = probeDisk(ctx, dir, 20000, 5*time.Second)
	case "etcd":
		res.Settings = strings.TrimSpace(fmt.Sprintf("conns=%d gogc=%d %s", *etcdConns, *etcdGOGC, *etcdArgs))
		err = measure(ctx, &etcd{plan: p}, p, dir, &res)
	case "postgres":
		res.Settings = strings.TrimSpace(fmt.Sprintf("pool=%d claim=%s version=%s %s", *pgPool, *pgClaim, *pgVersion, *pgSet))
		var sys peer = &postgres{plan: p}
		if *chain {
			sys = &chained{postgres{plan: p}}
		} else if *pgSchema == "slice" {
			sys = &sliced{postgres: postgres{plan: p}}
			res.Settings = strings.TrimSpace(fmt.Sprintf("pool=%d schema=slice writers=%d flush=%d %s", *pgPool, *writers, *flush, *pgSet))
		}
		err = measure(ctx, sys, p, dir, &res)
	default:
		err = errors.New("-peer must be etcd, postgres or disk")
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(res)
}

func measure(ctx context.Context, sys peer, p plan, dir string, res *result) (err error) {
	g := &group{dir: dir}
	defer func() {
		sys.close()
		g.stop()
		if err != nil {
			g.printLogTails()
		}
	}()
	if res.Version, err = sys.start(ctx, g); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	// Record how the disk behaves now: it may be shared with other work.
	if res.Disk, err = probeDisk(ctx, dir, 1000, time.Second); err != nil {
		return err
	}

	first, err := drive(ctx, sys, p, res)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := expectCommit(ctx, alone(sys.commit), first, false); err != nil {
		return fmt.Errorf("duplicate result: %w", err)
	}
	if err := checkMixedBatch(ctx, sys, first); err != nil {
		return fmt.Errorf("mixed batch: %w", err)
	}
	if err := checkReplicas(ctx, sys, p); err != nil {
		return err
	}
	res.Verified, res.Verify = true, round3(time.Since(began).Seconds())
	return nil
}
