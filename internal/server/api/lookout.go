package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A node that cannot list the store has another machine list it, and judges the answer itself. So the cluster serves on
// when only one member, or only the coordinators, have lost the store.

const (
	// A node asks so many members, and so many workers, at once. It picks others the next time.
	helpersAsked = 3
	// A member that is asked turns to its workers if the store has not answered it by then.
	helperPatience = 500 * time.Millisecond
	// A worker has at most this many looks under way for one node, and this long for each.
	maxWorkerLooks, workerLookLimit = 64, 15 * time.Second
)

func (s *Service) newLookout() *shipper.Lookout {
	l := shipper.NewLookout()
	l.Helpers, l.Lender, l.Members = s.helpers, s.lender, s.memberLookers
	return l
}

// lender is the leader of shard 0, as far as this node's replicas know. A node without one asks the leader of its first shard.
func (s *Service) lender(anyMember bool) shipper.Lender {
	id := s.node.FirstLeader()
	if anyMember && (id == 0 || id == s.node.ID()) {
		id = append(someOf(s.otherMembers()), 0)[0]
	}
	if id == 0 || id == s.node.ID() {
		return nil
	}
	return func(ctx context.Context) (*wire.Sighting, error) {
		return wire.NewLookoutClient(s.node.Conn(id)).LastSighting(ctx, &wire.SightingRequest{})
	}
}

func (s *Service) otherMembers() (ids []uint64) {
	for _, member := range s.node.Placement().Current() {
		if member.GetId() != s.node.ID() {
			ids = append(ids, member.GetId())
		}
	}
	return ids
}

func (s *Service) helpers() []shipper.Looker {
	helpers := s.lookers.some()
	for _, id := range someOf(s.otherMembers()) {
		helpers = append(helpers, s.lookerOf(id))
	}
	return helpers
}

func (s *Service) memberLookers() (all []shipper.Looker, first shipper.Looker) {
	for _, id := range s.otherMembers() {
		if all = append(all, s.lookerOf(id)); id == s.node.LeaderOfShard0() {
			first = s.lookerOf(id)
		}
	}
	return all, first
}

func (s *Service) lookerOf(member uint64) shipper.Looker {
	return func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		result, err := wire.NewLookoutClient(s.node.Conn(member)).Look(ctx, look)
		return result.GetPaths(), err
	}
}

func someOf[T any](all []T) []T {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(len(all), helpersAsked)]
}

// LookoutServer returns the service by which this node looks for other members.
func (s *Service) LookoutServer() wire.LookoutServer { return lookoutService{service: s} }

type lookoutService struct {
	wire.UnimplementedLookoutServer
	service *Service
}

// LastSighting implements wire.LookoutServer.
func (l lookoutService) LastSighting(context.Context, *wire.SightingRequest) (*wire.Sighting, error) {
	return l.service.Lookout.Lend(), nil
}

// Look implements wire.LookoutServer. It lists nothing but the chains in this cluster's own store.
func (l lookoutService) Look(ctx context.Context, look *tampv1.StoreLook) (*tampv1.StoreLookResult, error) {
	s := l.service
	settings := s.node.Settings()
	if settings == nil { // A spare member has no replica.
		settings, _ = s.currentSettings(ctx) // Without them the look is refused.
	}
	outside := func(r *tampv1.StoreRange) bool {
		return !strings.HasPrefix(r.GetPrefix(), chain.Prefix(settings.GetRoot()))
	}
	if settings.GetStore().GetEndpoint() == "" || !settings.GetStore().SameObjects(look.GetStore()) || slices.ContainsFunc(look.GetRanges(), outside) {
		return nil, status.Error(codes.FailedPrecondition, "the look is not at the chain in this member's store")
	}
	own := func(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
		store, err := s.OpenStore(settings.GetStore())
		if err != nil {
			return nil, err
		}
		return s3store.Look(ctx, store, look)
	}
	var first atomic.Pointer[tampv1.StoreLookResult]
	err := shipper.Race(ctx, chores.Machine{}, look, own, s.lookers.some(), helperPatience, func(paths []string, _ bool) bool {
		first.CompareAndSwap(nil, &tampv1.StoreLookResult{Paths: paths})
		return true
	})
	if result := first.Load(); result != nil {
		return result, nil
	}
	return nil, status.Errorf(codes.Unavailable, "cannot list the store: %v", err)
}

// lookers are the workers that offer this node to list the store.
type lookers struct {
	mu  sync.Mutex
	all []*workerLooker
}

// A workerLooker is one worker's offer. It ends with that worker's stream.
type workerLooker struct {
	// The stream sends what is put here.
	asked chan *tampv1.StoreLook
	gone  chan struct{}

	lastID  atomic.Uint64
	waiting sync.Map // From a look's id to the channel for its result.
}

func (l *lookers) add() (w *workerLooker, leave func()) {
	w = &workerLooker{asked: make(chan *tampv1.StoreLook, maxWorkerLooks), gone: make(chan struct{})}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, w)
	return w, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.all = slices.DeleteFunc(l.all, func(other *workerLooker) bool { return other == w })
		close(w.gone)
	}
}

func (l *lookers) some() (picked []shipper.Looker) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range someOf(l.all) {
		picked = append(picked, w.look)
	}
	return picked
}

var errWorkerAway = errors.New("the worker has gone, or takes no more looks")

func (w *workerLooker) look(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
	id, answered := w.lastID.Add(1), make(chan *tampv1.StoreLookResult, 1)
	w.waiting.Store(id, answered)
	defer w.waiting.Delete(id)
	wait := workerLookLimit
	if deadline, limited := ctx.Deadline(); limited {
		wait = min(wait, max(time.Until(deadline), 0))
	}
	select {
	case w.asked <- &tampv1.StoreLook{Id: id, Store: look.GetStore(), Ranges: look.GetRanges(), WaitMs: uint64(wait.Milliseconds())}:
	default:
		return nil, errWorkerAway
	}
	select {
	case result := <-answered:
		if result.GetError() != "" {
			return nil, errors.New(result.GetError())
		}
		return result.GetPaths(), nil
	case <-w.gone:
		return nil, errWorkerAway
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// report ignores a result for which nobody waits.
func (w *workerLooker) report(result *tampv1.StoreLookResult) {
	if waiting, found := w.waiting.LoadAndDelete(result.GetId()); found {
		answered, _ := waiting.(chan *tampv1.StoreLookResult)
		answered <- result
	}
}
