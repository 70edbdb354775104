package tableops

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	straysNamed  = 10
	straysJudged = 2000
)

// checkNoStrayInputs refuses to remove a file whose inputs may be in the store although the catalog has deleted them, as
// after a rollback of the store. Any unknown object of the table with an earlier token may be one.
func checkNoStrayInputs(ctx context.Context, conn *connection, table *tampv1.Table, path string) error {
	root := conn.Node.GetSettings().GetRoot()
	file, isOwn := rules.ParsePath(root, path)
	nothingHasLeft := table.GetMergedBytes() == 0 && table.GetIngestedBytes() == table.GetBytes()
	if !isOwn || !conn.HasStore() || nothingHasLeft {
		return nil
	}
	strays, err := findStrays(ctx, conn, root, file)
	if err != nil {
		return fmt.Errorf("%q is kept, because the store cannot be searched for the files that it was merged from. Try again, or force its removal: %w", path, err)
	}
	if len(strays) > 0 {
		return fmt.Errorf("%q is kept, because the store has %d earlier files of the table that Tamp no longer knows, and it may have been merged from those (they start with %q). "+
			"Replace it with a sound copy, or force its removal", path, len(strays), strays[:min(len(strays), straysNamed)])
	}
	return nil
}

func findStrays(ctx context.Context, conn *connection, root string, file rules.ObjectName) (strays []string, _ error) {
	store, err := conn.openStore()
	if err != nil {
		return nil, err
	}
	defer store.Close()
	earlier, err := earlierObjects(ctx, store, root, file)
	if err != nil {
		return nil, err
	}
	for paths := range slices.Chunk(earlier, straysJudged) {
		asking, cancel := conn.Bound(ctx)
		unknown, err := conn.FindUnknown(asking, uint64(file.Table), paths)
		if cancel(); err != nil {
			return nil, err
		}
		strays = append(strays, unknown...)
	}
	return strays, nil
}

// earlierObjects lists those of a file's table, in the folder of every incarnation, that have a lower token.
func earlierObjects(ctx context.Context, store *s3store.Store, root string, file rules.ObjectName) (paths []string, _ error) {
	for after := ""; ; {
		page, err := store.List(ctx, root+"/", after)
		if err != nil || len(page) == 0 {
			return paths, err
		}
		folder, _, isFolder := strings.Cut(strings.TrimPrefix(page[0].Path, root+"/"), "/")
		if after = page[0].Path; !isFolder {
			continue
		}
		after = root + "/" + folder + "0" // That is the next character after a slash.
		err = store.Walk(ctx, fmt.Sprintf("%s/%s/%d/", root, folder, file.Table), func(e s3store.Entry) {
			if name, ok := rules.ParsePath(root, e.Path); ok && name.Counter < file.Counter {
				paths = append(paths, e.Path)
			}
		})
		if err != nil {
			return nil, err
		}
	}
}
