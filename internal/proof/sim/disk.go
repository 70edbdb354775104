package sim

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
)

// A disk is what one replica has synced, and its sync marker.
type disk struct {
	state   []byte
	entries []storedEntry
	// base is the index of the snapshot that the entries follow.
	base  uint64
	files map[uint64]snapshotFile
	// segments are those that have been synced, and rotten those that a fault has damaged.
	segments map[segment.ID][]byte
	rotten   map[segment.ID]bool
	marker   []byte
	// forgetful is true from a wipe or a rollback until a recovery has been stored.
	forgetful bool
	// joined is true once any recovery has.
	joined bool
	// joinedLateAt is when the first was, if the shard already had a leader. Until then the replica had no marker to keep.
	joinedLateAt time.Duration
}

// A snapshotFile is empty until it is finished. Its data differs between replicas, and the whole state that it gives does not.
type snapshotFile struct{ data, whole []byte }

type storedEntry struct {
	index uint64
	data  []byte
}

// A storedWrite is a replica.Write, encoded at the moment it was handed out.
type storedWrite struct {
	truncateFrom, dropThrough, base, commit uint64
	entries                                 []storedEntry
	state, marker                           []byte
	// seated says that Raft runs once it is stored.
	seated bool
}

func newDisk() *disk {
	return &disk{files: map[uint64]snapshotFile{}, segments: map[segment.ID][]byte{}, rotten: map[segment.ID]bool{}}
}

func (d *disk) clone() *disk {
	return &disk{
		state: d.state, entries: slices.Clone(d.entries), base: d.base, files: maps.Clone(d.files), joined: d.joined,
		segments: maps.Clone(d.segments), rotten: map[segment.ID]bool{},
	}
}

func (d *disk) last() uint64 { return d.base + uint64(len(d.entries)) }

func (w *world) serialize(write *replica.Write) *storedWrite {
	s := &storedWrite{
		truncateFrom: write.TruncateFrom, dropThrough: write.DropThrough, state: w.encode(write.State),
		base: write.State.GetSnapshot().GetIndex(), commit: write.State.GetCommit(),
	}
	if marker := write.State.GetMarker(); marker != nil {
		s.marker, s.seated = w.encode(marker), write.State.GetTenure() == wire.Tenure_TENURE_HOLDING
	}
	for _, e := range write.Entries {
		s.entries = append(s.entries, storedEntry{e.GetIndex(), w.encode(e)})
	}
	return s
}

func (d *disk) store(w *world, write *storedWrite) {
	if write.truncateFrom != 0 || write.dropThrough != 0 {
		d.entries = slices.DeleteFunc(d.entries, func(e storedEntry) bool {
			return e.index <= write.dropThrough || write.truncateFrom != 0 && e.index >= write.truncateFrom
		})
	}
	kept := len(d.entries)
	d.entries, d.state, d.base = append(d.entries, write.entries...), write.state, write.base
	for i, e := range d.entries {
		if (i == 0 || i >= kept) && e.index != d.base+uint64(i)+1 {
			w.fail("a write leaves entry %d in place %d after a snapshot at %d", e.index, i+1, d.base)
		}
	}
	if write.seated {
		d.forgetful, d.joined = false, true
	}
}

func (h *host) diskTime() time.Duration {
	d := h.between(h.plan.syncTime/4, h.plan.syncTime)
	if h.node.slowness > 0 {
		d = h.between(50*ms, 700*ms)
	}
	return d + max(0, h.node.stalledUntil-h.now)
}

// Write implements replica.Env. The sync, the marker and the report are separate steps, so that a
// crash can fall between them.
func (h *host) Write(write *replica.Write) {
	if h.writing != nil {
		h.fail("%v has two writes in flight", h)
	}
	if write.TruncateFrom != 0 {
		h.reach("log truncated")
	}
	stored := h.serialize(write)
	h.writing = stored
	h.group.noteProposed(stored, h.now)
	h.after(h.diskTime(), func() {
		h.writing = nil
		if h.disk.forgetful && stored.seated {
			h.reach("recovery from a lost disk")
		}
		if !h.disk.joined && stored.seated && len(h.group.leaders) > 0 {
			h.disk.joinedLateAt = h.now
		}
		h.disk.store(h.world, stored)
		h.noteSync()
		h.inspectWrite(write, stored)
		h.after(h.between(0, 100*us), func() {
			h.disk.marker = stored.marker
			if recovered := stored.seated; recovered != h.recovered {
				h.recovered = recovered
				h.reviewOutage()
			}
			h.shard.Replica().Written(h.clock())
			h.exchange()
		})
		h.trip("write")
	})
}

// SaveSnapshot implements replica.Env. It writes later, to show a frozen state that still changes.
func (h *host) SaveSnapshot(file uint64, state io.WriterTo) {
	h.disk.files[file] = snapshotFile{}
	h.after(h.diskTime()+h.between(0, 100*ms), func() {
		h.syncSegments(segment.SetOf(state).Segments(), func() {
			h.reach("snapshot saved")
			h.storeSnapshot(file, state)
			h.shard.Replica().SnapshotSaved(h.clock(), file, uint64(len(h.disk.files[file].data)))
			h.wake(&h.loop)
		})
	})
	h.trip("snapshot")
}

func (w *world) bytesOf(state io.WriterTo) []byte {
	var data bytes.Buffer
	if _, err := state.WriteTo(&data); err != nil {
		w.fail("writing a snapshot: %w", err)
	}
	return data.Bytes()
}

// FetchSnapshot implements replica.Env. Like SaveSnapshot, it writes the frozen state later.
func (h *host) FetchSnapshot(from, ticket, file uint64) {
	finish := func(snapshot *wire.Snapshot, state any) {
		h.shard.Replica().SnapshotFetched(h.clock(), file, snapshot, state)
		h.wake(&h.loop)
	}
	type donated struct {
		donor    *host
		snapshot *wire.Snapshot
		state    io.WriterTo
	}
	reply := once(h.process, timing.CopyPatience, func(l *donated) {
		if l == nil || l.state == nil || !h.connected(from, h.node.id) || h.net.storms > 0 && h.oneIn(3) {
			h.reach("snapshot copy failed")
			h.after(h.between(0, 500*ms), func() { finish(nil, nil) })
			return
		}
		h.disk.files[file] = snapshotFile{}
		h.after(h.diskTime()+h.between(0, pick(h.world, 20*ms, 300*ms)), func() {
			if err := h.copySegments(l.donor, l.state); err != nil {
				h.reach("a donor is damaged")
				delete(h.disk.files, file)
				finish(nil, nil)
				return
			}
			h.reach("snapshot copied")
			h.storeCopy(file, l.snapshot, l.state, finish)
		})
	})
	// Any boot of the donor may get the request, and long after its offer.
	h.after(h.latency()+h.between(0, pick(h.world, 0, 0, 0, time.Second)), func() {
		s := h.world.node(from).server
		if s == nil || s.hosts[h.group.id] == nil {
			reply(nil)
			return
		}
		donor := s.hosts[h.group.id]
		donor.after(0, func() {
			donor.shard.Replica().Donate(donor.clock(), ticket, func(snapshot *wire.Snapshot, state io.WriterTo) { reply(&donated{donor, snapshot, state}) })
			donor.wake(&donor.loop)
		})
	})
	h.trip("copy")
}

// storeCopy makes a snapshot file of a state whose segments have been copied.
func (h *host) storeCopy(file uint64, snapshot *wire.Snapshot, frozen io.WriterTo, then func(*wire.Snapshot, any)) {
	h.syncSegments(segment.SetOf(frozen).Segments(), func() {
		if state := h.storeSnapshot(file, frozen); state != nil {
			snapshot.Bytes, snapshot.SegmentBytes = uint64(len(h.disk.files[file].data)), state.Named().Bytes()
			then(snapshot, state)
		}
	})
}

// DeleteSnapshot implements replica.Env.
func (h *host) DeleteSnapshot(file uint64) { delete(h.disk.files, file) }

// bornDisk has had its first write. In a cluster of an earlier level it has a state that has run, so the shard must migrate.
func (w *world) bornDisk(shard uint32) *disk {
	d, write := newDisk(), replica.Birth()
	if w.plan.genesis.GetLevel() < wire.BaseLevel {
		const layout, timeMs, ageMs = 1, 1, 1
		old := legacy.New(w.plan.genesis, shard)
		if err := old.Replay([]byte{layout, timeMs, ageMs}); err != nil {
			w.fail("an entry of the earlier level: %w", err)
		}
		data := w.bytesOf(old.Freeze())
		d.files[1] = snapshotFile{data, data}
		write = replica.BirthFrom(1, uint64(len(data)))
	}
	d.store(w, w.serialize(write))
	return d
}
