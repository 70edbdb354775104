package client

import (
	"context"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ClaimKey makes this the only ingest that can commit under a random key, which was made at some time. It is for a
// request that may be repeated and has no sequence. The error is a duplicate verdict if another has committed.
func (in *Ingest) ClaimKey(ctx context.Context, key uint64, made time.Time) error {
	request := &tampv1.ClaimKeyRequest{Table: in.GetTable().GetName(), Token: in.GetToken(), Key: key, UnixMs: made.UnixMilli()}
	verdict, err := unary(ctx, in.client, tampv1.TampClient.ClaimKey, request)
	if err != nil || verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_RENEWED {
		return err
	}
	if in.table != nil {
		in.client.blocks.heed(in.table, verdict)
	}
	return &VerdictError{Kind: verdict.GetKind(), Reason: verdict.GetReason()}
}

// Forget is Close, and has the table's next ingest begin with a call, which gives its spec as it then is.
func (in *Ingest) Forget() {
	in.client.blocks.forget(in.GetTable().GetName())
	in.Close()
}
