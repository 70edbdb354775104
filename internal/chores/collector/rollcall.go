package collector

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/s3store"
)

// A table gives its files by cell, and a store by name. So a large table's files cannot be looked for a batch at a
// time: each batch would list the whole folder. Such a folder is a crowd, and is listed once, at the end.

const (
	rollCallBatch = 50_000
	// A folder with so many of a batch's files is a crowd.
	minCrowd = 100
	// If the crowds' listings lack more files than this, only a sample is asked for at first. The store is probably an unfinished copy,
	// which a move looks at again and again, and to ask for millions of files by name would take hours each time.
	maxUnlisted = 10_000
	// The listings are believed if the store has at most so many of the sample. A running copy adds some between the two looks.
	unlistedSample, maxFoundInSample = 100, 5
)

type rollCall struct {
	env   chores.Env
	store Lister
	// The files of crowds, and the others that are missing.
	files  *fileset.Set
	crowds map[string]*crowd
	// The keys may not list some folder, so no more are tried.
	denied bool
	// No sample will do, however many files the listings lack.
	thorough bool
}

type crowd struct {
	first, last string
	files       int
	// Some of its files, at which one listing ends and the next starts.
	cuts []string
}

// RollCall looks for any number of files. Those that the store lacks, or has at another size, are unticked in the result.
// It may read files twice.
func RollCall(ctx context.Context, env chores.Env, store Lister, files iter.Seq2[string, uint64]) (*fileset.Set, error) {
	return (&rollCall{env: env, store: store}).run(ctx, files)
}

// ThoroughRollCall is RollCall for a store that is about to be left, with whatever it is thought to lack. It takes no sample
// of the files that the listings do not show, and may so take hours.
func ThoroughRollCall(ctx context.Context, env chores.Env, store Lister, files iter.Seq2[string, uint64]) (*fileset.Set, error) {
	return (&rollCall{env: env, store: store, thorough: true}).run(ctx, files)
}

func (r *rollCall) run(ctx context.Context, files iter.Seq2[string, uint64]) (*fileset.Set, error) {
	r.files, r.crowds = &fileset.Set{}, map[string]*crowd{}
	batch := map[string]uint64{}
	for file, bytes := range files {
		if r.joinsCrowd(file, bytes) {
			continue
		}
		if batch[file] = bytes; len(batch) == rollCallBatch {
			if err := r.findCrowds(ctx, batch); err != nil {
				return nil, err
			}
			if err := r.lookFor(ctx, batch); err != nil {
				return nil, err
			}
			clear(batch)
		}
	}
	if err := r.lookFor(ctx, batch); err != nil {
		return nil, err
	}
	if err := r.listCrowds(ctx); err != nil {
		return nil, err
	}
	return r.files, r.confirmCrowds(ctx, files)
}

// confirmCrowds asks by name for the files that a crowd's listing did not show.
func (r *rollCall) confirmCrowds(ctx context.Context, files iter.Seq2[string, uint64]) error {
	if len(r.crowds) == 0 {
		return nil
	}
	eachUnlisted := func(visit func(number int, folder, file string)) (count int) {
		for file := range r.files.Unticked(files) {
			if folder, _ := path.Split(file); r.crowds[folder] != nil {
				visit(count, folder, file)
				count++
			}
		}
		return count
	}
	if count := eachUnlisted(func(int, string, string) {}); count == 0 {
		return nil
	} else if count > maxUnlisted && !r.thorough {
		var sample []string
		eachUnlisted(func(number int, _, file string) {
			if number%(count/unlistedSample) == 0 {
				sample = append(sample, file)
			}
		})
		found := 0
		if err := askByName(ctx, r.env, r.store, sample, func(string, int64) { found++ }); err != nil || found <= maxFoundInSample {
			return err
		}
	}
	byFolder := map[string][]string{}
	eachUnlisted(func(_ int, folder, file string) { byFolder[folder] = append(byFolder[folder], file) })
	var unlisted []string
	for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
		some, err := worthAsking(ctx, r.store, byFolder[folder], r.crowds[folder].files)
		if err != nil {
			return err
		}
		unlisted = append(unlisted, some...)
	}
	return askByName(ctx, r.env, r.store, unlisted, func(file string, size int64) { r.files.Tick(file, uint64(size)) })
}

func (r *rollCall) joinsCrowd(file string, bytes uint64) bool {
	folder, _ := path.Split(file)
	c := r.crowds[folder]
	if c == nil || packname.IsPacked(file) { // Its folder's listing would not show a packed file.
		return false
	}
	r.files.Add(file, bytes)
	c.first, c.last = min(c.first, file), max(c.last, file)
	if c.files++; c.files%(4*filesPerListing) == 0 {
		c.cuts = append(c.cuts, file)
	}
	return true
}

// findCrowds takes their files out of a batch.
func (r *rollCall) findCrowds(ctx context.Context, batch map[string]uint64) error {
	files, counts := slices.Sorted(maps.Keys(batch)), map[string]int{}
	var samples []string
	for _, file := range files {
		folder, _ := path.Split(file)
		if counts[folder]++; counts[folder] == minCrowd && !r.denied {
			samples = append(samples, file)
		}
	}
	denied := make([]bool, len(samples))
	err := chores.Each(r.env, len(samples), parallelChecks, func(i int) error {
		folder, _ := path.Split(samples[i])
		_, err := r.store.List(ctx, folder, samples[i])
		if denied[i] = errors.Is(err, fs.ErrPermission); denied[i] {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	for i, file := range samples {
		if folder, _ := path.Split(file); denied[i] {
			r.denied = true
		} else {
			r.crowds[folder] = &crowd{first: file, last: file}
		}
	}
	for _, file := range files {
		if r.joinsCrowd(file, batch[file]) {
			delete(batch, file)
		}
	}
	return nil
}

func (r *rollCall) lookFor(ctx context.Context, batch map[string]uint64) error {
	if err := r.tickSmallFolders(ctx, batch); err != nil {
		return err
	}
	missing, err := Missing(ctx, r.env, r.store, batch)
	for _, file := range missing {
		r.files.Add(file, batch[file])
	}
	return err
}

func (r *rollCall) listCrowds(ctx context.Context) error {
	var mu sync.Mutex
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(r.env.Parallel(parallelChecks))
	list := func(folder, after, through string) error {
		for after < through {
			page, err := r.store.List(ctx, folder, after)
			mu.Lock()
			for _, object := range page {
				r.files.Tick(object.Path, uint64(object.Bytes))
			}
			mu.Unlock()
			if err != nil || len(page) < s3store.PageSize {
				return err
			}
			after = page[len(page)-1].Path
		}
		return nil
	}
	for _, folder := range slices.Sorted(maps.Keys(r.crowds)) {
		c := r.crowds[folder]
		cuts := slices.Sorted(slices.Values(append(c.cuts, justBefore(c.first), c.last)))
		for i, through := range cuts[1:] {
			listings.Go(func() error { return list(folder, cuts[i], through) })
		}
	}
	return listings.Wait()
}
