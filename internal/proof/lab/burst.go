package lab

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

const (
	// With a delete delay up to this, burst waits for the garbage to go.
	shortDeleteDelay = time.Minute
	orphanWait       = 3 * time.Minute
	// The store alone is timed on this many jobs at most.
	probeJobs = 15_000
	// storeWidth is how many untimed requests the lab sends to the store at once.
	storeWidth = 128
)

var errStray = errors.New("the store holds objects that are not live")

var burst = scenario{
	name:      "burst",
	about:     "A backfill of real files: writers upload them, worker processes merge them, and the collector deletes them.",
	realFiles: true,
	defaults:  func(c *config) { c.jobs, c.workerProcesses, c.rows, c.deleteDelay = 40_000, 60, 100, time.Second },
	flags: func(c *config, f *flag.FlagSet) {
		f.IntVar(&c.rows, "rows", c.rows, "rows in each ingested file")
		f.IntVar(&c.flush, "flush", c.flush, "files that a writer uploads and then commits in one call, each for another job")
		c.bindPacks(f)
		f.BoolVar(&c.uploadFirst, "upload-first", false, "upload before the clock starts, with one ingest for each job, and time the store alone too")
		f.BoolVar(&c.restore, "lose-disks", false, "at the end, destroy every coordinator's disk, restore from the store, and check every row again")
		f.DurationVar(&c.killLeaderAfter, "kill-leader-after", 0, "kill the first shard's leader this long after the clock starts, for as long again")
	},
	check: func(c *config) error {
		if c.rows < 1 {
			return errors.New("--rows must be above 0")
		}
		if (c.flush > 1 || c.store.packs) && c.uploadFirst {
			return errors.New("--upload-first goes with neither --flush nor --packs")
		}
		if c.restore && c.cluster != "" {
			return errors.New("--lose-disks needs a cluster of the lab's own")
		}
		return errors.Join(c.checkKillLeader(), needsJobs(c))
	},
	run: runBurst,
}

func (c *config) checkKillLeader() error {
	if c.killLeaderAfter > 0 && (c.cluster != "" || c.nodes < 3 || c.replicas == 1) {
		return errors.New("--kill-leader-after needs a cluster of the lab's own, with 3 replicas or more")
	}
	return nil
}

type burstReport struct {
	StoreJobsPerS float64 `json:"store_jobs_per_s,omitempty"`
	RowsChecked   uint64  `json:"rows_checked"`
	// These are set by --lose-disks.
	RestoreS     float64 `json:"restore_s,omitempty"`
	RowsRestored uint64  `json:"rows_restored,omitempty"`
	// These are set if the delete delay is short.
	StoreExact bool    `json:"store_exact,omitempty"`
	CollectS   float64 `json:"collect_s,omitempty"`
	// These also need the uploads to be inside the clock.
	LifeJobsPerS         float64 `json:"life_jobs_per_s,omitempty"`
	LifeFilesRetiredPerS float64 `json:"life_files_retired_per_s,omitempty"`
}

// A burstRun is the real files of a burst.
type burstRun struct {
	*bench
	store *s3store.Store
	// uploads is by job.
	uploads []upload
}

// An upload is the cell of one job.
type upload struct {
	table  *table
	window int64
	// written counts the cell's runs that have been committed.
	written int
	// prefix is that of one of its ingests.
	prefix string
	// With --upload-first, these are in the store and wait to be committed.
	runs   []*tampv1.Run
	ingest *client.Ingest
}

// sstables is that format under a run's own name, so that only the run's workers get its jobs.
type sstables string

func (s sstables) Name() string { return string(s) }

func (sstables) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	return sstable.Format.Codec(table)
}

func openStore(config *tampv1.Store, keys local.Credentials) (*s3store.Store, error) {
	if keys == (local.Credentials{}) {
		return s3store.Open(config)
	}
	return s3store.Open(config, s3store.WithKeys(keys.AccessKey, keys.SecretKey))
}

func runBurst(ctx context.Context, b *bench) error {
	store, err := openStore(b.cluster.settings.GetStore(), b.cluster.credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	f := &burstRun{bench: b, store: store, uploads: make([]upload, b.jobs)}
	for i := range f.uploads {
		t := b.tableOf(i)
		f.uploads[i] = upload{table: t, window: t.cells.Add(1) - 1}
	}
	for _, t := range b.tables {
		t.cells.Store(0) // Readers follow the cells as they are committed.
	}
	r := &burstReport{}
	b.report.burstReport = r
	l := load{feed: f.feed}
	if b.flush > 1 {
		l.feed = f.feedFlushes
	}
	if b.killLeaderAfter > 0 {
		l.during = f.killLeader
	}
	var probes []string
	if b.uploadFirst {
		l.feed, b.runsPerIngest = f.commitUpload, b.fanIn
		b.sayf("uploading %d files", b.jobs*b.fanIn)
		if err := parallel(ctx, storeWidth, b.jobs, f.uploadAhead); err != nil {
			return err
		}
		b.sayf("timing the store alone")
		if r.StoreJobsPerS, probes, err = f.probeStore(ctx); err != nil {
			return fmt.Errorf("time the store alone: %w", err)
		}
		b.sayf("the store alone did %.0f jobs a second", r.StoreJobsPerS)
	}
	if err := b.measure(ctx, l); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	// Deleting these earlier would slow the timed part: ext4 may step over every newly freed inode to make a file.
	for name, err := range store.Delete(ctx, probes) {
		return fmt.Errorf("delete %s: %w", name, err)
	}
	if delay := time.Duration(b.cluster.settings.GetDeleteDelayMs()) * time.Millisecond; delay <= shortDeleteDelay {
		b.sayf("waiting for the collector")
		if err := f.awaitCollector(ctx); err != nil {
			return err
		}
		if err := f.awaitPacks(ctx); err != nil {
			return err
		}
		b.reportStore()
		r.CollectS = round(b.tally.quietFor().Seconds())
		if !b.uploadFirst {
			life := time.Since(time.Unix(0, b.tally.began.Load())).Seconds()
			r.LifeJobsPerS, r.LifeFilesRetiredPerS = ratio(b.tally.jobs.Load(), life), ratio(b.tally.retired.Load(), life)
		}
		if err := f.awaitExactStore(ctx); err != nil {
			return err
		}
		r.StoreExact = true
	}
	for i := range f.uploads {
		f.uploads[i].written = b.fanIn
	}
	b.sayf("checking every row")
	if r.RowsChecked, err = f.checkRows(ctx); err != nil || !b.restore {
		return err
	}
	took, err := b.loseDisks(ctx)
	if err != nil {
		return err
	}
	r.RestoreS = round(took.Seconds())
	b.sayf("checking every row again")
	r.RowsRestored, err = f.checkRows(ctx)
	return err
}

// feed uploads and commits the ith job's inputs.
func (f *burstRun) feed(ctx context.Context, i int, due time.Time) error {
	u := &f.uploads[i]
	raise(&u.table.cells, u.window+1)
	return f.inIngests(due, func(first, n int, due time.Time) error {
		ingest, runs, err := f.upload(ctx, i, first, n)
		if err != nil {
			return err
		}
		stamp(runs[n-1], due)
		return f.commitIngest(ctx, u.table, ingest, runs)
	})
}

// upload takes a lease, and writes n of the ith job's inputs under it.
func (f *burstRun) upload(ctx context.Context, i, first, n int) (*client.Ingest, []*tampv1.Run, error) {
	u := &f.uploads[i]
	ingest, err := f.beginIngest(ctx, f.cluster.client(i), u.table.name)
	if err != nil {
		return nil, nil, fmt.Errorf("begin an ingest into %s: %w", u.table.name, err)
	}
	runs, err := f.writeRuns(ctx, ingest, u, first, n)
	return ingest, runs, err
}

// writeRuns stores n of a cell's runs under an ingest's lease.
func (f *burstRun) writeRuns(ctx context.Context, ingest *client.Ingest, u *upload, first, n int) ([]*tampv1.Run, error) {
	u.prefix = ingest.GetPrefix()
	writer, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, f.store, ingest), sstables(f.name))
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	runs := make([]*tampv1.Run, n)
	for r := range runs {
		files, err := writer.WriteRun(f.rowsOf(u.table, u.window, u.written+first+r))
		if err != nil {
			return nil, fmt.Errorf("upload to %s: %w", u.prefix, err)
		}
		runs[r] = &tampv1.Run{Partition: partition, Window: u.window, Files: files}
	}
	return runs, nil
}

// uploadAhead writes all the ith job's inputs. Their lease is renewed until commitUpload.
func (f *burstRun) uploadAhead(ctx context.Context, i int) (err error) {
	u := &f.uploads[i]
	u.ingest, u.runs, err = f.upload(ctx, i, 0, f.fanIn)
	return err
}

func (f *burstRun) commitUpload(ctx context.Context, i int, due time.Time) error {
	u := &f.uploads[i]
	raise(&u.table.cells, u.window+1)
	return f.inIngests(due, func(_, n int, due time.Time) error {
		stamp(u.runs[n-1], due)
		return f.commitIngest(ctx, u.table, u.ingest, u.runs)
	})
}

func (f *burstRun) killLeader(ctx context.Context) error {
	sleep(ctx, f.killLeaderAfter)
	victim, err := f.cluster.find(ctx, victimLeader)
	if err != nil {
		return err
	}
	f.sayf("killing n%d, a leader", victim+1)
	return f.cluster.fault(ctx, faultKill, victim, func() error {
		sleep(ctx, f.killLeaderAfter)
		f.sayf("n%d comes back", victim+1)
		return nil
	})
}

// probeStore returns the jobs a second that the store serves with nothing else to do: from as many slots,
// it gets each input and puts one object about the size of the output, in the same folder. Those are left in written.
func (f *burstRun) probeStore(ctx context.Context) (jobsPerS float64, written []string, err error) {
	uploads := f.uploads[:min(len(f.uploads), probeJobs)]
	var inputBytes uint64
	for _, run := range uploads[0].runs {
		inputBytes += run.GetFiles()[0].GetBytes()
	}
	kept := len(f.survivors(uploads[0].table, uploads[0].window, f.fanIn))
	output := make([]byte, int(inputBytes)*kept/(f.rows*f.fanIn)+1)
	rand.Read(output)

	written = make([]string, len(uploads))
	began := time.Now()
	err = parallel(ctx, f.slots, len(uploads), func(ctx context.Context, i int) error {
		for _, run := range uploads[i].runs {
			if err := fetch(ctx, f.store, run.GetFiles()[0].GetPath(), run.GetFiles()[0].GetBytes()); err != nil {
				return err
			}
		}
		written[i] = uploads[i].ingest.Path("probe")
		return f.store.Put(ctx, written[i], bytes.NewReader(output), int64(len(output)))
	})
	return ratio(len(uploads), time.Since(began).Seconds()), written, err
}

// fetch reads an object, and discards it.
func fetch(ctx context.Context, store *s3store.Store, path string, size uint64) error {
	body, err := store.Get(ctx, path, 0, int64(size))
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}

func (f *burstRun) awaitCollector(ctx context.Context) error {
	return parallel(ctx, 32, len(f.tables), func(ctx context.Context, i int) error {
		t := f.tables[i]
		err := await(ctx, func() (bool, error) {
			info, err := f.cluster.client(0).GetTable(ctx, t.name)
			if info.GetHeldFiles() > 0 {
				return false, errors.New("the collector finds outputs missing from the store")
			}
			return info.GetGarbageFiles() == 0, err
		})
		if err != nil {
			return fmt.Errorf("wait for the garbage of %s to go: %w", t.name, err)
		}
		return nil
	})
}

// awaitExactStore gives the sweeps time for the outputs of attempts that did not commit.
func (f *burstRun) awaitExactStore(ctx context.Context) error {
	err := f.checkStore(ctx)
	if errors.Is(err, errStray) {
		f.sayf("waiting for a sweep, since %v", err)
	}
	for errors.Is(err, errStray) && f.tally.quietFor() < orphanWait && sleep(ctx, time.Second) {
		err = f.checkStore(ctx)
	}
	return err
}

// checkStore requires the store to hold the live files, at their sizes, and nothing else.
func (f *burstRun) checkStore(ctx context.Context) error {
	// A running cluster may serve others too, so only the folders of this run's tables are judged there.
	folders := map[string]bool{"": true}
	if f.cluster.local == nil {
		clear(folders)
		for _, u := range f.uploads {
			folders[path.Dir(u.prefix)+"/"] = true
		}
	}
	live := map[string]uint64{}
	for _, t := range f.tables {
		listing, err := f.cluster.client(0).List(ctx, &tampv1.ListFilesRequest{Table: t.name})
		if err != nil {
			return err
		}
		for _, run := range listing.GetRuns() {
			for _, file := range run.GetFiles() {
				live[file.GetPath()] = file.GetBytes()
			}
		}
	}
	var stray []string
	for folder := range folders {
		err := f.store.Walk(ctx, folder, func(object s3store.Entry) {
			// Another release keeps other records of its own.
			if strings.HasPrefix(object.Path, chain.Prefix(f.cluster.settings.GetRoot())) || f.coordinator != "" && path.Ext(object.Path) != ".sst" {
				return
			}
			if size, ok := live[object.Path]; !ok {
				stray = append(stray, object.Path)
			} else if size == uint64(object.Bytes) {
				delete(live, object.Path)
			}
		})
		if err != nil {
			return err
		}
	}
	for missing := range live {
		return fmt.Errorf("%d live files are not in the store at their size, such as %s", len(live), missing)
	}
	if len(stray) > 0 {
		return fmt.Errorf("%w: %d, such as %s", errStray, len(stray), stray[0])
	}
	return nil
}
