package tableops

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/remote"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ExportOptions say what an export names.
type ExportOptions struct {
	// Tables limits it to these.
	Tables []string
	// Backup exports the tables as this backup has them: an id, or "latest".
	Backup string
	// Unpaused takes tables whose deleting is on, and marks no table or backup as exported.
	// The cluster may then delete files that the manifest names.
	Unpaused bool
}

// An ExportReport counts what a manifest names.
type ExportReport struct {
	Tables int
	Files  uint64
	// Backup is the id of the backup that was read, if one was.
	Backup string
	// Undone has the deletions whose rows that backup may still have. Repeat them wherever the manifest is imported.
	Undone []*tampv1.UndoneDeletions
}

// Export writes a manifest that [Cluster.Import] reads, with each table at one version. After an error
// the manifest lacks its last line, and no import takes it.
//
// Unless a backup is exported, the tables' deleting must be paused. They are marked as exported, and then take
// no writes. A backup is marked in their place, and then keeps its files until it is deleted.
func (c Cluster) Export(ctx context.Context, to io.Writer, o ExportOptions) (ExportReport, error) {
	conn, err := c.connect(ctx)
	if err != nil {
		return ExportReport{}, err
	}
	if o.Backup != "" {
		return o.exportHeldBackup(ctx, conn, to)
	}
	tables, err := conn.FindTables(ctx, o.Tables)
	if err != nil {
		return ExportReport{}, err
	}
	for _, t := range tables {
		if refusal := coretable.JudgePacks(t.Spec, true); refusal != nil {
			return ExportReport{}, fmt.Errorf("nothing was exported: %s", refusal.GetRefusal().GetReason())
		}
	}
	if o.Unpaused {
		return o.write(ctx, conn, tables, to)
	}
	// A mark stops a table's writers, so all that can be refused without one comes first.
	if err := o.checkMarkable(tables); err != nil {
		return ExportReport{}, fmt.Errorf("nothing was exported: %w", err)
	}
	if _, err := sharesFiles(ctx, conn); err != nil {
		return ExportReport{}, fmt.Errorf("nothing was exported: %w", err)
	}
	var report ExportReport
	// Those that have the mark get it again, in case the store does not have it yet.
	if _, _, err = (remote.Switches{Exported: new(true)}).SetAll(ctx, conn.Cluster, tables); err != nil {
		err = markf(ErrFilesNotKept, "marking the tables as exported: %w", err)
	} else {
		report, err = o.write(ctx, conn, tables, to)
	}
	if err != nil { // The marks stay, since another export may count on them.
		return ExportReport{}, markf(ErrUnfinished, "the export is unfinished, and any of its tables may be marked as exported, and so refuse writes. "+
			`Repeat it, or run "tamp resume --deleting --exported" on those that no earlier manifest names: %w`, err)
	}
	return report, nil
}

func (o ExportOptions) write(ctx context.Context, conn *connection, tables []*tampv1.Table, to io.Writer) (ExportReport, error) {
	shared, err := sharesFiles(ctx, conn)
	if err != nil {
		return ExportReport{}, fmt.Errorf("no manifest was written: %w", err)
	}
	w, report := manifest.NewWriter(to), ExportReport{Tables: len(tables)}
	var changed []*tampv1.Table
	for _, t := range tables {
		exported, err := exportTable(ctx, conn, t.Spec.Name, shared || o.Unpaused, w)
		if err != nil {
			return ExportReport{}, fmt.Errorf("the manifest is incomplete: table %q: %w", t.Spec.Name, err)
		}
		if report.Files += exported.GetFiles(); !o.Unpaused && !sameVersion(exported, t) {
			changed = append(changed, exported)
		}
	}
	if err := settleVersions(ctx, conn, changed); err != nil {
		return ExportReport{}, fmt.Errorf("the manifest is incomplete: %w", err)
	}
	return report, w.Finish()
}

func (o ExportOptions) checkMarkable(tables []*tampv1.Table) error {
	which := "--all"
	if len(o.Tables) > 0 {
		which = "TABLE..."
	}
	for _, t := range tables {
		switch phase := catalog.PhaseOf(t); {
		case !t.DeletingPaused:
			return markf(ErrFilesNotKept, "deleting is on in table %q, so this cluster could delete files that the manifest names. "+
				`Run "tamp pause %s --merging --deleting" first`, t.Spec.Name, which)
		case t.OpenDeletions > 0 && !t.Exported:
			return markf(ErrFilesNotKept, "a deletion of table %q is open, and a manifest would have its rows: wait for it, or cancel it", t.Spec.Name)
		case phase.Unfinished() != "":
			return errors.New(phase.NoReads(t.Spec.Name))
		}
	}
	return nil
}

// sharesFiles reports whether the cluster has promised files to a clone or to a backup's export, and so cannot hand them over.
func sharesFiles(ctx context.Context, conn *connection) (bool, error) {
	held, err := conn.Register(ctx)
	return slices.ContainsFunc(held.GetBackups(), func(b *tampv1.Backup) bool { return b.GetUses().GetExported() || len(b.GetUses().GetClones()) > 0 }), err
}

func sameVersion(a, b *tampv1.Table) bool {
	return a.GetId() == b.GetId() && a.GetIncarnation() == b.GetIncarnation() && a.GetVersion() == b.GetVersion()
}

// settleVersions marks again the tables that have changed since they were marked, as by a merge. A takeover could
// otherwise undo the change, and then nothing would keep the files that it added.
func settleVersions(ctx context.Context, conn *connection, listed []*tampv1.Table) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(remote.ParallelAlters)
	for _, t := range listed {
		group.Go(func() error {
			now, err := remote.Switches{Exported: new(true)}.Set(ctx, conn.Cluster, t)
			if err == nil && (!t.Exported || now.GetId() != t.Id || now.GetIncarnation() != t.Incarnation || now.GetVersion() < t.Version) {
				return fmt.Errorf("table %q was resumed, replaced or taken over meanwhile: export it again", t.Spec.Name)
			}
			return err
		})
	}
	return group.Wait()
}

// exportTable takes the listing whole, so that a slow reader of the output or a failover cannot break it off.
func exportTable(ctx context.Context, conn *connection, name string, lent bool, w *manifest.Writer) (*tampv1.Table, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: name, Sequences: true, CopiesJoining: true})
	if err != nil {
		return nil, err
	}
	// They may have been turned on since the export began.
	if refusal := coretable.JudgePacks(listing.GetTable().GetSpec(), true); refusal != nil {
		return nil, errors.New(refusal.GetRefusal().GetReason())
	}
	if !lent {
		if lent, err = mayHaveBorrowed(ctx, conn, listing); err != nil {
			return nil, err
		}
	}
	now, err := conn.GetTable(ctx, name)
	if err != nil {
		return nil, err
	}
	listing.Table.OffsetsInDoubt = now.GetOffsetsInDoubt()
	err = w.ExportedTable(listing.GetTable(), listing.GetSequences(), lent || listing.GetTable().GetBorrowed())
	for _, run := range listing.GetRuns() {
		err = w.Run(name, run)
	}
	return listing.GetTable(), err
}

// mayHaveBorrowed reports whether a table has another cluster's files, from an import too old to have said whether they were only lent.
// Only the answer to a dry run has that doubt.
func mayHaveBorrowed(ctx context.Context, conn *connection, listing *tampv1.Listing) (bool, error) {
	isAnothers := func(f *tampv1.File) bool { return !conn.isOwn(f) && rules.NamedByTamp(f.Path) }
	table := listing.GetTable()
	if table.GetBorrowed() || !slices.ContainsFunc(listing.GetRuns(), func(run *tampv1.Run) bool { return slices.ContainsFunc(run.Files, isAnothers) }) {
		return false, nil
	}
	judged, err := conn.Import(ctx, &tampv1.ImportRequest{Table: table.GetSpec().GetName(), Id: table.GetId(), DryRun: true})
	return judged.GetTable().GetBorrowed(), err
}
