package chaos

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// abandonUploads leaves an orphan in each of the run's shards.
func (r *run) abandonUploads(ctx context.Context) error {
	tables, err := r.operator.ListTables(ctx, r.plan.Name)
	if err != nil {
		return err
	}
	byShard := map[uint32]string{}
	for _, t := range tables {
		if name := t.GetSpec().GetName(); slices.Contains(r.tableNames()[:r.plan.Tables], name) {
			byShard[rules.ShardOfTableID(wire.TableID(t.GetId()))] = name
		}
	}
	for _, table := range byShard {
		ingest, err := r.operator.BeginIngest(ctx, table)
		if err != nil {
			return err
		}
		err = r.plant(ctx, ingest.Path("abandoned"))
		if ingest.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) plant(ctx context.Context, object string) error {
	name := path.Base(object)
	return r.store.Put(ctx, object, strings.NewReader(name), int64(len(name)))
}

// removeEarlierUploads is what an operator does after a rollback. That takes a twin's uploads too, so the decoys which
// pass for those must have lasted until now, and are put aside meanwhile.
func (r *run) removeEarlierUploads(ctx context.Context) error {
	var aside []string
	for decoy := range r.decoys {
		if _, named := rules.ParsePath(r.root, decoy); !named {
			continue
		}
		if _, err := r.store.Stat(ctx, decoy); errors.Is(err, fs.ErrNotExist) {
			return found(11, "needed object missing", "the store lacks %s", decoy)
		} else if err != nil {
			return err
		}
		aside = append(aside, decoy)
	}
	var err error
	for _, cause := range r.store.Delete(ctx, aside) {
		err = cause
	}
	if err == nil {
		_, err = r.operator.CountEarlierUploads(ctx, &tampv1.EarlierUploadsRequest{Remove: true})
	}
	if err != nil {
		return found(11, "earlier uploads not removed", "%v", err)
	}
	for _, decoy := range aside {
		err = errors.Join(err, r.plant(ctx, decoy))
	}
	return err
}
