package tableops

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// RebuildOptions say which files Rebuild mends.
type RebuildOptions struct {
	Table string
	// Contents also finds files that have the right size and other rows, by reading the whole table.
	Contents bool
	// DryRun only looks for the ancestors. It merges nothing, so it cannot tell whether the result would match.
	DryRun bool
	// AcceptDataLoss lets the merge of the surviving ancestors take a file's place although its rows differ.
	// In a newest-wins table, a key whose last write is lost then shows an older value. It needs an admin's credential.
	// It also accepts a file whose rows all match, if the order of those with equal keys is a guess.
	// Before it takes either, Rebuild pauses the table's deleting, so the ancestors stay until an operator resumes that.
	AcceptDataLoss bool
	// UndoDeletions lets AcceptDataLoss go on in a table from which rows have been deleted or files removed, although they may come back.
	UndoDeletions bool
	// Deleted are deletions of rows that the lost files had been through, which the catalog forgets once they are done.
	// A rebuild repeats them on the ancestors. Only their keys and their predicates count, and a wrong one is never carried out.
	// With AcceptDataLoss, they must be just those that the files had been through, oldest first, and the table must still record them.
	Deleted []*tampv1.DeleteRowsRequest
	// Transform is that of the table's workers, if they downsample by one. A rebuild then repeats that step too.
	Transform format.Transform
}

// A RebuiltFile says what became of one missing or damaged file.
type RebuiltFile struct {
	// Old is the file as the catalog had it. New has taken its place, or is nil.
	Old, New *tampv1.File
	// Removed is set if AcceptDataLoss has taken Old out of the table, since files that share its keys have or will get all its surviving rows.
	Removed bool
	// Exact is set if New has just the rows of Old.
	Exact bool
	// OrderGuessed is set if all the rows were found, but nothing shows that those with equal keys are in their old order.
	OrderGuessed bool
	// Obstacle says why the file could not be rebuilt exactly. It is "" if it was, or in a dry run if nothing is seen to prevent it.
	Obstacle string
	// Refused is set if AcceptDataLoss alone would not change that.
	Refused bool
	// PausedForReplay is set if the file is damaged and not mended. The table's deleting is then paused, so that a replay's uploads stay.
	PausedForReplay bool
	// Survivors are the paths of the ancestors that are in the store, and Lost those of the ancestors whose rows are nowhere.
	Survivors, Lost []string
	// Damaged are the ancestors that are in the store with other rows than they had. They count as missing.
	Damaged []string
	// Unnamed counts further lost ancestors, which Tamp had deleted and no longer names.
	Unnamed int
	// Unlinked are files that a backup keeps. The lost file may descend from them through merges that Tamp no longer records,
	// so they may have rows that New lacks. But those rows may as well have been removed or replaced.
	Unlinked []string
	// Ingests are the commits of producers that match a file which has no ancestors. A replay of one takes the file's place.
	Ingests []*tampv1.PastIngest
	// Stretches are the commits with offsets that wrote the lost files. Only a replay of the very same offsets can stand in for those.
	Stretches []*tampv1.PastIngest
	// StretchesGuessed is set if a lost file does not say which commit wrote it, as in a copy of a table, or if that had no offsets.
	// Stretches then has all the table's remembered commits too, which may have none of the lost rows.
	StretchesGuessed bool
	// Spares are the objects that no table lists, such as the uploads of a replay, which gave New the rows that the store had lost.
	Spares []string
}

// Rebuild mends a table's missing and damaged files, by merging again the files that they were merged from.
// A new file takes the old one's place only if it has the same row count, key range and digest, or the same bytes. Otherwise nothing changes,
// and the ancestors stay in the store. A file that cannot be rebuilt is no error, so look at the report. Repeating it is safe.
func (c Cluster) Rebuild(ctx context.Context, o RebuildOptions) (report []RebuiltFile, _ error) {
	var bad []string
	damaged := map[string]bool{}
	if _, err := c.Verify(ctx, VerifyOptions{Tables: []string{o.Table}, Contents: o.Contents, Found: func(f Finding) {
		if f.Kind == Missing || f.Kind == Damaged {
			bad, damaged[f.Path] = append(bad, f.Path), f.Kind == Damaged
		}
	}}); err != nil {
		return nil, err
	}
	conn, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	store, err := conn.openStore()
	if err != nil {
		return nil, err
	}
	defer store.Close()
	slices.Sort(bad)
	var jobs []*rebuild
	var table *tampv1.Table
	err = eachLiveRunOf(ctx, conn, o.Table, func(t *tampv1.Table) { table = t }, func(run *tampv1.Run) error {
		for _, f := range run.Files {
			if _, isBad := slices.BinarySearch(bad, f.Path); isBad {
				cell := &tampv1.Run{Partition: run.Partition, Window: run.Window, WindowSeconds: run.WindowSeconds}
				jobs = append(jobs, &rebuild{RebuildOptions: o, RebuiltFile: RebuiltFile{Old: proto.CloneOf(f)}, cluster: c, conn: conn, store: store, table: table, cell: cell})
			}
		}
		return nil
	})
	if err == nil {
		err = noteCells(ctx, conn, table, jobs)
	}
	if err != nil {
		return nil, err
	}
	deletions, err := filtersOf(o.Deleted, table.GetSpec())
	if err != nil {
		return nil, err
	}
	spares := newSpares(conn, store, table)
	for _, job := range jobs {
		job.deletions, job.spares, job.found, job.standIns = deletions, spares, map[string]*tampv1.File{}, map[string]string{}
	}
	if report, err = rebuildAll(ctx, jobs); o.DryRun {
		return report, err
	}
	if err = cmp.Or(err, conn.reportLost(ctx, table, jobs, o.Contents)); err != nil {
		return report, err
	}
	return report, keepReplays(ctx, jobs, report, damaged)
}

// reportLost tells the catalog of the files that are not mended, so that no replay of their rows is called a duplicate.
// If there are none, it withdraws an earlier report. A reader may not do that, and need not.
func (conn *connection) reportLost(ctx context.Context, table *tampv1.Table, jobs []*rebuild, readContents bool) error {
	if conn.Node.GetStoredLevel() < wire.Level6 {
		return nil
	}
	lost := &tampv1.LostFiles{ReadContents: readContents}
	for _, job := range jobs {
		if !job.isMended() {
			lost.Paths = append(lost.Paths, job.Old.Path)
		}
	}
	if len(lost.Paths) > rules.MaxLostFiles {
		lost.Paths, lost.More = lost.Paths[:rules.MaxLostFiles], true
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	_, err := conn.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table.Spec.Name, Id: table.Id, LostFiles: lost})
	// It is a conflict if the table has been replaced, or if the upgrade has stopped short of this shard.
	if err != nil && len(lost.Paths) > 0 && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
		return fmt.Errorf("cannot tell the cluster which files are lost, so a replay of their rows may be called a duplicate: %w", err)
	}
	return nil
}

// keepReplays pauses a table's deleting if a damaged file is left. The sweep spares the uploads of a replay while a file is missing,
// but it reads no file, so it would delete those that are to mend a damaged one. The report has an item for each job.
func keepReplays(ctx context.Context, jobs []*rebuild, report []RebuiltFile, damaged map[string]bool) error {
	waits := func(job *rebuild) bool { return damaged[job.Old.Path] && !job.isMended() }
	first := slices.IndexFunc(jobs, waits)
	if first < 0 {
		return nil
	}
	if err := jobs[first].pauseDeleting(ctx); err != nil {
		return fmt.Errorf(`a replay's uploads would be deleted, so first have an admin run "tamp pause %s --deleting": %w`, jobs[first].Table, err)
	}
	for i, job := range jobs {
		report[i].PausedForReplay = waits(job)
	}
	return nil
}

// rebuildAll makes the exact rebuilds first, since the others must leave out the rows of those. After an error, it reports only the files that it has mended.
func rebuildAll(ctx context.Context, jobs []*rebuild) (report []RebuiltFile, err error) {
	each := func(do func(*rebuild) error) {
		for i := 0; i < len(jobs) && err == nil; i++ {
			if err = do(jobs[i]); err != nil {
				err = fmt.Errorf("cannot rebuild %q: %w", jobs[i].Old.Path, err)
			}
		}
	}
	each(func(job *rebuild) error { return job.run(ctx) })
	numbers := deletionNumbers(jobs)
	// One file's result may be what another's refusal waits for.
	for before := -1; before < countMended(jobs); {
		before = countMended(jobs)
		each(func(job *rebuild) error { return job.settle(ctx, numbers) })
	}
	for _, job := range jobs {
		if err == nil || job.isMended() {
			report = append(report, job.RebuiltFile)
		}
	}
	return report, err
}

func (r *rebuild) isMended() bool { return r.New != nil || r.Removed }

func countMended(jobs []*rebuild) (n int) {
	for _, job := range jobs {
		if job.isMended() {
			n++
		}
	}
	return n
}

// A rebuild is the job for one file.
type rebuild struct {
	RebuildOptions
	RebuiltFile
	cluster Cluster
	conn    *connection
	store   *s3store.Store
	table   *tampv1.Table
	cell    *tampv1.Run
	format  format.Format
	// cellFiles are the live files of its cell, and position is that of its own run.
	cellFiles []liveFile
	position  uint64
	// traced is the lost file's history. unmatched is the plan of its ancestors, if they have given no match.
	traced    *tampv1.FileTrace
	unmatched *ancestry.Plan
	// unordered has given all the rows, in an order that is a guess.
	unordered *recipe
	// marks has those of the files that the trace names, by path.
	marks map[string]uint32
	// found has the ancestors that were looked for. Nil stands for one that is not in the store, or is damaged.
	found map[string]*tampv1.File
	// standIns has, by a lost ancestor's path, that of the spare which is found in its place.
	standIns  map[string]string
	deletions []*tampv1.RowFilter
	spares    *spares
}

func (r *rebuild) run(ctx context.Context) error {
	trace, err := r.trace(ctx)
	if err != nil {
		return err
	}
	r.traced, r.marks = trace, marksIn(trace)
	plan, err := r.plan(ctx, trace, ancestry.Plain)
	if err != nil {
		return err
	}
	var notBuiltIn error
	if r.format, notBuiltIn = builtin.Of(r.table.Spec); notBuiltIn == nil && !r.DryRun {
		if err := r.findByMarks(ctx, plan); err != nil {
			return err
		}
		if plan, err = r.plan(ctx, trace, ancestry.Plain); err != nil {
			return err
		}
	}
	// Nobody can replay the commit by which a restore filled the table.
	r.Ingests = slices.DeleteFunc(trace.Ingests, func(in *tampv1.PastIngest) bool { return rules.RestoredFrom(in.Producer) != 0 })
	r.Stretches, r.StretchesGuessed = stretchesOf(plan.Lost, trace)
	r.Survivors = slices.DeleteFunc(slices.Concat(plan.Inputs, plan.SetAside), func(path string) bool { return r.standIns[path] != "" })
	if len(trace.Merges) > 0 {
		r.Lost = plan.NamedLost()
		r.Unnamed = len(plan.Lost) - len(r.Lost)
	}
	if r.Obstacle = r.outlook(plan).Hopeless(); r.Obstacle == "" && r.DryRun {
		r.Obstacle = r.outlook(plan).Doubt()
	}
	if notBuiltIn != nil || r.DryRun {
		return nil
	}
	// The lost ancestors may have no row that the file kept, so it is worth a try even without them.
	if err := r.search(ctx, trace, plan); err != nil || r.New != nil {
		return err
	}
	if r.unordered != nil {
		return r.settleOrder(ctx)
	}
	if r.Obstacle != "" {
		return nil
	}
	r.unmatched = &plan
	return nil
}

func (r *rebuild) outlook(plan ancestry.Plan) ancestry.Case {
	return ancestry.Case{
		Spec: r.table.Spec, Trace: r.traced, Plan: plan,
		HasDigest: r.Old.Digest != nil || r.Old.ColumnDigest != nil, NamesDeletions: len(r.deletions) > 0, HasTransform: r.Transform != nil,
	}
}

// Only tests ask for smaller answers than the default.
var tracedAtOnce uint32

// trace joins the answers about the lost file's ancestors.
func (r *rebuild) trace(ctx context.Context) (*tampv1.FileTrace, error) {
	whole, seen := &tampv1.FileTrace{Truncated: true}, map[string]bool{}
	for request := (&tampv1.TraceFileRequest{Table: r.Table, Path: r.Old.Path, MaxFiles: tracedAtOnce}); whole.Truncated; {
		asking, cancel := r.conn.Bound(ctx)
		part, err := r.conn.TraceFileFrom(asking, request)
		if cancel(); err != nil {
			return nil, err
		}
		for _, merge := range part.Merges {
			if !seen[merge.Prefix] {
				whole.Merges, seen[merge.Prefix] = append(whole.Merges, merge), true
			}
		}
		whole.Truncated, whole.Ingests = part.Truncated, part.Ingests
		whole.Stretches = append(whole.Stretches, part.Stretches...)
		request.SkippedMerges += uint32(len(part.Merges))
	}
	slices.SortStableFunc(whole.Merges, func(a, b *tampv1.PastMerge) int { return r.spares.byToken(b.Prefix+"0", a.Prefix+"0") })
	return whole, nil
}

// stretchesOf returns the commits with offsets that may have written some lost ancestors, by producer and offset.
func stretchesOf(lost []string, trace *tampv1.FileTrace) (found []*tampv1.PastIngest, guessed bool) {
	byPath := map[string][]*tampv1.PastIngest{}
	for _, merge := range trace.Merges {
		for _, in := range merge.Ingests {
			path := merge.Inputs[in.Input]
			byPath[path] = append(byPath[path], &tampv1.PastIngest{Producer: in.Producer, From: in.From, Sequence: in.Sequence})
		}
	}
	for _, path := range lost {
		found = append(found, byPath[path]...)
	}
	if guessed = slices.ContainsFunc(lost, func(path string) bool { return byPath[path] == nil }); guessed {
		found = append(found, trace.Stretches...)
	}
	inOrder := func(a, b *tampv1.PastIngest) int {
		return cmp.Or(cmp.Compare(a.Producer, b.Producer), cmp.Compare(a.Sequence, b.Sequence))
	}
	slices.SortFunc(found, inOrder)
	return slices.CompactFunc(found, func(a, b *tampv1.PastIngest) bool { return inOrder(a, b) == 0 }), guessed
}

func (r *rebuild) newestWins() bool {
	return r.table.Spec.MergeRule == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
}

// plan looks in the store for the ancestors that it needs, a generation at a time. It takes one that it has not yet
// looked for to be there, so it plans again until none of those is left.
func (r *rebuild) plan(ctx context.Context, trace *tampv1.FileTrace, reading ancestry.Reading) (ancestry.Plan, error) {
	found := r.found
	for {
		var unknown []string
		plan := ancestry.Of(r.Old.Path, trace, reading, func(path string) bool {
			file, known := found[path]
			if !known {
				unknown = append(unknown, path)
			}
			return !known || file != nil
		})
		if slices.Sort(unknown); len(unknown) == 0 {
			return plan, nil
		}
		if err := r.lookFor(ctx, slices.Compact(unknown)); err != nil {
			return plan, err
		}
	}
}

// lookFor adds some files to those that were looked for.
func (r *rebuild) lookFor(ctx context.Context, paths []string) error {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, known := r.found[path]
		return known
	})
	files := make([]*tampv1.File, len(paths))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for i, path := range paths {
		group.Go(func() (err error) {
			files[i], err = r.describe(ctx, path)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, path := range paths {
		if r.found[path] = files[i]; r.spares.isDamaged(path, r.marks[path]) {
			r.found[path], r.Damaged = nil, append(r.Damaged, path)
		}
	}
	return nil
}

// describe reads an ancestor's row count and key range from the file, since the catalog keeps only its name.
// It returns nil if the file is missing or cannot be read. Of a spare, and in a dry run, it reads only the footer.
func (r *rebuild) describe(ctx context.Context, path string) (*tampv1.File, error) {
	size, err := r.store.Stat(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if _, isTraced := r.marks[path]; isTraced && err == nil && canInspect(r.table.Spec) && (!r.DryRun || r.Contents) {
		return r.spares.readWhole(ctx, path, uint64(size))
	}
	if err != nil || !canInspect(r.table.Spec) {
		return &tampv1.File{Path: path}, err
	}
	// A format's library may report a failed read as damage, so the store's own errors are noted here.
	watched := &watchedReader{}
	if watched.object, err = newInspector(r.store, r.table.Spec).open(ctx, path, size); err != nil {
		return nil, err
	}
	var file *tampv1.File
	if r.table.Spec.Format == parquet.Name {
		file, err = parquet.InspectStored(r.table.Spec, watched, size)
	} else {
		file, err = sstable.Inspect(watched, size)
	}
	if err != nil {
		return nil, errors.Join(ctx.Err(), watched.outage())
	}
	file.Path, file.Bytes = path, uint64(size)
	return file, nil
}

// inRange leaves out the files that have no key in the lost file's range.
func (r *rebuild) inRange(paths []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		f := r.found[path]
		return f == nil || !r.keys().Overlaps(f.MinKey, f.MaxKey)
	})
}

func (r *rebuild) keys() format.KeyRange { return keysOf(r.Old) }

func keysOf(f *tampv1.File) format.KeyRange {
	return format.KeyRange{Min: f.MinKey, Max: append([]byte{}, f.MaxKey...)}
}

// try merges by a recipe, and commits the result if that has the lost file's rows.
func (r *rebuild) try(ctx context.Context, how recipe) error {
	ingest, err := r.conn.beginCopy(ctx, r.Table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	// Nothing records whether the merges dropped their tombstones. Keeping them never brings a deleted row back, so that comes first.
	file, err := r.produce(ctx, ingest, how)
	if err == nil && !hasSameRows(r.Old, file) && file.GetTombstones() > 0 && r.Old.GetTombstones() == 0 {
		var purged *tampv1.File
		if purged, err = r.merge(ctx, ingest, "purged-", how, true); hasSameRows(r.Old, purged) {
			file = purged
		}
	}
	if err != nil || !hasSameRows(r.Old, file) {
		return err
	}
	if known, err := r.isOrderKnown(ctx, how, file); err != nil || !known {
		r.unordered = cmp.Or(r.unordered, &how)
		return err
	}
	return r.commit(ctx, ingest, file, how.spares)
}

// commit puts a file in the lost one's place.
func (r *rebuild) commit(ctx context.Context, ingest *client.Ingest, file *tampv1.File, spares []string) error {
	exact, kind := hasSameRows(r.Old, file), tampv1.Rebuild_REBUILD_EXACT
	if !exact {
		kind = tampv1.Rebuild_REBUILD_INEXACT
	}
	if !exact || r.OrderGuessed {
		if err := r.keepAncestors(ctx); err != nil {
			return err
		}
	}
	committing, cancel := r.conn.Bound(ctx)
	defer cancel()
	run := &tampv1.Run{Partition: r.cell.Partition, Window: r.cell.Window, Files: []*tampv1.File{file}}
	if _, err := ingest.CommitRebuild(committing, r.Old.Path, run, kind); err != nil {
		return err
	}
	if r.New, r.Exact, r.Spares = file, exact, slices.Concat(spares, slices.Sorted(maps.Values(r.standIns))); exact {
		r.Obstacle = ""
	}
	return nil
}

// produce merges, unless the lost file has no digest, as Python's have none. Only a spare with its very bytes can then be shown to
// have its rows, and a merge would write other bytes.
func (r *rebuild) produce(ctx context.Context, ingest *client.Ingest, how recipe) (*tampv1.File, error) {
	old := r.Old
	if hasDigest := old.Digest != nil || old.ColumnDigest != nil; hasDigest || len(how.spares) != 1 || len(how.inputs) != 1 {
		return r.merge(ctx, ingest, "", how, false)
	}
	spare := r.found[how.spares[0]]
	if r.table.Spec.Format != parquet.Name || old.Checksum == nil || spare.Bytes != old.Bytes {
		return nil, nil
	}
	task := worker.NewTask(ingest.Lease.Lease, r.store, ingest)
	body, err := task.Open(ctx, &tampv1.File{Path: spare.Path, Bytes: spare.Bytes, Checksum: old.Checksum})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	scratch := task.NewScratch()
	defer scratch.Close()
	data, err := scratch.Append(body, int64(spare.Bytes))
	if err != nil {
		return nil, err
	}
	file, err := task.Upload(ctx, rebuiltMark+"0.parquet", data, data.Size())
	if err != nil {
		return nil, err
	}
	file.Rows, file.MinKey, file.MaxKey, file.Tombstones, file.Bounds, file.Blob = old.Rows, old.MinKey, old.MaxKey, old.Tombstones, old.Bounds, old.Blob
	return file, nil
}

// merge is mergeInRange, less any rows of its first and last keys that the lost file's digest shows to be other files'.
func (r *rebuild) merge(ctx context.Context, ingest *client.Ingest, step string, how recipe, dropTombstones bool) (*tampv1.File, error) {
	file, err := r.mergeInRange(ctx, ingest, step, how, dropTombstones)
	if file == nil {
		return nil, err
	}
	return r.excerptOf(ctx, ingest, step, file)
}

// mergeInRange returns the rows of the inputs that lie in the lost file's range, as one file, or nil if there are none.
// The rows on either side go to other outputs, which are never committed.
func (r *rebuild) mergeInRange(ctx context.Context, ingest *client.Ingest, step string, how recipe, dropTombstones bool) (*tampv1.File, error) {
	if len(how.inputs) == 0 {
		return nil, nil
	}
	files, err := r.mergeAs(ctx, ingest, step, how.inputs, &tampv1.Job{
		MayDropTombstones: dropTombstones, Rewrite: how.rewrite, CutKeys: [][]byte{r.Old.MinKey, append(slices.Clone(r.Old.MaxKey), 0)},
	})
	files = slices.DeleteFunc(files, func(out *tampv1.File) bool { return !r.keys().Overlaps(out.MinKey, out.MaxKey) })
	if err != nil || len(files) == 0 {
		return nil, err
	}
	if len(files) > 1 {
		return nil, fmt.Errorf("the merge of its ancestors gave %d files, and only one can take its place", len(files))
	}
	return files[0], nil
}

// mergeAs does a job on some files that were found, each as a run of its own. Its outputs end only at the job's cut keys.
// The step must differ for each merge under one ingest, since it is a part of their names.
func (r *rebuild) mergeAs(ctx context.Context, ingest *client.Ingest, step string, inputs []string, job *tampv1.Job) ([]*tampv1.File, error) {
	job.WindowSeconds = r.cell.WindowSeconds
	for i, path := range inputs {
		job.Inputs = append(job.Inputs, &tampv1.Run{Partition: r.cell.Partition, Window: r.cell.Window, Position: uint64(i + 1), Files: []*tampv1.File{r.found[path]}})
	}
	result, err := format.Transformer(r.format, r.Transform).Merge(ctx, r.taskOf(ingest, step, job))
	return result.Files, err
}

func (r *rebuild) taskOf(ingest *client.Ingest, step string, job *tampv1.Job) *worker.Task {
	lease := proto.CloneOf(ingest.Lease.Lease)
	lease.Table.Policy.TargetFileBytes, lease.Prefix, lease.Job = math.MaxInt64/2, lease.Prefix+rebuiltMark+step, job
	return worker.NewTask(lease, r.store, ingest)
}

// hasSameRows only chooses what to commit. The catalog makes the same comparison, and that decides.
func hasSameRows(old, file *tampv1.File) bool {
	if file == nil {
		return false
	}
	isCopy := hasSameBytes(old, file) && file.Digest == nil && file.ColumnDigest == nil
	return (old.Digest != nil && file.Digest != nil || old.ColumnDigest != nil && file.ColumnDigest != nil || isCopy) &&
		format.CheckFile(old, file) == nil && bytes.Equal(old.MinKey, file.MinKey) && bytes.Equal(old.MaxKey, file.MaxKey)
}

func hasSameBytes(a, b *tampv1.File) bool {
	return a.Checksum != nil && b.Checksum != nil && *a.Checksum == *b.Checksum && a.Bytes == b.Bytes
}

// A watchedReader remembers that the store did not serve.
type watchedReader struct {
	object io.ReaderAt
	down   atomic.Pointer[worker.StoreDownError]
}

func (w *watchedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.object.ReadAt(p, offset)
	if down, ok := errors.AsType[*worker.StoreDownError](err); ok {
		w.down.Store(down)
	}
	return n, err
}

func (w *watchedReader) outage() error {
	if down := w.down.Load(); down != nil {
		return down
	}
	return nil
}
