package lab

import (
	"cmp"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/lab/labflag"
)

// A config describes one run. The flags in bind explain its fields.
type config struct {
	tls   bool
	login local.Login

	scenario scenario
	// given has the names of the flags on the command line.
	given   map[string]bool
	seed    uint64
	name    string
	json    bool
	profile string
	window  time.Duration
	startAt int64

	cluster                       string
	coordinator                   string
	noLanes                       bool
	dir                           string
	nodes, shards, replicas       int
	syncDelay, deleteDelay, lease time.Duration
	snapshotBytes                 uint64

	jobs          int
	duration      time.Duration
	rate          float64
	tables        int
	zipf          float64
	fanIn         int
	quietAfter    time.Duration
	cells         int
	runsPerIngest int
	flush         int
	pipeline      int
	writers       int
	clients       int
	listings      float64
	listCells     int

	slots, connections, workerProcesses int
	jobDuration                         time.Duration
	longJobs                            float64

	rows            int
	uploadFirst     bool
	restore         bool
	ship            bool
	noFaults        bool
	killLeaderAfter time.Duration
	gap             time.Duration
	hotResults      int
	fault, victim   string
	slowSync        time.Duration
	files, bigFiles int
	checkThrough    int
	scale, cold     float64
	workerProgram   string
	merge           mergeFlags
	metrics         metricsFlags
	machine         machineFlags
	day             dayFlags
	steady          steadyFlags
	peak            peakFlags
	crowd           crowdFlags
	followers       followerFlags
	backfill        backfillFlags
	policy          policyFlags
	store           storeFlags
}

func defaults(s scenario) config {
	c := config{
		scenario: s, window: 10 * time.Second, nodes: 3, duration: 10 * time.Second,
		tables: 4000, zipf: 1.1, fanIn: 10, runsPerIngest: 1, flush: 1, listings: 1000, listCells: 4, slots: 600, connections: 60, scale: 1,
	}
	s.defaults(&c)
	return c
}

// ownClusterFlags shape a cluster as it starts, so they cannot apply to a running one.
var ownClusterFlags = []string{"tls", "coordinator", "dir", "nodes", "shards", "replicas", "sync-delay", "delete-delay", "lease", "snapshot-bytes", "store", "ship"}

func (c *config) bind(f *flag.FlagSet) {
	f.Uint64Var(&c.seed, "seed", 0, "seed of the workload (default: a fresh one)")
	f.StringVar(&c.name, "name", "", "name of this run's format, and start of its tables' names (default: a fresh one)")
	f.BoolVar(&c.json, "json", false, "print the report as one line of JSON")
	f.StringVar(&c.profile, "profile", "", "save CPU profiles of the timed part in this `folder`")
	f.DurationVar(&c.window, "window", c.window, "length of each window of the time series")
	f.Int64Var(&c.startAt, "start-at", 0, "start the clock at this Unix time in `seconds`, together with other labs")

	f.StringVar(&c.cluster, "cluster", "", "`addresses` of all the nodes of a running cluster, separated by commas (default: start one)")
	f.StringVar(&c.login.Credential, "credential", "", "`file` of an admin credential, if --cluster names a secured cluster")
	f.StringVar(&c.login.CA, "ca", "", "`file` of the certificates to trust, with --credential (default: the system's)")
	f.BoolVar(&c.tls, "tls", false, "secure the cluster, with TLS and credentials")
	f.StringVar(&c.coordinator, "coordinator", "", "run this `program`, another build of tamp, as the coordinators (default: the lab's own)")
	f.BoolVar(&c.noLanes, "no-lanes", false, "name ingested files as the first three releases did, which their coordinators need")
	f.StringVar(&c.dir, "dir", "", "keep the cluster's data and logs in this new `folder` (default: a temporary one)")
	f.IntVar(&c.nodes, "nodes", c.nodes, "coordinators to start")
	f.IntVar(&c.shards, "shards", 0, "shards of the cluster (default: as for tamp init)")
	f.IntVar(&c.replicas, "replicas", 0, "replicas of each shard (default: as for tamp init)")
	f.DurationVar(&c.syncDelay, "sync-delay", 0, "time added to every sync of the log")
	f.DurationVar(&c.deleteDelay, "delete-delay", c.deleteDelay, "how long replaced files stay (default: as for tamp init)")
	f.Uint64Var(&c.snapshotBytes, "snapshot-bytes", 0, "fewest bytes of log between two snapshots (default: as for tamp server)")
	f.DurationVar(&c.lease, "lease", 0, "length of a lease (default: as for tamp init)")

	f.IntVar(&c.jobs, "jobs", c.jobs, "jobs to make possible; 0 goes on for --duration")
	f.DurationVar(&c.duration, "duration", c.duration, "how long to ingest, if --jobs is 0")
	f.Float64Var(&c.rate, "rate", c.rate, "jobs due each second, in an open loop; 0 is flat out")
	f.IntVar(&c.tables, "tables", c.tables, "tables")
	f.Float64Var(&c.zipf, "zipf", c.zipf, "Zipf exponent of the choice of tables; 0 is even")
	f.IntVar(&c.fanIn, "fan-in", c.fanIn, "inputs of a job")
	f.IntVar(&c.runsPerIngest, "runs-per-ingest", c.runsPerIngest, "runs in each ingest; 0 is all those of a job")
	f.IntVar(&c.writers, "writers", c.writers, "most ingests in flight; 0 is twice --slots")
	f.IntVar(&c.clients, "clients", c.clients, "clients that the writers and readers share; 0 is one for each node")
	f.Float64Var(&c.listings, "listings", c.listings, "listings due each second, in an open loop")
	f.IntVar(&c.followers.count, "followers", 0, "further clients, each of which follows every table")
	f.DurationVar(&c.followers.interval, "follow-interval", time.Second, "time between a follower's batches")
	f.IntVar(&c.listCells, "list-cells", c.listCells, "cells in each listing; 0 is the whole table")

	f.IntVar(&c.slots, "slots", c.slots, "worker slots in all")
	f.IntVar(&c.connections, "connections", c.connections, "workers in the lab's own process, each with a connection")
	f.IntVar(&c.workerProcesses, "worker-processes", c.workerProcesses, "run this many workers as processes instead")
	f.DurationVar(&c.jobDuration, "job-duration", c.jobDuration, "time added to each job, give or take a half")
	f.Float64Var(&c.longJobs, "long-jobs", c.longJobs, "share of jobs that outlast two leases")
	if c.scenario.realFiles {
		c.store.bind(f)
	}
	if c.scenario.flags != nil {
		c.scenario.flags(c, f)
	}
}

// parseConfig reads a scenario's name and then its flags. Help goes to out.
func parseConfig(args []string, out io.Writer) (config, error) {
	s, err := findScenario(args, out)
	if err != nil {
		return config{}, err
	}
	c := defaults(s)
	f := flag.NewFlagSet("tamp-lab bench "+s.name, flag.ContinueOnError)
	c.bind(f)
	given, err := labflag.Parse(f, args[1:], s.about, ownClusterFlags, out)
	if err != nil {
		return c, err
	}
	c.given = given
	if s.realFiles || c.store.madeUp {
		if err := c.store.check(given); err != nil {
			return c, err
		}
	}
	if !given["seed"] {
		c.seed = uint64(mathrand.Uint32())
	}
	if given["duration"] && !given["jobs"] {
		c.jobs = 0
	}
	c.fillIn()
	return c, c.check()
}

func (c *config) fillIn() {
	for _, n := range []*int{&c.tables, &c.slots, &c.files, &c.bigFiles} {
		*n = int(math.Ceil(float64(*n) * c.scale))
	}
	c.rate *= c.scale
	c.listings *= c.scale
	if c.gap > 0 && c.rate == 0 {
		c.rate = 1 / c.gap.Seconds()
	}
	c.name = cmp.Or(c.name, "lab-"+strings.ToLower(rand.Text()[:8]))
	if c.scenario.realFiles && c.flush > 1 {
		// As many uploads are then in flight as without flushes.
		c.writers = cmp.Or(c.writers, max(2*c.slots/min(c.flush, flushWidth), 1))
	}
	c.writers = cmp.Or(c.writers, 2*c.slots)
	c.runsPerIngest = min(cmp.Or(c.runsPerIngest, c.fanIn), c.fanIn)
	c.connections = min(c.connections, c.slots)
}

func (c *config) check() error {
	switch {
	case min(c.nodes, c.tables, c.slots, c.connections, c.writers) < 1 || c.window <= 0 || c.duration <= 0 || !(c.scale > 0):
		return errors.New("--nodes, --tables, --slots, --connections, --writers, --window, --duration and --scale must be above 0")
	case c.login != local.Login{} && (c.cluster == "" || c.login.Credential == ""):
		return errors.New("a running, secured cluster needs --cluster and --credential; to secure a new one, give only --tls")
	case c.tls && c.coordinator != "":
		return errors.New("--coordinator makes an open cluster, so leave out --tls")
	case c.pipeline < 0 || c.pipeline > 0 && (c.rate > 0 || c.flush > 1 || c.runsPerIngest != 1):
		return errors.New("--pipeline must be above 0, and takes no --rate, --flush or --runs-per-ingest")
	case c.flush < 1 || c.flush > 1 && c.runsPerIngest != 1:
		return errors.New("--flush must be above 0, and takes one run in each ingest")
	case c.fanIn < 2:
		return errors.New("--fan-in must be 2 or more")
	case min(c.jobs, c.shards, c.replicas, c.clients, c.cells, c.runsPerIngest, c.listCells, c.workerProcesses, c.files, c.bigFiles, c.checkThrough) < 0,
		min(c.syncDelay, c.deleteDelay, c.lease, c.jobDuration, c.gap, c.killLeaderAfter, c.quietAfter) < 0,
		!(min(c.rate, c.listings, c.zipf, c.longJobs, c.cold) >= 0):
		return errors.New("no count, rate or time may be negative")
	case c.workerProcesses > c.slots:
		return fmt.Errorf("%d worker processes cannot share %d slots; raise --slots", c.workerProcesses, c.slots)
	case c.scenario.check != nil:
		return c.scenario.check(c)
	}
	return nil
}

// overwrites is true if jobs land in the cells of a table that is already full, and leave one run each.
func (c *config) overwrites() bool { return c.files > 0 }

func (c *config) workers() int { return cmp.Or(c.workerProcesses, c.connections) }
