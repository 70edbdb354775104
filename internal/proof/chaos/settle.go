package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// settleTime is for each of the backlog and the garbage. An orphan may wait for a sweep of the whole store.
const settleTime = 5 * time.Minute

// decoys lie in each table's folder. Tamp named neither: the second has a token that it has not issued.
var decoys = []string{"notes.txt", "999999999999-0.sst"}

// plantDecoys learns a table's folder from an ingest that it gives up.
func (r *run) plantDecoys(ctx context.Context, table int) error {
	ingest, err := r.operator.BeginIngest(ctx, r.plan.tableName(table))
	if err != nil {
		return err
	}
	defer ingest.Close()
	r.folders[table] = path.Dir(ingest.GetPrefix()) + "/"
	for _, name := range decoys {
		if err := r.store.Put(ctx, r.folders[table]+name, strings.NewReader(name), int64(len(name))); err != nil {
			return err
		}
	}
	return nil
}

// settle demands a whole cluster, a drained backlog, every row, and a store with exactly the live files.
func (r *run) settle(ctx context.Context) error {
	defer func() { r.facts.Snapshots = r.cluster.totalSnapshots }()
	r.sayf("the load and the faults are over")
	if _, err := r.cluster.awaitWhole(ctx); err != nil {
		return err
	}
	if err := await(ctx, settleTime, 250*time.Millisecond, 9, "backlog left", r.backlogLeft); err != nil {
		return err
	}
	r.facts.Drained = time.Duration(r.history.now())
	r.sayf("the backlog is drained; reading every row")
	var live map[string]bool
	err := await(ctx, settleTime, time.Second, 3, "tables unreadable", func(ctx context.Context) (err error) {
		live, err = r.scanTables(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if err := stopAll(r.workers); err != nil {
		return err
	}
	r.sayf("waiting until the store holds only the %d live files", len(live))
	if err := await(ctx, settleTime, time.Second, 11, "garbage left", func(ctx context.Context) error { return r.garbageLeft(ctx, live) }); err != nil {
		return err
	}
	r.facts.Collected = time.Duration(r.history.now())
	_, err = r.cluster.awaitWhole(ctx)
	return err
}

func (r *run) backlogLeft(ctx context.Context) error {
	return r.anyTable(ctx, func(t *tampv1.Table) bool { return t.GetBacklogRuns()+t.GetJobs() > 0 })
}

// anyTable fails if one of the run's tables is amiss.
func (r *run) anyTable(ctx context.Context, amiss func(*tampv1.Table) bool) error {
	tables, err := r.operator.ListTables(ctx, r.plan.Name)
	for _, t := range tables {
		if amiss(t) {
			return fmt.Errorf("%s has a backlog of %d runs, %d jobs, and %d replaced files of which %d are held",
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
			for table := range r.plan.Tables {
				reader, request := reader{run: r, client: c}, &tampv1.ListFilesRequest{Table: r.plan.tableName(table)}
				var listing *tampv1.Listing
				if table%len(r.plan.Addresses) == door {
					listing, err = reader.scan(ctx, request, 0)
				} else {
					listing, err = reader.listThen(ctx, request, nil)
				}
				if errors.Is(err, fs.ErrNotExist) {
					return found(11, "live file missing", "%v", err)
				} else if err != nil {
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

// garbageLeft records the store's inventory once that has nothing to spare.
func (r *run) garbageLeft(ctx context.Context, live map[string]bool) error {
	if err := r.anyTable(ctx, func(t *tampv1.Table) bool { return t.GetGarbageFiles() > 0 }); err != nil {
		return err
	}
	sent, missing := r.history.now(), maps.Clone(live)
	var stored, spare []string
	for _, folder := range r.folders {
		for _, name := range decoys {
			missing[folder+name] = true
		}
		err := r.store.Walk(ctx, folder, func(object s3store.Entry) {
			if !missing[object.Path] {
				spare = append(spare, object.Path)
			}
			stored = append(stored, object.Path)
			delete(missing, object.Path)
		})
		if err != nil {
			return err
		}
	}
	for path := range missing {
		return found(11, "needed object missing", "the store lacks %s, and %d more", path, len(missing)-1)
	}
	if len(spare) > 0 {
		return fmt.Errorf("the store has %s, and %d more objects that are not live", spare[0], len(spare)-1)
	}
	r.history.answered(sent, &check.Event{What: &check.Event_Inventory{Inventory: &check.Inventory{Paths: stored}}})
	return nil
}
