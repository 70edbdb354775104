package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type icebergFlags struct {
	Iceberg             bool         `commandLineOnly:"" xor:"iceberg" help:"Let Iceberg's engines read this append-only Parquet table, through \"tamp iceberg\"."`
	IcebergKeep         milliseconds `placeholder:"TIME" help:"With --iceberg: how long an engine may read what it has loaded, up to a week. At first 1h."`
	IcebergTags         *uint32      `placeholder:"N" help:"With --iceberg: how many of the newest backups are tags, for time travel. At first 0."`
	IcebergBlindAppends *bool        `negatable:"" help:"With --iceberg: engines' appends never conflict with each other, so two upserts can insert the same key."`
}

// change returns nil if no flag was given.
func (f icebergFlags) change() (*tampv1.IcebergChange, error) {
	switch {
	case f.Iceberg:
		return &tampv1.IcebergChange{KeepMs: uint64(f.IcebergKeep), Tags: f.IcebergTags, BlindAppends: f.IcebergBlindAppends}, nil
	case f != icebergFlags{}:
		return nil, usagef("--iceberg-keep, --iceberg-tags and --iceberg-blind-appends go with --iceberg")
	}
	return nil, nil
}

func describeIceberg(t *tampv1.Table) string {
	settings, blind := t.GetSpec().GetIceberg(), ""
	if settings.GetBlindAppends() || !t.RefusesDoubts() {
		blind = "; blind appends"
	}
	if settings.GetUnchecked() != 0 {
		return `not yet published; run "tamp table alter --iceberg" again`
	}
	return fmt.Sprintf("published; a load lasts %v; %s%s", milliseconds(settings.GetKeepMs()), words.Plural(uint64(settings.GetTags()), "tag"), blind)
}

// A publication checks the files that a table had before it was published, and has workers rewrite those that engines would misread.
type publication struct {
	*connection
	out   *console
	store worker.Store
	table string
	// mends is set for a table that is already published. Only its runs up to the position through are looked at, so that
	// writers cannot keep the command from ending.
	mends   bool
	through uint64

	mu sync.Mutex
	// misfits has every file that was checked, with nil for one that is fit.
	misfits map[string]error
	// rewriting has the first file of each run that was given to a job, by its position.
	rewriting map[uint64]string
}

// So many of its jobs wait at once.
const maxRewrites = 1000

func finishPublishing(ctx context.Context, conn *connection, out *console, table *tampv1.Table) (*tampv1.Table, error) {
	if table.GetSpec().GetIceberg().GetUnchecked() == 0 {
		return table, nil
	}
	return (&publication{connection: conn, out: out, table: table.Spec.Name}).run(ctx)
}

// rewriteForEngines has workers rewrite the files of a published table that would otherwise need stand-ins.
func rewriteForEngines(ctx context.Context, conn *connection, out *console, table *tampv1.Table) (*tampv1.Table, error) {
	// Such a shard refuses each job as a conflict, which would pass for a merge that is doing the work.
	if slices.ContainsFunc(conn.Node.GetShards(), func(s *tampv1.ShardStatus) bool { return s.GetLevel() != 0 && s.GetLevel() < wire.Level5 }) {
		return nil, errors.New(`--iceberg-rewrite needs level 5: upgrade every member, and run "tamp upgrade finish"`)
	}
	return (&publication{connection: conn, out: out, table: table.Spec.Name, mends: true}).run(ctx)
}

func (p *publication) run(ctx context.Context) (*tampv1.Table, error) {
	store, err := openStore(p.Node)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	p.store, p.misfits, p.rewriting = store, map[string]error{}, map[uint64]string{}
	for reported := 0; ; {
		began := time.Now()
		table, left, err := p.step(ctx)
		if left == 0 && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || err != nil && table == nil {
			return table, err
		}
		if left > reported {
			reported = left
			fmt.Fprintf(p.out.stderr, "tamp: waiting for workers to rewrite %s with the table's field ids and columns\n", words.Plural(left, "run"))
		}
		select {
		case <-time.After(min(max(200*time.Millisecond, time.Since(began)), 10*time.Second)):
		case <-ctx.Done():
			return nil, fmt.Errorf("%s; repeat the command to go on: %w", p.unfinished(), ctx.Err())
		}
	}
}

func (p *publication) unfinished() string {
	if p.mends {
		return "some files are not yet rewritten"
	}
	return "the table is not yet published"
}

// step returns how many runs are left to rewrite. If only the last change fails, it returns a table with the error.
func (p *publication) step(ctx context.Context) (_ *tampv1.Table, left int, _ error) {
	asking, cancel := p.Bound(ctx)
	defer cancel()
	snapshot, err := p.Snapshot(asking, &tampv1.ListFilesRequest{Table: p.table})
	if err != nil {
		return nil, 0, err
	}
	defer snapshot.Close()
	unchecked := snapshot.Table.Spec.GetIceberg().GetUnchecked()
	if p.mends {
		if p.through == 0 && len(snapshot.Runs) > 0 {
			p.through = slices.MaxFunc(snapshot.Runs, func(a, b *tampv1.Run) int { return cmp.Compare(a.Position, b.Position) }).Position
		}
		snapshot.Runs = slices.DeleteFunc(snapshot.Runs, func(run *tampv1.Run) bool { return run.Position > p.through })
	} else if unchecked == 0 {
		return snapshot.Table, 0, nil
	}
	if err := p.check(ctx, snapshot); err != nil {
		return nil, 0, err
	}
	unfit := slices.DeleteFunc(snapshot.Runs, func(run *tampv1.Run) bool { return p.mayStay(snapshot.Table, run) })
	if len(unfit) > 0 {
		if err := p.rewrite(ctx, snapshot.Table, unfit[:min(len(unfit), maxRewrites)]); err != nil {
			return nil, 0, fmt.Errorf("%s: %w", p.unfinished(), err)
		}
		return snapshot.Table, len(unfit), nil
	} else if p.mends {
		return snapshot.Table, 0, nil
	}
	altering, cancel := p.Bound(ctx)
	defer cancel()
	request := remote.AlterationOf(snapshot.Table)
	request.Iceberg = &tampv1.IcebergChange{Checked: unchecked}
	table, err := p.AlterTable(altering, request)
	return cmp.Or(table, snapshot.Table), 0, err
}

func (p *publication) check(ctx context.Context, snapshot *client.Snapshot) error {
	var fresh []*tampv1.File
	for _, run := range snapshot.Runs {
		for _, file := range run.Files {
			if _, checked := p.misfits[file.Path]; !checked {
				fresh = append(fresh, file)
			}
		}
	}
	task := worker.NewTask(&tampv1.Lease{Table: snapshot.Table.Spec}, p.store, nil)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for _, file := range fresh {
		group.Go(func() error {
			err := p.checkFile(ctx, task, file)
			if (err == nil || errors.Is(err, parquet.ErrHalfNull)) && strings.ContainsAny(file.Path, "#?%") {
				err = fmt.Errorf("engines take its path for a URI, in which #, ? and %% have other meanings: %w", worker.ErrUnfit)
			}
			if err != nil {
				if err = fmt.Errorf("%q: %w", file.Path, err); !errors.Is(err, worker.ErrUnfit) {
					return err
				}
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			p.misfits[file.Path] = err
			return nil
		})
	}
	return group.Wait()
}

func (p *publication) checkFile(ctx context.Context, task *worker.Task, file *tampv1.File) error {
	if !p.mends {
		return parquet.CheckPublished(ctx, task.Table, task.ReaderAt(ctx, file), int64(file.Bytes))
	}
	w, err := parquet.NewWriter(task.Table, task)
	if err != nil {
		return err
	}
	return w.CheckForEngines(task.ReaderAt(ctx, file), int64(file.Bytes))
}

// mayStay passes misleading statistics that no rewrite will mend, as an earlier release's does not. Such a file gets a stand-in.
func (p *publication) mayStay(table *tampv1.Table, run *tampv1.Run) bool {
	lenient := !p.mends && (table.GetMergingPaused() || p.wasRewritten(run))
	return !slices.ContainsFunc(run.Files, func(file *tampv1.File) bool {
		misfit := p.misfits[file.Path]
		return misfit != nil && (!lenient || !errors.Is(misfit, parquet.ErrHalfNull))
	})
}

// wasRewritten goes by the position, which a job's output takes from its input.
func (p *publication) wasRewritten(run *tampv1.Run) bool {
	input, submitted := p.rewriting[run.Position]
	return submitted && input != run.Files[0].Path
}

func (p *publication) misfitOf(run *tampv1.Run) (misfit error) {
	for _, file := range run.Files {
		misfit = cmp.Or(misfit, p.misfits[file.Path])
	}
	return misfit
}

func (p *publication) rewrite(ctx context.Context, table *tampv1.Table, runs []*tampv1.Run) error {
	if table.MergingPaused {
		return fmt.Errorf("its merging is paused, and workers must rewrite %w", p.misfitOf(runs[0]))
	}
	asking, cancel := p.Bound(ctx)
	defer cancel()
	failing, err := p.ListJobs(asking, &tampv1.ListJobsRequest{Table: p.table, Failing: true})
	if err != nil {
		return err
	}
	for _, job := range failing.GetJobs() {
		if job.GetState() == tampv1.JobState_JOB_STATE_QUARANTINED && p.misfits[job.GetBadPath()] != nil {
			return fmt.Errorf(`no worker can rewrite %q (%s); see "tamp jobs --failing"`, job.GetBadPath(), job.GetLastFailure())
		}
	}
	for _, run := range runs {
		if p.wasRewritten(run) {
			return fmt.Errorf("a rewrite did not mend %w; replace its cell by the same rows", p.misfitOf(run))
		}
		submitting, cancel := p.Bound(ctx)
		_, err := p.SubmitJob(submitting, p.table, run)
		cancel()
		// After a conflict some merge has the run, and that does as well.
		if p.rewriting[run.Position] = run.Files[0].Path; err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			return err
		}
	}
	return nil
}
