package sim

import (
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The simulator's store keeps each packed file under its own path, and shows the shipped code only the pack. To delete a pack is
// to remove each of its files, so every check of a delete holds for all of them, and the store must end with none that is not live.

// RunPacks is Run with packs in most tables. In every other seed, an operator deletes rows too.
func RunPacks(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	if seed%2 == 0 {
		w = erasingWorld(seed, trace)
	}
	w.planPacks()
	return w.result(seed, "TestPacks$")
}

// RunPackDisasters is RunDisasters with packs in most tables.
func RunPackDisasters(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.planDisasters()
	w.planPacks()
	return w.result(seed, "TestPackDisasters")
}

func (w *world) planPacks() {
	p := w.plan
	p.packing, p.writers, p.ingestGap = true, max(p.writers, 3), min(p.ingestGap, 300*ms)
	// Only such a worker takes the part that copies a file out of a long run.
	p.cutting = true
	for i, spec := range p.tables {
		if i == 0 || !w.oneIn(4) {
			spec.Packs = tampv1.Packs_PACKS_ON
		}
	}
}

// packs is what a universe knows of them.
type packs struct {
	// files has the paths of each pack's files.
	files map[string][]string
	// gathering has the uploads that wait for each pack.
	gathering map[packLine][]gathered
	spent     map[packname.Pack]bool
}

// Files share a pack only if they have the same packLine. All writers have one credential, so any of them may.
type packLine struct {
	by                 *world
	store              *store
	root               string
	incarnation, shard uint32
}

type gathered struct {
	*upload
	runs []*tampv1.Run
	then func()
}

// putOrPack is put for an ingest. In a table with packs, it waits a while for others.
func (u *upload) putOrPack(runs []*tampv1.Run, then func()) {
	if u.lease.GetTable().GetPacks() != tampv1.Packs_PACKS_ON || u.oneIn(8) {
		u.put(then)
		return
	}
	if u.packs.files == nil {
		u.packs = packs{map[string][]string{}, map[packLine][]gathered{}, map[packname.Pack]bool{}}
	}
	token := u.lease.GetToken()
	line := packLine{u.world, u.storeOf(u.lease), strings.Split(u.lease.GetPrefix(), "/")[0], token.GetIncarnation(), token.GetShard()}
	waiting := u.packs.gathering[line]
	if len(waiting) > 0 && max(token.GetCounter(), waiting[0].counter())-min(token.GetCounter(), waiting[0].counter()) > packname.MaxSpan/2 {
		u.put(then)
		return
	}
	if u.packs.gathering[line] = append(waiting, gathered{u, runs, then}); len(waiting) == 0 {
		u.later(u.between(0, pick(u.world, 20*ms, 300*ms)), func() { u.putPack(line) })
	}
}

func (g gathered) counter() uint64 { return g.lease.GetToken().GetCounter() }

func (w *world) putPack(line packLine) {
	all := w.packs.gathering[line]
	delete(w.packs.gathering, line)
	pack := packname.Pack{Incarnation: line.incarnation, Shard: line.shard, First: all[0].counter(), Serial: w.Uint32()}
	for _, g := range all {
		pack.First, pack.Last = min(pack.First, g.counter()), max(pack.Last, g.counter())
		for _, o := range g.objects {
			pack.Files, pack.Bytes = pack.Files+1, pack.Bytes+uint32(o.size())
		}
	}
	if pack.Files > packname.MaxFiles || line.store.outages > 0 || !line.store.hasRoomFor(int(pack.Bytes)) || w.ended {
		for _, g := range all {
			g.after(0, func() { g.put(g.then) })
		}
		return
	}
	if w.reach("pack uploaded"); len(all) > 1 {
		w.reach("a pack has several ingests")
	}
	path, next := pack.Path(line.root), packname.File{Pack: pack}
	for _, g := range all {
		g.paths = nil
		for _, run := range g.runs {
			for _, f := range run.GetFiles() {
				next.Bytes, next.Plain = uint32(f.GetBytes()), strings.TrimPrefix(f.GetPath(), g.lease.GetPrefix())
				f.Path = g.lease.GetPrefix() + next.Name()
				g.paths, next.Number, next.Offset = append(g.paths, f.GetPath()), next.Number+1, next.Offset+next.Bytes
			}
		}
		w.packs.files[path] = append(w.packs.files[path], g.paths...)
	}
	for _, g := range all {
		g.put(g.commitSoonOrLate)
	}
}

// commitSoonOrLate may wait, renewing its lease, until the pack's other files have been merged and collected.
func (g gathered) commitSoonOrLate() {
	if g.weather.healed || !g.oneIn(12) {
		g.then()
		return
	}
	g.reach("a packed file commits late")
	g.after(g.between(0, 3*time.Second), func() {
		if !g.ended() {
			g.then()
		}
	})
}

// objectOf returns the object that has a file's bytes.
func objectOf(path string) string {
	if in, packed := packname.Locate(path); packed {
		return in.Object
	}
	return path
}

// sizeOfPack reports false for any other path. Every fault treats a pack's files alike, so its first stands for all.
func (b bucket) sizeOfPack(path string) (size int64, found, isPack bool) {
	files := b.packs.files[path]
	if files == nil {
		return 0, false, false
	}
	for _, file := range files {
		size += int64(b.uploaded[file].size())
	}
	_, found = b.sizeOf(files[0])
	return size, found, true
}

// withFilesOfPacks returns what a request to delete takes out of the store.
func (b bucket) withFilesOfPacks(paths []string) (all []string) {
	for _, path := range paths {
		if packname.IsPacked(path) {
			b.fail("File: history %d asks to delete %s, which is no object", b.w.id, path)
		}
		if files := b.packs.files[path]; files == nil {
			all = append(all, path)
		} else {
			b.reach("pack deleted")
			b.w.isInSpentPack(files[0]) // The request may land after the record has gone.
			all = append(all, files...)
		}
	}
	return all
}

// misses decides whether a copy of the bucket lacks an object. It lacks all of a pack or none.
func (m *mirror) misses(s *store, path string) bool {
	object := objectOf(path)
	missed, decided := m.missedPacks[object]
	if !decided {
		missed = m.missOneIn > 0 && s.oneIn(m.missOneIn)
	}
	if object != path {
		if m.missedPacks == nil {
			m.missedPacks = map[string]bool{}
		}
		m.missedPacks[object] = missed
	}
	return missed
}

// isInSpentPack reports whether a packed file and all the others of its pack have been committed and collected, as some replica
// has it. They left the catalog while their tables were not paused, as checkCollectedBeforePause has seen to, and a later pause does not cover them.
func (w *world) isInSpentPack(path string) bool {
	pack, isPack := packname.ParsePath(root, objectOf(path))
	return isPack && (w.packs.spent[pack] || slices.ContainsFunc(w.hostsOf(w.groups[pack.Shard]), func(h *host) bool {
		r, _ := h.shard.Catalog().Reader().PackFacts().Records.Find(pack)
		w.packs.spent[pack] = r.Files > 0 && r.IsComplete() && r.Known == 0
		return w.packs.spent[pack]
	}))
}

// checkCollectedBeforePause is given a collector's report, or nil. No request to the store shows the collection of a packed file,
// so this is what keeps a pack from being spent during a pause.
func (w *world) checkCollectedBeforePause(report *wire.Collected) {
	last := report.GetThrough()
	collects := len(report.GetFreed()) > 0 || last != 0 && !slices.Contains(report.GetHold(), last) && !slices.Contains(report.GetMended(), last)
	if since, paused := w.pausedSince[report.GetTable()]; collects && paused && w.running.wokeAt > since {
		w.fail("garbage of table %d is collected by a round that began after its deleting was paused", report.GetTable())
	}
}

// isKeptWithItsPack reports whether a file's pack stays as an upload of an earlier epoch, given the files that do.
func (w *world) isKeptWithItsPack(path string, stays func(string) bool) bool {
	return slices.ContainsFunc(w.packs.files[objectOf(path)], stays)
}

// stillPacked names a live file that is still in a pack, or a table whose packs have yet to end, or returns "".
func (w *world) stillPacked() string {
	for _, spec := range w.plan.tables {
		for _, run := range w.peekRuns(spec) {
			for _, f := range run.GetFiles() {
				if packname.IsPacked(f.GetPath()) {
					w.weather.changedAt = w.now
					return f.GetPath() + " has not been copied out of its pack"
				}
			}
		}
		if t := w.peek(spec).Reader().Table(spec.GetName()); t != nil && t.Spec().GetPacks() == tampv1.Packs_PACKS_ENDING {
			return "the packs of " + spec.GetName() + " have not ended"
		}
	}
	return ""
}

// packCapabilities are those that every worker has in a run with packs.
func (c *client) packCapabilities(formats []string) (names []string) {
	for _, format := range formats {
		if c.plan.packing {
			names = append(names, format+"+packs")
		}
	}
	return names
}

// switchPacks ends a table's packs, and at times begins them again, before or after the last file has been copied out.
func (o *operator) switchPacks(spec *tampv1.TableSpec) {
	o.reach("packs switched off")
	o.alter(&tampv1.AlterTableRequest{Table: spec.GetName(), Packs: new(false)}, func() {
		if spec.GetPacks() != tampv1.Packs_PACKS_ON || o.oneIn(4) {
			o.weather.operating--
			return
		}
		o.after(o.between(0, time.Second), func() {
			o.alter(&tampv1.AlterTableRequest{Table: spec.GetName(), Packs: new(true)}, func() { o.weather.operating-- })
		})
	})
}
