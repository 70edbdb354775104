package collector

import (
	"context"
	"maps"
	"path"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The collector remembers about this many heirs that it has found sound.
const maxSoundHeirs = 20_000

// checkHeirs notes why each heir that is not known to be sound is not. One file may be an heir in many rounds, so
// its bytes are compared only the first time, and then its size. They are compared again before its own inputs go.
func (r *replaced) checkHeirs(ctx context.Context, o *openRound) error {
	store, unsound := o.store, o.unsound
	var unread, sized []*tampv1.File
	for _, f := range o.Heirs() {
		switch {
		case o.read[f.Path]:
			o.soundHeirs[f.Path] = unsound[f.Path] == nil
		case f.Checksum != nil && !o.soundHeirs[f.Path]:
			unread = append(unread, f)
		default:
			sized = append(sized, f)
		}
	}
	faults, err := r.checkFiles(ctx, store, unread, func(ctx context.Context, f *tampv1.File) error { return compare(ctx, store, f) })
	if err != nil {
		return err
	}
	for _, f := range unread {
		o.soundHeirs[f.Path] = faults[f.Path] == nil
	}
	maps.Copy(unsound, faults)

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
