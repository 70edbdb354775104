package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
)

// paging says how little of its catalog one boot of a replica keeps in memory. Replicas differ in it, and must still agree.
type paging struct {
	segmentBytes, cachedItems int
	budget                    uint64
	readTime                  time.Duration
}

// drawPaging has a source of its own, so that a seed's faults and workload do not depend on it.
func (p *plan) drawPaging() paging {
	one := func(choices ...int) int { return choices[p.pages.IntN(len(choices))] }
	return paging{
		segmentBytes: one(300, 4000, segment.DefaultBytes), cachedItems: one(0, 0, 4, 1000),
		budget: uint64(one(1, 2000, 20_000, 1<<30)), readTime: time.Duration(one(50, 500, 2000)) * us,
	}
}

// A segmentStore is one boot's segment.Store. What it has reaches the disk only with a snapshot.
type segmentStore struct {
	paging
	random *rand.Rand
	data   map[segment.ID][]byte
	cache  map[segment.Ref]string
	// cached has the cache's items, oldest first.
	cached []segment.Ref
	// rotten are the segments that a fault has damaged, and found those of them that a read has failed in.
	rotten, found map[segment.ID]bool
	// named are the segments of the last snapshot.
	named *segment.Set
	// exposed says that the shipped code is reading. The simulator's own checks see through damage.
	exposed func() bool
}

func (h *host) openSegments() *segmentStore {
	return &segmentStore{
		paging: h.plan.drawPaging(), random: h.plan.pages, data: maps.Clone(h.disk.segments), cache: map[segment.Ref]string{},
		rotten: h.disk.rotten, found: map[segment.ID]bool{}, exposed: func() bool { return h.reading || h.running != nil },
	}
}

func (s *segmentStore) Next() (segment.ID, int) {
	return segment.ID(s.random.Uint64() | 1), s.segmentBytes
}

func (s *segmentStore) Create(info segment.Info, data []byte) segment.File {
	s.data[info.ID] = data
	delete(s.rotten, info.ID)
	delete(s.found, info.ID)
	return segmentFile{s, info.ID}
}

func (s *segmentStore) Open(info segment.Info) (segment.File, error) {
	if s.data[info.ID] == nil {
		return nil, errors.New("the disk lacks segment " + info.ID.String())
	}
	return segmentFile{s, info.ID}, nil
}

func (*segmentStore) Congested() bool { return false }

func (s *segmentStore) Recall(r segment.Ref) (item string, found bool) {
	item, found = s.cache[r]
	return item, found
}

func (s *segmentStore) Remember(r segment.Ref, item string) {
	s.cache[r], s.cached = item, append(s.cached, r)
	if len(s.cached) > s.cachedItems {
		delete(s.cache, s.cached[0])
		s.cached = s.cached[1:]
	}
}

func (s *segmentStore) Forget(r segment.Ref) { delete(s.cache, r) }

type segmentFile struct {
	store *segmentStore
	id    segment.ID
}

func (f segmentFile) ReadAt(into []byte, offset int64) (int, error) {
	n := copy(into, f.store.data[f.id][offset:])
	if !f.store.rotten[f.id] || !f.store.exposed() || n == 0 {
		return n, nil
	}
	if f.store.random.IntN(2) == 0 {
		return 0, errors.New("input/output error")
	}
	into[f.store.random.IntN(n)] ^= 1
	return n, nil
}

func (segmentFile) Announce(int64, int64) {}

// ReadAtOnce stands for the kernel's cache, which on some boots has a share of the pages.
func (f segmentFile) ReadAtOnce(into []byte, offset int64) bool {
	if f.store.cachedItems == 0 || f.store.random.IntN(2) == 0 {
		return false
	}
	n, _ := f.ReadAt(into, offset)
	return n == len(into)
}

func (f segmentFile) Failed(error) { f.store.found[f.id] = true }

// Segments implements shard.Env.
func (h *host) Segments() segment.Store { return h.segments }

// Load implements shard.Env. The read and its event are apart, so that the state may change between them.
func (h *host) Load(work func() func()) {
	delay := func() time.Duration { return time.Duration(h.plan.pages.Int64N(int64(h.segments.readTime / 2))) }
	h.after(delay(), func() {
		h.reach("a cold read")
		h.reading = true
		then := work()
		h.reading = false
		h.after(delay(), func() {
			then()
			h.wake(&h.loop)
		})
	})
}

// storeSnapshot puts a snapshot file on the disk, with its segments. It returns the state that a boot would find.
func (h *host) storeSnapshot(file uint64, frozen io.WriterTo) *shard.State {
	data := h.bytesOf(frozen)
	decoded, err := shard.Decode(bytes.NewReader(data), h.segments, legacy.Opener{})
	if err != nil {
		h.fail("%v has a snapshot that does not load: %w", h, err)
		return nil
	}
	state := decoded.(*shard.State)
	h.disk.files[file] = snapshotFile{data, h.bytesOf(state.Whole())}
	h.segments.named = state.Named()
	if kept, needed := state.Named().Segments(), segment.SetOf(frozen).Segments(); !slices.Equal(kept, needed) {
		h.fail("%v would keep the segments %v for a snapshot that needs %v", h, kept, needed)
	}
	h.noteSync()
	return state
}

// syncSegments takes a step for each that the disk lacks, so that a crash can fall between them.
func (h *host) syncSegments(infos []segment.Info, then func()) {
	i := slices.IndexFunc(infos, func(info segment.Info) bool { return h.disk.segments[info.ID] == nil })
	if i < 0 {
		then()
		return
	}
	h.reach("segment synced")
	h.disk.segments[infos[i].ID] = h.segments.data[infos[i].ID]
	h.noteSync()
	h.after(us, func() { h.syncSegments(infos[i+1:], then) })
}

func (h *host) noteSync() {
	if h.weather.synced != nil {
		h.weather.synced()
	}
}

// copySegments takes those of a donor's frozen state that this replica lacks.
func (h *host) copySegments(donor *host, frozen io.WriterTo) error {
	var has []uint64
	for _, info := range segment.SetOf(frozen).Segments() {
		if h.segments.data[info.ID] != nil && !h.segments.found[info.ID] {
			h.reach("a copy leaves out a segment")
			has = append(has, uint64(info.ID))
		}
	}
	var link bytes.Buffer
	donor.reading = true
	err := segment.SetOf(frozen).Send(&link, has)
	donor.reading = false
	return errors.Join(err, segment.Receive(&link, func(info segment.Info, data []byte) error {
		h.segments.Create(info, data)
		return nil
	}))
}

// Rebuild implements shard.Env.
func (h *host) Rebuild(request *shard.Rebuild) {
	h.spawn(func(ctx context.Context) {
		place, frozen, err := chain.Rebuild(ctx, hostAgent(h), h.plan.genesis.GetClusterId(), h.openBucket, request)
		finish := func(snapshot *wire.Snapshot, state any) {
			h.shard.Replica().Rebuilt(h.clock(), snapshot, state, err)
			h.wake(&h.loop)
		}
		h.after(0, func() {
			if err == nil {
				err = h.copySegments(h, frozen)
			}
			if h.logf("%v rebuilds its state at %v: %v", h, place, err); err != nil {
				finish(nil, nil)
				return
			}
			if h.reach("a state is rebuilt from the chain"); place == request.Applied {
				h.reach("a rebuild goes on past the chain's end")
			}
			h.storeCopy(request.File, place, frozen, finish)
		})
	})
}

// reportDamage is what a node's scrubber does, once it has come upon each damaged segment.
func (h *host) reportDamage() {
	s := h.segments
	h.forgetRot()
	for id := range s.found {
		if !s.rotten[id] {
			h.fail("%v cannot read a segment that no fault has damaged", h)
		}
	}
	if len(s.found) > 0 && len(s.found) < len(s.rotten) {
		h.reach("a read meets damage")
	}
	if len(s.rotten) > 0 && s.random.IntN(40) == 0 {
		maps.Copy(s.found, s.rotten)
	}
	if len(s.found) > 0 || h.status.Damaged {
		h.shard.SetDamaged(slices.Sorted(maps.Keys(s.found)))
	}
}

// rot damages some of a replica's segments for good. Until it is mended, it counts among those that have lost state.
func (w *world) rot(n *node) func() {
	g := pick(w, w.groups...)
	if n.server == nil || n.server.hosts[g.id] == nil || w.plan.overrides || !w.mayForget(n, n.placement) {
		return nil
	}
	n.server.hosts[g.id].rotSegments()
	return func() {}
}

func (h *host) rotSegments() {
	w, g, n := h.world, h.group, h.node
	damaged := func(n *node) bool { return n.disks[g.id] != nil && len(n.disks[g.id].rotten) > 0 }
	for _, info := range h.shard.Segments().Segments() {
		if w.oneIn(2) {
			h.disk.rotten[info.ID] = true
		}
	}
	// It may cost time until it is mended, which the end of the run demands.
	start := w.now
	var watch func()
	watch = func() {
		if damaged(n) && n.placement.SeatOf(g.id, n.id) != nil && !n.placement.Member(n.id).IsRemoved() {
			w.after(50*ms, watch)
		}
		w.recordFault(&check.Fault{Kind: "unmended segments", Effect: check.Effect_EFFECT_OUTAGE, Shard: &g.id}, start, aftermath)
	}
	watch()
}

// forgetRot stands for a node's deleting of the files that neither its state nor its snapshot has.
func (h *host) forgetRot() {
	if len(h.disk.rotten) == 0 || h.shard.Replica().Status().Stateless {
		return
	}
	for id := range h.disk.rotten {
		is := func(info segment.Info) bool { return info.ID == id }
		if !slices.ContainsFunc(h.segments.named.Segments(), is) && !slices.ContainsFunc(h.shard.Segments().Segments(), is) {
			delete(h.disk.rotten, id)
			delete(h.segments.found, id)
		}
	}
}

// forbidStalls fails the run if a step of the shard waits for the disk.
func (h *host) forbidStalls(step func()) {
	pager := h.shard.Catalog().Reader().Pager()
	_, before := pager.Counts()
	step()
	if _, after := pager.Counts(); after > before {
		h.fail("%v waited for its disk %d times in one step", h, after-before)
	}
}
