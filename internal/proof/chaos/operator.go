package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	// The retained table keeps its windows, of one second each, for this long.
	retentionSeconds = 5
	// The coordinators' wall clocks may be this far ahead of the lab's.
	clockSlack = 250 * time.Millisecond
)

// administer records an operator's call before it is sent, and again with its answer if it gets one.
func (r *run) administer(asked *check.Admin, call func(answer *check.Admin) error) error {
	sent := r.history.now()
	r.history.add(&check.Event{SentNs: sent, What: &check.Event_Admin{Admin: asked}})
	answer := proto.CloneOf(asked)
	err := call(answer)
	if err == nil || errors.As(err, new(*client.RefusedError)) {
		r.history.answered(sent, &check.Event{What: &check.Event_Admin{Admin: answer}})
	}
	return err
}

func (r *run) create(ctx context.Context, spec *tampv1.TableSpec) (made *tampv1.Table, err error) {
	err = r.administer(&check.Admin{Request: &check.Admin_Create{Create: &tampv1.CreateTableRequest{Spec: spec}}}, func(answer *check.Admin) (err error) {
		made, err = r.operator.CreateTable(ctx, spec)
		answer.Table = made
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", spec.GetName(), err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tableIDs[made.GetId()] = true
	return made, nil
}

// alter names the table's id and revision itself, since the history needs the request as it was sent.
func (r *run) alter(ctx context.Context, request *tampv1.AlterTableRequest) error {
	table, err := r.operator.GetTable(ctx, request.GetTable())
	if err != nil {
		return err
	}
	request.Id, request.Revision = table.GetId(), table.GetRevision()
	return r.administer(&check.Admin{Request: &check.Admin_Alter{Alter: request}}, func(answer *check.Admin) (err error) {
		answer.Table, err = r.operator.AlterTable(ctx, request)
		return err
	})
}

// curate mostly writes, and now and then drops a cell, replaces one or forces a merge.
func (t *sideTable) curate(ctx context.Context) error {
	window := t.random.Int64N(2)
	cell := &tampv1.Cells{MinWindow: &window, MaxWindow: &window}
	switch t.random.IntN(20) {
	case 0:
		return t.alter(ctx, &tampv1.AlterTableRequest{Table: t.spec.GetName(), Drop: cell})
	case 1:
		return t.alter(ctx, &tampv1.AlterTableRequest{Table: t.spec.GetName(), Merge: cell})
	case 2, 3:
		return t.replaceCell(ctx, cell)
	case 4, 5:
		return t.flush(ctx)
	}
	return t.writeSmall(ctx)
}

// flush commits several ingests in one call.
func (t *sideTable) flush(ctx context.Context) error {
	parts := make([]client.FlushPart, 3)
	for i := range parts {
		ingest, err := t.operator.BeginIngest(ctx, t.spec.GetName())
		if err != nil {
			return err
		}
		defer ingest.Close()
		files, err := t.history.uploadRun(ctx, worker.NewTask(ingest.Lease.Lease, t.plan.direct(t.store), ingest), t.smallRows())
		if err != nil {
			return err
		}
		parts[i] = client.FlushPart{Ingest: ingest, Runs: []*tampv1.Run{{Window: t.random.Int64N(2), Files: files}}}
	}
	return t.operator.Flush(ctx, parts)
}

// replaceCell writes between its read and its commit half of the time, which is a conflict if it hits that cell.
func (t *sideTable) replaceCell(ctx context.Context, cell *tampv1.Cells) error {
	request := &tampv1.ListFilesRequest{Table: t.spec.GetName(), MinWindow: cell.MinWindow, MaxWindow: cell.MaxWindow}
	listing, err := reader{run: t.run, client: t.operator}.listThen(ctx, request, nil)
	if err == nil && t.random.IntN(2) == 0 {
		err = t.writeSmall(ctx)
	}
	if err != nil {
		return err
	}
	ingest, err := t.operator.BeginIngest(ctx, t.spec.GetName())
	if err != nil {
		return err
	}
	defer ingest.Close()
	files, err := t.history.uploadRun(ctx, worker.NewTask(ingest.Lease.Lease, t.plan.direct(t.store), ingest), t.smallRows())
	if err != nil {
		return err
	}
	read := client.CellsRead(listing.GetTable(), cell, listing.GetRuns())
	read.RemoveRows = true
	_, err = ingest.ReplaceCells(ctx, read, &tampv1.Run{Window: cell.GetMinWindow(), Files: files})
	if client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_CONFLICT) {
		return nil // The checker judges whether it had a cause.
	}
	return err
}

// writeRetained writes to windows on both sides of the cutoff, and sets the retention whenever it is not running.
func (t *sideTable) writeRetained(ctx context.Context) error {
	table, err := t.getRetained(ctx)
	if err != nil {
		return err
	}
	if table.GetRetention() == nil || table.GetRetention().GetPaused() {
		retention := &tampv1.Retention{Seconds: retentionSeconds, Cutoff: time.Now().Unix() - retentionSeconds}
		return t.alter(ctx, &tampv1.AlterTableRequest{Table: t.spec.GetName(), Retention: retention})
	}
	err = t.write(ctx, t.store, time.Now().Unix()-t.random.Int64N(retentionSeconds+2), t.smallRows())
	if client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_INVALID) {
		return nil // The checker judges whether its window can have expired.
	}
	return err
}

// getRetained records the cutoffs that the leader has logged by itself, as if an operator had asked for each at
// the first moment at which it is allowed.
func (t *sideTable) getRetained(ctx context.Context) (*tampv1.Table, error) {
	table, err := t.operator.GetTable(ctx, t.spec.GetName())
	if err != nil {
		return nil, err
	}
	now := t.history.now()
	t.allowCutoffs()
	if r := table.GetRetention(); r != nil {
		if r.GetCutoff() > t.retainedUntil-retentionSeconds {
			return nil, found(11, "retention ran ahead", "the cutoff of %s is %d at Unix time %d", t.spec.GetName(), r.GetCutoff(), t.retainedUntil)
		}
		seen := t.cutoffEvent(r.GetCutoff())
		seen.ReceivedNs, seen.GetAdmin().Table = now, table
		t.history.add(seen)
	}
	return table, nil
}

func (t *sideTable) allowCutoffs() {
	for t.retainedUntil = max(t.retainedUntil, t.facts.EpochUnixNs/1e9); t.retainedUntil < time.Now().Add(clockSlack).Unix(); {
		t.retainedUntil++
		t.history.add(t.cutoffEvent(t.retainedUntil - retentionSeconds))
	}
}

// allowLastCutoffs is for a run that ends early, whose retention has gone on with nobody to record it.
func (r *run) allowLastCutoffs() {
	for _, t := range r.sideTables {
		if t.kind == retainedTable {
			t.allowCutoffs()
		}
	}
}

func (t *sideTable) cutoffEvent(cutoff int64) *check.Event {
	request := &tampv1.AlterTableRequest{Table: t.spec.GetName(), Id: t.id, Retention: &tampv1.Retention{Seconds: retentionSeconds, Cutoff: cutoff}}
	return &check.Event{
		SentNs: (cutoff+retentionSeconds)*1e9 - t.facts.EpochUnixNs - int64(clockSlack),
		What:   &check.Event_Admin{Admin: &check.Admin{Request: &check.Admin_Alter{Alter: request}}},
	}
}

func (t *sideTable) stopRetention(ctx context.Context) error {
	err := t.alter(ctx, &tampv1.AlterTableRequest{Table: t.spec.GetName(), Retention: &tampv1.Retention{}})
	if err == nil {
		_, err = t.getRetained(ctx)
	}
	return err
}

// dropAndImport mostly writes. Now and then it drops the table, makes another of that name and imports into it.
func (t *sideTable) dropAndImport(ctx context.Context) error {
	if t.random.IntN(25) > 0 {
		return t.writeSmall(ctx)
	}
	drop := &tampv1.DropTableRequest{Table: t.spec.GetName(), Id: t.id}
	err := t.administer(&check.Admin{Request: &check.Admin_Drop{Drop: drop}}, func(answer *check.Admin) error {
		err := t.operator.DropTable(ctx, drop.GetTable(), drop.GetId())
		if err == nil {
			answer.Table = &tampv1.Table{Id: t.id}
		}
		return err
	})
	if err != nil {
		return err
	}
	made, err := t.create(ctx, t.spec)
	if err != nil {
		return found(2, "table not made again", "%v", err)
	}
	t.id = made.GetId()
	if err := t.importRuns(ctx); err != nil {
		return err
	}
	return await(ctx, patience, 100*time.Millisecond, 9, "merging not resumed", func(ctx context.Context) error {
		return t.alter(ctx, &tampv1.AlterTableRequest{Table: t.spec.GetName(), MergingPaused: new(false)})
	})
}

func (t *sideTable) importRuns(ctx context.Context) error {
	request := &tampv1.ImportRequest{Table: t.spec.GetName(), Id: t.id}
	for i := range 1 + t.random.IntN(8) {
		own := &tampv1.Lease{Prefix: fmt.Sprintf("%s%d-%d-", t.plan.importFolder(), t.id, i), Table: t.spec}
		files, err := t.history.uploadRun(ctx, worker.NewTask(own, t.store, nil), t.smallRows())
		if err != nil {
			return err
		}
		request.Runs = append(request.Runs, &tampv1.Run{Window: t.random.Int64N(2), Files: files})
	}
	return t.administer(&check.Admin{Request: &check.Admin_Import{Import: request}}, func(answer *check.Admin) error {
		response, err := t.operator.Import(ctx, request)
		if err != nil {
			return err
		}
		answer.Table, answer.Present = response.GetTable(), response.GetPresent()
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, run := range request.GetRuns() {
			for _, file := range run.GetFiles() {
				t.imported[file.GetPath()] = true
			}
		}
		return nil
	})
}

// releaseImports lets the collector have the imported objects that no table needs.
func (r *run) releaseImports(ctx context.Context) error {
	parts, err := r.operator.ListUnneeded(ctx, r.plan.Name+"-"+droppedTable)
	for _, part := range parts {
		err = errors.Join(err, r.administer(&check.Admin{Request: &check.Admin_Release{Release: part}}, func(*check.Admin) error {
			return r.operator.ReleaseUnneeded(ctx, part)
		}))
	}
	return err
}

// retryQuarantined spares the ten minutes that a quarantined run waits, but only where the lab gave cause for it.
func (r *run) retryQuarantined(ctx context.Context) error {
	listed, err := r.operator.ListJobs(ctx, &tampv1.ListJobsRequest{Failing: true})
	for _, job := range listed.GetJobs() {
		ours := strings.HasPrefix(job.GetTable(), r.plan.Name)
		apart := job.GetState() == tampv1.JobState_JOB_STATE_QUARANTINED || job.GetState() == tampv1.JobState_JOB_STATE_SUSPECTED
		if !apart || !ours || !r.storeWasLost.Load() && !isOf(job.GetTable(), failingTable, damagedTable) {
			continue
		}
		cancel := &tampv1.CancelJobRequest{Table: job.GetTable(), Job: job.GetJob().GetId()}
		err = errors.Join(err, r.administer(&check.Admin{Request: &check.Admin_Cancel{Cancel: cancel}, Merge: job.GetJob().GetMerge()}, func(*check.Admin) error {
			return r.operator.CancelJob(ctx, cancel.GetTable(), cancel.GetJob())
		}))
	}
	return err
}

// resumeDeleting is the runbook's last step after an override.
func (r *run) resumeDeleting(ctx context.Context) error {
	tables, err := r.operator.ListTables(ctx, "")
	for _, t := range tables {
		if t.GetDeletingPaused() {
			err = errors.Join(err, r.alter(ctx, &tampv1.AlterTableRequest{Table: t.GetSpec().GetName(), DeletingPaused: new(false), ResumeDeletions: t.GetDeletionsPaused()}))
		}
	}
	_, droppedErr := r.operator.ResumeDropped(ctx, "")
	return errors.Join(err, droppedErr)
}
