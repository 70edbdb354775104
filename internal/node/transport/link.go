package transport

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A message that would pass this is dropped, unless little else waits.
	maxQueuedBytes = 64 << 20
	// Heartbeats may add this much to a full queue.
	overtakingBytes = 1 << 20
	// Counted for each message, so that small ones are bounded too.
	messageOverheadBytes = 128
	// A parcel holds this much, or one larger message. Small parcels keep receipts coming on a slow link.
	maxParcelBytes = 256 << 10

	// Receipts are this far apart at least. It is short enough for every ping of an idle link to get one.
	receiptEvery = timing.LinkPing * 3 / 4
	// A connection is dropped after this many pings in a row with no receipt. Counting pings, and not
	// time, keeps this process's own pauses from being blamed on the peer.
	maxSilentPings = timing.SilentLinkPings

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
	// down is set from the warning of an outage until its end.
	down    atomic.Bool
	backlog backlog
	// silentPings counts those since the connection's last receipt.
	silentPings atomic.Int32

	mu          sync.Mutex
	queue       []queuedParcel
	queuedBytes int
	// used is set by any message, and cleared when a ping falls due.
	used atomic.Bool
	// unflushed is set by a new parcel, and cleared by flush.
	unflushed atomic.Bool
}

type queuedParcel struct {
	*wire.Parcel
	bytes int
}

func newLink(p *peer, lane wire.Lane, logger *slog.Logger) *link {
	return &link{peer: p, lane: lane, logger: logger, wake: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
}

// enqueue has add put one message of the given size into a waiting parcel, which leaves at the next flush or sooner.
// A small message that may overtake joins the first parcel, and so waits only for what the connection has taken.
func (l *link) enqueue(size int, overtake bool, add func(*wire.Parcel)) {
	size += messageOverheadBytes
	l.used.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	place := len(l.queue) - 1
	switch {
	case overtake && place >= 0 && l.queuedBytes+size <= maxQueuedBytes+overtakingBytes:
		place = 0
	case l.queuedBytes+size > maxQueuedBytes && l.queuedBytes > maxParcelBytes:
		return
	case place < 0 || l.queue[place].bytes+size > maxParcelBytes:
		l.queue, place = append(l.queue, queuedParcel{Parcel: &wire.Parcel{}}), place+1
		l.unflushed.Store(true)
		l.backlog.queued.Add(1)
	}
	add(l.queue[place].Parcel)
	l.queue[place].bytes += size
	l.queuedBytes += size
}

func (l *link) flush() {
	if l.unflushed.Load() && l.unflushed.Swap(false) {
		signal(l.wake)
	}
}

// take returns the next parcel, or nil.
func (l *link) take() *wire.Parcel {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		return nil
	}
	first := l.queue[0]
	l.queue, l.queuedBytes = slices.Delete(l.queue, 0, 1), l.queuedBytes-first.bytes
	return first.Parcel
}

func (l *link) discardQueue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue, l.queuedBytes = nil, 0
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
			l.down.Store(false)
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
			l.down.Store(true)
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

	l.silentPings.Store(0)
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
		l.backlog.arrived.Store(receipt.GetParcels())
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
			l.enqueue(0, false, func(*wire.Parcel) {})
			l.flush()
		}
		l.used.Store(false)
	}
}

func (l *link) send(ctx context.Context, stream wire.Peer_CarryClient) {
	for {
		for parcel := l.take(); parcel != nil; parcel = l.take() {
			if sendParcel(stream.Send, parcel) != nil {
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
