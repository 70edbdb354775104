package onebox

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A folder is what one replica has synced.
type folder struct {
	state    *wire.DiskState
	entries  []*wire.LogEntry
	files    map[uint64][]byte
	segments map[segment.ID][]byte
}

func emptyFolder(state *wire.DiskState) folder {
	return folder{state: state, files: map[uint64][]byte{}, segments: map[segment.ID][]byte{}}
}

func (f folder) clone() folder {
	return folder{f.state, slices.Clone(f.entries), maps.Clone(f.files), maps.Clone(f.segments)}
}

// A host runs one replica. It is that replica's Env, and its chores' shard.
type host struct {
	c      *Cluster
	member uint64
	id     uint32
	folder folder
	shard  *shard.Shard
	down   bool
	ledIn  uint64
}

func (h *host) later(f func()) {
	h.c.events = append(h.c.events, func() {
		if !h.down {
			f()
		}
	})
}

// Send implements replica.Env, as do the methods that follow.
func (h *host) Send(to uint64, m *wire.ReplicaMessage) {
	peer := h.c.hosts[h.id][to-1]
	peer.later(func() { peer.shard.Replica().Receive(h.c.now(), h.member, m) })
}

func (h *host) Write(w *replica.Write) {
	f := &h.folder
	if w.TruncateFrom != 0 || w.DropThrough != 0 {
		f.entries = slices.DeleteFunc(f.entries, func(e *wire.LogEntry) bool {
			return e.Index <= w.DropThrough || w.TruncateFrom != 0 && e.Index >= w.TruncateFrom
		})
	}
	f.entries, f.state = append(f.entries, w.Entries...), w.State
	h.later(func() { h.shard.Replica().Written(h.c.now()) })
}

func (h *host) save(file uint64, state io.WriterTo) []byte {
	set := segment.SetOf(state)
	for _, info := range set.Segments() {
		data, err := set.ReadSegment(info.ID, nil)
		h.c.check(err)
		h.folder.segments[info.ID] = data
	}
	var saved bytes.Buffer
	_, err := state.WriteTo(&saved)
	h.c.check(err)
	h.folder.files[file] = saved.Bytes()
	return saved.Bytes()
}

func (h *host) decode(file uint64) any {
	state, err := shard.Decode(bytes.NewReader(h.folder.files[file]), h.Segments(), legacy.Opener{})
	h.c.check(err)
	return state
}

func (h *host) SaveSnapshot(file uint64, state io.WriterTo) {
	size := len(h.save(file, state))
	h.later(func() { h.shard.Replica().SnapshotSaved(h.c.now(), file, uint64(size)) })
}

// store makes a snapshot file of a state from elsewhere, unless its place is nil.
func (h *host) store(file uint64, at *wire.Snapshot, state io.WriterTo) (*wire.Snapshot, any) {
	if at == nil || state == nil {
		return nil, nil
	}
	return &wire.Snapshot{File: file, Index: at.Index, Term: at.Term, Era: at.Era, Bytes: uint64(len(h.save(file, state)))}, h.decode(file)
}

func (h *host) FetchSnapshot(from, ticket, file uint64) {
	done := func(at *wire.Snapshot, state io.WriterTo) {
		s, decoded := h.store(file, at, state)
		h.later(func() { h.shard.Replica().SnapshotFetched(h.c.now(), file, s, decoded) })
	}
	h.later(func() {
		if donor := h.c.hosts[h.id][from-1]; donor.down || donor.shard.RefuseToDonate() != nil {
			done(nil, nil)
		} else {
			donor.shard.Replica().Donate(h.c.now(), ticket, done)
		}
	})
}

func (h *host) DeleteSnapshot(file uint64) { delete(h.folder.files, file) }

func (h *host) Segments() segment.Store {
	return &segment.Memory{Segments: h.folder.segments, SegmentBytes: 8 << 10, IDs: chores.Machine{}}
}

func (h *host) Load(work func() func()) { h.later(func() { work()() }) }

// Report implements shard.Env.
func (h *host) Report(_ uint64, r *wire.Report) {
	for reply := range r.Replies {
		outcome := reply.Whole()
		if waiting := h.c.calls[outcome.GetId()]; waiting != nil {
			delete(h.c.calls, outcome.GetId())
			waiting <- outcome
		}
	}
}

func (h *host) leads() bool {
	return !h.down && h.shard.Replica().Status().State == tampv1.ReplicaState_REPLICA_STATE_LEADER
}

// Leads implements roster.Shard, as do the methods that follow.
func (h *host) Leads() bool {
	h.c.mu.Lock()
	defer h.c.mu.Unlock()
	return h.leads()
}

func (h *host) Outbox(ctx context.Context, f func(*catalog.Reader, *outbox.Outbox)) error {
	h.c.mu.Lock()
	defer h.c.mu.Unlock()
	if ctx.Err() == nil {
		f(h.shard.Catalog().Reader(), h.shard.Outbox())
	}
	return ctx.Err()
}

func (h *host) Inspect(ctx context.Context, f func(*catalog.Reader)) error {
	return h.Outbox(ctx, func(c *catalog.Reader, _ *outbox.Outbox) { f(c) })
}

func (h *host) Read(ctx context.Context, f func(*catalog.Reader)) error {
	done := make(chan error, 1)
	h.c.turn(func() {
		h.shard.Read(h.c.now(), func(c *catalog.Reader, err error) {
			if err == nil && ctx.Err() == nil {
				f(c)
			}
			done <- err
		})
	})
	select {
	case err := <-done:
		return errors.Join(err, ctx.Err())
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *host) Log(ctx context.Context, shard uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	defer time.Sleep(h.c.options.ChoreLag)
	return h.c.Log(ctx, shard, commands...)
}

// resendEvery is how often a call that has no outcome is sent again, as by a door.
const resendEvery = 300 * time.Millisecond

// Rebuild implements shard.Env.
func (h *host) Rebuild(request *shard.Rebuild) {
	go func() {
		place, state, err := chain.Rebuild(h.c.T.Context(), chores.Machine{}, h.c.Genesis.GetClusterId(), h.c.Open, request)
		h.c.turn(func() {
			stored, decoded := h.store(request.File, place, state)
			h.later(func() { h.shard.Replica().Rebuilt(h.c.now(), stored, decoded, err) })
		})
	}()
}

// Resume lets a member go on from where Crash stopped it, as if it had been paused and cut off.
func (c *Cluster) Resume(member uint64) {
	c.turn(func() {
		for _, group := range c.hosts {
			group[member-1].down = false
		}
	})
}
