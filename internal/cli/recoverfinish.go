package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/chores/rewrites"
	"github.com/quarrystone/tamp/internal/recoverplan"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An ending is the plan of "tamp recover --finish". Every step in it lets Tamp delete something, which is why a recovery leaves them out.
type ending struct {
	// The tables in which anything is to be resumed.
	tables []*tampv1.Table
	// The tables that stay paused.
	spared  []string
	dropped uint64
	backups []backup.Info
	// A recovery's backup may still be in the making.
	backupToCome bool
}

func (c *recoverCmd) finish(ctx context.Context, out *console, plan *recoverplan.Plan) error {
	if plan.Kind != recoverplan.None {
		return errors.New(`nothing was changed, because the cluster has yet to be recovered: run "tamp recover" without --finish`)
	}
	return connectFlags{c.clusterFlag, c.Timeout}.stream(ctx, func(conn *connection) error {
		e, err := c.planEnding(ctx, conn)
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		steps := e.steps()
		if len(e.spared) > 0 {
			fmt.Fprintf(out.stdout, "These tables stay paused, since they lack files or were named by --except: %s. So the recovery's backup stays too.\n\n", words.Printable(someNames(e.spared)))
		}
		if e.backupToCome {
			fmt.Fprint(out.stdout, "The recovery's backup is still being made. To delete that too, repeat this in a minute.\n\n")
		}
		if steps.print(out.stdout); len(steps.points) == 0 {
			fmt.Fprintln(out.stdout, "There is nothing to finish.")
			return nil
		}
		if c.DryRun {
			endDryRun(out, true, e.code())
			return nil
		}
		if err := c.ask(ctx, out, e.code()); err != nil {
			return err
		}
		if err := e.carryOut(ctx, conn); err != nil {
			return fmt.Errorf("%w\nRepeating \"tamp recover --finish\" is safe, and goes on from here", err)
		}
		fmt.Fprintln(out.stdout, `Done. If "tamp status" counts uploads of earlier epochs, "tamp salvage --remove-uploads" deletes those.`)
		return nil
	})
}

func (c *recoverCmd) planEnding(ctx context.Context, conn *connection) (e ending, _ error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	status, err := conn.Overview(ctx, conn.address, "")
	if err != nil {
		return e, err
	}
	e.dropped, e.spared = status.Totals.GetPausedDroppedTables(), slices.Clone(c.Except)
	if len(c.Except) > 0 {
		if _, err := conn.FindTables(ctx, c.Except); err != nil {
			return e, err
		}
	}
	if conn.HasStore() {
		lacking, err := refuseUnfinishedSalvage(ctx, conn)
		if err != nil {
			return e, err
		}
		e.spared = append(e.spared, lacking...)
	}
	slices.Sort(e.spared)
	e.spared = slices.Compact(e.spared)
	if e.tables, err = conn.FindTables(ctx, nil); err != nil {
		return e, err
	}
	e.tables = slices.DeleteFunc(e.tables, func(t *tampv1.Table) bool {
		_, spared := slices.BinarySearch(e.spared, t.Spec.Name)
		return spared || t.Exported || !t.DeletingPaused && !retentionWaits(t) && !downsamplingWaits(t)
	})
	if !conn.HasStore() || len(e.spared) > 0 {
		return e, nil
	}
	vault, err := vaultFlags{}.openBeside(conn)
	if err != nil {
		return e, err
	}
	defer vault.Close()
	e.backups, err = vault.ListUnread(ctx)
	e.backupToCome = slices.ContainsFunc(e.backups, func(in backup.Info) bool { return in.Epoch && !in.Complete() && !in.Missing() })
	e.backups = slices.DeleteFunc(e.backups, func(in backup.Info) bool { return !in.Recovery || in.Uses.SizeVT() > 0 })
	return e, err
}

// refuseUnfinishedSalvage refuses while rows or changes are known to be out. It returns the tables that lack files.
func refuseUnfinishedSalvage(ctx context.Context, conn *connection) (lacking []string, _ error) {
	left, err := conn.Salvage(ctx, &tampv1.SalvageRequest{DryRun: true})
	switch {
	case err != nil:
		return nil, err
	case len(left.Tables) > 0:
		return nil, fmt.Errorf(`writes to table %q have yet to be salvaged: run "tamp recover" without --finish`, left.Tables[0].Table)
	case len(left.Changes) > 0:
		// One may be a pause, or a longer retention.
		return nil, fmt.Errorf(`the recovery lost %s, which "tamp salvage --dry-run" names. Repeat those that are still wanted, and forget the rest with "tamp salvage --give-up"`,
			words.Plural(len(left.Changes), "change"))
	}
	files, err := recoverplan.CheckFiles(ctx, conn.Client, conn.address, conn.Node)
	if err != nil {
		return nil, err
	}
	if files.UnlistedTables > 0 {
		return nil, errors.New(`more tables lack files than can be listed: run "tamp recover" without --finish`)
	}
	for _, t := range files.Tables {
		lacking = append(lacking, t.Table)
	}
	return lacking, nil
}

func downsamplingWaits(t *tampv1.Table) bool {
	return rewrites.DownsamplingStalled(t.Spec.GetDownsampling(), time.Now())
}

// describe names the tables that have something to resume, each with a detail that the operator should check.
func (e ending) describe(detail func(*tampv1.Table) (string, bool)) (names []string) {
	for _, t := range e.tables {
		if text, has := detail(t); has && text != "" {
			names = append(names, fmt.Sprintf("%s (%s)", t.Spec.Name, text))
		} else if has {
			names = append(names, t.Spec.Name)
		}
	}
	return names
}

func (e ending) steps() *section {
	s := &section{heading: "The plan, which cannot be undone"}
	step := func(text string, detail func(*tampv1.Table) (string, bool)) {
		if names := e.describe(detail); len(names) > 0 {
			s.add(text, words.Plural(len(names), "table"), someNames(names))
		}
	}
	step("Resume deleting replaced files in %s: %s. If you had paused one of them yourself, spare it with --except.",
		func(t *tampv1.Table) (string, bool) { return "", t.DeletingPaused })
	if e.dropped > 0 {
		s.add("Resume deleting the files of %s.", words.Plural(e.dropped, "dropped table"))
	}
	step("Resume retention in %s, which drops at once what has expired meanwhile: %s.", func(t *tampv1.Table) (string, bool) {
		return "keeps " + words.Period(t.Retention.GetSeconds()), retention.Stalled(t.Retention, time.Now())
	})
	step("Resume deleting rows in %s: %s. If you had cancelled a deletion, cancel it again first.", func(t *tampv1.Table) (string, bool) {
		return words.Plural(t.OpenDeletions, "open deletion"), t.DeletionsPaused
	})
	step("Resume joining windows in %s: %s.", func(t *tampv1.Table) (string, bool) { return "", t.Joining.GetPaused() })
	step("Resume downsampling in %s: %s.", func(t *tampv1.Table) (string, bool) {
		return "after " + words.Period(uint64(t.Spec.GetDownsampling().GetAgeSeconds())), downsamplingWaits(t)
	})
	for _, in := range e.backups {
		s.add("Delete the backup %s, which has the tables as a recovery found them.", in.ID)
	}
	return s
}

// code covers the tables that the printed steps have no room for.
func (e ending) code() string {
	facts := []any{e.steps().points, e.spared}
	for _, t := range e.tables {
		facts = append(facts, t.Id, t.Incarnation, t.LastDeletion, t.OpenDeletions, t.DeletingPaused, t.Retention.GetSeconds(), t.Spec.GetDownsampling().GetAgeSeconds())
	}
	return recoverplan.CodeOf(facts...)
}

// carryOut changes each table in one request, which is refused if the table has been altered since the plan was made.
func (e ending) carryOut(ctx context.Context, conn *connection) error {
	err := alterEach(ctx, conn, e.tables, func(t *tampv1.Table) *tampv1.AlterTableRequest {
		request := resumptionOfRetention(t)
		if request.DeletingPaused = new(false); downsamplingWaits(t) {
			request.Downsampling = t.Spec.Downsampling
		}
		return request
	})
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	if err == nil && e.dropped > 0 {
		_, err = conn.ResumeDropped(ctx, "")
	}
	for i := 0; err == nil && i < len(e.backups); i++ {
		err = conn.DeleteBackup(ctx, &tampv1.DeleteBackupRequest{Id: e.backups[i].ID.String()})
	}
	return err
}
