package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	root     = "tamp"
	rowBytes = 100
)

// A store is the bucket.
type store struct {
	objects map[string]*object
	newest  string
	outages int
	// lost holds outputs that were committed but never stored. They turn up when the faults end.
	lost map[string]*object
	// sole holds the inputs of those jobs, which are the only copy of their rows until then.
	sole map[string]bool
	// foreign are objects that Tamp did not name.
	foreign []string
	// imported holds the table of each object that was offered for import, and released those that may go.
	imported map[string]uint64
	released map[string]bool
	// own holds the objects that coordinators put, such as the parts of backups.
	own     map[string][]byte
	backups map[backup.ID]*savedBackup
	changes []change
	loss    *storeLoss
	// requestedBy is the routine that made the latest request.
	requestedBy *routine
}

type object struct {
	rows []*check.Row
	// A damaged object cannot be read. A poison one kills the worker of any but a narrow job.
	damaged, poison bool
	// listedAt is where a listing last showed an object that is lost.
	listedAt uint64
}

func (o *object) size() uint64 { return uint64(len(o.rows)) * rowBytes }

func (w *world) startStore() {
	s := &w.store
	s.objects, s.lost, s.sole = map[string]*object{}, map[string]*object{}, map[string]bool{}
	s.imported, s.released = map[string]uint64{}, map[string]bool{}
	s.own, s.backups = map[string][]byte{}, map[backup.ID]*savedBackup{}
	// The first table of the first shard has this id.
	const table = rules.MaxShards
	own := w.plan.genesis.GetIncarnation()
	s.foreign = []string{
		fmt.Sprintf("tamp/%08x/%d/1-of-another-cluster", own+2*rules.MaxShards, table),
		fmt.Sprintf("tamp/%08x/%d/99999999-never-issued", own, table),
		fmt.Sprintf("tamp/%08x/%d/01-not-as-tamp-writes-it", own, table),
		fmt.Sprintf("tamp/%08x/%d/notes.txt", own, table),
	}
	for _, path := range s.foreign {
		s.objects[path] = &object{}
	}
}

func (s *store) paths() []string { return slices.Sorted(maps.Keys(s.objects)) }

func (s *store) protectInputs(lease *tampv1.Lease) {
	for _, run := range lease.GetJob().GetInputs() {
		for _, f := range run.GetFiles() {
			s.sole[f.GetPath()] = true
		}
	}
}

// noteLostOutputs counts the runs that move while their files are missing. Their job's inputs must still stay.
func (w *world) noteLostOutputs(listing *check.Read) {
	for _, run := range listing.GetRuns() {
		for _, f := range run.GetFiles() {
			if o := w.store.lost[f.GetPath()]; o != nil {
				if run.GetPosition() < o.listedAt {
					w.reach("missing output moved")
				}
				o.listedAt = run.GetPosition()
			}
		}
	}
}

func (w *world) mendStore() {
	s := &w.store
	for _, path := range slices.Sorted(maps.Keys(s.lost)) {
		s.objects[path] = s.lost[path]
		w.recordAccess("operator", check.Access_ACCESS_PUT, path, nil)
	}
	clear(s.lost)
	clear(s.sole)
	for _, o := range s.objects {
		o.damaged, o.poison = false, false
	}
}

func (w *world) recordAccess(by string, access check.Access, path string, rows []*check.Row) {
	w.record(&check.Event{
		Client: by, SentNs: int64(w.now), ReceivedNs: int64(w.now),
		What: &check.Event_Object{Object: &check.Object{Access: access, Path: path, Rows: rows}},
	})
}

func (w *world) remove(path string) {
	w.checkNotBackedUp(path)
	name, _ := rules.ParsePath(root, path)
	if since, paused := w.pausedSince[uint64(name.Table)]; paused && w.store.requestedBy.wokeAt > since {
		w.fail("%s is deleted by a round that began after its table's deleting was paused", path)
	}
	if w.store.sole[path] && !w.dropped[uint64(name.Table)] && !w.dropped[w.store.imported[path]] {
		w.fail("%s is deleted, although the output of the job that replaced it is missing or damaged", path)
	}
	w.recordAccess("collector", check.Access_ACCESS_DELETE, path, nil)
	delete(w.store.objects, path)
}

// An upload is the files of one result.
type upload struct {
	*holder
	paths   []string
	objects []*object
	// A lost upload never reaches the store. A damaged one does, at its right size.
	lost, damaged bool
}

func (h *holder) newUpload() *upload { return &upload{holder: h} }

// run cuts sorted rows into files. A row's value serves as its hash.
func (u *upload) run(rows []*check.Row) *tampv1.Run {
	run := &tampv1.Run{}
	for len(rows) > 0 {
		n := u.fileEnd(rows)
		o := &object{rows: rows[:n]}
		f := &tampv1.File{
			Path: fmt.Sprint(u.lease.GetPrefix(), len(u.paths)), Bytes: o.size(), Rows: uint64(n),
			MinKey: rows[0].GetKey(), MaxKey: rows[n-1].GetKey(), Digest: new(uint64), Checksum: new(uint32),
		}
		tombstones := uint64(0)
		for _, row := range o.rows {
			*f.Digest += row.GetValue()
			if row.GetTombstone() {
				tombstones++
			}
		}
		if u.build.countsTombstones {
			f.Tombstones = &tombstones
		}
		run.Files, u.paths, u.objects, rows = append(run.Files, f), append(u.paths, f.GetPath()), append(u.objects, o), rows[n:]
	}
	return run
}

func (u *upload) put(then func()) {
	if u.store.outages > 0 {
		u.release(tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN, "")
		return
	}
	into := u.store.objects
	if u.damaged {
		u.reach("outputs damaged")
	}
	if u.lost {
		u.reach("outputs lost")
		into = u.store.lost
	}
	for i, path := range u.paths {
		into[path], u.store.newest = u.objects[i], path
		u.objects[i].damaged = u.damaged
		u.noteChange(path, nil)
		u.recordAccess(u.name, check.Access_ACCESS_PUT, path, u.objects[i].rows)
	}
	longest := pick(u.world, 10*ms, 10*ms, 300*ms)
	// The time allowed for settling is for the cluster, and not for a few slow workers with thousands of parts.
	if u.weather.drained {
		longest = 2 * ms
	}
	u.after(u.between(0, longest), func() {
		if !u.ended() {
			then()
		}
	})
}
