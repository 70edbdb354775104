// Package api is the Tamp gRPC service of one node. It does the work that grows with a request's size
// on the caller's goroutine (decoding, checking limits, expanding grants, walking images), so that the
// node's step loops only decide.
//
// Changes go through the node's door: a stream has a session of its own (session.go), and a plain call borrows one
// (exchange.go). Reads go to this node's replica once it has caught up with its leader, or are relayed to a node that
// has one (relay.go). The service keeps no state that safety needs. It bounds what each caller can make the node hold,
// and hands back any job whose grant it could not send.
package api

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/chores/roster"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/intake"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// MaxAnswerBytes is more than the largest job, which is the one thing that is never sent in parts.
const MaxAnswerBytes = 32 << 20

// Service implements tampv1.TampServer.
type Service struct {
	// CopiedFolder is what NodeStatus says of the data folder.
	CopiedFolder atomic.Bool
	// Clock bounds every cutoff of retention that this node logs.
	Clock *retention.Clock
	// Checks is where this node's collectors find workers to read outputs.
	Checks *checks.Desk
	// Lookout renews the store leases of this node's replicas.
	Lookout *shipper.Lookout
	// lookers are the workers that list the store for this node if it cannot.
	lookers lookers

	tampv1.UnimplementedTampServer
	node         *node.Node
	log          *slog.Logger
	store        roster.Connection
	copies       ownCopies
	certificate  func() Certificate
	founding     sync.Mutex
	leads        leadsHint
	longListings listingShares
	largeRuns    largeRuns
	rounds       rounds
	offsetSlots  chan struct{}
	decoded      intake.Budget
	pasts        pastCache
	watch        watch
	lastMove     lastMove
	// reachedLevel5 is set once isAtLevel5 has held.
	reachedLevel5 atomic.Bool
	// originals is the last list of credentials that shard 0 gave.
	originals atomic.Pointer[tampv1.CredentialList]
}

// New returns the service of a node, which need not be in a cluster yet.
func New(n *node.Node, certificate func() Certificate, log *slog.Logger) *Service {
	s := &Service{node: n, certificate: certificate, log: log, Checks: checks.NewDesk(time.Now, s3store.MaxSmallCheckBytes)}
	s.Lookout, s.offsetSlots = s.newLookout(), newOffsetSlots()
	s.Clock = retention.NewClock(s.otherClocks)
	return s
}

// genesis fails before init.
func (s *Service) genesis() (*tampv1.Genesis, error) {
	if g := s.node.Genesis(); g != nil {
		return g, nil
	}
	return nil, statusOfFault(node.ErrNoCluster)
}

// statusOfFault turns a node's error into a status. Whatever is not the caller's doing is Unavailable,
// which tells it to ask again, of any node.
func statusOfFault(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.FromContextError(err).Err()
	case errors.Is(err, node.ErrBadGenesis):
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, err.Error())
	case errors.Is(err, node.ErrConflict):
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
	}
	return status.Error(codes.Unavailable, err.Error())
}

var codeOfRefusal = map[tampv1.RefusalCode]codes.Code{
	tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST:   codes.InvalidArgument,
	tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND:     codes.NotFound,
	tampv1.RefusalCode_REFUSAL_CODE_EXISTS:        codes.AlreadyExists,
	tampv1.RefusalCode_REFUSAL_CODE_THROTTLED:     codes.ResourceExhausted,
	tampv1.RefusalCode_REFUSAL_CODE_DENIED:        codes.PermissionDenied,
	tampv1.RefusalCode_REFUSAL_CODE_CONFLICT:      codes.FailedPrecondition,
	tampv1.RefusalCode_REFUSAL_CODE_OTHER_CLUSTER: codes.Unavailable,
}

func statusOfRefusal(r *tampv1.Refusal) error {
	code, ok := codeOfRefusal[r.Code]
	if !ok {
		code = codes.Unknown
	}
	st := status.New(code, r.Reason)
	if detailed, err := st.WithDetails(r); err == nil {
		st = detailed
	}
	return st.Err()
}

func refuse(code tampv1.RefusalCode, reason string) error {
	// A reason may quote the request, and clients in other languages reject a string that is not UTF-8.
	return statusOfRefusal(&tampv1.Refusal{Code: code, Reason: strings.ToValidUTF8(reason, "?")})
}

func badRequest(err error) error {
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, err.Error())
}
