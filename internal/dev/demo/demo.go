// Package demo tells Tamp's story on a throwaway cluster: a backfill is drained, a leader is
// killed part-way, and every row is checked.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/overview"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	workers        = 4
	slotsPerWorker = 8
	// Of writers, and later of readers.
	concurrency = 32
	deleteDelay = 2 * time.Second
	// The demo gives up on a cluster whose counts stand still for this long.
	patience = time.Minute
)

type demo struct {
	out     io.Writer
	cluster *local.Cluster
	store   *s3store.Store
	cells   int
	// How many cells each table has.
	windows []int
}

// Run plays the demo with a backfill of this many jobs. However it ends, it leaves no process and no file.
func Run(ctx context.Context, jobs int, out io.Writer) (err error) {
	start := time.Now()
	fmt.Fprintln(out, "1. Starting an S3 store and three coordinators, each a process of its own.")
	cluster, err := local.Start(ctx, local.Config{
		Settings:   &tampv1.Settings{DeleteDelayMs: uint64(deleteDelay.Milliseconds())},
		WorkerArgs: []string{"--slots", strconv.Itoa(slotsPerWorker)},
	})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			for _, p := range cluster.Processes() {
				err = fmt.Errorf("%w\n\nThe log of %s ends:\n%s", err, p.Name, p.LogTail())
			}
		}
		if closeErr := cluster.Close(); closeErr != nil {
			err = errors.Join(err, closeErr)
			return
		}
		fmt.Fprintf(out, "\nStopped every process and removed the data, after %.0f s in all.\n", time.Since(start).Seconds())
		if err == nil {
			fmt.Fprintln(out, `"tamp up" starts the same cluster and leaves it running.`)
		}
	}()
	fmt.Fprintf(out, "   Coordinators at %s, data in %s.\n", strings.Join(cluster.Addresses(), ", "), cluster.Dir)
	// The first member leads the first shard, and will be killed.
	fmt.Fprintf(out, "   Watch at http://%s/\n", cluster.Addresses()[1])
	store, err := s3store.Open(cluster.Settings.Store, s3store.WithKeys(cluster.Credentials.AccessKey, cluster.Credentials.SecretKey))
	if err != nil {
		return err
	}
	defer store.Close()
	d := &demo{out: out, cluster: cluster, store: store, cells: jobs, windows: skew(jobs)}
	return d.play(ctx)
}

func (d *demo) play(ctx context.Context) error {
	if err := d.backfill(ctx); err != nil {
		return fmt.Errorf("backfill: %w", err)
	}
	drain, err := d.drain(ctx)
	if err != nil {
		return fmt.Errorf("drain: %w", err)
	}
	fmt.Fprintf(d.out, "4. Deleting the replaced files, %v after each merge.\n", deleteDelay)
	if err := d.watch(ctx, func(s *tampv1.ShardStatus) (bool, error) { return s.GarbageFiles == 0, nil }); err != nil {
		return fmt.Errorf("delete: %w", err)
	}
	fmt.Fprintln(d.out, "5. Scanning every table, and comparing each row with what was written.")
	var rows atomic.Int64
	err = each(ctx, len(d.windows), func(ctx context.Context, table int) error {
		n, err := checkTable(ctx, d.cluster.Client, d.store, table, d.windows[table])
		rows.Add(int64(n))
		return err
	})
	if err != nil {
		return fmt.Errorf("check: %w", err)
	}
	s, seconds := drain.last, drain.took.Seconds()
	fmt.Fprintf(d.out, "\n   Files      %s merged into %s\n", count(s.Files+s.RetiredFiles), count(s.Files))
	fmt.Fprintf(d.out, "   Jobs       %s in %.1f s, the failover included\n", count(s.CommittedJobs), seconds)
	fmt.Fprintf(d.out, "   Rate       %s files retired/s and %s jobs/s (real files, synced, everything on %d cores)\n",
		count(float64(s.RetiredFiles)/seconds), count(float64(s.CommittedJobs)/seconds), runtime.NumCPU())
	fmt.Fprintf(d.out, "   Failover   %s ms from the kill to a new leader\n", count(drain.failover.Milliseconds()))
	fmt.Fprintf(d.out, "   Rows       all %s found exactly once, with their newest values\n", count(rows.Load()))
	return nil
}

func (d *demo) backfill(ctx context.Context) error {
	fmt.Fprintf(d.out, "2. Backfilling %s small sstables, with overwrites and deletes, into %s tables.\n", count(d.cells*runsPerCell), count(len(d.windows)))
	err := each(ctx, len(d.windows), func(ctx context.Context, table int) error {
		_, err := d.cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: tableName(table), Format: sstable.Name})
		return err
	})
	if err != nil {
		return err
	}
	var cells []cell
	for table, windows := range d.windows {
		for window := range windows {
			cells = append(cells, cell{table, window})
		}
	}
	bar := d.newBar("files written", d.cells*runsPerCell)
	var written atomic.Int64
	return each(ctx, len(cells), func(ctx context.Context, i int) error {
		if err := cells[i].ingest(ctx, d.cluster.Client, d.store); err != nil {
			return err
		}
		bar.show(int(written.Add(runsPerCell)))
		return nil
	})
}

type drainResult struct {
	last           *tampv1.ShardStatus
	took, failover time.Duration
}

func (d *demo) drain(ctx context.Context) (result drainResult, err error) {
	fmt.Fprintf(d.out, "3. Draining it with %d worker processes of %d slots.\n", workers, slotsPerWorker)
	start := time.Now()
	if err := d.cluster.AddWorkers(workers); err != nil {
		return result, err
	}
	bar := d.newBar("jobs committed", d.cells)
	err = d.watch(ctx, func(s *tampv1.ShardStatus) (done bool, err error) {
		result.last = s
		bar.show(int(s.CommittedJobs))
		if result.failover == 0 && int(s.CommittedJobs) > d.cells/3 {
			result.failover, err = d.killLeader(ctx, s)
			return false, err
		}
		return result.failover > 0 && s.BacklogRuns == 0, nil
	})
	result.took = time.Since(start)
	return result, err
}

func (d *demo) killLeader(ctx context.Context, s *tampv1.ShardStatus) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	old, err := d.cluster.Leader(ctx, 0)
	if err != nil {
		return 0, err
	}
	start := time.Now()
	old.Kill()
	fmt.Fprintf(d.out, "   Killed %s, which led a third of the tables, with SIGKILL: %s jobs committed, %s running.\n", old.Name, count(s.CommittedJobs), count(s.RunningJobs))
	next, err := d.cluster.Leader(ctx, 0)
	if err != nil {
		return 0, err
	}
	took := time.Since(start)
	fmt.Fprintf(d.out, "   %s leads them now.\n", next.Name)
	return took, nil
}

// watch shows the sum of the shards, each as its most advanced replica has it, to look until that is done.
func (d *demo) watch(ctx context.Context, look func(*tampv1.ShardStatus) (done bool, err error)) error {
	var latest *tampv1.ShardStatus
	shards := make([]*tampv1.ShardStatus, d.cluster.Genesis.Shards)
	var counts [2]uint64
	for moved := time.Now(); time.Since(moved) < patience; {
		running := slices.DeleteFunc(slices.Clone(d.cluster.Nodes), func(p *local.Process) bool { return !p.Running() })
		for _, p := range running {
			node, _ := admin.Status(ctx, d.cluster.Client, p.Address) // The others may answer.
			for _, s := range node.GetShards() {
				if s.AppliedIndex >= shards[s.Shard].GetAppliedIndex() {
					shards[s.Shard] = s
				}
			}
		}
		if !slices.Contains(shards, nil) {
			latest = overview.Sum(shards)
			if done, err := look(latest); done || err != nil {
				return err
			}
			if now := [2]uint64{latest.CommittedJobs, latest.GarbageFiles}; now != counts {
				counts, moved = now, time.Now()
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(20 * time.Millisecond):
		}
	}
	return fmt.Errorf("nothing has moved for %v; the shards' totals are {%v}", patience, latest)
}

// each calls do for every number below n, several at a time, until one fails.
func each(ctx context.Context, n int, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for i := range n {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return do(ctx, i)
		})
	}
	return group.Wait()
}

func count[N int | int64 | uint64 | float64](n N) string { return humanize.Comma(int64(n)) }
