// Package chaos loads a cluster of real processes while it breaks them, records what every client sends and
// gets back, and has package check judge that history. internal/proof/chaos/README.md describes it.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/s3store"
)

const (
	workerProcesses = 6
	writerProcesses = 4
	// startDelay lets the children connect before the first ingest is due.
	startDelay = time.Second
	// patience is how long a cluster without faults may take over what should take it a second.
	patience    = time.Minute
	maxFindings = 20
)

// A run is one history in the making.
type run struct {
	config
	plan       plan
	cluster    *cluster
	history    *recorder
	operator   *client.Client
	store      *s3store.Store
	sideTables []*sideTable
	backup     savedBackup
	// root is the cluster's folder in the store.
	root string
	// These say whether an override, a reboot of all, or a store that lacked objects has been among the faults.
	overridden, coldStarted, storeWasLost atomic.Bool
	// mayBeUpgraded is set from the first try at finishing an upgrade that may succeed.
	mayBeUpgraded    atomic.Bool
	workers, writers []*local.Process

	// nodeEpisode is held while nodes are being broken or upgraded.
	nodeEpisode sync.Mutex
	// storeSwap is held while the store is the wrong one, or is being moved.
	storeSwap sync.Mutex

	log   io.Writer
	mu    sync.Mutex
	facts facts
	// damaged are the nodes whose disks a fault has damaged.
	damaged []*local.Process
	// Every table that the run has made, and the objects that it has planted as decoys and imported.
	tableIDs         map[uint64]bool
	decoys, imported map[string]bool
}

// Main runs "tamp-lab chaos" with the arguments that follow it. The report goes to stdout and progress to
// stderr. A violation is an error, after the report is printed.
func Main(ctx context.Context, args []string, stdout, stderr io.Writer) error {
	c, err := parseConfig(args, stdout)
	if errors.Is(err, flag.ErrHelp) {
		return nil
	} else if err != nil {
		return err
	}
	if c.judge != "" {
		c.dir = c.judge
	} else if c.dir, err = newFolder(c.dir); err != nil {
		return err
	} else if c.disasters > 0 {
		return runDisasters(ctx, c, stdout, stderr)
	} else if err := (&run{config: c, log: stderr}).record(ctx); err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, c.dir)
	}
	report, err := judge(c)
	if err == nil {
		err = report.print(stdout, c.json)
	}
	if err != nil {
		return err
	}
	if !report.Verified {
		return fmt.Errorf("%d violations; their events are in %s", report.Violations, filepath.Join(c.dir, witnessFile))
	}
	return os.RemoveAll(filepath.Join(c.dir, disksFolder))
}

func newFolder(dir string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "tamp-chaos-")
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return "", fmt.Errorf("%s is not empty; give --dir a new folder", dir)
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	return dir, os.MkdirAll(dir, 0o700)
}

// record leaves a history, and the facts that go with it, in the run's folder.
func (r *run) record(ctx context.Context) (err error) {
	r.plan = newPlan(r.config)
	r.plan.Proxied, r.plan.MovesStore = !r.external(), r.movesStore
	r.facts = facts{Seed: r.seed, Rate: r.rate, FanIn: r.fanIn, External: r.external(), EpochUnixNs: time.Now().UnixNano()}
	if r.history, err = newRecorder(&r.plan, "lab"); err != nil {
		return err
	}
	r.sayf("--seed %d, in %s", r.seed, r.dir)
	err = errors.Join(r.drive(ctx), r.history.close())
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errors.Join(err, joinHistories(r.dir), r.facts.save(r.dir))
}

func (r *run) drive(ctx context.Context) (err error) {
	r.cluster, err = openCluster(ctx, r.config, r.history)
	endedEarly := false
	defer func() {
		// Deletes are recorded until the cluster has stopped.
		if err = errors.Join(err, r.cluster.close()); endedEarly {
			r.allowLastCutoffs()
		}
		if err == nil {
			r.checkRemains()
		}
	}()
	if err != nil {
		return err
	}
	r.plan.Addresses, r.plan.Logins.Root, r.history.login = r.cluster.doors, r.cluster.root, r.cluster.root
	r.plan.NamedAddresses = r.cluster.namedDoors
	if r.operator, err = r.history.connect(r.plan.Addresses); err != nil {
		return err
	}
	defer r.operator.Close()
	if err := r.prepare(ctx); err != nil {
		return err
	}
	if r.store != nil {
		defer r.store.Close()
	}
	r.plan.Began = time.Duration(r.history.now()) + startDelay
	r.plan.Ended = r.plan.Began + r.duration
	r.facts.Began, r.facts.Ended = r.plan.Began, r.plan.Ended
	if err := r.spawnClients(); err != nil {
		return err
	}
	stopWatching, err := r.watch(ctx)
	if err != nil {
		return err
	}
	defer stopWatching()
	if err = r.load(ctx); err == nil {
		err = r.settle(ctx)
	}
	if f, ok := errors.AsType[finding](err); ok {
		r.note(f.Violation)
		endedEarly = true
		return nil
	}
	return err
}

// prepare makes the tables, and learns the cluster's shape and settings.
func (r *run) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := r.operator.Status(ctx)
	if err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	}
	settings, genesis := status.GetSettings(), status.GetGenesis()
	switch {
	case genesis == nil:
		return errors.New("the nodes are in no cluster; run tamp init first")
	case r.crowd && settings.GetStore().GetEndpoint() != "":
		return errors.New("--crowd stores no files, so it needs a cluster without a store")
	case !r.crowd && settings.GetStore().GetEndpoint() == "":
		return errors.New("the cluster has no store, and chaos needs real files; give it one")
	case millis(settings.GetDeleteDelayMs()) > maxDeleteDelay:
		return fmt.Errorf("the delete delay is %v, so the collector would hardly run; set it to %v or less, such as 5s", millis(settings.GetDeleteDelayMs()), maxDeleteDelay)
	}
	r.history.add(&check.Event{SentNs: r.history.now(), What: &check.Event_Settings{Settings: settings}})
	r.facts.Nodes, r.facts.Shards, r.facts.Replicas = len(genesis.GetMembers()), genesis.GetShards(), genesis.GetReplicas()
	r.plan.Lease, r.plan.DeleteDelay = millis(settings.GetLeaseMs()), millis(settings.GetDeleteDelayMs())
	r.plan.Store, r.plan.Shards, r.root = settings.GetStore(), genesis.GetShards(), settings.GetRoot()
	if err := errors.Join(r.makeLogins(ctx), r.prepareFiles(ctx)); err != nil {
		return err
	}
	r.tableIDs, r.decoys, r.imported = map[uint64]bool{}, map[string]bool{}, map[string]bool{}
	var group errgroup.Group
	group.SetLimit(32)
	for table := range r.plan.Tables {
		group.Go(func() error {
			if _, err := r.create(ctx, r.plan.spec(table)); err != nil || r.crowd {
				return err
			}
			return r.plantDecoys(ctx, r.plan.tableName(table))
		})
	}
	for _, t := range r.sideTables {
		group.Go(func() error {
			made, err := r.create(ctx, t.spec)
			t.id = made.GetId()
			return err
		})
	}
	return group.Wait()
}

// prepareFiles readies all that needs a store, unless the load is a crowd.
func (r *run) prepareFiles(ctx context.Context) (err error) {
	if r.crowd {
		return nil
	}
	if !r.external() {
		r.plan.Store = r.cluster.Settings.GetStore() // Only the collector goes through the tap.
	}
	keys := r.cluster.Credentials
	if r.store, err = s3store.Open(r.plan.Store, s3store.WithKeys(keys.AccessKey, keys.SecretKey)); err != nil {
		return err
	}
	r.planSideTables()
	if r.ages {
		err = r.prepareAgeing(ctx)
	}
	if err == nil && r.python != "" {
		err = r.preparePython(ctx)
	}
	return err
}

func (r *run) tableNames() (names []string) {
	for table := range r.plan.Tables {
		names = append(names, r.plan.tableName(table))
	}
	for _, t := range r.sideTables {
		names = append(names, t.spec.GetName())
	}
	return names
}

// load returns once the time is up, every fault is over, and the writers have caught up and stopped.
func (r *run) load(ctx context.Context) error {
	r.sayf("the load starts, at Unix time %d", time.Now().Add(startDelay).Unix())
	group, faulting := errgroup.WithContext(ctx)
	loading, stop := context.WithTimeout(faulting, startDelay+r.duration)
	defer stop()
	group.Go(func() error { return r.read(loading) })
	tracks := r.tracks()
	if r.grows {
		tracks = append(tracks, r.grow)
	}
	if r.resizes {
		tracks = append(tracks, r.resize)
	}
	if r.movesStore {
		tracks = append(tracks, r.moveStore)
	}
	if r.nextRelease != "" {
		tracks = append(tracks, r.rollUpgrade)
	}
	if r.rollsToTrialLevel() || r.triesNextLevel {
		tracks = append(tracks, r.tryNextLevel)
	}
	for _, t := range r.sideTables {
		tracks = append(tracks, t.work)
	}
	if !r.external() && !r.crowd {
		tracks = append(tracks, r.makeBackup)
	}
	if r.plan.Logins.secured() {
		tracks = append(tracks, r.drillCredentials)
	}
	if r.python != "" {
		tracks = append(tracks, r.drillPython)
	}
	if r.ages {
		tracks = append(tracks, r.drillAgeing)
	}
	if r.noise != nil {
		tracks = append(tracks, r.beNoisy)
	}
	for _, track := range tracks {
		group.Go(func() error { return track(faulting, loading) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := r.awaitWriters(ctx); err != nil {
		return err
	}
	return stopAll(r.writers)
}

// awaitWriters returns once every step that was due by now is committed, so that no outage makes the load smaller.
func (r *run) awaitWriters(ctx context.Context) error {
	now := time.Duration(r.history.now())
	return await(ctx, settleTime, 250*time.Millisecond, 8, "writers behind", func(ctx context.Context) error {
		for _, writer := range r.writers {
			if err := mustRun(writer); err != nil {
				return err
			}
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(32)
		for producer := range r.plan.Producers {
			group.Go(func() error {
				committed, err := r.operator.Sequence(ctx, r.plan.tableName(r.plan.tableOf(producer)), producerName(producer))
				if due := r.plan.due(producer, committed+1); err == nil && due < now {
					err = fmt.Errorf("step %d of %s, which was due at %v, is not committed", committed+1, producerName(producer), due)
				}
				return err
			})
		}
		return group.Wait()
	})
}

// A finding is a broken promise that no history shows, such as a node that never comes back.
type finding struct{ check.Violation }

func (f finding) Error() string { return f.String() }

func found(promise int, rule, format string, args ...any) error {
	return finding{check.Violation{Promise: promise, Rule: rule, Text: fmt.Sprintf(format, args...)}}
}

func (r *run) sayf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.log, "%6.1fs  %s\n", time.Duration(r.history.now()).Seconds(), fmt.Sprintf(format, args...))
}

func millis(ms uint64) time.Duration { return time.Duration(ms) * time.Millisecond }

// note keeps a violation that no history shows.
func (r *run) note(v check.Violation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.facts.Findings) < maxFindings {
		r.facts.Findings = append(r.facts.Findings, v)
	}
}

// sleep reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// await asks again and again until nothing is amiss. It gives up at a finding, and otherwise after limit,
// with what was last amiss as a violation of this promise.
func await(ctx context.Context, limit, every time.Duration, promise int, rule string, amiss func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var last error
	for {
		err := amiss(limited)
		if err == nil || errors.As(err, new(finding)) {
			return err
		}
		if last == nil || limited.Err() == nil {
			last = err
		}
		if !sleep(limited, every) {
			return cmp.Or(ctx.Err(), found(promise, rule, "after %v without faults, %v", limit, last))
		}
	}
}
