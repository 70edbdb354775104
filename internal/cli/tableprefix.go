package cli

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// prefixFlag is for a command that changes one table, or many.
type prefixFlag struct {
	Prefix string `placeholder:"TEXT" commandLineOnly:"" help:"Change every table whose name starts with this, and name no table."`
}

// A tableChange is given a table as it was last seen. It may be called for many tables at once.
type tableChange func(context.Context, *tampv1.Table) error

// A bulkOutcome is what became of a change to many tables.
type bulkOutcome struct {
	done, refused int
	// stop is why the remaining tables were not tried.
	stop error
}

// changeEach makes a change to every table with the prefix, and prints each refusal. A refusal stops no other table.
func (f prefixFlag) changeEach(ctx context.Context, conn *connection, out *console, change tableChange) (o bulkOutcome, _ error) {
	tables, err := tableChoice{Prefix: f.Prefix}.find(ctx, conn)
	if err != nil {
		return o, err
	}
	errs := make([]error, len(tables))
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(remote.ParallelAlters)
	for i, t := range tables {
		if errs[i] = going.Err(); errs[i] != nil {
			continue
		}
		group.Go(func() error {
			// Calls that have begun go on after another table's failure, so that the count is right.
			if errs[i] = changeOne(ctx, conn, t, change); stopsAll(errs[i]) {
				return errs[i]
			}
			return nil
		})
	}
	if o.stop = group.Wait(); o.stop == nil && errors.Is(errs[len(errs)-1], context.Canceled) {
		o.stop = context.Canceled
	}
	for i, err := range errs {
		if err == nil {
			o.done++
		} else if !stopsAll(err) {
			o.refused++
			fmt.Fprintf(out.stderr, "tamp: table %q: %s\n", tables[i].GetSpec().GetName(), words.Printable(err.Error()))
		}
	}
	return o, nil
}

// stopsAll reports whether an error would befall every other table too.
func stopsAll(err error) bool {
	return errors.Is(err, client.ErrUnknown) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) ||
		client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED)
}

// changeOne tries again if the table was altered since it was listed, as its retention does by itself.
func changeOne(ctx context.Context, conn *connection, t *tampv1.Table, change tableChange) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	for {
		refusal := change(ctx, t)
		if !client.IsRefused(refusal, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			return refusal
		}
		now, err := conn.GetTable(ctx, t.GetSpec().GetName())
		if err != nil {
			return err
		}
		if now.GetId() != t.GetId() || now.GetRevision() == t.GetRevision() {
			return refusal
		}
		t = now
	}
}

// failure is nil if every table took the change.
func (o bulkOutcome) failure() error {
	switch {
	case o.stop != nil:
		return fmt.Errorf("not every table is done, and repeating this is safe: %w", o.stop)
	case o.refused > 0:
		return fmt.Errorf("%s refused, for the reasons above. Repeating this is safe", words.Plural(o.refused, "table"))
	}
	return nil
}
