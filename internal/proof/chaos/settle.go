package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// settleTime is for each of the backlog and the garbage. An orphan may wait for a sweep of the whole store.
const settleTime = 5 * time.Minute

// decoys lie in each table's folder. Tamp named neither: the second has a token that it has not issued.
var decoys = []string{"notes.txt", "999999999999999999-0.sst"}

// newPrefix learns where a table's new objects go, from an ingest that it gives up.
func (r *run) newPrefix(ctx context.Context, table string) (string, error) {
	ingest, err := r.operator.BeginIngest(ctx, table)
	if err != nil {
		return "", err
	}
	defer ingest.Close()
	return ingest.GetPrefix(), nil
}

func (r *run) plantDecoys(ctx context.Context, table string) error {
	prefix, err := r.newPrefix(ctx, table)
	if err != nil {
		return err
	}
	folder := path.Dir(prefix) + "/"
	for _, name := range decoys {
		if err := r.plant(ctx, folder+name); err != nil {
			return err
		}
		r.mu.Lock()
		r.decoys[folder+name] = true
		r.mu.Unlock()
	}
	return nil
}

// settle demands a whole cluster, a drained backlog, every row, and a store with exactly the live files.
func (r *run) settle(ctx context.Context) error {
	defer func() {
		r.facts.Snapshots = r.cluster.totalSnapshots
		for _, count := range r.cluster.handovers {
			r.facts.BalancerMoves += int(count)
		}
	}()
	r.sayf("the load and the faults are over")
	if _, err := r.cluster.awaitWhole(ctx); err != nil {
		return err
	}
	if r.storeWasLost.Load() {
		// A shard that was down at the time hears of the rollback only when it has something to sweep.
		if err := r.abandonUploads(ctx); err != nil {
			return err
		}
	}
	if err := r.finishSideTables(ctx); err != nil {
		return err
	}
	if err := await(ctx, settleTime, 250*time.Millisecond, 9, "backlog left", r.backlogLeft); err != nil {
		return err
	}
	r.facts.Drained = time.Duration(r.history.now())
	r.sayf("the backlog is drained; waiting until no table changes")
	if err := r.awaitRest(ctx); err != nil {
		return err
	}
	var live map[string]bool
	err := await(ctx, settleTime, time.Second, 3, "tables unreadable", func(ctx context.Context) (err error) {
		live, err = r.scanTables(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if err := stopAll(r.workers); err != nil || r.crowd {
		return err
	}
	if !r.external() {
		if err := r.drillRestore(ctx); err != nil {
			return err
		}
	}
	swept, err := r.presentEpochs(ctx)
	if err != nil {
		return err
	}
	r.sayf("waiting until the store holds only the %d live files", len(live))
	if err := r.awaitCollected(ctx, live, swept); err != nil {
		return err
	}
	r.facts.Collected = time.Duration(r.history.now())
	_, err = r.cluster.awaitWhole(ctx)
	return err
}

// awaitCollected helps only after a rollback, and then demands that new orphans go by themselves again.
func (r *run) awaitCollected(ctx context.Context, live map[string]bool, swept epochs) error {
	if r.storeWasLost.Load() {
		err := await(ctx, settleTime, time.Second, 11, "garbage left", func(ctx context.Context) error {
			if err := r.removeEarlierUploads(ctx); err != nil {
				return err
			}
			return r.garbageLeft(ctx, live, swept)
		})
		if err == nil {
			err = r.abandonUploads(ctx)
		}
		if err != nil {
			return err
		}
	}
	return await(ctx, settleTime, time.Second, 11, "garbage left", func(ctx context.Context) error { return r.garbageLeft(ctx, live, swept) })
}

func (r *run) backlogLeft(ctx context.Context) error {
	if err := r.retryQuarantined(ctx); err != nil {
		return err
	}
	return r.anyTable(ctx, func(t *tampv1.Table) bool { return t.GetBacklogRuns()+t.GetJobs() > 0 })
}

// awaitRest returns once no table has changed for longer than anything waits before it merges.
func (r *run) awaitRest(ctx context.Context) error {
	longestWait := millis(max(quietMs, purgeMs) + 1500)
	if r.plan.Packs {
		longestWait = max(longestWait, millis(quietMs*3/2+2500)) // A file that no merge takes is copied out of its pack.
	}
	versions, changedAt := map[uint64]uint64{}, time.Now()
	return await(ctx, settleTime, 250*time.Millisecond, 14, "no rest", func(ctx context.Context) error {
		err := cmp.Or(r.backlogLeft(ctx), r.gapsLeft(ctx), r.anyTable(ctx, func(t *tampv1.Table) bool {
			last := versions[t.GetId()]
			versions[t.GetId()] = t.GetVersion()
			return last != t.GetVersion()
		}))
		if err != nil {
			changedAt = time.Now()
		} else if time.Since(changedAt) < longestWait {
			err = errors.New("a table changed a moment ago")
		}
		return err
	})
}

// gapsLeft fails while a leader waits out the usual gaps of a cell, which may take longer than the quiet time.
func (r *run) gapsLeft(ctx context.Context) error {
	for _, address := range r.cluster.addresses {
		status, _ := r.operator.NodeStatus(ctx, address) // A member that has left leads nothing.
		if slices.ContainsFunc(status.GetShards(), func(s *tampv1.ShardStatus) bool { return s.GetGapWaitMs() > 0 }) {
			return errors.New("a cell has not been quiet for its usual gaps")
		}
	}
	return nil
}

// checkPurged is for a listing that was taken at rest.
func checkPurged(listing *tampv1.Listing) error {
	for _, run := range listing.GetRuns() {
		for _, file := range run.GetFiles() {
			if file.GetTombstones() > 0 && listing.GetTable().GetSpec().GetPolicy().GetPurgeMs() == purgeMs {
				return found(14, "tombstones left", "%s has %d, after the purge period", file.GetPath(), file.GetTombstones())
			}
		}
	}
	return nil
}

// anyTable fails if one of the run's tables is amiss.
func (r *run) anyTable(ctx context.Context, amiss func(*tampv1.Table) bool) error {
	tables, err := r.operator.ListTables(ctx, r.plan.Name)
	for _, t := range tables {
		if amiss(t) {
			err = fmt.Errorf("%s has a backlog of %d runs, %d jobs, and %d replaced files of which %d are held",
				t.GetSpec().GetName(), t.GetBacklogRuns(), t.GetJobs(), t.GetGarbageFiles(), t.GetHeldFiles())
		}
	}
	return err
}

// scanTables lists every table through every node, reads it through one, and returns the live files.
func (r *run) scanTables(ctx context.Context) (map[string]bool, error) {
	var mu sync.Mutex
	live := map[string]bool{}
	var group errgroup.Group
	for door, address := range r.plan.Addresses {
		group.Go(func() error {
			c, err := r.history.connect([]string{address})
			if err != nil {
				return err
			}
			defer c.Close()
			for table, name := range r.tableNames() {
				reader, request := reader{run: r, client: c}, &tampv1.ListFilesRequest{Table: name}
				var listing *tampv1.Listing
				if table%len(r.plan.Addresses) == door {
					listing, err = reader.scan(ctx, request, 0)
				} else {
					listing, err = reader.listThen(ctx, request, nil)
				}
				if errors.Is(err, fs.ErrNotExist) {
					return found(11, "live file missing", "%v", err)
				} else if err = cmp.Or(err, checkPurged(listing)); err != nil {
					return err
				}
				mu.Lock()
				for _, run := range listing.GetRuns() {
					for _, file := range run.GetFiles() {
						live[file.GetPath()] = true
					}
				}
				mu.Unlock()
			}
			return nil
		})
	}
	return live, group.Wait()
}

// An epochs holds the name of a new upload in each of the run's shards.
type epochs map[uint32]rules.ObjectName

// An epoch skips at least twice as many tokens.
const epochTokens = 1 << 39

// has reports whether an object was uploaded in its shard's present epoch.
func (e epochs) has(name rules.ObjectName) bool {
	now := e[rules.ShardOfTableID(name.Table)]
	return name.Incarnation == now.Incarnation && name.Counter+epochTokens > now.Counter
}

// presentEpochs returns those whose orphans must go. Those from before an override or a cold start are left to the operator.
func (r *run) presentEpochs(ctx context.Context) (epochs, error) {
	present := epochs{}
	for _, table := range r.tableNames() {
		prefix, err := r.newPrefix(ctx, table)
		if err != nil {
			return nil, err
		}
		name, _ := rules.ParsePath(r.root, prefix+"0")
		present[rules.ShardOfTableID(name.Table)] = name
	}
	return present, nil
}

// anythingToCollect fails while the lab's own cluster has files that left their tables, dropped ones included.
// Its one remaining backup names only live files.
func (r *run) anythingToCollect(ctx context.Context) error {
	if r.external() {
		return nil
	}
	statuses, err := r.cluster.whole(ctx)
	for _, status := range statuses {
		for _, shard := range status.GetShards() {
			if shard.GetBackupFiles()+shard.GetGarbageFiles() > 0 {
				return fmt.Errorf("shard %d has %d files of garbage, and keeps %d for backups", shard.GetShard(), shard.GetGarbageFiles(), shard.GetBackupFiles())
			}
		}
	}
	return err
}

// garbageLeft records the store's inventory once that has nothing to spare.
func (r *run) garbageLeft(ctx context.Context, live map[string]bool, swept epochs) error {
	if err := r.releaseImports(ctx); err != nil {
		return err
	}
	if err := cmp.Or(r.anyTable(ctx, func(t *tampv1.Table) bool { return t.GetGarbageFiles() > 0 }), r.anythingToCollect(ctx), r.packsLeft(ctx, swept)); err != nil {
		return err
	}
	backedUp, err := r.backedUpElsewhere(ctx)
	if err != nil {
		return err
	}
	sent, missing := r.history.now(), maps.Clone(live)
	maps.Copy(missing, r.decoys)
	var stored, spare []string
	visit := func(object s3store.Entry) {
		folder := path.Dir(object.Path)
		table, _ := strconv.ParseUint(path.Base(folder), 10, 64)
		if named := r.tableIDs[table] && path.Dir(path.Dir(folder)) == r.root; !named && !r.imported[object.Path] {
			return
		}
		if !missing[object.Path] && backedUp[object.Path] {
			return
		}
		name, _ := rules.ParsePath(r.root, object.Path)
		if !missing[object.Path] && (r.imported[object.Path] || swept.has(name) || !r.overridden.Load() && !r.coldStarted.Load() && !r.external()) {
			spare = append(spare, object.Path)
		}
		stored = append(stored, object.Path)
		delete(missing, object.Path)
	}
	if err := errors.Join(r.store.Walk(ctx, r.root+"/", visit), r.store.Walk(ctx, r.plan.importFolder(), visit)); err != nil {
		return err
	}
	for path := range missing {
		return found(11, "needed object missing", "the store lacks %s, and %d more", path, len(missing)-1)
	}
	if len(spare) > 0 {
		return fmt.Errorf("the store has %s, and %d more objects that are not live", spare[0], len(spare)-1)
	}
	r.history.answered(sent, &check.Event{What: &check.Event_Inventory{Inventory: &check.Inventory{Paths: stored, Settled: true, Cutting: true}}})
	return nil
}
