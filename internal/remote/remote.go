// Package remote has the steps on a running cluster that the commands and package tableops share.
package remote

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A Cluster is for one command or operation, since it does not follow changes of the settings.
type Cluster struct {
	*client.Client
	// Node is a member's view, with the settings that were in force at the start.
	Node *tampv1.NodeStatus
	// Timeout is how long to wait for each answer.
	Timeout time.Duration
}

// Bound limits one call. The client would otherwise keep trying for ever.
func (c *Cluster) Bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.Timeout)
}

// ErrNoStore is for whoever needs the store of a cluster that has none.
var ErrNoStore = errors.New(`the cluster is metadata only, so it has no files and no backups; only "tamp init" can give a cluster a store`)

// HasStore is false if the cluster is metadata only.
func (c *Cluster) HasStore() bool { return c.Node.GetSettings().GetStore().GetEndpoint() != "" }

// FindTables returns each of the named tables once, or with no names, all tables.
func (c *Cluster) FindTables(ctx context.Context, names []string) (tables []*tampv1.Table, err error) {
	ctx, cancel := c.Bound(ctx)
	defer cancel()
	if len(names) == 0 {
		return c.ListTables(ctx, "")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		table, err := c.GetTable(ctx, name)
		if err != nil {
			return nil, err
		}
		tables = append(tables, table)
	}
	return tables, nil
}

// ListPatiently bounds the wait for each part of a listing, and not that for the whole.
func (c *Cluster) ListPatiently(ctx context.Context, request *tampv1.ListFilesRequest, visit func(*tampv1.Listing) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(c.Timeout, cancel)
	defer silence.Stop()
	return c.ListParts(ctx, request, func(part *tampv1.Listing) error {
		silence.Stop()
		defer silence.Reset(c.Timeout)
		return visit(part)
	})
}

// WithStoredColumns is [parquet.WithStoredColumns] for a table of any format.
func (c *Cluster) WithStoredColumns(ctx context.Context, store worker.Store, spec *tampv1.TableSpec) (*tampv1.TableSpec, error) {
	if spec.Format != parquet.Name {
		return spec, nil
	}
	return parquet.WithStoredColumns(ctx, store, spec, func() (*tampv1.Listing, error) {
		ctx, cancel := c.Bound(ctx)
		defer cancel()
		return c.List(ctx, &tampv1.ListFilesRequest{Table: spec.Name, Unfinished: true, ReadsPacks: true})
	})
}

// Register returns the backups that the cluster holds, for a vault's field of that name.
func (c *Cluster) Register(ctx context.Context) (*tampv1.HeldBackups, error) {
	ctx, cancel := c.Bound(ctx)
	defer cancel()
	return c.HeldBackups(ctx)
}
