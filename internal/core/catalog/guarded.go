package catalog

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A guarded ingest is one whose rows depend on what its writer has read, as an Iceberg engine's may. It names the version
// that was read, and commits only if no other guarded ingest has committed since.
//
// For example, two writers read version 5, find no row with the key 7, and each add one. The first commits at version 6,
// which becomes the table's guarded version. The second has read 5, so it is a conflict.
//
// A merge changes no row, and a plain ingest has read nothing, so it can count as coming later. Neither is a conflict.

// readNothing is the read_version of a writer that has not read the table.
const readNothing = math.MaxUint64

// judgeReadVersion returns nil unless an ingest is guarded and may not commit. A table's guarded version never falls,
// so a copy of a result that was refused is refused too.
func (ap *applier) judgeReadVersion(t *Table, req *wire.Result) *wire.Outcome {
	if !isGuarded(req) {
		return nil
	}
	switch read := Version(req.Rare.GetReadVersion()); {
	case ap.Level() < wire.Level5:
		return invalid("the table's shard has yet to reach level 5, which read_version needs")
	case read == readNothing:
	case read > t.state.Version:
		return invalid("the writer says that it read version %d, and the table has only reached %d", read, t.state.Version)
	case read < t.state.GuardedVersion:
		return conflict("the writer read version %d, and another changed the table at version %d: read it again", read, t.state.GuardedVersion)
	}
	return nil
}

func isGuarded(req *wire.Result) bool { return req.Rare != nil && req.Rare.ReadVersion != nil }

// noteGuarded follows an ingest's changes to its table.
func (ap *applier) noteGuarded(t *Table, req *wire.Result) {
	if isGuarded(req) && req.Runs != "" {
		t.state.GuardedVersion = t.state.Version
	} else if req.Rare.GetReplace() != nil {
		ap.noteRemovedRows(t)
	}
}

// noteRemovedRows follows a change that may have taken rows from a table. What engines have read of it is then stale.
func (ap *applier) noteRemovedRows(t *Table) {
	if t.state.Spec.GetIceberg() != nil && t.changedIn == ap.entries && ap.Level() >= wire.Level5 {
		t.state.GuardedVersion = t.state.Version
	}
}

// noteStrictAppends comes before a table takes a new spec. If engines' appends are guarded only from now on, every earlier read is stale.
// Suppose that an upsert reads version 5, and a blind append adds its key at version 6. That was a plain ingest, so nothing else would stop the upsert.
// A blind append that is still under way could do the same later, so the table's ingests end. The revision stops tokens that a client has yet to spend.
func (ap *applier) noteStrictAppends(t *Table, next *tampv1.TableSpec) {
	isStrict := func(spec *tampv1.TableSpec) bool {
		return spec.GetIceberg() != nil && !rules.AppendsBlindly(spec, ap.Level() >= wire.Level6)
	}
	if !isStrict(t.state.Spec) && isStrict(next) && ap.Level() >= wire.Level5 {
		ap.endBlindAppends(t)
	}
}

func (ap *applier) endBlindAppends(t *Table) {
	ap.closeIngests(t)
	t.state.GuardedVersion, t.state.OptionsRevision = t.state.Version, t.state.Revision
}

// guardAppendsOnRise follows a change of the level. It is noteStrictAppends for the tables whose appends level 6 guards unasked.
func (ap *applier) guardAppendsOnRise(oldLevel uint32) {
	if oldLevel >= wire.Level6 || ap.Level() < wire.Level6 {
		return
	}
	var wereBlind []TableID
	for t := range ap.tables.TablesAfter(0) {
		if spec := t.state.Spec; !t.state.Dropped && spec.GetIceberg() != nil && rules.AppendsBlindly(spec, false) && !rules.AppendsBlindly(spec, true) {
			wereBlind = append(wereBlind, t.state.TableID)
		}
	}
	for _, id := range wereBlind {
		t := ap.tables.table(id)
		ap.touch(t)
		t.state.Revision++
		ap.endBlindAppends(t)
	}
}

// A salvage keeps the guard. Say that a takeover leaves out an insert of the key 7, and that a writer in the adopted history has found
// no 7, and inserted it too. The two histories' versions cannot be compared, but the table's guarded version has changed since
// they parted. So the salvage stops at the lost insert.

// guardedBefore returns the guarded version that the first guarded one of some ingests followed.
func guardedBefore(ingests []*wire.Ingest) uint64 {
	for _, in := range ingests {
		if in.GuardedBefore != nil {
			return *in.GuardedBefore
		}
	}
	return 0
}

// keepsGuard reports whether a list's table has had no guarded commit that the list's writers did not know of.
func keepsGuard(t *Table, list *wire.LostIngests) bool {
	return uint64(t.state.GuardedVersion) == list.GuardedVersion
}

// followGuard follows the salvage of a guarded ingest into a table that had kept its list's guard.
func (hist *shardHistory) followGuard(index int, t *Table) {
	had := salvage.get(hist.parts)
	next := &wire.Salvage{Lists: slices.Clone(had.Lists), LastNumber: had.LastNumber, Unlisted: had.Unlisted}
	next.Lists[index] = withIngests(had.Lists[index], had.Lists[index].Ingests)
	next.Lists[index].GuardedVersion = uint64(t.state.GuardedVersion)
	salvage.set(hist.parts, next)
}
