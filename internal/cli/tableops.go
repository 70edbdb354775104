package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/tableops"
)

// operate connects for a command that calls package tableops.
func (f connectFlags) operate(ctx context.Context, do func(tableops.Cluster) error) error {
	return f.stream(ctx, func(conn *connection) (err error) {
		cluster := tableops.Cluster{Client: conn.Client, Timeout: conn.Timeout}
		if conn.HasStore() {
			if cluster.StoreOptions, err = storeOptions(conn.Node); err != nil {
				return err
			}
		}
		return advise(do(cluster))
	})
}

// advice names the flags that lift a refusal. A cause comes before the kind of error that it leads to.
var advice = []struct {
	kind error
	text string
}{
	{tableops.ErrStoreUnread, "\nTo import without checking the store, add --no-check-store"},
	{tableops.ErrUnordered, ". If names tell, add --newest-by-name. Otherwise write a manifest"},
	{tableops.ErrPathColumns, ". Import the folder with --prefix and without --print. If those names are no columns, add --no-path-columns"},
	{tableops.ErrMayHideRows, ". If their names say so, add --newest-by-name to --prefix. Otherwise import the older files first, or write a manifest"},
	{tableops.ErrMayBeOverwritten, ". If a writer has overwritten it, import the folder into a new table. If it was only deleted, add --originals-deleted"},
	{tableops.ErrOtherImport, ". Import that one again first, or take it back with --undo, or give up on its rest by importing a manifest with only the table's spec"},
	{tableops.ErrRowsGone, `. Or, to do without them, delete the export's "begin" and "end" lines, and import it with --edited`},
	{tableops.ErrTakesOver, ". If it can run, start it and leave out --store-endpoint. Otherwise add --accept-data-loss"},
	{tableops.ErrRunning, ": ask that, by leaving out --store-endpoint, --bucket and --root"},
	{tableops.ErrFilesNotKept, ". If nothing will read the files, add --unpaused"},
	{tableops.ErrNameTaken, ". Give the copy another name with --as, or drop that table first"},
	{tableops.ErrUndoesDeletions, "\nTo go ahead, add --undo-deletions, and then repeat them on the copy"},
	{tableops.ErrUnprovenCopy, ". If you know that it has, add --yes"},
}

func advise(err error) error {
	for _, a := range advice {
		if errors.Is(err, a.kind) {
			err = fmt.Errorf("%w%s", err, a.text)
		}
	}
	return err
}

// ifUnfinished adds a line to the error of an operation that may have done part of its work.
func ifUnfinished(err error, line string) error {
	if errors.Is(err, tableops.ErrUnfinished) {
		return fmt.Errorf("%w\n%s", err, line)
	}
	return err
}
