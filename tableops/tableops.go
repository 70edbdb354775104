// Package tableops imports, exports, restores, repairs and verifies the tables of a running cluster.
//
// These operations work on the store's files as well as on the catalog, so they run in your program. The commands
// of the same names only call them. Each is a method of [Cluster] that takes options, returns a report and prints nothing.
// Where an option would lift a refusal, the error matches one of this package's Err values.
//
//	cluster := tableops.Cluster{Client: c}
//	report, err := cluster.Verify(ctx, tableops.VerifyOptions{Tables: []string{"events"}})
package tableops

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/remote"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const defaultTimeout = 15 * time.Second

// A Cluster says how to reach a cluster and its store. It is safe for concurrent use. Each operation reads
// the cluster's settings afresh, so a Cluster outlasts a move of the store.
type Cluster struct {
	// Client is required.
	Client *client.Client
	// Timeout is how long to wait for each answer from the cluster. Zero means 15 s. The context bounds the whole operation.
	Timeout time.Duration
	// StoreOptions are for the store that the cluster's settings name. Without any, keys are found as [s3store.Open] finds them.
	StoreOptions []s3store.Option
}

// A connection is a Cluster for the length of one operation.
type connection struct {
	*remote.Cluster
	storeOptions []s3store.Option
}

func (c Cluster) connect(ctx context.Context) (conn *connection, err error) {
	if c.Client == nil {
		return nil, errors.New("nothing was changed: give the Cluster a Client")
	}
	conn = &connection{&remote.Cluster{Client: c.Client, Timeout: cmp.Or(c.Timeout, defaultTimeout)}, c.StoreOptions}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	if conn.Node, err = c.Client.Status(ctx); err != nil {
		return nil, fmt.Errorf("nothing was changed, because the cluster's settings cannot be read: %w", err)
	}
	return conn, nil
}

func (c *connection) openStore() (*s3store.Store, error) {
	if !c.HasStore() {
		return nil, remote.ErrNoStore
	}
	return s3store.Open(c.Node.GetSettings().GetStore(), c.storeOptions...)
}

// beginCopy begins an ingest of copies. They go to the cells of their originals, and so keep any ties.
func (c *connection) beginCopy(ctx context.Context, table string) (*client.Ingest, error) {
	ctx, cancel := c.Bound(ctx)
	defer cancel()
	return c.BeginIngestWith(ctx, table, parquet.TiedCells)
}

func (c *connection) openBackups() (*backup.Vault, error) {
	if err := remote.NeedWholeCluster(c.Node); err != nil {
		return nil, err
	}
	if !c.HasStore() {
		return nil, remote.ErrNoStore
	}
	vault, err := backup.Open(c.Node.GetSettings(), c.storeOptions...)
	if err == nil {
		vault.Register = c.Register
	}
	return vault, err
}

func (c *connection) isOwn(f *tampv1.File) bool {
	return strings.HasPrefix(f.Path, c.Node.GetSettings().GetRoot()+"/")
}

// eachLiveRun visits one version of a table, whose listing may be too large to hold or to fetch within the timeout.
// Its import may be unfinished.
func eachLiveRun(ctx context.Context, conn *connection, table string, visit func(*tampv1.Run) error) error {
	return eachLiveRunOf(ctx, conn, table, func(*tampv1.Table) {}, visit)
}

// eachLiveRunOf first shows the table as it is at that version.
func eachLiveRunOf(ctx context.Context, conn *connection, tableName string, begin func(*tampv1.Table), visit func(*tampv1.Run) error) error {
	return conn.ListPatiently(ctx, &tampv1.ListFilesRequest{Table: tableName, Unfinished: true, ReadsPacks: true}, func(part *tampv1.Listing) error {
		if phase := catalog.PhaseOf(part.GetTable()); phase == table.PhaseRestoring {
			return errors.New(phase.NoReads(tableName))
		}
		if part.GetTable() != nil {
			begin(part.GetTable())
		}
		for _, run := range part.Runs {
			if err := visit(run); err != nil {
				return err
			}
		}
		return nil
	})
}
