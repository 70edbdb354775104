package transport

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
)

// In a cloud, an address that one member leaves may go to another, and a name may lead there for a while yet.

const (
	calleeHeader  = "tamp-callee"
	announceEvery = time.Second
)

var errWrongCallee = status.Error(codes.Unavailable, "another node now answers at that member's address")

func (t *Transport) calleeName(member uint64) string {
	return fmt.Sprintf("%x/%d", t.cfg.Genesis.ClusterId, member)
}

// CheckCallee refuses a call that came through Conn, if it was meant for another member. A node in no cluster has a nil t.
func (t *Transport) CheckCallee(ctx context.Context) error {
	for _, callee := range metadata.ValueFromIncomingContext(ctx, calleeHeader) {
		if t == nil || callee != t.calleeName(t.cfg.ID) {
			return errWrongCallee
		}
	}
	return nil
}

// heedStray learns where a member is from a greeting that it meant for another. If all have moved, there may be no other kind.
func (t *Transport) heedStray(ctx context.Context, from *peer, g *wire.Greeting) {
	if from != nil && g.Move.GetNumber() > t.cfg.Addresses.move(g.From).GetNumber() {
		_ = t.admit(ctx, from, g) // The greeting is refused in any case.
	}
}

// announceAt greets whoever is at an address, for as long as this member has moved and misses another.
func (t *Transport) announceAt(address string) {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-time.After(announceEvery):
		}
		if t.cfg.Addresses.Own() != nil && len(t.Unreached()) > 0 {
			t.greetAnyone(address)
		}
	}
}

func (t *Transport) greetAnyone(address string) {
	conn, err := Dial(address, t.cfg.DialOptions)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.ctx, 2*joinTimeout)
	defer cancel()
	if stream, err := wire.NewPeerClient(conn).Carry(ctx); err == nil {
		_ = stream.Send(&wire.Parcel{Greeting: t.greeting(0)})
		_, _ = stream.Recv() // It is always a refusal.
	}
}
