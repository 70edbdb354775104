package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/recoverplan"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

const (
	// So many tables are rebuilt at once. Each rebuild merges in this process.
	parallelRebuilds = 8
	// A rebuild spends time on each lost file, to look for a replay's upload. If a table has lost more files than this, and no input
	// of any is left, that is left to "tamp table rebuild".
	maxHopelessFiles = 100
)

// mend does the steps after a recovery that give nothing up. Each is tried even if an earlier one is stuck.
// The salvage comes before the credentials, so that suspended writers cannot get ahead of the rows that it brings back.
func (c *recoverCmd) mend(ctx context.Context, out *console, plan *recoverplan.Plan) error {
	flags := connectFlags{c.clusterFlag, c.Timeout}
	return flags.call(ctx, func(ctx context.Context, conn *connection) error {
		if plan.Kind != recoverplan.None {
			fmt.Fprintln(out.stdout, "The cluster serves again.")
		}
		var failures []error
		if plan.Kind == recoverplan.Move {
			failures = append(failures, keepAfterMove(ctx, conn))
		}
		if conn.HasStore() {
			failures = append(failures, salvageAll(ctx, out, conn))
		}
		failures = append(failures, resumePlannedCredentials(ctx, out, conn, plan.Credentials))
		if conn.HasStore() {
			failures = append(failures, rebuildAll(ctx, out, conn, flags))
		}
		status, err := conn.Overview(ctx, conn.address, "")
		if err == nil {
			fmt.Fprintln(out.stdout)
			stepsLeft(plan, status).print(out.stdout)
		}
		if err := errors.Join(append(failures, err)...); err != nil {
			return fmt.Errorf("the cluster serves, but not everything is back:\n%w\nSee to that, and repeat \"tamp recover\"", err)
		}
		return nil
	})
}

// keepAfterMove does for a move what the shards do by themselves in any other recovery. To them it is only a change of the store.
func keepAfterMove(ctx context.Context, conn *connection) error {
	tables, err := conn.FindTables(ctx, nil)
	if err == nil {
		_, _, err = remote.Switches{DeletingPaused: new(true)}.SetAll(ctx, conn.Cluster, tables)
	}
	if err == nil {
		_, err = conn.CreateBackup(ctx)
	}
	if err != nil {
		return fmt.Errorf(`to keep the tables as they are, run "tamp pause --all --deleting" and "tamp backup create": %w`, err)
	}
	return nil
}

func salvageAll(ctx context.Context, out *console, conn *connection) error {
	// A real salvage waits for the store even if it has nothing to do.
	report, err := conn.Salvage(ctx, &tampv1.SalvageRequest{DryRun: true})
	if err == nil && len(report.Tables) > 0 {
		report, err = conn.Salvage(ctx, &tampv1.SalvageRequest{})
	}
	if err != nil || len(report.Tables)+len(report.Changes) == 0 && report.Unlisted == 0 {
		return err
	}
	if err := (&salvageCmd{}).print(out, report); err != nil {
		return errors.New(`some writes could not be salvaged, for the reasons above. The flags that those name are flags of "tamp salvage TABLE"`)
	}
	return nil
}

// resumePlannedCredentials also sends those that shard 0 has not suspended, for the sake of the shards that have.
func resumePlannedCredentials(ctx context.Context, out *console, conn *connection, planned []string) error {
	listed, err := conn.ListDecidedCredentials(ctx)
	if err != nil {
		return err
	}
	var resumed, left []string
	listed = slices.DeleteFunc(listed, func(credential *tampv1.Credential) bool {
		switch {
		case credential.Revoked || !credential.Suspended:
			return credential.Revoked
		case slices.Contains(planned, credential.Name):
			resumed = append(resumed, credential.Name)
			return false
		}
		left = append(left, credential.Name)
		return true
	})
	if _, err := resumeCredentials(ctx, conn, listed, true); err != nil {
		return err
	}
	if len(resumed) > 0 {
		fmt.Fprintf(out.stdout, "These credentials work again: %s.\n", words.Printable(someNames(resumed)))
	}
	if len(left) > 0 {
		return fmt.Errorf(`these credentials are still suspended: %s. Run "tamp credential revoke" on any that should not work`, someNames(left))
	}
	return nil
}

// rebuildAll rebuilds what it can in each table that lacks a file. A check lists only some of those, so it is repeated until it has no new one.
func rebuildAll(ctx context.Context, out *console, conn *connection, flags connectFlags) error {
	var failures []error
	var reporting sync.Mutex
	for tried := map[string]bool{}; ; {
		files, err := recoverplan.CheckFiles(ctx, conn.Client, conn.address, conn.Node)
		if err != nil {
			return fmt.Errorf("the files could not be checked: %w", err)
		}
		if len(files.Tables) == 0 {
			fmt.Fprintln(out.stdout, "The store has every file of every table.")
			return nil
		}
		var rebuilds errgroup.Group
		rebuilds.SetLimit(parallelRebuilds)
		before := len(tried)
		var lacking []string
		for _, t := range files.Tables {
			if lacking = append(lacking, t.Table); tried[t.Table] {
				continue
			}
			if tried[t.Table] = true; t.RebuildableFiles+t.PartialFiles == 0 && t.LostFiles > maxHopelessFiles {
				continue
			}
			rebuilds.Go(func() error {
				var report bytes.Buffer
				err := rebuildTable(ctx, &console{stdout: &report, stderr: &report}, flags, tableops.RebuildOptions{Table: t.Table})
				reporting.Lock()
				defer reporting.Unlock()
				if _, _ = report.WriteTo(out.stdout); err != nil && len(failures) < shownInPlan {
					failures = append(failures, err)
				}
				return nil
			})
		}
		if _ = rebuilds.Wait(); len(tried) == before {
			return errors.Join(append(failures, fmt.Errorf(`%s cannot be read: %s. "tamp table rebuild TABLE" says what can be done for each file`, words.Plural(uint64(len(lacking))+files.UnlistedTables, "table"), someNames(lacking)))...)
		}
	}
}

// stepsLeft lists what only the operator can do.
func stepsLeft(plan *recoverplan.Plan, status *tampv1.ClusterStatus) *section {
	s := &section{heading: "What is left for you"}
	recovered := plan.Kind != recoverplan.None && plan.Kind != recoverplan.Move
	if recovered {
		s.add("First repeat the changes that were lost, such as drops, imports, deletions of rows and settings, with those tables' writers stopped. " +
			"A deletion or a drop takes all the rows that are there, also those that were first written after it. If rows from before it were lost too, " +
			"write just those again first.")
		s.add(`Then have each writer replay from its last committed sequence, which "tamp table show TABLE --producer NAME" gives.`)
		s.add(`A writer that commits a log's offsets is refused until it reads its log again. Once all have caught up, run "tamp table trust-offsets --all". ` +
			`One that is too old to say where it began to read is refused until that command: see docs/logs.md.`)
	}
	for _, member := range status.GetMembers() {
		if member.Status == nil {
			s.add(`%s is down. Start it, or see "Replace a dead machine" in docs/runbook.md.`, member.Name)
		}
	}
	if totals := status.GetTotals(); recovered {
		s.add(`Deleting and retention are paused. Once you are sure that no rows are missing, run "tamp recover --finish".`)
	} else if totals.GetDeletingPausedTables()+totals.GetPausedDroppedTables()+totals.GetStalledRetentions() > 0 {
		s.add(`Deleting or retention is paused in some tables. If a recovery did that, have writers replay, and repeat any lost changes. ` +
			`Then, once you are sure that no rows are missing, run "tamp recover --finish".`)
	}
	if slices.ContainsFunc(status.GetShards(), func(s *tampv1.ShardStatus) bool { return s.GetChain().GetLate() }) {
		s.add(`Changes are not reaching the store. "tamp status" says why.`)
	}
	return s
}
