package api

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
)

// A plain call about a token waits this long for the store lease, before its caller is told why.
const storeLeasePatience = 3 * time.Second

// A read waits this long for its replica's store lease, and asks this often. The Python client gives its first try one second,
// so a longer wait would make it hang up before it heard the reason.
const readLeasePatience, readLeaseEvery = 500 * time.Millisecond, 20 * time.Millisecond

// withTables is readShard for all that tells of tables or backups. It fails unless the shard's phase allows reads and the
// replica has a store lease, since another cluster may otherwise have gone on in this one's place.
//
// It first waits a moment for the lease, as a leader does with a command. A replica that has just started, or whose look is
// a little late, then refuses nobody.
func (s *Service) withTables(ctx context.Context, shard uint32, f func(*catalog.Reader)) error {
	return s.readTables(ctx, shard, s.node.Read, f)
}

// walkTables is withTables for a function that looks at many tables. It waits behind the shard's commits.
func (s *Service) walkTables(ctx context.Context, shard uint32, f func(*catalog.Reader)) error {
	return s.readTables(ctx, shard, s.node.Walk, f)
}

func (s *Service) readTables(ctx context.Context, shard uint32, how shardRead, f func(*catalog.Reader)) error {
	for began := time.Now(); ; {
		var refusal *wire.Outcome
		var lacksOnlyLease bool
		err := s.readShardBy(ctx, shard, how, func(c *catalog.Reader) {
			if refusal = cmp.Or(c.RefuseRead(), c.RefuseIfStale()); refusal == nil {
				f(c)
			}
			lacksOnlyLease = cmp.Or(c.RefuseRead(), c.RefuseBeforeFirstLook()) == nil
		})
		switch {
		case err != nil || refusal == nil:
			return statusOfFault(err)
		case !lacksOnlyLease || time.Since(began) >= readLeasePatience:
			return statusOfRefusal(refusal.GetRefusal())
		case !(chores.Machine{}).Sleep(ctx, readLeaseEvery):
			return statusOfFault(ctx.Err())
		}
	}
}

// explainStoreLease returns an error if a commit, a renewal or a release has no outcome, and its shard waits for the store.
// Leaders never refuse those, since they may yet apply. So the error, like any other, says only to send them again.
func (s *Service) explainStoreLease(calls []door.Call, outcomes []*wire.Outcome) error {
	for _, call := range calls {
		if _, hasToken := (wire.Request{Command: call.Command, Result: call.Result}).Token(); hasToken && outcomes[call.ID] == nil {
			if why := s.node.WhyCommitsWait(call.Shard); why != "" {
				return status.Errorf(codes.Unavailable, "%s. No lease runs out meanwhile, so ask again", why)
			}
		}
	}
	return nil
}
