package collector

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/quarrystone/tamp/internal/core/view/collect"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// The collector remembers about this many heirs that it has found sound.
const maxSoundHeirs = 20_000

// A reading says when an heir was found sound: its table had so many removals by then.
type reading struct {
	incarnation uint32
	removals    uint64
}

func readingNow(rm *removal) reading { return reading{rm.table.Incarnation(), rm.table.Last()} }

// counts reports whether the removal was already waiting at the reading.
func (r reading) counts(rm *removal) bool {
	return r.incarnation == rm.table.Incarnation() && r.removals >= rm.Number
}

// unreadHeirs returns, by path, those of a round's heirs whose bytes must be compared. One file may be an heir in many
// rounds. An earlier reading counts for a removal that was waiting by then, unless that may be the last copy of its rows.
func (r *Round) unreadHeirs(sound map[string]reading) map[string]reading {
	unread := map[string]reading{}
	for i := range r.removals {
		rm := &r.removals[i]
		for _, f := range rm.Heirs() {
			if rm.LastCopy || !sound[f.Path].counts(rm) {
				unread[f.Path] = readingNow(rm)
			}
		}
	}
	return unread
}

// compareHeir goes by its size if nobody has a checksum of it, since a writer need declare none.
func compareHeir(ctx context.Context, store Store, f *tampv1.File) error {
	if err := compare(ctx, store, f); !errors.Is(err, s3store.ErrNoChecksum) {
		return err
	}
	return compareSize(ctx, store, f)
}

// checkHeirs notes why each heir that is not known to be sound is not.
func (r *replaced) checkHeirs(ctx context.Context, o *openRound) error {
	store, unsound, sized := o.store, o.unsound, o.each((*collect.Removal).Spared)
	var unread []*tampv1.File
	isOutput := map[string]bool{}
	for _, f := range o.Outputs() {
		isOutput[f.Path] = true
	}
	for _, f := range o.Heirs() {
		switch _, toRead := o.heirsToRead[f.Path]; {
		case o.read[f.Path] || isOutput[f.Path] && f.Checksum != nil:
		case toRead:
			unread = append(unread, f)
		default:
			sized = append(sized, f)
		}
	}
	faults, err := r.checkFiles(ctx, store, unread, func(ctx context.Context, f *tampv1.File) error { return compareHeir(ctx, store, f) })
	if err != nil {
		return err
	}
	maps.Copy(unsound, faults)
	for heir, now := range o.heirsToRead {
		if o.soundHeirs[heir] = now; unsound[heir] != nil {
			delete(o.soundHeirs, heir)
		}
	}

	// A listing finds the many files of a large run sooner. Those that it does not find are asked for, which gives the cause.
	byFolder, crowded := map[string]int{}, []string(nil)
	for _, f := range sized {
		byFolder[path.Dir(f.Path)]++
	}
	for _, f := range sized {
		if byFolder[path.Dir(f.Path)] > parallelChecks {
			crowded = append(crowded, f.Path)
		}
	}
	listed, _ := Sizes(ctx, r.env, store, crowded)
	sized = slices.DeleteFunc(sized, func(f *tampv1.File) bool { return uint64(listed[f.Path]) == f.Bytes })
	faults, err = r.checkFiles(ctx, store, sized, func(ctx context.Context, f *tampv1.File) error { return compareSize(ctx, store, f) })
	maps.Copy(unsound, faults)
	return err
}
