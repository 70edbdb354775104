package api

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/metadata"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// nameWriter takes the writer of a request that names none from the client's header. Clients that share a credential
// are then slowed each by its own commits.
func nameWriter(ctx context.Context, req *tampv1.BeginIngestRequest) {
	if req == nil || req.Writer != 0 {
		return
	}
	if names := metadata.ValueFromIncomingContext(ctx, tampv1.ClientHeader); len(names) > 0 {
		req.Writer = xxhash.Sum64String(names[0])
	}
}
