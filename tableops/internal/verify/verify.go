// Package verify compares the catalog with the object store, while the cluster works.
//
// The two cannot be read at one instant, so each finding is looked at twice. A file is missing or damaged
// only if it was live both before and after the store was asked. An object is unknown only if it was in
// the store both before and after the catalog was asked.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

const (
	parallelTables = 16
	parallelFiles  = 32
	readAtOnce     = 4096
	// The cluster may read through a table to judge some paths. It takes a page more than this.
	judgedAtOnce, usualPathBytes = 9000, 128
)

// The kinds of Finding.
const (
	Missing = "missing"
	Damaged = "damaged"
	Unknown = "unknown"
	// Unlisted is a live file that is sound, but that the store's listings leave out.
	Unlisted = "unlisted"
	// Staged is a missing or damaged output of a merge that has not ended.
	Staged = "staged"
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
	// This comes first, so that a file whose merge ends meanwhile is in the listing.
	if err := v.checkStaged(ctx, name); err != nil {
		return err
	}
	askCtx, cancel := context.WithTimeout(ctx, v.Timeout)
	defer cancel()
	// This is for the pin, and lists next to nothing.
	snapshot, err := v.Client.Snapshot(askCtx, &tampv1.ListFilesRequest{Table: name, Unfinished: true, ReadsPacks: true, Partition: new(""), MinWindow: new(int64(math.MaxInt64))})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	files := &spool{}
	defer files.close()
	table, err := v.list(ctx, name, files, func(f *tampv1.File) bool {
		if len(v.Formats) == 0 {
			f.MinKey, f.MaxKey, f.Blob, f.Bounds = nil, nil, nil, nil
		}
		return true
	})
	if err != nil {
		return err
	}
	suspects, err := v.checkSizes(ctx, name, files)
	read := slices.IndexFunc(v.Formats, func(f format.Format) bool { return f.Name() == table.GetSpec().GetFormat() })
	if err == nil && read >= 0 {
		err = v.checkContents(ctx, table.GetSpec(), v.Formats[read], files, suspects)
	}
	if err = cmp.Or(err, files.err); err != nil {
		return err
	}
	if err := v.reportIfLive(ctx, name, suspects); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.totals.Tables++
	v.totals.Files += table.GetFiles()
	v.totals.Bytes += table.GetBytes()
	if read >= 0 {
		v.totals.Read += table.GetFiles()
	}
	return nil
}

// list fills a spool with the wanted files of one version of a table. The timeout bounds the wait for each part.
func (v *verifier) list(ctx context.Context, name string, files *spool, wanted func(*tampv1.File) bool) (table *tampv1.Table, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(v.Timeout, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	for err = client.ErrListingBroken; errors.Is(err, client.ErrListingBroken); {
		files.close()
		*files = spool{}
		err = v.Client.ListParts(ctx, &tampv1.ListFilesRequest{Table: name, Unfinished: true, ReadsPacks: true}, func(part *tampv1.Listing) error {
			silence.Reset(v.Timeout)
			table = cmp.Or(part.GetTable(), table)
			for _, run := range part.GetRuns() {
				for _, f := range run.GetFiles() {
					if wanted(f) {
						files.add(run, f)
					}
				}
			}
			return files.err
		})
	}
	return table, cmp.Or(context.Cause(ctx), err)
}

// searchFolders lists the folders of a table's own files. It ticks the files that it sees at their sizes.
func (v *verifier) searchFolders(ctx context.Context, table string, files *spool) (*fileset.Set, error) {
	folders, live := map[string]bool{}, &fileset.Set{}
	for p, bytes := range files.sizes {
		if live.Add(p, bytes); strings.HasPrefix(p, v.Root+"/") {
			folders[folderOf(p)] = true
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		err := v.search(ctx, table, folder, func(e s3store.Entry) (known bool, skipTo string) {
			return live.Tick(e.Path, uint64(e.Bytes)), ""
		})
		if err != nil {
			return nil, err
		}
		v.mu.Lock()
		v.searched[folder] = true
		v.mu.Unlock()
	}
	return live, nil
}

func folderOf(p string) string {
	folder, _ := path.Split(p)
	return folder
}

func (v *verifier) restOfRoot(ctx context.Context) error {
	// Earlier releases wrote all but the first.
	for _, folder := range []string{"chain", rules.EditionsFolder, "backups", "stamps", "exports", "revocations", "lineages"} {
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
	others, weight := map[uint64][]string{}, 0
	for after := ""; ; {
		page, err := v.Store.List(ctx, prefix, after)
		if err != nil {
			return err
		}
		for _, e := range page {
			known, skipTo := sift(e)
			// Some stores list a folder as an empty object.
			after = max(e.Path, skipTo)
			if !known && !strings.HasSuffix(e.Path, "/") {
				id := v.judgeOf(e.Path)
				others[id] = append(others[id], e.Path)
				weight += 1 + len(e.Path)/usualPathBytes
			}
		}
		if weight < judgedAtOnce && len(page) == s3store.PageSize {
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(others)) {
			if err := v.reportIfUnknown(ctx, table, id, others[id]); err != nil {
				return err
			}
		}
		if len(page) < s3store.PageSize {
			return nil
		}
		others, weight = map[uint64][]string{}, 0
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

// checkSizes returns, by path, the files that the store does not give at their sizes, or gives and does not list.
// A listing alone would not do: a store may list an object that it can no longer read.
func (v *verifier) checkSizes(ctx context.Context, table string, files *spool) (map[string]Finding, error) {
	listed, err := v.searchFolders(ctx, table, files)
	if err != nil {
		return nil, err
	}
	unlisted := map[string]bool{}
	for p := range listed.Unticked(files.sizes) {
		if strings.HasPrefix(p, v.Root+"/") {
			unlisted[p] = true
		}
	}
	findings := map[string]Finding{}
	return findings, v.checkEach(ctx, files, findings, func(ctx context.Context, run *tampv1.Run) (*Finding, error) {
		f := run.Files[0]
		p := f.GetPath()
		if in, packed := packname.Locate(p); packed {
			return v.checkPacked(ctx, table, f, in)
		}
		size, err := v.readSize(ctx, f)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return &Finding{Missing, table, p, fmt.Sprintf("rows: %d", f.GetRows())}, nil
		case err != nil:
			return nil, err
		case uint64(size) != f.GetBytes():
			return &Finding{Damaged, table, p, fmt.Sprintf("it has %d bytes, not %d", size, f.GetBytes())}, nil
		case unlisted[p]:
			return &Finding{Unlisted, table, p, "it can be read, but the store's listings leave it out, and so would a copy of the bucket"}, nil
		}
		return nil, nil
	})
}

// readSize returns the size of a file's object. If that is right it takes one request, which reads the last byte.
func (v *verifier) readSize(ctx context.Context, f *tampv1.File) (int64, error) {
	want := int64(f.GetBytes())
	if want > 0 {
		body, err := v.Store.Get(ctx, f.GetPath(), want-1, 2)
		if err != nil {
			return 0, err
		}
		defer body.Close()
		if n, err := io.Copy(io.Discard, body); err != nil || n == 1 {
			return want, err
		}
	}
	return v.Store.Stat(ctx, f.GetPath())
}

// checkContents reads the files that are not yet known to be lost, and adds those that are damaged.
func (v *verifier) checkContents(ctx context.Context, spec *tampv1.TableSpec, f format.Format, files *spool, suspects map[string]Finding) error {
	return v.checkEach(ctx, files, suspects, func(ctx context.Context, run *tampv1.Run) (*Finding, error) {
		file := run.Files[0]
		err := Contents(ctx, v.Store, f, spec, file)
		if err == nil && spec.GetFormat() == parquet.Name {
			data := worker.NewTask(&tampv1.Lease{Table: spec}, v.Store, nil).ReaderAt(ctx, file)
			if err = parquet.CheckRun(ctx, spec, data, int64(file.GetBytes()), run); errors.Is(err, worker.ErrUnfit) {
				return &Finding{Damaged, spec.GetName(), file.GetPath(), err.Error() + ". Filters miss those rows until you replace the cell by its own rows"}, nil
			}
		}
		if bad, ok := errors.AsType[*worker.BadInputError](err); ok {
			return &Finding{Damaged, spec.GetName(), file.GetPath(), bad.Err.Error()}, nil
		}
		return nil, err
	})
}

// checkEach checks the files that are not yet known to be missing or damaged, a batch at a time, and adds what it finds to suspects.
func (v *verifier) checkEach(ctx context.Context, files *spool, suspects map[string]Finding, check func(context.Context, *tampv1.Run) (*Finding, error)) error {
	batch := map[string]*tampv1.Run{}
	flush := func() error {
		found, err := v.each(ctx, slices.Collect(maps.Keys(batch)), func(ctx context.Context, p string) (*Finding, error) { return check(ctx, batch[p]) })
		for _, finding := range found {
			suspects[finding.Path] = finding
		}
		clear(batch)
		return err
	}
	for run := range files.runs {
		path := run.Files[0].GetPath()
		if known, suspect := suspects[path]; !suspect || known.Kind == Unlisted {
			batch[path] = run
		}
		if len(batch) == readAtOnce {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

func byPath(a, b Finding) int { return strings.Compare(a.Path, b.Path) }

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
func (v *verifier) reportIfLive(ctx context.Context, table string, suspects map[string]Finding) error {
	if len(suspects) == 0 {
		return nil
	}
	live := &spool{}
	defer live.close()
	if _, err := v.list(ctx, table, live, func(f *tampv1.File) bool { return suspects[f.GetPath()].Kind != "" }); err != nil {
		return err
	}
	var findings []Finding
	for p := range live.sizes {
		findings = append(findings, suspects[p])
	}
	slices.SortFunc(findings, byPath)
	v.report(findings...)
	return live.err
}
