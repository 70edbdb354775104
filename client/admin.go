package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CreateTable makes a table. It also succeeds if the table exists with this very spec.
func (c *Client) CreateTable(ctx context.Context, spec *tampv1.TableSpec) (*tampv1.Table, error) {
	return c.CreateTableToImport(ctx, spec, "")
}

// CreateTableToImport is CreateTable, but a table that it makes can be neither read nor written until the import of this name has ended.
func (c *Client) CreateTableToImport(ctx context.Context, spec *tampv1.TableSpec, importName string) (*tampv1.Table, error) {
	defer c.blocks.forget(spec.GetName())
	var table *tampv1.Table
	// No table has this id, so the first request makes none, and only learns the last drop. A conflict after that means
	// a newer drop, which may be of the very table that an unanswered try has made.
	const asking = math.MaxUint64
	var droppedID uint64 = asking
	var sent tries
	err := c.retry(ctx, func(ctx context.Context, n *node, _ func()) (err error) {
		for {
			table, err = n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: spec, DroppedId: new(droppedID), ImportName: importName}, sent.next())
			switch refusal := refusalOf(err); {
			case droppedID == asking && refusal.GetCode() != tampv1.RefusalCode_REFUSAL_CODE_CONFLICT:
				return err
			case droppedID != asking && (refusal.GetDroppedId() == 0 || sent.unanswered):
				return sent.judge(err)
			default:
				droppedID = refusal.GetDroppedId()
			}
		}
	})
	return table, err
}

// GetTable returns a table's spec, version and totals.
func (c *Client) GetTable(ctx context.Context, table string) (*tampv1.Table, error) {
	response, err := unary(ctx, c, tampv1.TampClient.GetTable, &tampv1.GetTableRequest{Table: table})
	return response.GetTable(), err
}

// AlterTable changes a table's policy, pauses, retention, downsampling or joining of windows, drops cells or a file, or forces a merge.
// If the request has no id, it applies to the table as it is now.
func (c *Client) AlterTable(ctx context.Context, request *tampv1.AlterTableRequest) (*tampv1.Table, error) {
	if request.GetId() == 0 {
		table, err := c.GetTable(ctx, request.GetTable())
		if err != nil {
			return nil, err
		}
		request = proto.CloneOf(request)
		request.Id, request.Revision = table.GetId(), table.GetRevision()
	}
	defer c.blocks.forget(request.GetTable())
	return change(ctx, c, tampv1.TampClient.AlterTable, request)
}

// DropTable drops the table with this name and id. It is refused while the table's deleting is paused.
func (c *Client) DropTable(ctx context.Context, table string, id uint64) error {
	defer c.blocks.forget(table)
	return remove(ctx, c, tampv1.TampClient.DropTable, &tampv1.DropTableRequest{Table: table, Id: id})
}

// DropEmptyTable is DropTable for a table that has no files. If it has any, the call is a conflict.
func (c *Client) DropEmptyTable(ctx context.Context, table string, id uint64) error {
	defer c.blocks.forget(table)
	return remove(ctx, c, tampv1.TampClient.DropTable, &tampv1.DropTableRequest{Table: table, Id: id, IfEmpty: true})
}

// CancelJob ends a job and frees its inputs, quarantined ones too. If a try goes unanswered and the job is then gone,
// the outcome is unknown: it may have committed first.
func (c *Client) CancelJob(ctx context.Context, table string, job uint64) error {
	_, err := change(ctx, c, tampv1.TampClient.CancelJob, &tampv1.CancelJobRequest{Table: table, Job: job})
	return err
}

// remove counts "not found" as success once a try has gone unanswered, since that try may have done it.
func remove[Request any](ctx context.Context, c *Client, method unaryMethod[Request, tampv1.Table], request *Request) error {
	var sent tries
	return c.retry(ctx, func(ctx context.Context, n *node, _ func()) error {
		_, err := method(n, ctx, request, sent.next())
		if sent.unanswered && refusalOf(err).GetCode() == tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND {
			return nil
		}
		return sent.judge(err)
	})
}

// ListTables returns the tables whose names start with prefix, by name.
func (c *Client) ListTables(ctx context.Context, prefix string) ([]*tampv1.Table, error) {
	return c.listTables(ctx, &tampv1.ListTablesRequest{Prefix: prefix})
}

// ListHandedOver returns the tables whose files an importer may delete, with the dropped ones that a backup may have.
func (c *Client) ListHandedOver(ctx context.Context) ([]*tampv1.Table, error) {
	tables, err := c.listTables(ctx, &tampv1.ListTablesRequest{DroppedAfterExport: true})
	return slices.DeleteFunc(tables, func(t *tampv1.Table) bool { return !t.HandedOver() }), err
}

func (c *Client) listTables(ctx context.Context, req *tampv1.ListTablesRequest) ([]*tampv1.Table, error) {
	var tables []*tampv1.Table
	err := c.retry(ctx, func(ctx context.Context, n *node, heard func()) error {
		tables = nil
		return receiveAll(ctx, n.ListTables, req, heard, func(part *tampv1.ListTablesResponse) error {
			tables = append(tables, part.GetTables()...)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(tables, func(a, b *tampv1.Table) int { return cmp.Compare(a.GetSpec().GetName(), b.GetSpec().GetName()) })
	return tables, nil
}

// FindUnknown returns those of some objects, which were seen in a table's folders, that Tamp neither uses nor will collect.
func (c *Client) FindUnknown(ctx context.Context, tableID uint64, paths []string) ([]string, error) {
	response, err := unary(ctx, c, tampv1.TampClient.FindUnknown, &tampv1.FindUnknownRequest{TableId: tableID, Paths: paths})
	return response.GetPaths(), err
}

// ListJobs returns jobs that are running, waiting or quarantined.
func (c *Client) ListJobs(ctx context.Context, request *tampv1.ListJobsRequest) (*tampv1.ListJobsResponse, error) {
	return unary(ctx, c, tampv1.TampClient.ListJobs, request)
}

// Configure changes the settings that are not zero, and returns them all.
// If they have no revision, it applies to the settings as they are now.
func (c *Client) Configure(ctx context.Context, settings *tampv1.Settings) (*tampv1.Settings, error) {
	return c.ConfigureWith(ctx, settings, MoveOptions{})
}

// ConfigureWith is [Client.Configure] for a change that would otherwise be refused: some moves of the store, and turning the store lease off.
func (c *Client) ConfigureWith(ctx context.Context, settings *tampv1.Settings, move MoveOptions) (*tampv1.Settings, error) {
	if settings.SizeVT() > 0 && settings.GetRevision() == 0 {
		seen, err := c.Configure(ctx, nil)
		if err != nil {
			return nil, err
		}
		settings = proto.CloneOf(settings)
		settings.Revision = seen.GetRevision()
	}
	if settings.SizeVT() > 0 {
		defer c.blocks.forgetAll()
	}
	if settings.GetStore().GetEndpoint() != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, tampv1.MoveHeader, rand.Text())
	}
	return change(ctx, c, tampv1.TampClient.Configure, &tampv1.ConfigureRequest{Settings: settings, AllowMissing: move.AllowMissing, OldStoreGone: move.OldStoreGone, AcceptDataLoss: move.AcceptDataLoss})
}

// CreateBackup returns the id of a complete backup that includes everything acknowledged before the call.
func (c *Client) CreateBackup(ctx context.Context) (id string, err error) {
	backup, err := change(ctx, c, tampv1.TampClient.CreateBackup, &tampv1.CreateBackupRequest{Request: randomID()})
	return backup.GetId(), err
}

// HeldBackups returns the backups whose files the cluster holds, whether or not the store still has them.
func (c *Client) HeldBackups(ctx context.Context) (*tampv1.HeldBackups, error) {
	return unary(ctx, c, tampv1.TampClient.ListHeldBackups, &tampv1.ListHeldBackupsRequest{})
}

// KeepBackup adds uses to a backup, which does not expire while it has any, or ends them.
func (c *Client) KeepBackup(ctx context.Context, request *tampv1.KeepBackupRequest) error {
	_, err := change(ctx, c, tampv1.TampClient.KeepBackup, request)
	return err
}

// DeleteBackup ends a backup, so that the files which only it names can go.
func (c *Client) DeleteBackup(ctx context.Context, request *tampv1.DeleteBackupRequest) error {
	_, err := change(ctx, c, tampv1.TampClient.DeleteBackup, request)
	return err
}

// Status returns the view of any one member. Its settings include every change that was acknowledged before the call, so it
// waits for a shard that has a leader. The rest may be behind. [Client.Overview] and [Client.NodeStatus] need no quorum.
func (c *Client) Status(ctx context.Context) (*tampv1.NodeStatus, error) {
	return c.status(ctx, &tampv1.StatusRequest{CurrentSettings: true})
}

// UnprovenStatus is [Client.Status], but does not wait for a cluster to read its store after a cold start. Its settings may then
// be those of old copies of the disks. It is for moving from a store that is gone.
func (c *Client) UnprovenStatus(ctx context.Context) (*tampv1.NodeStatus, error) {
	return c.status(ctx, &tampv1.StatusRequest{CurrentSettings: true, UnprovenSettings: true})
}

func (c *Client) status(ctx context.Context, request *tampv1.StatusRequest) (state *tampv1.NodeStatus, err error) {
	err = c.retry(ctx, func(ctx context.Context, n *node, _ func()) error {
		if state, err = n.Status(ctx, request); err == nil && state.GetSettings() == nil {
			return errLoading
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.store.hear(state.GetSettings().GetStore())
	return state, nil
}

// Overview returns the whole cluster as the node at an address sees it. If a table is named, it says why that is or is not merging.
// It needs no quorum.
func (c *Client) Overview(ctx context.Context, address, table string) (*tampv1.ClusterStatus, error) {
	return direct(ctx, c, address, tampv1.TampClient.Overview, &tampv1.OverviewRequest{Table: table})
}

// NodeStatus asks one node for its view, once. The address need not be among the client's.
func (c *Client) NodeStatus(ctx context.Context, address string) (*tampv1.NodeStatus, error) {
	state, err := direct(ctx, c, address, tampv1.TampClient.Status, &tampv1.StatusRequest{})
	if genesis, own := state.GetGenesis(), c.membership.id.Load(); genesis != nil && genesis.ClusterId != own {
		c.membership.meetStranger(genesis.Succeeds(own))
	}
	return state, err
}

// directChange is direct for a call that changes something.
func directChange[Request, Response any](ctx context.Context, c *Client, address string, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	return direct(ctx, c, address, func(n tampv1.TampClient, ctx context.Context, request *Request, _ ...grpc.CallOption) (*Response, error) {
		var sent tries
		response, err := method(n, ctx, request, sent.next())
		return response, sent.judge(err)
	}, request)
}

// direct makes one try on one node.
func direct[Request, Response any](ctx context.Context, c *Client, address string, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	var n *node
	// A connection that is backing off, or pausing before it dials, repeats its last error, though the node may be back.
	usable := func(n *node) bool {
		conn := n.connection(ctx)
		return n.address == address && conn.GetState() != connectivity.TransientFailure && conn.pausing(ctx) == nil
	}
	nodes := c.nodes()
	if i := slices.IndexFunc(nodes, usable); i >= 0 {
		n = nodes[i]
	} else {
		var err error
		if n, err = c.config.dial(address); err != nil {
			return nil, err
		}
		defer n.close()
	}
	ctx, done := n.pin(ctx) // Another call may give up the connection meanwhile.
	defer done(false)
	response, err := method(n, ctx, request)
	if final, ok := errors.AsType[finalError](err); ok {
		return nil, final.error
	}
	if refusal := refusalOf(err); refusal != nil {
		return nil, fmt.Errorf("%s: %w", address, refusedError(refusal))
	}
	if err != nil && ctx.Err() != nil {
		return nil, unknownError(ctx.Err(), n.trouble(errSilent))
	}
	if err != nil {
		return nil, unknownError(n.trouble(err), nil)
	}
	return response, nil
}
