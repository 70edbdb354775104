package transport

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Receipts are this far apart at least. It is short enough for every ping of an idle link to get one.
	receiptEvery = timing.LinkPing * 3 / 4
	// A connection is dropped after this many pings in a row with no receipt. Counting pings, and not
	// time, keeps this process's own pauses from being blamed on the peer.
	maxSilentPings = timing.SilentLinkPings
	// A new connection has so many more, for three round trips of 600 ms. TCP repeats its first packet meanwhile, so a mended link is found as soon.
	handshakePings = 4

	minRedialWait = 10 * time.Millisecond
	// A shorter outage, such as init or a restart, is not worth a warning.
	reportOutageAfter = time.Second
)

var (
	errSilent = errors.New("no reply for a second")
	errMoved  = errors.New("it has moved")
)

// A link is one lane to one peer: a queue, and a stream that is redialled for ever.
type link struct {
	peer   *peer
	lane   wire.Lane
	logger *slog.Logger
	wake   chan struct{}
	redial chan struct{}
	// heartbeats is set on the replicas' lane. That link runs while this one is connected.
	heartbeats *link
	connected  atomic.Bool
	// downSince is set from the warning of an outage until its end.
	downSince atomic.Pointer[time.Time]
	backlog   backlog
	// silentPings counts those since the connection's last receipt.
	silentPings atomic.Int32

	queue queue
	// used is set by any message, and cleared when a ping falls due.
	used atomic.Bool
	// unflushed is set by a new message, and cleared by flush.
	unflushed atomic.Bool
}

func newLink(p *peer, lane wire.Lane, logger *slog.Logger) *link {
	return &link{peer: p, lane: lane, logger: logger, wake: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
}

// enqueue has put add one message to a waiting parcel, which leaves at the next flush or sooner.
func (l *link) enqueue(s slip, put func(*wire.Parcel)) {
	s.bytes += messageOverheadBytes
	l.used.Store(true)
	if l.queue.add(s, put) {
		l.backlog.queued.Add(uint64(s.bytes))
		l.unflushed.Store(true)
	}
}

func (l *link) flush() {
	if l.unflushed.Load() && l.unflushed.Swap(false) {
		signal(l.wake)
	}
}

func (l *link) discardQueue() {
	l.queue.discard()
	l.backlog.reset()
}

// run keeps the link connected until ctx ends. It calls failed when a connection is lost, or an attempt meets silence.
// An attempt that is refused says nothing about other connections, and their callers get the same refusal.
func (l *link) run(ctx context.Context, failed func(broken bool)) {
	wait, reported, lostAt := minRedialWait, "", time.Now()
	for {
		err := l.connect(ctx, func() {
			if reported != "" {
				l.logger.Info("peer is reachable")
			}
			wait, reported = minRedialWait, ""
			l.downSince.Store(nil)
		})
		if ctx.Err() != nil {
			return
		}
		if wait == minRedialWait {
			lostAt = time.Now()
		}
		if silent := errors.Is(err, errSilent); silent || wait == minRedialWait {
			failed(!silent)
		}
		if status.Code(err) == codes.PermissionDenied {
			select {
			case l.peer.refusers <- l.peer:
			default:
			}
		}
		l.discardQueue() // What waited out a failure is stale.
		// One line for each kind of failure, not for each attempt.
		if kind := status.Code(err).String(); kind != reported && time.Since(lostAt) >= reportOutageAfter {
			reported = kind
			l.downSince.CompareAndSwap(nil, new(lostAt))
			l.logger.Warn("peer is unreachable; redialling", "address", l.peer.address(), "cause", status.Convert(err).Message())
		}
		select {
		case <-ctx.Done():
			return
		case <-l.redial:
		case <-time.After(wait):
		}
		wait = min(2*wait, timing.Redial)
	}
}

// connect dials, and sends until the connection fails or falls silent.
func (l *link) connect(ctx context.Context, accepted func()) error {
	address := l.peer.address()
	conn, err := l.peer.dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	l.silentPings.Store(-handshakePings)
	wg.Go(func() { cancel(l.watch(ctx, address)) })
	var first *wire.Receipt
	stream, err := wire.NewPeerClient(conn).Carry(ctx)
	if err == nil {
		// The peer has answered the handshakes, which with TLS took three round trips.
		l.silentPings.Store(0)
		// A failed Send says only EOF. Recv has the cause.
		_ = stream.Send(&wire.Parcel{Greeting: l.peer.greeting(), Lane: l.lane})
		first, err = stream.Recv()
		l.peer.addresses.learn(first.GetMoves()...)
	}
	if err == nil {
		accepted()
		l.connected.Store(true)
		defer l.connected.Store(false)
		wg.Go(func() { l.send(ctx, stream) })
		if l.heartbeats != nil {
			l.heartbeats.discardQueue()
			wg.Go(func() { l.heartbeats.run(ctx, func(bool) {}) })
		}
	}
	for err == nil {
		l.silentPings.Store(0)
		var receipt *wire.Receipt
		receipt, err = stream.Recv()
		l.backlog.arrived.Store(receipt.GetArrived())
		l.peer.trips.noteReceipt(receipt)
		l.peer.addresses.learn(receipt.GetMoves()...)
	}
	cancel(err)
	return context.Cause(ctx)
}

func (l *link) watch(ctx context.Context, address string) error {
	ticker := time.NewTicker(timing.LinkPing)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if l.silentPings.Add(1) > maxSilentPings {
			return errSilent
		}
		if l.peer.address() != address {
			return errMoved
		}
		l.backlog.ping()
		if !l.used.Load() {
			l.enqueue(slip{}, func(*wire.Parcel) {})
			l.flush()
		}
		l.used.Store(false)
	}
}

func (l *link) send(ctx context.Context, stream wire.Peer_CarryClient) {
	var out cutter
	for {
		for piece := out.next(&l.queue); piece != nil; piece = out.next(&l.queue) {
			if l.lane == wire.Lane_LANE_HEARTBEAT {
				piece.LeftUs = microsNow()
			}
			if stream.Send(piece) != nil {
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
	}
}
