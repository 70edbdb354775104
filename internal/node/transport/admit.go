package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A copy of a data folder, or a replacement that was given the wrong name, greets its peers exactly as the
// real member does. Admitting it would make them refuse the real one. So a member calls each new process
// back, and admits it only if it is the one that listens at the member's address. A process at another
// address is admitted only if it has announced that address, and no member reaches another at the old one.

const (
	identifyTimeout = 2 * time.Second
	// A refused process redials several times a second. It is called back only this often.
	refusalMemory = time.Second
)

// admission is what a member has found out about the processes that call in one peer's name.
type admission struct {
	// admitted is the latest process that passed.
	admitted atomic.Uint64

	// mu is held during a call back, so that a process's connections share one.
	mu        sync.Mutex
	refused   uint64
	refusedAt time.Time
	refusal   error
}

// Process returns the random name of this process, or of the latest that was admitted as another member, or 0.
func (t *Transport) Process(member uint64) uint64 {
	if member == t.cfg.ID {
		return t.process
	}
	if p := t.peer(member); p != nil {
		return p.admission.admitted.Load()
	}
	return 0
}

// admit refuses a caller that is not the member's own process. It learns the move of one that is.
func (t *Transport) admit(ctx context.Context, from *peer, g *wire.Greeting) error {
	if err := t.checkNotReplaced(g); err != nil {
		return err
	}
	a := &from.admission
	if g.Process != 0 && a.admitted.Load() == g.Process {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	case g.Process != 0 && a.admitted.Load() == g.Process:
		return nil
	case a.refused == g.Process && time.Since(a.refusedAt) < refusalMemory:
		return a.refusal
	}
	err := t.callBack(g)
	if status.Code(err) == codes.PermissionDenied {
		if a.refused != g.Process {
			t.cfg.Logger.Warn("refused a second process that runs as a member; it has a copy of the member's data folder, or the wrong --name", "member", t.name(g.From))
		}
		a.refused, a.refusedAt, a.refusal = g.Process, time.Now(), err
	}
	if err != nil {
		return err
	}
	if g.Move.GetMember() == g.From {
		t.cfg.Addresses.learn(g.Move)
	}
	a.admitted.Store(g.Process)
	return nil
}

func (t *Transport) checkNotReplaced(g *wire.Greeting) error {
	if known := t.cfg.Addresses.move(g.From); g.Move.GetNumber() < known.GetNumber() {
		return status.Errorf(codes.PermissionDenied, "member %s has moved to %s, so this node has been replaced. "+
			"If that was a mistake, stop the node there, and restart this one with its own address in --advertise", t.name(g.From), known.Address)
	}
	return nil
}

// askRefusers asks one peer that refuses this process at a time, and leaves the rest to their next refusals.
func (t *Transport) askRefusers() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case refuser := <-t.refusers:
			t.recallOwnMove(refuser)
		}
		select {
		case <-t.ctx.Done():
			return
		case <-time.After(refusalMemory):
		}
	}
}

// recallOwnMove asks a peer where it takes this member to be. If that address leads to this very process, nobody
// has replaced it: it only lacks its own move, as after a join through a machine that is out of date.
func (t *Transport) recallOwnMove(from *peer) {
	book, self := t.cfg.Addresses, t.cfg.ID
	request := &wire.JoinRequest{Name: t.name(self), Process: t.process, ClusterId: t.cfg.Genesis.ClusterId}
	reply, err := Join(t.ctx, from.address(), request, t.cfg.DialOptions)
	if err != nil || reply.Genesis.GetClusterId() != request.ClusterId {
		return
	}
	for _, move := range reply.Moves {
		if move.Member == self && move.Number > book.Own().GetNumber() && t.processAt(t.ctx, move.Address, self) == t.process {
			book.learnExcept(0, move)
		}
	}
}

// callBack outlasts the caller's patience if need be. Its result then serves the caller's next attempt.
func (t *Transport) callBack(g *wire.Greeting) error {
	address := t.cfg.Addresses.Address(g.From)
	moved := g.Move.GetNumber() > t.cfg.Addresses.move(g.From).GetNumber()
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	var others errgroup.Group
	if moved {
		others.Go(func() error {
			_, err := AskWhetherVacant(ctx, t.cfg.Addresses, &wire.Process{ClusterId: g.ClusterId, Member: g.From, Id: g.Process}, t.cfg.DialOptions)
			return err
		})
	}
	found := t.processAt(t.ctx, address, g.From)
	if found == 0 && moved {
		if err := others.Wait(); err != nil {
			return t.errSecondProcess(g.From, address)
		}
		address = g.Move.Address
		found = t.processAt(t.ctx, address, g.From)
	}
	switch found {
	case 0:
		return status.Errorf(codes.Unavailable, "that node cannot call this one back at %s; if this one has moved, restart it with --advertise", address)
	case g.Process:
		return nil
	}
	return t.errSecondProcess(g.From, address)
}

func (t *Transport) errSecondProcess(member uint64, address string) error {
	return status.Errorf(codes.PermissionDenied, "member %s is already running at %s, so this node has a copy of its data folder or the wrong --name; stop this node",
		t.name(member), address)
}

// AskWhetherVacant asks all the other members, since a member may run though some cannot reach it. It returns
// the replies of those that find no other process than the claimant running as its member, or the refusal of any that does.
func AskWhetherVacant(ctx context.Context, book *AddressBook, claimant *wire.Process, options []grpc.DialOption) ([]*wire.JoinResponse, error) {
	request := &wire.JoinRequest{Name: book.Placement().Name(claimant.Member), Process: claimant.Id, ClusterId: claimant.ClusterId}
	others := slices.DeleteFunc(book.Placement().Current(), func(m *tampv1.Member) bool { return m.Id == claimant.Member || m.Id == book.self })
	replies := make([]*wire.JoinResponse, len(others))
	asking, ctx := errgroup.WithContext(ctx)
	for i, other := range others {
		asking.Go(func() (err error) {
			replies[i], err = Join(ctx, book.Address(other.Id), request, options)
			if status.Code(err) == codes.AlreadyExists {
				return err
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(replies, func(r *wire.JoinResponse) bool {
		return r.GetGenesis().GetClusterId() != claimant.ClusterId || r.GetId() != claimant.Member
	}), nil
}

// processAt returns the process that runs as a member at an address, or 0 if none answers so.
func (t *Transport) processAt(ctx context.Context, address string, member uint64) uint64 {
	p, err := identify(ctx, address, t.cfg.DialOptions)
	if err != nil || p.ClusterId != t.cfg.Genesis.ClusterId || p.Member != member {
		return 0
	}
	return p.Id
}

func identify(ctx context.Context, address string, options []grpc.DialOption) (*wire.Process, error) {
	conn, err := Dial(address, options)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := awaitHandshakes(ctx, conn, identifyTimeout); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	return wire.NewPeerClient(conn).Identify(ctx, &wire.IdentifyRequest{})
}

func (t *Transport) name(member uint64) string { return t.cfg.Addresses.Placement().Name(member) }
