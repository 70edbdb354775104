package api

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/tamp/internal/chores/takeover"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A move's progress is forgotten once no try or look of it has begun for this long.
const moveMemory = 10 * time.Minute

// lastMove has the progress of the latest call that this node has had a part in.
type lastMove struct {
	mu       sync.Mutex
	key      string
	progress *takeover.Progress
	expiry   *time.Timer
}

// progressOf returns nil if the call has no name.
func (m *lastMove) progressOf(call string, to *tampv1.Store) *takeover.Progress {
	if call == "" {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if key := call + " " + to.GetEndpoint(); key != m.key {
		m.key, m.progress = key, &takeover.Progress{}
	}
	if m.expiry != nil {
		m.expiry.Stop()
	}
	m.expiry = time.AfterFunc(moveMemory, m.forget)
	return m.progress
}

func (m *lastMove) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.key, m.progress = "", nil
}

func moveOf(ctx context.Context) (call string) {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, tampv1.MoveHeader), "")
}

func (s *Service) moveStore(ctx context.Context, req *tampv1.ConfigureRequest) (*tampv1.Settings, error) {
	if err := s.knowsIfCopy(ctx); err != nil {
		return nil, err
	}
	call := moveOf(ctx)
	if call == "" {
		call = rand.Text()
	}
	operator := s.Operator()
	operator.Progress = s.lastMove.progressOf(call, req.GetSettings().GetStore())
	operator.CheckStore = func(ctx context.Context, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
		return s.checkStoreFor(ctx, call, req)
	}
	settings, err := operator.Move(ctx, req)
	return settings, statusOfProcedure(ctx, err)
}
