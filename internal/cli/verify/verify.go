// Package verify compares the catalog with the object store, while the cluster works.
//
// The two cannot be read at one instant, so each finding is looked at twice. A file is missing or damaged
// only if it was live both before and after the store was asked. An object is unknown only if it was in
// the store both before and after the catalog was asked.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

const (
	parallelTables = 16
	parallelFiles  = 32
)

// The kinds of Finding.
const (
	Missing = "missing"
	Damaged = "damaged"
	Unknown = "unknown"
)

// A Finding is one file or object that is not as it should be.
type Finding struct {
	Kind   string `json:"kind"`
	Table  string `json:"table,omitempty"`
	Path   string `json:"path"`
	Detail string `json:"detail,omitempty"`
}

// Totals counts what was checked.
type Totals struct {
	Tables, Files, Bytes uint64
	// Read counts the files whose contents were checked too.
	Read uint64
}

// Config says what to compare.
type Config struct {
	Client *client.Client
	Store  *s3store.Store
	Root   string
	// Timeout bounds each call to the cluster.
	Timeout time.Duration
	// Formats are those whose files are read and checked row by row. Other files are checked by size.
	Formats []format.Format
	// Found is called for one finding at a time.
	Found func(Finding)
}

type verifier struct {
	Config
	slots *semaphore.Weighted

	mu     sync.Mutex
	totals Totals
	// The folders that were searched for unknown objects along with their tables.
	searched map[string]bool
}

// Run checks some tables, and the folders that their files are in. With wholeRoot it also searches the rest of the root.
func Run(ctx context.Context, config Config, tables []string, wholeRoot bool) (Totals, error) {
	v := &verifier{Config: config, slots: semaphore.NewWeighted(parallelFiles), searched: map[string]bool{}}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelTables)
	for _, name := range tables {
		group.Go(func() error {
			// Of all tables, one that was dropped meanwhile is no loss.
			if err := v.table(groupCtx, name); err != nil && (!wholeRoot || !isNotFound(err)) {
				return fmt.Errorf("table %q: %w", name, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if err == nil && wholeRoot {
		err = v.restOfRoot(ctx)
	}
	return v.totals, err
}

func isNotFound(err error) bool {
	return client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND)
}

func (v *verifier) report(findings ...Finding) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, f := range findings {
		v.Found(f)
	}
}

func (v *verifier) table(ctx context.Context, name string) error {
	askCtx, cancel := context.WithTimeout(ctx, v.Timeout)
	defer cancel()
	snapshot, err := v.Client.Snapshot(askCtx, &tampv1.ListFilesRequest{Table: name, Unfinished: true})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	files := filesOf(snapshot.Runs)
	sized, err := v.searchFolders(ctx, name, files)
	if err != nil {
		return err
	}
	var f format.Format
	if i := slices.IndexFunc(v.Formats, func(f format.Format) bool { return f.Name() == snapshot.Table.GetSpec().GetFormat() }); i >= 0 {
		f = v.Formats[i]
	}
	suspects, err := v.checkFiles(ctx, snapshot.Table.GetSpec(), f, files, sized)
	if err != nil {
		return err
	}
	if err := v.reportIfLive(ctx, name, suspects); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.totals.Tables++
	v.totals.Files += snapshot.Table.GetFiles()
	v.totals.Bytes += snapshot.Table.GetBytes()
	if f != nil {
		v.totals.Read += snapshot.Table.GetFiles()
	}
	return nil
}

func filesOf(runs []*tampv1.Run) map[string]*tampv1.File {
	files := make(map[string]*tampv1.File, len(runs))
	for _, run := range runs {
		for _, f := range run.GetFiles() {
			files[f.GetPath()] = f
		}
	}
	return files
}

// searchFolders lists the folders of a table's own files. It returns the files that it saw at their sizes,
// which spares a request for each.
func (v *verifier) searchFolders(ctx context.Context, table string, files map[string]*tampv1.File) (sized map[string]bool, err error) {
	folders := map[string]bool{}
	for p := range files {
		if strings.HasPrefix(p, v.Root+"/") {
			folders[folderOf(p)] = true
		}
	}
	sized = make(map[string]bool, len(files))
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		err := v.search(ctx, table, folder, func(e s3store.Entry) (known bool, skipTo string) {
			f := files[e.Path]
			if f != nil && uint64(e.Bytes) == f.GetBytes() {
				sized[f.GetPath()] = true
			}
			return f != nil, ""
		})
		if err != nil {
			return nil, err
		}
		v.mu.Lock()
		v.searched[folder] = true
		v.mu.Unlock()
	}
	return sized, nil
}

func folderOf(p string) string {
	folder, _ := path.Split(p)
	return folder
}

func (v *verifier) restOfRoot(ctx context.Context) error {
	// Earlier releases wrote all but the first.
	for _, folder := range []string{"chain", "backups", "stamps", "exports", "revocations", "lineages"} {
		v.searched[v.Root+"/"+folder+"/"] = true
	}
	return v.search(ctx, "", v.Root+"/", func(e s3store.Entry) (known bool, skipTo string) {
		for folder := folderOf(e.Path); folder != ""; folder = folderOf(folder[:len(folder)-1]) {
			if v.searched[folder] {
				return true, folder + "\U0010ffff"
			}
		}
		return false, ""
	})
}

// search reports the unknown objects under a prefix. sift may vouch for one, and for all up to a later path.
func (v *verifier) search(ctx context.Context, table, prefix string, sift func(s3store.Entry) (known bool, skipTo string)) error {
	for after := ""; ; {
		page, err := v.Store.List(ctx, prefix, after)
		if err != nil {
			return err
		}
		others := map[uint64][]string{}
		for _, e := range page {
			known, skipTo := sift(e)
			// Some stores list a folder as an empty object.
			after = max(e.Path, skipTo)
			if !known && !strings.HasSuffix(e.Path, "/") {
				name, _ := rules.ParsePath(v.Root, e.Path)
				others[uint64(name.Table)] = append(others[uint64(name.Table)], e.Path)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(others)) {
			if err := v.reportIfUnknown(ctx, table, id, others[id]); err != nil {
				return err
			}
		}
		if len(page) < s3store.PageSize {
			return nil
		}
	}
}

func (v *verifier) reportIfUnknown(ctx context.Context, table string, id uint64, paths []string) error {
	askCtx, cancel := context.WithTimeout(ctx, v.Timeout)
	defer cancel()
	unknown, err := v.Client.FindUnknown(askCtx, id, paths)
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
		return nil // A credential that is limited to some tables can still check their own files.
	}
	if err != nil {
		return err
	}
	findings, err := v.each(ctx, unknown, func(ctx context.Context, p string) (*Finding, error) {
		size, err := v.Store.Stat(ctx, p)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		return &Finding{Unknown, table, p, fmt.Sprintf("%d bytes that Tamp neither uses nor will delete", size)}, err
	})
	v.report(findings...)
	return err
}

// checkFiles reads the files if it has a format.
func (v *verifier) checkFiles(ctx context.Context, spec *tampv1.TableSpec, f format.Format, files map[string]*tampv1.File, sized map[string]bool) ([]Finding, error) {
	// Those that no listing has shown yet were imported, or are amiss.
	unseen := slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(p string) bool { return sized[p] })
	stored, err := collector.Sizes(ctx, chores.Machine{}, v.Store, unseen)
	if err != nil {
		return nil, err
	}
	var findings []Finding
	for _, p := range unseen {
		switch size, found := stored[p]; {
		case !found:
			findings = append(findings, Finding{Missing, spec.GetName(), p, fmt.Sprintf("rows: %d", files[p].GetRows())})
		case uint64(size) != files[p].GetBytes():
			findings = append(findings, Finding{Damaged, spec.GetName(), p, fmt.Sprintf("it has %d bytes, not %d", size, files[p].GetBytes())})
		default:
			sized[p] = true
		}
	}
	if f != nil {
		damaged, err := v.readFiles(ctx, spec, f, files, slices.Collect(maps.Keys(sized)))
		if err != nil {
			return nil, err
		}
		findings = append(findings, damaged...)
	}
	slices.SortFunc(findings, byPath)
	return findings, nil
}

func byPath(a, b Finding) int { return strings.Compare(a.Path, b.Path) }

func (v *verifier) readFiles(ctx context.Context, spec *tampv1.TableSpec, f format.Format, files map[string]*tampv1.File, paths []string) ([]Finding, error) {
	return v.each(ctx, paths, func(ctx context.Context, p string) (*Finding, error) {
		err := Contents(ctx, v.Store, f, spec, files[p])
		if bad, ok := errors.AsType[*worker.BadInputError](err); ok {
			return &Finding{Damaged, spec.GetName(), p, bad.Err.Error()}, nil
		}
		return nil, err
	})
}

// Contents reads a file and checks its order, key range, row count and digest. Damage gives a [worker.BadInputError].
func Contents(ctx context.Context, store worker.Store, f format.Format, spec *tampv1.TableSpec, file *tampv1.File) error {
	return format.Scan(ctx, store, f, spec, []*tampv1.Run{{Files: []*tampv1.File{file}}}, func(*tampv1.Run, *format.Row) error { return nil })
}

// each runs check on many paths at once, and returns its findings by path.
func (v *verifier) each(ctx context.Context, paths []string, check func(context.Context, string) (*Finding, error)) ([]Finding, error) {
	var findings []Finding
	var mu sync.Mutex
	group, groupCtx := errgroup.WithContext(ctx)
	for _, p := range paths {
		if v.slots.Acquire(groupCtx, 1) != nil {
			break
		}
		group.Go(func() error {
			defer v.slots.Release(1)
			finding, err := check(groupCtx, p)
			if finding != nil && err == nil {
				mu.Lock()
				defer mu.Unlock()
				findings = append(findings, *finding)
			}
			return err
		})
	}
	err := group.Wait()
	slices.SortFunc(findings, byPath)
	return findings, errors.Join(err, ctx.Err())
}

// reportIfLive does not rely on the pin, which a long check may outlast.
func (v *verifier) reportIfLive(ctx context.Context, table string, suspects []Finding) error {
	if len(suspects) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, v.Timeout)
	defer cancel()
	listing, err := v.Client.List(ctx, &tampv1.ListFilesRequest{Table: table, Unfinished: true})
	live := filesOf(listing.GetRuns())
	v.report(slices.DeleteFunc(suspects, func(f Finding) bool { return live[f.Path] == nil })...)
	return err
}
