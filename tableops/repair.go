package tableops

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/remote"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// RemoveOptions name the file that RemoveFile removes.
type RemoveOptions struct {
	Table, Path string
	// Force removes it even if older values may show again, or the files that it was merged from still exist.
	Force bool
	// DryRun checks everything, and changes nothing.
	DryRun bool
}

// A RemoveReport says which rows went, or in a dry run, would go.
type RemoveReport struct {
	Partition string
	Window    int64
	File      *tampv1.File
}

// RemoveFile takes a lost or damaged file out of its table, rows and all. This cannot be undone.
func (c Cluster) RemoveFile(ctx context.Context, o RemoveOptions) (RemoveReport, error) {
	conn, err := c.connect(ctx)
	if err != nil {
		return RemoveReport{}, err
	}
	table, run, err := findFile(ctx, conn, o.Table, o.Path)
	if err != nil {
		return RemoveReport{}, err
	}
	request := remote.AlterationOf(table)
	cell := &tampv1.Cells{Partition: &run.Partition, MinWindow: &run.Window, MaxWindow: &run.Window}
	request.Remove = &tampv1.FileRemoval{Path: o.Path, In: cell, Force: o.Force, DryRun: o.DryRun}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	if _, err := conn.AlterTable(ctx, request); err != nil {
		return RemoveReport{}, err
	}
	return RemoveReport{run.Partition, run.Window, fileIn(run, o.Path)}, nil
}

// ReplaceOptions name the files that ReplaceFiles mends.
type ReplaceOptions struct {
	Table string
	// Copies has one for each bad file of one run.
	Copies []Copy
	// TrustCopies takes a copy although no digest or checksum shows that it has the same rows in the same order.
	TrustCopies bool
}

// A Copy pairs a bad file's Path in the store with a Local file that has the same rows.
type Copy struct{ Path, Local string }

// A ReplaceReport has the new files, and the table's first version with them.
type ReplaceReport struct {
	Files   []*tampv1.File
	Version uint64
}

// ReplaceFiles writes a quarantined run afresh, from sound copies and its other files, and puts that in its place.
// In a large run, only the bad file is written. Files that are not quarantined are put back at their own paths, from exact copies.
func (c Cluster) ReplaceFiles(ctx context.Context, o ReplaceOptions) (ReplaceReport, error) {
	if len(o.Copies) == 0 {
		return ReplaceReport{}, errors.New("nothing was changed: give a copy of each bad file")
	}
	conn, err := c.connect(ctx)
	if err != nil {
		return ReplaceReport{}, err
	}
	table, run, err := findFile(ctx, conn, o.Table, o.Copies[0].Path)
	if err != nil {
		return ReplaceReport{}, err
	}
	copies := map[string]string{}
	for _, given := range o.Copies {
		copies[given.Path] = given.Local
		if fileIn(run, given.Path) == nil {
			return ReplaceReport{}, fmt.Errorf("nothing was changed: %q is not in the run of %q. Replace one run at a time", given.Path, o.Copies[0].Path)
		}
	}
	isSetApart, err := narrowToQuarantined(ctx, conn, o.Table, run, copies)
	if err != nil {
		return ReplaceReport{}, err
	}
	store, err := conn.openStore()
	if err != nil {
		return ReplaceReport{}, err
	}
	defer store.Close()
	isShared := func(given Copy) bool {
		return table.Borrowed && !strings.HasPrefix(given.Path, conn.Node.GetSettings().GetRoot()+"/")
	}
	switch {
	case isSetApart:
		return o.replace(ctx, conn, store, table.Spec, run, copies)
	case slices.ContainsFunc(o.Copies, isOfPacked):
		return o.replacePacked(ctx, conn, store, table, run)
	case !slices.ContainsFunc(o.Copies, isShared):
		if err := o.spareLent(ctx, conn, store, table, run); err != nil {
			return ReplaceReport{}, err
		}
		return o.putBack(ctx, store, table, run)
	case conn.Node.GetGenesis().GetClonedFrom() != nil:
		return ReplaceReport{}, errors.New("nothing was changed: a clone writes only under its own root, so mend the file in the cluster that owns it")
	}
	return o.putBackBorrowed(ctx, store, table, run)
}

func (o ReplaceOptions) replace(ctx context.Context, conn *connection, store worker.Store, spec *tampv1.TableSpec, run *tampv1.Run, copies map[string]string) (ReplaceReport, error) {
	ingest, err := conn.beginCopy(ctx, o.Table)
	if err != nil {
		return ReplaceReport{}, err
	}
	defer ingest.Close()
	task, files := worker.NewTask(ingest.Lease.Lease, store, uploadingAtOnce{ingest}), make([]*tampv1.File, len(run.Files))
	for i, old := range run.Files {
		if files[i], err = rewrite(ctx, task, i, old, copies[old.Path]); err != nil {
			return ReplaceReport{}, noSoundCopy(old, err)
		}
		if err := o.judgeCopy(ctx, store, spec, run, old, files[i], copies[old.Path]); err != nil {
			return ReplaceReport{}, err
		}
		// A deletion takes bounds to show that a writer has converted the file, and so left it no unused categories.
		isConverted := strings.HasPrefix(old.Path, conn.Node.GetSettings().GetRoot()+"/") && (copies[old.Path] == "" || sameBytes(old, files[i]))
		if !isConverted && spec.Format == parquet.Name && strings.Contains(spec.FormatOptions, "BYTE_ARRAY") {
			files[i].Bounds = nil
		}
	}
	committing, cancel := conn.Bound(ctx)
	defer cancel()
	version, err := ingest.Replace(committing, o.Copies[0].Path, files...)
	if err != nil {
		return ReplaceReport{}, err
	}
	return ReplaceReport{files, version}, nil
}

func fileIn(run *tampv1.Run, path string) *tampv1.File {
	if i := slices.IndexFunc(run.Files, func(f *tampv1.File) bool { return f.Path == path }); i >= 0 {
		return run.Files[i]
	}
	return nil
}

// findFile returns the table, and the run that holds a live file.
func findFile(ctx context.Context, conn *connection, table, path string) (*tampv1.Table, *tampv1.Run, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: table, ReadsPacks: true})
	if err != nil {
		return nil, nil, err
	}
	for _, run := range listing.Runs {
		if fileIn(run, path) != nil {
			return listing.Table, run, nil
		}
	}
	return nil, nil, fmt.Errorf(`nothing was changed: table %q has no live file %q. See "tamp files"`, table, path)
}

// narrowToQuarantined leaves a run with the files that must be written afresh. In a large run only the bad file is
// quarantined, and it can be replaced alone. It reports whether any of the copies is of a quarantined file.
func narrowToQuarantined(ctx context.Context, conn *connection, table string, run *tampv1.Run, copies map[string]string) (isSetApart bool, _ error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	failing, err := conn.ListJobs(ctx, &tampv1.ListJobsRequest{Table: table, Failing: true})
	for _, status := range failing.GetJobs() {
		if state := status.GetState(); state != tampv1.JobState_JOB_STATE_QUARANTINED && state != tampv1.JobState_JOB_STATE_SUSPECTED {
			continue
		}
		if files := status.GetJob().GetInputs()[0].GetFiles(); slices.ContainsFunc(files, func(f *tampv1.File) bool { return copies[f.GetPath()] != "" }) {
			if len(copies) == 1 && len(files) == 1 {
				run.Files = files
			}
			return true, nil
		}
	}
	return failing.GetMore(), err
}

var plainExtension = regexp.MustCompile(`^\.[A-Za-z0-9]{1,16}$`)

func nameOfCopy(number int, old *tampv1.File) string {
	return fmt.Sprint(number) + plainExtension.FindString(path.Ext(old.Path))
}

// rewrite stores a local file, or else the old object, under a new name. It is declared as the old one was.
func rewrite(ctx context.Context, task *worker.Task, number int, old *tampv1.File, local string) (*tampv1.File, error) {
	open := func() (io.ReadCloser, error) { return os.Open(local) }
	if local == "" {
		open = func() (io.ReadCloser, error) { return task.Open(ctx, old) }
	}
	source, err := open()
	if err != nil {
		return nil, err
	}
	defer source.Close()
	output := task.Create(nameOfCopy(number, old))
	defer output.Close()
	if _, err := io.Copy(output, source); err != nil {
		return nil, err
	}
	stored, err := output.Finish(ctx)
	if err != nil {
		return nil, err
	}
	file := proto.CloneOf(old)
	file.Path, file.Bytes, file.Checksum = stored.Path, stored.Bytes, stored.Checksum
	return file, nil
}
