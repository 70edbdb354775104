package collector

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/s3store"
)

const (
	// So few files of one folder are asked for one by one. For more, a listing is cheaper.
	maxSingleChecks = 4
	// The pages of a listing come one after another, so a large folder is listed in several places at once.
	filesPerListing = 8 * s3store.PageSize
)

// A Lister is the part of a Store that says which objects there are.
type Lister interface {
	Stat(ctx context.Context, path string) (size int64, err error)
	List(ctx context.Context, prefix, after string) ([]s3store.Entry, error)
}

// Missing returns, in order, the paths that the store lacks or has at another size.
func Missing(ctx context.Context, env chores.Env, store Lister, sizes map[string]uint64) ([]string, error) {
	paths := slices.Sorted(maps.Keys(sizes))
	stored, err := Sizes(ctx, env, store, paths)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		size, found := stored[path]
		return found && uint64(size) == sizes[path]
	}), nil
}

// Sizes returns the size of each of these objects that the store has. Where they lie together, it takes a request
// for each thousand. An object that no listing shows is asked for by name, since a store can serve one that it does not list.
func Sizes(ctx context.Context, env chores.Env, store Lister, paths []string) (map[string]int64, error) {
	if slices.ContainsFunc(paths, packname.IsPacked) {
		return sizesOfFiles(paths, func(objects []string) (map[string]int64, error) { return Sizes(ctx, env, store, objects) })
	}
	byFolder := map[string][]string{}
	for _, file := range paths {
		folder, _ := path.Split(file)
		byFolder[folder] = append(byFolder[folder], file)
	}
	var (
		mu     sync.Mutex
		stored = map[string]int64{}
	)
	checks, listing := errgroup.WithContext(ctx)
	checks.SetLimit(env.Parallel(parallelChecks))
	for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
		slices.Sort(byFolder[folder])
		for files := range slices.Chunk(byFolder[folder], filesPerListing) {
			checks.Go(func() error {
				found, err := listedSizes(listing, store, folder, files)
				mu.Lock()
				defer mu.Unlock()
				maps.Copy(stored, found)
				return err
			})
		}
	}
	if err := checks.Wait(); err != nil {
		return stored, err
	}
	var unlisted []string
	for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
		wanted := len(byFolder[folder])
		some, err := worthAsking(ctx, store, slices.DeleteFunc(byFolder[folder], func(file string) bool { _, found := stored[file]; return found }), wanted)
		if err != nil {
			return stored, err
		}
		unlisted = append(unlisted, some...)
	}
	return stored, askByName(ctx, env, store, unlisted, func(file string, size int64) { stored[file] = size })
}

// worthAsking returns those of a folder's unlisted files that are to be asked for by name, given how many of its files were wanted.
// If a listing shows none of 500 files, the store is probably empty or the wrong one. The first and the last are then asked for,
// to tell that from a store whose listings fail, and if both are absent the listing is believed.
func worthAsking(ctx context.Context, store Lister, unlisted []string, wanted int) ([]string, error) {
	if len(unlisted) < max(wanted, minCrowd) {
		return unlisted, nil
	}
	for _, file := range []string{unlisted[0], unlisted[len(unlisted)-1]} {
		if _, err := store.Stat(ctx, file); !errors.Is(err, fs.ErrNotExist) {
			return unlisted, err
		}
	}
	return nil, nil
}

// askByName calls found, for one file at a time, with each that the store has.
func askByName(ctx context.Context, env chores.Env, store Lister, files []string, found func(file string, size int64)) error {
	var mu sync.Mutex
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(env.Parallel(parallelChecks))
	for rest := files; len(rest) > 0; {
		// A few files of one folder are asked for in turn, so that a look which is cut short has found some of them.
		n := 1
		for n < min(len(rest), maxSingleChecks) && path.Dir(rest[n]) == path.Dir(rest[0]) {
			n++
		}
		some := rest[:n]
		rest = rest[n:]
		checks.Go(func() error {
			for _, file := range some {
				if size, err := store.Stat(ctx, file); err == nil {
					mu.Lock()
					found(file, size)
					mu.Unlock()
				} else if !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			return nil
		})
	}
	return checks.Wait()
}

// listedSizes looks up some files of one folder, which are in order, as far as listings pay.
func listedSizes(ctx context.Context, store Lister, folder string, files []string) (map[string]int64, error) {
	stored := make(map[string]int64, len(files))
	for len(files) > maxSingleChecks {
		// Each page starts just before the next file, so other objects in the folder cost few requests.
		page, err := store.List(ctx, folder, justBefore(files[0]))
		if errors.Is(err, fs.ErrPermission) {
			break // Keys may be allowed to read imported objects, and not to list their folder.
		}
		if err != nil {
			return nil, err
		}
		for _, object := range page {
			if at, wanted := slices.BinarySearch(files, object.Path); wanted {
				stored[files[at]] = object.Bytes
			}
		}
		if len(page) < s3store.PageSize {
			return stored, nil
		}
		passed, found := slices.BinarySearch(files, page[len(page)-1].Path)
		if found {
			passed++
		}
		if passed == 0 {
			break
		}
		files = files[passed:]
	}
	return stored, nil
}

// justBefore returns a path that sorts before the given one, and near it.
func justBefore(file string) string {
	runes := []rune(file)
	return string(runes[:len(runes)-1])
}
