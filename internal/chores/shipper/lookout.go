package shipper

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Looker lists the store, with this node's keys or through another machine.
type Looker func(context.Context, *tampv1.StoreLook) (paths []string, err error)

// A Lender returns another member's Lookout.Lend.
type Lender func(context.Context) (*wire.Sighting, error)

// A Lookout lets all of a node's replicas renew their store leases by one look, which is usually another member's.
// So an idle cluster stays cheap. It is safe for concurrent use.
type Lookout struct {
	// Clock reads the node's clocks.
	Clock func() outbox.Instant
	// Helpers, if it is set, returns some members and workers to ask when this node gets no answer from the store.
	Helpers func() []Looker
	// Lender, if it is set, returns the member that looks for the whole cluster. It returns nil on that member, and if there is none.
	// For a replica that has no lease, any other member will do then.
	Lender func(anyMember bool) Lender

	// Members, if it is set, returns all the other members, and which of them leads shard 0, if one is known to.
	Members func() (all []Looker, first Looker)

	other atomic.Pointer[otherStore]
	// lastToSave is of the replica that has last settled a link as a leader, until it has compared stores.
	lastToSave atomic.Pointer[comparer]

	mu sync.Mutex
	// When a replica last compared this member's store with the others'.
	comparedAt outbox.Instant
	last       *sighting
	// The last for which the store answered.
	answered *sighting
	// When the latest shared look began, and whether it is still under way.
	began   outbox.Instant
	looking bool
	// The last look had no answer, and nothing else on this node has had one since.
	resting bool
}

// NewLookout returns one that reads the machine's clocks.
func NewLookout() *Lookout {
	origin := time.Now()
	return &Lookout{Clock: func() outbox.Instant {
		now := time.Now()
		return outbox.Instant{Monotonic: now.Sub(origin), Wall: time.Duration(now.UnixNano())}
	}}
}

// A sighting is what one replica's look found, for the node's other replicas. It never changes.
type sighting struct {
	// The store, and the chain in it.
	endpoint string
	chain    uint64
	began    outbox.Instant
	// Why nobody could list the store, if nobody could.
	failure error
	// The store had the latest links of the replica that looked, and none after them.
	own bool
	// The paths of the notices of all shards.
	notices []string
}

func (l *Lookout) latest() *sighting {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Lend returns the latest sighting for another member.
func (l *Lookout) Lend() *wire.Sighting {
	l.mu.Lock()
	s := l.answered
	l.mu.Unlock()
	if s == nil || !s.own {
		return &wire.Sighting{}
	}
	return &wire.Sighting{Endpoint: s.endpoint, Chain: s.chain, AgeMs: uint64(l.Clock().Since(s.began).Milliseconds()) + 1, Notices: s.notices}
}

func (l *Lookout) lender(anyMember bool) Lender {
	if l.Lender == nil {
		return nil
	}
	return l.Lender(anyMember)
}

// borrow returns a lender's sighting if that is young enough, or nil. Only its age passes between the machines. That is
// counted back from before the question, so the look never seems later than it was.
func borrow(ctx context.Context, lender Lender, askedAt outbox.Instant, youngerThan time.Duration) *sighting {
	brief, cancel := context.WithTimeout(ctx, min(askEvery, youngerThan/2))
	defer cancel()
	lent, err := lender(brief)
	if err != nil || lent.GetEndpoint() == "" || lent.GetAgeMs() >= uint64(youngerThan.Milliseconds()) {
		return nil
	}
	age := time.Duration(lent.GetAgeMs()) * time.Millisecond
	began := outbox.Instant{Monotonic: askedAt.Monotonic - age, Wall: askedAt.Wall - age}
	return &sighting{endpoint: lent.GetEndpoint(), chain: lent.GetChain(), began: began, own: true, notices: lent.GetNotices()}
}

// begin reports whether the caller is to make the node's next look, and then to publish it. One that has failed is repeated
// after a rest. One that is still under way after the caller's patience holds up no other.
func (l *Lookout) begin(patience, rest time.Duration) (began outbox.Instant, yours bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Clock()
	if age := now.Since(l.began); l.looking && age < patience || l.resting && age < rest {
		return now, false
	}
	l.began, l.looking = now, true
	return now, true
}

// publish ends the look for which begin gave an instant.
func (l *Lookout) publish(began outbox.Instant, s *sighting) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.looking, l.resting = l.looking && began != l.began, s.failure != nil
	if l.last == nil || !l.last.own || s.began.Monotonic >= l.last.began.Monotonic {
		l.last = s
	}
	if l.last.failure == nil {
		l.answered = l.last
	}
}

// noteAnswer says that the store has answered some other request, so that a lease which has ended is renewed at once.
func (l *Lookout) noteAnswer() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.resting = false
}

// Race lists the store by the node's own looker. If that fails, or has not answered after some patience, it asks the helpers too.
// It gives each listing to take, which may be called from several goroutines, until take returns true. It returns the error
// of the node's own looker.
func Race(ctx context.Context, env chores.Env, look *tampv1.StoreLook, own Looker, helpers []Looker, patience time.Duration, take func(paths []string, isOwn bool) bool) (ownErr error) {
	racing, end := context.WithCancel(ctx)
	defer end()
	ownEnded := make(chan struct{})
	ask := func(looker Looker, isOwn bool) error {
		paths, err := looker(racing, look)
		if err == nil && take(paths, isOwn) {
			end()
		}
		return err
	}
	err := chores.Each(env, 1+len(helpers), 1+len(helpers), func(i int) error {
		if i == 0 {
			defer close(ownEnded)
			ownErr = ask(own, true)
			return nil
		}
		select {
		case <-ownEnded:
		case <-racing.Done():
		case <-time.After(patience):
		}
		if racing.Err() == nil {
			_ = ask(helpers[i-1], false) // The node's own error says most to its operator.
		}
		return nil
	})
	return cmp.Or(ownErr, err)
}
