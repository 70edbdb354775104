package takeover

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// --allow-missing gives up only what is lost. Say that a move is refused for one file, and the operator adds the flag. Writers have
// meanwhile committed five more files, which only the old store has. The move is refused again, since a copy would save those.

// sizes yields the paths and the sizes of some files.
type sizes = iter.Seq2[string, uint64]

func noFiles(func(string, uint64) bool) {}

func joined(a, b sizes) sizes {
	return func(yield func(string, uint64) bool) {
		for _, files := range []sizes{a, b} {
			for path, bytes := range files {
				if !yield(path, bytes) {
					return
				}
			}
		}
	}
}

func filesOf(images iter.Seq[*table.Image], some func(*table.Image, func(string, uint64) bool)) sizes {
	return func(yield func(string, uint64) bool) {
		for image := range images {
			for path, bytes := range func(each func(string, uint64) bool) { some(image, each) } {
				if !yield(path, bytes) {
					return
				}
			}
		}
	}
}

// A lack is what a store does not have of one shard's files.
type lack struct {
	// The files of tables or that wait for a salvage, and those that only backups name.
	live, kept sizes
	// Those that were given up before do not count, unless the store that is being left has them.
	givenUp *wire.GivenUpFiles
	// The store that the shard is leaving, or nil. If compare is set, it is searched for every file.
	leaving *tampv1.Store
	compare bool
	// The tables, if live and kept are theirs.
	images iter.Seq[*table.Image]
}

// lackOfTables returns the files of some tables that a roll call has not found.
func lackOfTables(roll *fileset.Set, images iter.Seq[*table.Image]) lack {
	return lack{live: roll.Unticked(filesOf(images, (*table.Image).LiveSizes)), kept: roll.Unticked(filesOf(images, (*table.Image).KeptSizes)), images: images}
}

// noteLack adds a lack to the check of a store.
func (o Operator) noteLack(ctx context.Context, check *tampv1.StoreCheck, at place, l lack) error {
	canCopy, err := o.lookInStoreLeft(ctx, check, at, l)
	if err != nil {
		return err
	}
	counts := func(path string, bytes uint64) bool {
		copyable := canCopy(path, bytes)
		if copyable {
			noteCopyable(check, path)
		}
		return copyable || !catalog.IsGivenUp(l.givenUp, path)
	}
	for path, bytes := range l.live {
		if counts(path, bytes) {
			noteMissing(check, path)
		} else {
			check.GivenUpBefore++
		}
	}
	for path, bytes := range l.kept {
		if counts(path, bytes) { // The tables' own files are named first.
			check.MissingFiles, check.MissingOfBackups, check.Missing = check.MissingFiles+1, check.MissingOfBackups+1, firstFew(append(check.Missing, path))
			check.MissingSum += catalog.HashOfGivenUp(path)
		}
	}
	return nil
}

func noteCopyable(check *tampv1.StoreCheck, name string) {
	check.Copyable, check.FirstCopyable = check.Copyable+1, firstFew(append(check.FirstCopyable, name))
}

// lookInStoreLeft returns a test of whether the store that a shard is leaving has one of the files of a lack.
func (o Operator) lookInStoreLeft(ctx context.Context, check *tampv1.StoreCheck, at place, l lack) (has func(string, uint64) bool, err error) {
	missing, lacksAny := joined(l.live, l.kept), false
	hasNone := func(string, uint64) bool { return false }
	if l.leaving == nil || !l.compare && len(l.givenUp.GetHashes()) == 0 {
		return hasNone, nil
	}
	for range missing {
		lacksAny = true
		break
	}
	if !lacksAny {
		return hasNone, nil
	}
	old, answers := o.reach(ctx, l.leaving, at)
	if !answers {
		check.PresentStoreSilent = true
		return hasNone, ctx.Err()
	}
	roll, err := collector.ThoroughRollCall(ctx, o.Env, old.store, missing)
	if err != nil {
		return nil, old.cannotRead(err)
	}
	lost := setOf(roll.Unticked(missing))
	if l.compare && l.images != nil {
		err = o.noteCopyableAncestors(ctx, check, at, old, l.images, lost)
	}
	return func(path string, bytes uint64) bool { return !lost.Has(path, bytes) }, err
}

// noteCopyableAncestors is for the files that neither store has. It notes those of their ancestors that a rebuild needs, and that only
// the old store has.
func (o Operator) noteCopyableAncestors(ctx context.Context, check *tampv1.StoreCheck, at, old place, images iter.Seq[*table.Image], lost *fileset.Set) error {
	var files []missingFile
	tracer := tracer{ancestors: map[string]bool{}}
	for image := range images {
		files = append(files, tracer.trace(image, lost).files...)
	}
	ancestors := slices.Sorted(maps.Keys(tracer.ancestors))
	inNew, err := collector.Sizes(ctx, o.Env, at.store, ancestors)
	if err != nil {
		return at.cannotRead(err)
	}
	inOld, err := collector.Sizes(ctx, o.Env, old.store, slices.DeleteFunc(ancestors, func(path string) bool { return inNew[path] > 0 }))
	if err != nil {
		return old.cannotRead(err)
	}
	isIn := func(sizes map[string]int64, path string) bool { return sizes[path] > 0 }
	for _, file := range files {
		if ancestry.Of(file.path, file.trace, ancestry.Plain, func(path string) bool { return isIn(inNew, path) }).IsWhole() {
			continue
		}
		plan := ancestry.Of(file.path, file.trace, ancestry.Plain, func(path string) bool { return isIn(inNew, path) || isIn(inOld, path) })
		for _, path := range slices.Concat(plan.Inputs, plan.SetAside) {
			if isIn(inOld, path) {
				noteCopyable(check, path)
			}
		}
	}
	return nil
}

// reach opens the same chain in a store that may be gone for good, and reports whether that answers.
func (o Operator) reach(ctx context.Context, location *tampv1.Store, like place) (_ place, answers bool) {
	old, err := o.open(location, like.Root, like.ID)
	if err == nil {
		brief, cancel := context.WithTimeout(ctx, oldStorePatience)
		defer cancel()
		_, err = old.store.List(brief, old.Prefix(), "")
	}
	return old, err == nil
}

func setOf(files sizes) *fileset.Set {
	set := &fileset.Set{}
	for path, bytes := range files {
		set.Add(path, bytes)
	}
	return set
}

// describeCopyable is the refusal to give up what an old store still has.
func (p place) describeCopyable(old *tampv1.Store, check *tampv1.StoreCheck) string {
	return fmt.Sprintf("%s lacks %s, which %s still has. Only what neither store has can be given up. Finish copying the bucket, with writers and merging paused, and repeat this",
		p.location.GetEndpoint(), check.GetFirstCopyable()[0], old.GetEndpoint())
}
