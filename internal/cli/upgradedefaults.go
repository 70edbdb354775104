package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// The changes of this many tables share a few log entries.
	tablesMarkedAtOnce = 256
	// A report names this many tables of each kind.
	tablesNamed = 20
)

type upgradeDefaultsCmd struct {
	DryRun bool `commandLineOnly:"" help:"Only say what would change."`
	connectFlags
}

func (*upgradeDefaultsCmd) Help() string {
	return `From level 6, the safe defaults' refusals hold without this. What is left to it is to let merges spread one key over several files of an older append-only table.
First make sure that no reader of your own opens only one file of a run for a key.

It cannot be undone. It is safe to repeat, and must be repeated if it is interrupted.`
}

func (c *upgradeDefaultsCmd) Run(ctx context.Context, out *console) error {
	return c.stream(ctx, func(conn *connection) error {
		if conn.Node.GetStoredLevel() < wire.Level5 && !c.DryRun {
			return errors.New(`nothing was changed: the safe defaults need level 5, so upgrade every member, and run "tamp upgrade finish" first`)
		}
		askCtx, cancel := conn.Bound(ctx)
		defer cancel()
		settings, err := conn.Configure(askCtx, nil)
		if err != nil {
			return err
		}
		tables, err := tablesWithOldDefaults(ctx, conn)
		switch {
		case err != nil:
			return err
		case settings.GetSafeDefaults() && len(tables) == 0:
			fmt.Fprintln(out.stdout, "The cluster and all its tables have the safe defaults already.")
			return nil
		case !c.DryRun:
			if err := changeOver(ctx, conn, tables); err != nil {
				return fmt.Errorf(`some tables may have the safe defaults now, so run "tamp upgrade defaults" again: %w`, err)
			}
		}
		c.report(out, conn.Node.GetStoredLevel() >= wire.Level6, !settings.GetSafeDefaults(), tables)
		return nil
	})
}

func tablesWithOldDefaults(ctx context.Context, conn *connection) ([]*tampv1.Table, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	tables, err := conn.ListTables(ctx, "")
	return slices.DeleteFunc(tables, func(t *tampv1.Table) bool { return t.GetSpec().GetSafeDefaults() }), err
}

// changeOver marks the cluster after its tables, so that status goes on naming this command if it is interrupted.
// Until the cluster is marked, an import or a restore may add an old table, so it then looks again.
func changeOver(ctx context.Context, conn *connection, tables []*tampv1.Table) error {
	if err := markTables(ctx, conn, tables); err != nil {
		return err
	}
	askCtx, cancel := conn.Bound(ctx)
	defer cancel()
	if _, err := conn.Configure(askCtx, &tampv1.Settings{SafeDefaults: true}); err != nil {
		return err
	}
	late, err := tablesWithOldDefaults(ctx, conn)
	if err != nil {
		return err
	}
	return markTables(ctx, conn, late)
}

func markTables(ctx context.Context, conn *connection, tables []*tampv1.Table) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablesMarkedAtOnce)
	for _, table := range tables {
		group.Go(func() error {
			if err := markTable(ctx, conn, table); err != nil {
				return fmt.Errorf("table %q: %w", table.GetSpec().GetName(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// markTable tries again if the table was altered since it was listed, as its retention does by itself.
func markTable(ctx context.Context, conn *connection, table *tampv1.Table) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	for {
		request := remote.AlterationOf(table)
		request.SafeDefaults = true
		_, err := conn.AlterTable(ctx, request)
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			refusal := err
			if table, err = conn.GetTable(ctx, request.Table); err == nil {
				if table.GetId() == request.Id && table.GetRevision() == request.Revision {
					return refusal
				}
				continue
			}
		}
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return nil // It was dropped.
		}
		return err
	}
}

func (c *upgradeDefaultsCmd) report(out *console, atLevel6, cluster bool, tables []*tampv1.Table) {
	what, verb := words.Plural(len(tables), "table"), "Gave"
	if cluster {
		what = "the cluster and " + what
	}
	if c.DryRun {
		verb = "This would give"
	}
	fmt.Fprintf(out.stdout, "%s %s the safe defaults.\n", verb, what)
	nameTables(out, tables, func(t *tampv1.Table) bool {
		return t.GetSpec().GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	},
		"With them, one key may span several files of a run, so a reader must open every file whose range has the key.\nThat concerns")
	if !atLevel6 {
		nameRefusals(out, cluster, tables)
	}
	if c.DryRun {
		fmt.Fprintln(out.stdout, "\nNothing was changed.")
	}
}

// nameRefusals says what the safe defaults refuse, in a cluster that may lack them and in some tables that do.
func nameRefusals(out *console, cluster bool, tables []*tampv1.Table) {
	if cluster {
		fmt.Fprintln(out.stdout, "\nWith them, a worker's result is refused unless it gives inputs_hash. Tamp's own workers do, from the fourth release on.")
	}
	nameTables(out, tables, func(t *tampv1.Table) bool {
		return tiesOf(t.GetSpec()).WindowSeconds == 0 && t.GetRetention() == nil && t.GetUnretainedWindowSeconds() == 0
	}, "With them, a listing that starts after a table's first window is refused unless the table says how long its windows are. "+
		`If readers give a min window, run "tamp table retain TABLE off --window-length LENGTH".`+"\nNo length is given by")
	nameTables(out, tables, func(t *tampv1.Table) bool { return t.GetSpec().GetIceberg() != nil },
		`With them, engines' appends conflict with each other, as on other catalogs, unless "tamp table alter" gives the table --iceberg --iceberg-blind-appends. `+
			`And in a large table, files that pyiceberg would misread are barred until --iceberg --iceberg-rewrite has them rewritten. Upgrade every "tamp iceberg" first.`+
			"\nEngines can use")
}

func nameTables(out *console, tables []*tampv1.Table, concerns func(*tampv1.Table) bool, rule string) {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *tampv1.Table) bool { return !concerns(t) })
	if len(tables) == 0 {
		return
	}
	fmt.Fprintf(out.stdout, "\n%s %s:\n", rule, words.Plural(len(tables), "table"))
	for _, t := range tables[:min(len(tables), tablesNamed)] {
		fmt.Fprintln(out.stdout, " ", words.Printable(t.GetSpec().GetName()))
	}
	if len(tables) > tablesNamed {
		fmt.Fprintf(out.stdout, "  and %d more\n", len(tables)-tablesNamed)
	}
}
