package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A copy is the donor's segments that the recipient lacks, then its checkpoint, and then the trail of that.

const (
	// A failed copy is reported no sooner than this, so that a dead donor is not dialled in a tight loop.
	failedCopyPause = 100 * time.Millisecond
	// What a copy brought is kept this long for the next try.
	keepReceivedFor = 30 * time.Second
	// With so many at each end, the two disks and the link work at once.
	segmentsInFlight = 3
)

// A full disk would stop the node's other replicas too.
var errNoRoomToCopy = errors.New("the disk has no room for the copy beside the old state: enlarge it, or restart this member with an empty folder, --name and --join")

func (n *Node) hasRoomToCopy() bool {
	size, free := n.diskSpace()
	return free >= diskReserve(size)/4
}

// received keeps the segments that have lately come from one donor, so that a copy which fails or comes too late need not start again.
type received struct {
	mu    sync.Mutex
	donor uint64
	at    time.Time
	files []segment.File
}

func (r *received) add(donor uint64, file segment.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if donor != r.donor {
		r.files = nil
	}
	r.donor, r.at, r.files = donor, time.Now(), append(r.files, file)
}

func (r *received) dropIfOlder(than time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.at) >= than {
		r.files = nil
	}
}

// FetchSnapshot implements replica.Env.
func (h *shardHost) FetchSnapshot(from, ticket, file uint64) {
	// The replica has given up any earlier one, which would only compete with this.
	h.stopFetch()
	ctx, stop := context.WithCancel(h.ctx)
	h.stopFetch = stop
	h.inBackground(func() {
		defer stop()
		start := time.Now()
		var snapshot *wire.Snapshot
		var state any
		var moved uint64
		err := h.node.copyTurns.take(ctx, from, h.snapshotBytes.Load()+h.segments.Bytes(), h.node.freeDisk, func() (err error) {
			request := &wire.CopySnapshotRequest{Shard: h.id, Ticket: ticket}
			moved, err = h.copyFrom(ctx, from, request, func(donated *wire.Snapshot, r io.Reader) (err error) {
				if state, donated.Bytes, err = h.storeCopy(file, donated, r); err == nil {
					snapshot, donated.SegmentBytes = donated, state.(*shard.State).Named().Bytes()
				}
				return err
			})
			return err
		})
		switch {
		case h.ctx.Err() != nil:
			return
		case err != nil:
			h.logger.Warn("could not copy a snapshot; will try again", "from", h.member.name(from), "cause", err)
			time.Sleep(failedCopyPause - time.Since(start))
		default:
			h.received.dropIfOlder(0)
			h.logger.Info("copied a snapshot", "from", h.member.name(from), "bytes", moved+snapshot.GetBytes(), "took", time.Since(start))
		}
		h.mailbox.post(func(now time.Duration) { h.shard.Replica().SnapshotFetched(now, file, snapshot, state) })
	})
}

// storeCopy makes a snapshot file of a checkpoint whose segments have arrived.
func (h *shardHost) storeCopy(file uint64, place *wire.Snapshot, from io.Reader) (state any, bytes uint64, err error) {
	if state, bytes, err = h.snapshots.Receive(file, from, h.decode); err == nil {
		copied := state.(*shard.State)
		err = cmp.Or(h.holdSegments(file, copied.Named()), h.annexCopy(file, place, copied.Preface(), from))
	}
	if err != nil && !errors.Is(err, logstore.ErrBadSource) && h.ctx.Err() == nil {
		h.outlast("store a snapshot", err) // The replica tries again by itself.
	}
	if err != nil {
		h.segments.Release(file)
		h.removeSnapshot(file)
	}
	return state, bytes, err
}

// copyFrom stores the segments of a member's state, which may be this member's, and gives its checkpoint to consume.
func (h *shardHost) copyFrom(ctx context.Context, donor uint64, request *wire.CopySnapshotRequest, consume func(*wire.Snapshot, io.Reader) error) (moved uint64, err error) {
	files := h.segments.Sound()
	defer runtime.KeepAlive(files)
	request.Segments = segmentIDs(files)
	receive := func(snapshot *wire.Snapshot, r io.Reader) (err error) {
		if moved, err = h.receiveSegments(r, donor, files); err != nil {
			return err
		}
		return consume(snapshot, r)
	}
	if donor != h.member.id {
		err = h.member.transport.CopySnapshot(ctx, donor, request, receive)
		return moved, err
	}
	snapshot, write, err := receiver{h.node}.Donate(ctx, request)
	if err != nil {
		return 0, err
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(write(w)) }()
	err = receive(snapshot, r)
	return moved, err
}

func segmentIDs(files map[segment.ID]segment.File) (ids []uint64) {
	for id := range files {
		ids = append(ids, uint64(id))
	}
	return ids
}

// receiveSegments adds those that precede a checkpoint to files.
func (h *shardHost) receiveSegments(from io.Reader, donor uint64, files map[segment.ID]segment.File) (moved uint64, err error) {
	var mu sync.Mutex
	writes, failed := errgroup.WithContext(h.ctx)
	writes.SetLimit(segmentsInFlight)
	err = segment.Receive(from, func(info segment.Info, data []byte) error {
		if !h.node.hasRoomToCopy() {
			return errNoRoomToCopy
		}
		moved += uint64(len(data))
		writes.Go(func() error {
			file, err := h.segments.Receive(info, data)
			h.received.add(donor, file)
			mu.Lock()
			defer mu.Unlock()
			files[info.ID] = file
			return err
		})
		return failed.Err()
	})
	if err = cmp.Or(writes.Wait(), err); errors.Is(err, errNoRoomToCopy) {
		h.received.dropIfOlder(0)
	}
	return moved, err
}

// sendState reads the next segments while one is on its way.
func sendState(to io.Writer, segments *segment.Set, recipientHas []uint64, state io.WriterTo) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	ahead := queuedWriter{ctx, make(chan []byte, segmentsInFlight)}
	var readErr error
	go func() {
		defer close(ahead.parts)
		readErr = segments.Send(ahead, recipientHas)
	}()
	for part := range ahead.parts {
		if _, err := to.Write(part); err != nil {
			return err
		}
	}
	if readErr != nil {
		return readErr
	}
	return logstore.SendSnapshot(to, state)
}

type queuedWriter struct {
	ctx   context.Context
	parts chan []byte
}

func (w queuedWriter) Write(p []byte) (int, error) {
	select {
	case w.parts <- bytes.Clone(p):
		return len(p), nil
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}

func (r receiver) Donate(ctx context.Context, request *wire.CopySnapshotRequest) (snapshot *wire.Snapshot, _ func(io.Writer) error, _ error) {
	h, err := r.hosting(request.Shard)
	if err != nil {
		return nil, nil, err
	}
	var state io.WriterTo
	var segments *segment.Set
	err = h.await(ctx, func(now time.Duration, c *call) {
		replica, ticket := h.shard.Replica(), request.Ticket
		if request.WithTail {
			ticket = replica.Ticket()
		} else if refusal := h.shard.RefuseToDonate(); refusal != nil {
			if c.claim() {
				c.done <- refusal
			}
			return
		}
		replica.Donate(now, ticket, func(at *wire.Snapshot, frozen io.WriterTo) {
			if !c.claim() {
				return
			}
			snapshot, state, segments = at, frozen, segment.SetOf(frozen)
			if request.WithTail && frozen != nil {
				state = stateWithTail{&wire.Tail{Entries: replica.Unapplied()}, frozen}
			}
			c.done <- nil
		})
	})
	if err == nil && state == nil {
		err = errors.New("it is damaged, or has restarted or entered a new term since it offered")
	}
	return snapshot, func(w io.Writer) error {
		if err := sendState(w, segments, request.Segments, state); err != nil {
			return err
		}
		h.sendTrail(ctx, w, state)
		return nil
	}, err
}
