package iceberg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A snapshot that is dated later would, once it is forgotten, make other writers' seem too old.
const maxClockLead = time.Minute

// append commits the rows of the snapshots that an ingest has claimed, together with any new columns.
func (s *Server) append(ctx context.Context, c *caller, ingest *client.Ingest, table *tampv1.Table, snapshots []snapshot, v verdict) error {
	lease := ingest.Lease.Lease
	if v.declaration != nil {
		lease = proto.CloneOf(lease)
		lease.Table.FormatOptions, lease.Table.Schema = v.declaration.Columns.GetFormatOptions(), v.declaration.Columns.GetSchema()
	}
	// No earlier request can commit now, so until this one tries, a failure has changed nothing.
	runs, err := s.convert(ctx, ingest, lease, table, snapshots)
	if err != nil || len(runs) == 0 && v.declaration == nil {
		return blameEngine(err)
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	if v.declaration != nil {
		if err := declareWithRows(ctx, c, ingest, table, v.declaration); err != nil {
			return err
		}
	}
	if appendsBlindly(table) {
		_, err = ingest.Commit(ctx, runs...)
	} else {
		_, err = ingest.CommitGuarded(ctx, v.readVersion, runs...)
	}
	switch {
	case err == nil:
		return nil
	case client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_INVALID):
		return badRequest("the append is refused: %v", err)
	case client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_CONFLICT):
		return errMainChanged
	case client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE):
		if changed := whyLate(ctx, c, ingest, table); isConflict(changed) {
			return refuseAppends(ctx, c, table, snapshots, changed)
		}
	}
	return outcomeUnknown(err) // Even a late one may have made way for a repeat.
}

// whyLate returns a conflict if a change of the table explains why an ingest was late.
func whyLate(ctx context.Context, c *caller, ingest *client.Ingest, judged *tampv1.Table) error {
	if ingest.Declares() {
		if err := checkSameColumns(ctx, c, judged); err != nil {
			return err
		}
	}
	now, err := c.GetTable(ctx, judged.GetSpec().GetName())
	if err != nil {
		return err
	}
	return checkStillBlind(judged, now)
}

// checkStillBlind returns a conflict if an append was judged as a blind one, and the table has since stopped taking those.
func checkStillBlind(judged, later *tampv1.Table) error {
	if appendsBlindly(judged) && !appendsBlindly(later) {
		return requirementFailed("the table no longer takes blind appends; load the table again")
	}
	return nil
}

// checkBlindIngest is checkStillBlind for an ingest that has begun. The end of blind appends ends the table's ingests, so no later look is needed.
// The ingest has the table's spec. But the end of an upgrade changes no spec, so before that, the table is read again.
func checkBlindIngest(ctx context.Context, c *caller, ingest *client.Ingest, judged *tampv1.Table) (err error) {
	later := &tampv1.Table{Spec: ingest.GetTable(), SafeRefusals: judged.GetSafeRefusals()}
	if appendsBlindly(later) && !rules.AppendsBlindly(later.Spec, true) {
		if later, err = c.GetTable(ctx, judged.GetSpec().GetName()); err != nil {
			return err
		}
	}
	return checkStillBlind(judged, later)
}

// declareWithRows has an ingest's commit carry new columns. That commit is late if others are added after this.
func declareWithRows(ctx context.Context, c *caller, ingest *client.Ingest, table *tampv1.Table, declaration *tampv1.DeclareSchemaRequest) error {
	answer, err := ingest.Declare(ctx, declaration)
	if err != nil {
		return err
	}
	// Below level 5 the columns are declared by now, so the table has changed in any case.
	if table.RefusesDoubts() || ingest.Declares() || answer.GetMisfit() != "" {
		if err := checkSameColumns(ctx, c, table); err != nil {
			return err
		}
	}
	if answer.GetMisfit() != "" {
		return unsupported("the schema was not changed: %s", answer.GetMisfit())
	}
	return nil
}

// checkSameColumns returns a conflict if a table's columns have changed since a commit was judged.
func checkSameColumns(ctx context.Context, c *caller, judged *tampv1.Table) error {
	now, err := c.GetTable(ctx, judged.GetSpec().GetName())
	if err == nil && (now.GetSpec().GetFormatOptions() != judged.GetSpec().GetFormatOptions() || now.GetSpec().GetSchema() != judged.GetSpec().GetSchema()) {
		return requirementFailed("the table's schema has changed; load the table again")
	}
	return err
}

// blameEngine takes the error of a conversion.
func blameEngine(err error) error {
	switch {
	case errors.Is(err, manifests.ErrRefused):
		return badRequest("%v", err)
	case errors.Is(err, manifests.ErrLost):
		return badRequest("the append is refused, and staged files last only as long as the load that gave their location; load the table again: %v", err)
	}
	return err
}

// unclaimed is for an append that fails before its claim. An earlier copy of the request may have committed,
// so the failure is definite only if the table is gone, or the caller may not write.
func unclaimed(err error) error {
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) || client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
		return err
	}
	return outcomeUnknown(err)
}

// refuseAppends returns a refusal, once it is sure that none of the snapshots was committed.
func refuseAppends(ctx context.Context, c *caller, table *tampv1.Table, snapshots []snapshot, refusal error) error {
	ingest, fresh, err := claim(ctx, c, table, snapshots)
	if err != nil {
		return err
	}
	defer ingest.Close()
	if len(fresh) < len(snapshots) {
		return outcomeUnknown(refusal)
	}
	return refusal
}

// claim returns an ingest that is the only one for those of some snapshots that have yet to be committed.
func claim(ctx context.Context, c *caller, table *tampv1.Table, snapshots []snapshot) (*client.Ingest, []snapshot, error) {
	for _, each := range snapshots {
		if lead := time.Until(time.UnixMilli(each.UnixMs)); lead > maxClockLead {
			return nil, nil, badRequest("the snapshot's time is %v ahead of the catalog's clock; put one of the two right", lead.Round(time.Second))
		}
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	for {
		ingest, err := c.BeginIngest(ctx, table.GetSpec().GetName())
		if err != nil {
			return nil, nil, unclaimed(err)
		}
		var fresh []snapshot
		err = errChanged
		if ingest.GetTableId() == table.GetId() {
			fresh, err = claimEach(ctx, ingest, snapshots)
		}
		if err == nil && ingest.GetRevision() >= table.GetRevision() {
			return ingest, fresh, nil
		}
		// The client may have begun it with no call, from what it knew of the table.
		if ingest.Forget(); ingest.GetTableId() > table.GetId() {
			return nil, nil, errDropped
		} else if err != nil && !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE) && ingest.GetTableId() == table.GetId() {
			return nil, nil, outcomeUnknown(err)
		}
	}
}

// claimEach leaves out the snapshots that are committed. A transaction whose answer was lost may be sent again with more.
func claimEach(ctx context.Context, ingest *client.Ingest, snapshots []snapshot) (fresh []snapshot, _ error) {
	for _, each := range snapshots {
		if err := ingest.ClaimKey(ctx, uint64(each.ID), time.UnixMilli(each.UnixMs)); err == nil {
			fresh = append(fresh, each)
		} else if !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
			return nil, err
		}
	}
	return fresh, nil
}

// convert stores the staged rows as the table's own files. They must lie in a staging folder of the table that is given.
func (s *Server) convert(ctx context.Context, ingest *client.Ingest, lease *tampv1.Lease, table *tampv1.Table, snapshots []snapshot) ([]*tampv1.Run, error) {
	bucket, err := s.bucketAt(ingest.Location())
	if err != nil {
		return nil, err
	}
	// The prefix is the root, the incarnation, the table, and the start of a name.
	staged := manifests.Staged{Bucket: bucket, Root: path.Dir(path.Dir(path.Dir(ingest.GetPrefix()))), Table: table}
	for _, each := range snapshots {
		before := len(staged.Files)
		if err := staged.Add(ctx, each.ID, each.List); err != nil {
			return nil, err
		}
		if said, found := each.Summary["added-data-files"], len(staged.Files)-before; said != "" && said != strconv.Itoa(found) {
			return nil, fmt.Errorf("%w: its summary has %.20q files, and its manifests %d", manifests.ErrRefused, said, found)
		}
	}
	runs := make([][]*tampv1.Run, len(staged.Files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, file := range staged.Files {
		group.Go(func() (err error) {
			if err := s.converting.take(ctx); err != nil {
				return err
			}
			defer s.converting.end()
			runs[i], err = convertFile(ctx, bucket, s.budget.Within(worker.NewTask(lease, bucket.Store, ingest)), file, strconv.Itoa(i))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result := &tampv1.CommitRequest{Token: ingest.GetToken(), Runs: slices.Concat(runs...)}
	if err := rules.CheckCommit(result); err != nil {
		return nil, fmt.Errorf("%w, since one commit cannot have its files: %w", manifests.ErrRefused, err)
	}
	return result.Runs, nil
}

func convertFile(ctx context.Context, bucket manifests.Bucket, task *worker.Task, file *tampv1.File, name string) ([]*tampv1.Run, error) {
	// The engine could change the object while it is read.
	copied := task.NewScratch()
	defer copied.Close()
	body, err := bucket.Get(ctx, file.Path, 0, int64(file.Bytes))
	if err == nil {
		_, err = io.Copy(copied, body)
		err = errors.Join(err, body.Close())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", manifests.ErrLost, err)
	} else if err != nil {
		return nil, err
	}
	runs, err := writeRuns(ctx, task, copied, file, name)
	if err == nil || isPassing(ctx, err) {
		return runs, err
	}
	return nil, fmt.Errorf("%w: %q: %w", manifests.ErrRefused, file.Path, err)
}

func writeRuns(ctx context.Context, task *worker.Task, data *worker.Scratch, file *tampv1.File, name string) ([]*tampv1.Run, error) {
	w, err := parquet.NewWriter(task.Table, task)
	if err != nil {
		return nil, err
	}
	w.Sorts = true
	respelled := task.NewScratch()
	defer respelled.Close()
	if err := w.RestoreNames(respelled, data, data.Size()); err != nil {
		return nil, err
	} else if respelled.Size() > 0 {
		data.Close()
		data = respelled
	}
	if err := w.AdmitByID(ctx, data, data.Size()); errors.Is(err, parquet.ErrNoRows) && file.Rows == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	runs, err := w.Upload(ctx, name, data, data.Size())
	rows := uint64(0)
	for _, run := range runs {
		for _, f := range run.Files {
			rows += f.Rows
		}
	}
	if err == nil && rows != file.Rows {
		err = fmt.Errorf("it has %d rows, and its manifest says %d", rows, file.Rows)
	}
	return runs, err
}
