package client

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// newColumns holds the declarations that an ingest's commit will carry.
type newColumns struct {
	mu       sync.Mutex
	requests []*tampv1.DeclareSchemaRequest
	// The table's spec as those leave it.
	spec *tampv1.TableSpec
}

func (n *newColumns) forCommit() []*tampv1.DeclareSchemaRequest {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.requests
}

// Declare is [Client.DeclareSchema] for the columns that the ingest's files need, but the table gets them only together with
// the files. So a commit that is refused, or never made, leaves no column. Give arrow_schema or columns, and write the files
// as the answer says. It may be called once for each file. Package parquet's Upload calls it.
//
// If another writer adds different columns before the commit, the commit is late: begin another ingest, and write the files again.
// Until an upgrade to level 5 is finished, the table gets the columns at once.
func (in *Ingest) Declare(ctx context.Context, request *tampv1.DeclareSchemaRequest) (*tampv1.TableSchema, error) {
	n := &in.columns
	n.mu.Lock()
	defer n.mu.Unlock()
	request = proto.CloneOf(request)
	request.Table, request.Id = in.Table.GetName(), in.GetTableId()
	spec := n.spec
	if spec == nil {
		// The lease's spec may be old, and then the commit would be late for certain.
		table, err := in.client.GetTable(ctx, request.Table)
		if err != nil {
			return nil, err
		}
		if spec = table.GetSpec(); table.GetId() != request.Id {
			spec = in.Table // The table was dropped, so the commit is late whatever it declares.
		}
	}
	trial := proto.CloneOf(request)
	trial.DryRun, trial.Spec = true, spec
	answer, err := in.client.DeclareSchema(ctx, trial)
	switch {
	case err != nil || !answer.GetChanged():
		return answer, err
	case !answer.GetDeclareAtCommit() && n.spec == nil:
		return in.client.DeclareSchema(ctx, request)
	case n.spec == nil:
		request.Spec = spec
	}
	n.requests, n.spec = append(n.requests, request), proto.CloneOf(spec)
	n.spec.FormatOptions, n.spec.Schema = answer.GetFormatOptions(), answer.GetSchema()
	return answer, nil
}

// Declares reports whether the ingest's commit gives its table new columns or wider types.
func (in *Ingest) Declares() bool { return len(in.columns.forCommit()) > 0 }
