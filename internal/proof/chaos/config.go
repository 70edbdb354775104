package chaos

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/lab/labflag"
)

const maxDeleteDelay = time.Minute

// A config describes one run. The flags in bind explain its fields.
type config struct {
	seed       uint64
	duration   time.Duration
	rate       float64
	tables     int
	fanIn      int
	dir        string
	json       bool
	safetyOnly bool
	// These add loads, or narrow the faults.
	minority, crowd, tls, uneven bool
	noise                        []string
	ages, packs                  bool
	python, linesMerger          string
	// login is the root one of a secured cluster.
	login local.Login
	// kinds are the faults to inject.
	kinds []string

	nodes, shards, replicas       int
	lease, deleteDelay, shipEvery time.Duration

	addresses, periods, judge string

	// The nodes roll from lastRelease to nextRelease. The one that no flag names is the lab's own program.
	lastRelease, nextRelease string

	triesNextLevel bool
	resizes, grows bool
	movesStore     bool
	names          bool
	disasters      int
}

func (c config) external() bool { return c.addresses != "" }

// ownClusterFlags shape a cluster as it starts, so they cannot apply to a running one.
var ownClusterFlags = []string{"nodes", "shards", "replicas", "lease", "delete-delay", "ship-every", "last-release", "next-release", "resize", "grow", "move-store", "names", "tls", "disasters"}

func (c *config) bind(f *flag.FlagSet) {
	f.Uint64Var(&c.seed, "seed", 0, "seed of the workload and the faults (default: a fresh one)")
	f.DurationVar(&c.duration, "duration", time.Minute, "how long the load and the faults go on")
	f.Float64Var(&c.rate, "rate", 500, "jobs made possible each second")
	f.IntVar(&c.tables, "tables", 64, "tables; the first gets a third of the load")
	f.IntVar(&c.fanIn, "fan-in", 10, "inputs of a job")
	f.StringVar(&c.dir, "dir", "", "new `folder` for the history, the timeline and the logs (default: a temporary one, which is kept)")
	f.BoolVar(&c.json, "json", false, "print the report as one line of JSON")
	f.BoolVar(&c.safetyOnly, "safety-only", false, "leave out the time bounds, for a machine that is too busy to keep them")
	f.Func("only", "inject only these `kinds` of fault, separated by commas: "+strings.Join(allKinds(), ", "), func(list string) error {
		c.kinds = strings.Split(list, ",")
		return nil
	})
	f.BoolVar(&c.minority, "minority", false, "hit only a minority of the nodes at once, so that the time bounds hold throughout")
	f.BoolVar(&c.uneven, "uneven", false, "have small, slow and preempted workers among the others")
	f.BoolVar(&c.crowd, "crowd", false, "declare files without storing them, one for each ingest, for rates that no local store takes")
	f.Func("noisy", "add a client that makes these `kinds` of trouble in tables of its own, separated by commas: "+strings.Join(noiseKinds, ", "), func(list string) error {
		c.noise = strings.Split(list, ",")
		return nil
	})
	f.BoolVar(&c.packs, "packs", false, "give three of every four loaded tables packs")
	f.BoolVar(&c.ages, "ageing", false, "add Parquet tables whose windows are joined, and whose rows are deleted, downsampled and read by filters")
	f.StringVar(&c.python, "python", "", "`interpreter` with the package tamp: add a table that the Python client writes and reads")
	f.StringVar(&c.linesMerger, "lines-merger", "", "`program` such as examples/exec/merge_lines.py: add a table that it merges, as with --exec")

	f.IntVar(&c.nodes, "nodes", 3, "coordinators to start")
	f.IntVar(&c.shards, "shards", 0, "shards of the cluster (default: as for tamp init)")
	f.IntVar(&c.replicas, "replicas", 0, "replicas of each shard, 3 or 5 (default: as for tamp init)")
	f.StringVar(&c.lastRelease, "last-release", "", "`file` of the last release's tamp: start with it, roll the nodes to the lab's own program and back, and then finish the upgrade")
	f.StringVar(&c.nextRelease, "next-release", "", "`file` of tamp, built with -tags nextlevel: roll the nodes to it and back, and then finish the upgrade")
	f.BoolVar(&c.triesNextLevel, "try-next-level", false, "keep making the call that only that build knows, while a running cluster is upgraded from outside")
	f.BoolVar(&c.movesStore, "move-store", false, "keep moving the store to new addresses")
	f.BoolVar(&c.names, "names", false, "reach the nodes by name, and also slow the lookups and change the addresses")
	f.IntVar(&c.disasters, "disasters", 0, "in the place of all else, run this many `rounds` of images, copies, takeovers, restores, moves and rollbacks")
	f.BoolVar(&c.resizes, "resize", false, "keep adding and removing members, live and dead, and break nodes while their seats move")
	f.BoolVar(&c.grows, "grow", false, "have the shards grow from three replicas to five, and break nodes meanwhile")
	f.BoolVar(&c.tls, "tls", false, "secure the cluster, and keep making and revoking credentials")
	f.DurationVar(&c.lease, "lease", 5*time.Second, "length of a lease")
	f.DurationVar(&c.deleteDelay, "delete-delay", 3*time.Second, "how long replaced files stay")
	f.DurationVar(&c.shipEvery, "ship-every", time.Second, "how often a shard that has changed writes a link")

	f.StringVar(&c.addresses, "cluster", "", "`addresses` of all the nodes of a running cluster, separated by commas: load and check it, and inject nothing")
	f.StringVar(&c.login.Credential, "credential", "", "`file` of the root credential, if --cluster names a secured cluster")
	f.StringVar(&c.login.CA, "ca", "", "`file` of the certificates to trust, with --credential (default: the system's)")
	f.StringVar(&c.periods, "faults", "", "`file` of the faults that came from outside, read when the run has ended")
	f.StringVar(&c.judge, "judge", "", "run nothing, and judge the history in this `folder` again")
}

// parseConfig reads the flags. Help goes to out.
func parseConfig(args []string, out io.Writer) (config, error) {
	var c config
	f := flag.NewFlagSet("tamp-lab chaos", flag.ContinueOnError)
	c.bind(f)
	given, err := labflag.Parse(f, args, "Break a cluster under load, and check every promise.", ownClusterFlags, out)
	if err != nil {
		return c, err
	}
	if !given["seed"] {
		c.seed = uint64(rand.Uint32())
	}
	if !given["only"] && !c.external() {
		c.kinds = slices.DeleteFunc(allKinds(), func(kind string) bool {
			return c.crowd && slices.Contains(kindsOf(storeFaults), kind) || !c.names && slices.Contains(kindsOf(nameFaults), kind)
		})
	}
	if !given["nodes"] {
		c.nodes = max(c.nodes, c.replicas)
	}
	if err = c.check(); err == nil && c.lastRelease != "" {
		c.nextRelease, err = os.Executable()
	}
	return c, err
}

func (c config) check() error {
	for _, kind := range c.kinds {
		if !slices.Contains(allKinds(), kind) {
			return fmt.Errorf("there is no fault %q; the kinds are %s", kind, strings.Join(allKinds(), ", "))
		}
		if c.crowd && slices.Contains(kindsOf(storeFaults), kind) {
			return fmt.Errorf("%s needs a store, and --crowd has none", kind)
		}
		if !c.names && slices.Contains(kindsOf(nameFaults), kind) {
			return fmt.Errorf("%s needs --names", kind)
		}
		if c.external() && !slices.Contains(kindsOf(clientFaults), kind) {
			return fmt.Errorf("%s needs a cluster of the lab's own; with --cluster, --only takes %s", kind, strings.Join(kindsOf(clientFaults), ", "))
		}
	}
	switch {
	case c.duration <= 0 || c.tables < 1 || c.shards < 0 || c.fanIn < 2 || !(c.rate >= 1 && c.rate <= 100_000):
		return errors.New("--duration, --tables and --shards must be above 0, --fan-in 2 or more, and --rate from 1 to 100000")
	case c.nodes < 3 || !slices.Contains([]int{0, 3, 5}, c.replicas):
		return errors.New("only a replicated cluster survives faults: give 3 nodes or more, and 3 or 5 replicas")
	case c.lease < time.Second || c.deleteDelay < time.Millisecond || c.deleteDelay > maxDeleteDelay:
		return fmt.Errorf("--lease must be 1s or more, and --delete-delay from 1ms to %v", maxDeleteDelay)
	case c.login != local.Login{} && (!c.external() || c.login.Credential == ""):
		return errors.New("a running, secured cluster needs --cluster and --credential; to secure a new one, give only --tls")
	case slices.ContainsFunc(c.noise, func(kind string) bool { return !slices.Contains(noiseKinds, kind) }):
		return fmt.Errorf("--noisy takes %s", strings.Join(noiseKinds, ", "))
	case c.noise != nil && (c.tls || c.login.Credential != ""):
		return errors.New("--noisy needs an open cluster")
	case c.crowd && (c.ages || c.python+c.linesMerger != ""):
		return errors.New("--ageing, --python and --lines-merger need real files, and --crowd has none")
	case c.packs && (c.crowd || c.lastRelease != ""):
		return errors.New("--packs cannot go with --crowd or --last-release")
	case c.movesStore && (c.crowd || c.noise != nil):
		return errors.New("--move-store needs every file to be in the store, so it cannot go with --crowd or --noisy")
	case c.grows && (c.nodes < 5 || c.replicas != 3):
		return errors.New("--grow needs --replicas 3, and 5 nodes or more")
	case c.lastRelease != "" && (c.nextRelease != "" || c.triesNextLevel):
		return errors.New("a run has one upgrade, so --last-release cannot go with --next-release or --try-next-level")
	case c.resizes && c.lastRelease+c.nextRelease != "":
		return errors.New("--resize adds nodes of one release, so it cannot go with --last-release or --next-release")
	case c.names && c.lastRelease+c.nextRelease != "":
		return errors.New("only the lab's own program asks its name server, so --names cannot go with --last-release or --next-release")
	case c.periods != "" && !c.external() && c.judge == "":
		return errors.New("--faults lists faults from outside, so it needs --cluster or --judge")
	}
	return nil
}
