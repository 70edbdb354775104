package access

import (
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/node/codec"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A credential may be limited to the tables whose names start with a prefix. Every request of such a caller comes
// through confine, which refuses whatever it does not know to be safe. So a new call is closed until it is listed there.

// blockRetryMs keeps a writer from asking for a block again and again. It takes a lease for each ingest instead.
const blockRetryMs = 60_000

// Sees reports whether a table is within the caller's limit, if it has one.
func (c *Caller) Sees(table string) bool { return strings.HasPrefix(table, c.Tables) }

// confine returns nil if a request stays within the caller's tables. It narrows one that spans tables, so that it does.
func (c *Caller) confine(request any) *tampv1.Refusal {
	if c.Tables == "" {
		return nil
	}
	switch r := request.(type) {
	case *codec.Request, *tampv1.BatchRequest:
		return nil // Their calls are confined one by one.
	case *tampv1.ListAddressesRequest:
		return nil // It names no table.
	case *tampv1.RenewRequest, *tampv1.CommitRequest, *tampv1.ReleaseRequest, *tampv1.DeclineRequest:
		return nil // These reach only the caller's own leases.
	case *tampv1.BeginIngestRequest, *tampv1.PinRequest, *tampv1.GetTableRequest, *tampv1.FindObjectRequest, *tampv1.TraceFileRequest,
		*tampv1.PruneFilesRequest, *tampv1.GetSchemaRequest, *tampv1.DeclareSchemaRequest, *tampv1.BeginEditionRequest, *tampv1.ClaimKeyRequest,
		*tampv1.DeleteRowsRequest, *tampv1.ListDeletionsRequest, *tampv1.CancelDeletionRequest,
		*tampv1.AlterTableRequest, *tampv1.DropTableRequest, *tampv1.CancelJobRequest, *tampv1.SubmitJobRequest:
		return c.refuseTable(r.(interface{ GetTable() string }).GetTable())
	case *tampv1.FindUnknownRequest:
		return nil // It has only a table's id, so its handler checks the name.
	case *tampv1.ListFilesRequest:
		if r.Backup != "" || r.At != "" {
			return c.refuseScope("reading a backup or a past time needs one that has no such limit")
		}
		return c.refuseTable(r.Table)
	case *tampv1.CreateTableRequest:
		if producer := r.GetSpec().GetRestoring(); producer != "" && !rules.IsCreation(producer) {
			return c.refuseScope("restoring a table needs one that has no such limit")
		}
		return c.refuseTable(r.GetSpec().GetName())
	case *tampv1.StatusRequest, *tampv1.OverviewRequest, *tampv1.ListUnneededRequest:
		// Their handlers leave out what is of other tables.
		return c.refuseTableIfNamed(r.(interface{ GetTable() string }).GetTable())
	case *tampv1.ListJobsRequest:
		if refusal := c.refuseTableIfNamed(r.Table); refusal != nil {
			return refusal
		}
		return c.narrow(&r.Prefix)
	case *tampv1.ListTablesRequest:
		return c.narrow(&r.Prefix)
	case *tampv1.ListOffsetsRequest:
		return c.narrow(&r.Prefix)
	case *tampv1.FollowTablesRequest:
		return c.narrow(&r.Prefix)
	case *tampv1.PollRequest:
		return c.narrow(&r.Tables)
	case *tampv1.CheckOutputsRequest:
		return c.narrow(&r.Tables)
	case *tampv1.TakeBlockRequest:
		refusal := c.refuseScope("a block's tokens are good for any table")
		refusal.RetryAfterMs = blockRetryMs
		return refusal
	}
	// Imports are among these, since one can name any object in the bucket, and later have it deleted.
	return c.refuseScope("this needs one that has no such limit")
}

func (c *Caller) confineCall(call *tampv1.Call) *tampv1.Refusal {
	if c.Tables == "" {
		return nil
	}
	message := call.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("request"))
	if field == nil {
		return c.confine(nil)
	}
	return c.confine(message.Mutable(field).Message().Interface())
}

// confineRequest is confine for a plain call or a stream's message.
func (c *Caller) confineRequest(request any) error {
	if refusal := c.confine(request); refusal != nil {
		return denial(codes.PermissionDenied, refusal.Reason)
	}
	return nil
}

func (c *Caller) narrow(prefix *string) *tampv1.Refusal {
	if strings.HasPrefix(c.Tables, *prefix) {
		*prefix = c.Tables
	}
	return c.refuseTable(*prefix)
}

func (c *Caller) refuseTableIfNamed(table string) *tampv1.Refusal {
	if table == "" {
		return nil
	}
	return c.refuseTable(table)
}

// refuseTable says the same whether or not the table exists.
func (c *Caller) refuseTable(table string) *tampv1.Refusal {
	if c.Sees(table) {
		return nil
	}
	return c.refuseScope(fmt.Sprintf("%.80q does not", table))
}

// RefusalOfOtherTable is for a handler that has looked up a table by its id, and found none within the caller's limit.
func (c *Caller) RefusalOfOtherTable(id uint64) *tampv1.Refusal {
	return c.refuseScope(fmt.Sprintf("none of those has the id %d", id))
}

func (c *Caller) refuseScope(why string) *tampv1.Refusal {
	return &tampv1.Refusal{
		Code:   tampv1.RefusalCode_REFUSAL_CODE_DENIED,
		Reason: fmt.Sprintf("the credential %q is limited to tables whose names start with %q, and %s", c.Name, c.Tables, why),
	}
}
