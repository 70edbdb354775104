package ageing

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/remains"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

var (
	seed  = flag.Uint64("seed", 1, "chooses the drivers' steps and the faults, but not their timing")
	steps = flag.Int("steps", 100, "each driver takes at least this many in each stage")
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

// A rig is a cluster of real processes.
type rig struct {
	*testing.T
	*local.Cluster
	ctx    context.Context
	client *client.Client
	store  *s3store.Store
}

func newRig(t *testing.T) *rig {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute) // Only a failing test waits this long.
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx}
	r.start(local.Config{Settings: &tampv1.Settings{LeaseMs: 2000, DeleteDelayMs: 1000, ShipEveryMs: 200}, StoreArgs: []string{"--no-sync"}})
	var err error
	r.store, err = s3store.Open(r.Settings.Store, s3store.WithKeys(r.Credentials.AccessKey, r.Credentials.SecretKey))
	r.must(err)
	t.Cleanup(r.store.Close)
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) start(config local.Config) {
	config.Shards, config.Workers = 1, 2
	cluster, err := local.Start(r.ctx, config)
	r.must(err)
	r.Cleanup(func() {
		_ = cluster.Close()
		r.must(remains.CheckCluster(cluster))
	})
	c, err := client.New(client.Config{Addresses: cluster.Addresses(), Capabilities: []string{parquet.TiedCells}})
	r.must(err)
	r.Cleanup(func() { _ = c.Close() })
	r.Cluster, r.client = cluster, c
}

func (r *rig) table(name string) *ParquetTable {
	return &ParquetTable{Client: r.client, Store: r.store, Name: name}
}

// strike kills or pauses a worker, and then the leader.
func (r *rig) strike(ctx context.Context, random *rand.Rand) error {
	leader, err := r.Leader(ctx, 0)
	if err != nil {
		return err
	}
	moment := func() { time.Sleep(time.Duration(random.Int64N(int64(time.Second)))) }
	for _, victim := range []*local.Process{r.Workers[random.IntN(len(r.Workers))], leader} {
		if moment(); random.IntN(3) == 0 {
			victim.Pause()
			moment()
			victim.Resume()
		} else if err := victim.Restart(ctx); err != nil {
			return err
		}
	}
	return r.WaitReady(ctx)
}

// stage has the drivers take their steps under faults.
func (r *rig) stage(drivers []*Driver, faults *rand.Rand) {
	r.Helper()
	group, ctx := errgroup.WithContext(r.ctx)
	striking, struck := context.WithCancel(ctx)
	group.Go(func() error {
		defer struck()
		return r.strike(ctx, faults)
	})
	for _, d := range drivers {
		group.Go(func() error {
			for step := 0; step < *steps || striking.Err() == nil; step++ {
				if err := d.Step(ctx); err != nil {
					return fmt.Errorf("-seed %d, %+v: %w", *seed, d.Kind, err)
				}
				time.Sleep(10 * time.Millisecond) // The cluster must keep up, or nothing would finish ageing.
			}
			return nil
		})
	}
	r.must(group.Wait())
}

// backUpAndGoOn returns a backup, once the tables have moved on from it. It leaves the drivers as they were then.
func (r *rig) backUpAndGoOn(drivers []*Driver, faults *rand.Rand) (id string) {
	id, err := r.client.CreateBackup(r.ctx)
	r.must(err)
	var then []State
	for _, d := range drivers {
		then = append(then, d.Clone())
	}
	r.stage(drivers, faults)
	for i, d := range drivers {
		r.must(d.CheckBackup(r.ctx, id, then[i]))
		d.State = then[i]
	}
	return id
}

func TestEveryScanMatchesTheModelThroughFaultsAndRestores(t *testing.T) {
	r, faults := newRig(t), rand.New(rand.NewPCG(*seed, 0))
	var drivers []*Driver
	for i, kind := range ParquetKinds {
		table := r.table(fmt.Sprint("table", i))
		_, err := table.Create(r.ctx, kind)
		r.must(err)
		drivers = append(drivers, NewDriver(table, kind, rand.New(rand.NewPCG(*seed, uint64(i+1)))))
	}
	r.stage(drivers, faults)

	backup := r.backUpAndGoOn(drivers, faults)
	for i, d := range drivers {
		name := fmt.Sprint("copy", i)
		restore, err := r.Spawn(name, "table", "restore", fmt.Sprint("table", i), "--as", name, "--backup", backup, "--undo-deletions", "--cluster", strings.Join(r.Addresses(), ","))
		r.must(err)
		r.must(restore.Err())
		d.Table, d.open = r.table(name), nil // A copy has none of the deletions.
	}
	r.stage(drivers, faults)

	backup = r.backUpAndGoOn(drivers, faults)
	for _, p := range append(r.Workers, r.Nodes...) {
		p.Kill()
	}
	r.start(local.Config{MetadataOnly: true, Settings: r.Settings, Credentials: r.Credentials, Restore: backup})
	for i, d := range drivers {
		d.Table = r.table(fmt.Sprint("copy", i))
		r.must(d.alter(r.ctx, &tampv1.AlterTableRequest{ResumeDeletions: true}))
	}
	r.stage(drivers, faults)

	for _, d := range drivers {
		r.must(d.Finish(r.ctx))
		t.Logf("%+v: %v", d.Kind, d.Counts)
		for _, what := range []string{"scans of joined cells", "finished deletions", "cutoffs"} {
			if d.Counts[what] == 0 {
				t.Errorf("%+v had no %s", d.Kind, what)
			}
		}
	}
}
