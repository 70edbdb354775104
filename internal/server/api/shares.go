package api

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each long listing holds a part or two and an old version of its table.
const maxLongListings = 2048

// listingShares divides the limit on listings of more than one part. A table or a client may have as many as remain
// free, so one that never reads its listings stops at half of the limit, and the others go on.
type listingShares struct {
	mu    sync.Mutex
	total int
	held  map[string]int // By the words that name a table or a client.
}

func (s *listingShares) acquire(table, client string) (release func(), err error) {
	holders := []string{fmt.Sprintf("table %q", table), client}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, holder := range holders {
		if held := s.held[holder]; held >= maxLongListings-s.total {
			return nil, statusOfRefusal(&tampv1.Refusal{
				Code: tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, RetryAfterMs: 1000,
				Reason: fmt.Sprintf("%s has %d of the %d long listings that this node is sending, which is its limit; finish or close some", holder, held, s.total),
			})
		}
	}
	s.count(holders, 1)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.count(holders, -1)
	}, nil
}

func (s *listingShares) count(holders []string, n int) {
	if s.held == nil {
		s.held = map[string]int{}
	}
	s.total += n
	for _, holder := range holders {
		s.held[holder] += n
		if s.held[holder] == 0 {
			delete(s.held, holder)
		}
	}
}

// ownerOf names the caller's credential or, if the cluster has none, the caller itself.
func ownerOf(ctx context.Context) uint64 {
	if credential := access.CallerOf(ctx).Owner; credential != 0 {
		return credential
	}
	if names := metadata.ValueFromIncomingContext(ctx, tampv1.ClientHeader); len(names) > 0 {
		return wire.AnonymousOwner(xxhash.Sum64String(names[0]))
	}
	return wire.AnonymousOwner(xxhash.Sum64String(clientOf(ctx)))
}

// clientOf names a caller by its connection or, if it came through the HTTP gateway, by its host.
func clientOf(ctx context.Context) string {
	if client := metadata.ValueFromIncomingContext(ctx, relayedForHeader); len(client) > 0 && access.CallerOf(ctx).Name == "" {
		return client[0]
	}
	var address string
	if p, ok := peer.FromContext(ctx); ok && p.Addr.Network() == "tcp" {
		address = p.Addr.String()
	} else if hops := metadata.ValueFromIncomingContext(ctx, "x-forwarded-for"); len(hops) > 0 {
		address = hops[0][strings.LastIndex(hops[0], " ")+1:] // The gateway itself adds the last.
	}
	if name := access.CallerOf(ctx).Name; name != "" {
		return fmt.Sprintf("the client at %s with the credential %q", address, name)
	}
	return "the client at " + address
}
