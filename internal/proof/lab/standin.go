package lab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/proof/lab/distant"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// standIns are real workers but for their bytes: each merge takes a modelled time, and gives a copy of one real merge's result.
type standIns struct {
	store  distant.StandIn
	flags  backfillFlags
	inputs []*tampv1.File
	result worker.Result
	// Every fifth worker vanishes when this is closed.
	doom chan struct{}
}

// Merge implements worker.Merger.
func (s *standIns) Merge(ctx context.Context, task *worker.Task) (worker.Result, error) {
	if !slices.EqualFunc(task.Job.GetInputs(), s.inputs, func(run *tampv1.Run, f *tampv1.File) bool {
		return len(run.GetFiles()) == 1 && run.GetFiles()[0].GetDigest() == f.GetDigest()
	}) {
		return worker.Result{}, errors.New("a stand-in can merge only all the files of a cell")
	}
	for _, run := range task.Job.GetInputs() {
		if err := s.store.Fetch(ctx, run.GetFiles()[0].GetPath()); err != nil {
			return worker.Result{}, err
		}
	}
	sleep(ctx, s.flags.mergeTime*3/4+rand.N(s.flags.mergeTime/2+1))
	result := worker.Result{Drops: s.result.Drops}
	for _, original := range s.result.Files {
		file := proto.CloneOf(original)
		file.Path = task.Path(path.Base(original.GetPath()))
		if _, err := s.store.Write(ctx, original.GetPath(), file.GetPath()); err != nil {
			return result, err
		}
		result.Files = append(result.Files, file)
	}
	return result, nil
}

// A mortal is a worker whose machine vanishes: it falls silent, and closes no connection.
type mortal struct {
	doom <-chan struct{}

	mu    sync.Mutex
	conns []net.Conn
}

func (m *mortal) dead() bool {
	select {
	case <-m.doom:
		return true
	default:
		return false
	}
}

func (m *mortal) dialOption() grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.conns = append(m.conns, conn)
		return mortalConn{conn, m}, nil
	})
}

func (m *mortal) closeConnections() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, conn := range m.conns {
		_ = conn.Close() // Some are closed already.
	}
}

type mortalConn struct {
	net.Conn
	of *mortal
}

func (c mortalConn) Write(data []byte) (int, error) {
	if c.of.dead() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c mortalConn) Close() error {
	if c.of.dead() {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// runUntilDoom is run for a mortal. It returns when ctx ends, as any worker does.
func (w *timedWorker) runUntilDoom(ctx context.Context) error {
	defer w.mortal.closeConnections()
	living, die := context.WithCancel(ctx)
	defer die()
	go func() {
		select {
		case <-w.mortal.doom:
			die()
			_ = w.client.Close()
		case <-living.Done():
		}
	}()
	if err := worker.Run(living, w.client, w.config); !w.mortal.dead() {
		return err
	}
	<-ctx.Done()
	return nil
}

// askAfter returns nil if a result that was on its way when its worker vanished has committed. The ledger must know.
func (w *timedWorker) askAfter(token *tampv1.Token) error {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	heir, err := connect(ctx, w.Login, w.Addresses, w.Index)
	if err != nil {
		return err
	}
	defer heir.Close()
	verdict, err := heir.Release(ctx, &tampv1.ReleaseRequest{Token: token})
	if err == nil && verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
		return fmt.Errorf("the result is %v", verdict.GetKind())
	}
	return err
}

// A standInStore is a worker.CheckingStore that serves only checks.
type standInStore struct {
	worker.Store
	distant.StandIn
}

func (s standInStore) At(*tampv1.Store) (worker.StoreMethods, error) { return s, nil }
