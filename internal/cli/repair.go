package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/cli/verify"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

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
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: table})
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

type tableRemoveFileCmd struct {
	tableArg
	Path  string `arg:"" help:"The file's path, from \"tamp jobs\" or \"tamp verify\"."`
	Force bool   `commandLineOnly:"" help:"Even if older values may show again, or the files that it was merged from still exist."`
	removalFlags
	connectFlags
}

func (c *tableRemoveFileCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, run, err := findFile(ctx, conn, c.Table, c.Path)
		if err != nil {
			return err
		}
		f := fileIn(run, c.Path)
		what := fmt.Sprintf("%s with keys %q to %q, from partition %q and window %d", words.Plural(f.Rows, "row"), f.MinKey, f.MaxKey, run.Partition, run.Window)
		request := remote.AlterationOf(table)
		cell := &tampv1.Cells{Partition: &run.Partition, MinWindow: &run.Window, MaxWindow: &run.Window}
		request.Remove = &tampv1.FileRemoval{Path: c.Path, In: cell, Force: c.Force, DryRun: !c.Yes}
		if _, err := conn.AlterTable(ctx, request); err != nil {
			return err
		}
		if ok, err := c.confirm(out, what, 1); !ok {
			return err
		}
		fmt.Fprintf(out.stdout, "Removed %s.\n", words.Printable(what))
		return nil
	})
}

type tableReplaceFileCmd struct {
	tableArg
	Pairs []string `arg:"" name:"path-and-copy" anyBytes:"" help:"A bad file's path, then a local file with the same rows. Repeat both for each bad file of the run."`
	Yes   bool     `short:"y" commandLineOnly:"" help:"Take a copy on your word, where no digest or checksum shows that it has the same rows in the same order."`
	connectFlags
}

func (*tableReplaceFileCmd) Help() string {
	return "The quarantined run is written afresh, from the copies and its other files, and takes the old one's place. In a large run, only the bad file is. A copy must have the old file's digest or checksum."
}

func (c *tableReplaceFileCmd) Run(ctx context.Context, out *console) error {
	if len(c.Pairs)%2 != 0 {
		return usagef("give the file's path in the store, and then its sound copy on this machine")
	}
	return c.stream(ctx, func(conn *connection) error {
		table, run, err := findFile(ctx, conn, c.Table, c.Pairs[0])
		if err != nil {
			return err
		}
		copies := map[string]string{}
		for pair := range slices.Chunk(c.Pairs, 2) {
			copies[pair[0]] = pair[1]
			if fileIn(run, pair[0]) == nil {
				return fmt.Errorf("nothing was changed: %q is not in the run of %q. Replace one run at a time", pair[0], c.Pairs[0])
			}
		}
		if run, err = quarantinedPart(ctx, conn, c.Table, run, copies); err != nil {
			return err
		}
		store, ingest, err := conn.beginIngest(ctx, c.Table)
		if err != nil {
			return err
		}
		defer store.Close()
		defer ingest.Close()
		task, files := worker.NewTask(ingest.Lease.Lease, store, ingest), make([]*tampv1.File, len(run.Files))
		for i, old := range run.Files {
			if files[i], err = rewrite(ctx, task, i, old, copies[old.Path]); err == nil {
				err = checkCopy(ctx, store, table.Spec, old, files[i])
			}
			if err != nil {
				return fmt.Errorf("nothing was changed: there is no sound copy of %q: %w", old.Path, err)
			}
			if copies[old.Path] == "" || c.Yes {
				continue
			}
			doubt := doubtAbout(table.Spec, old, files[i])
			if doubt == "" {
				if doubt, err = doubtAboutOrder(ctx, store, table.Spec, old, files[i]); err != nil {
					return fmt.Errorf("nothing was changed: %w", err)
				}
			}
			if doubt != "" {
				return fmt.Errorf("nothing was changed: nothing shows that %s has the rows of %q, since %s. If you know that it has, add --yes",
					copies[old.Path], old.Path, doubt)
			}
		}
		commitCtx, cancel := conn.Bound(ctx)
		defer cancel()
		version, err := ingest.Replace(commitCtx, c.Pairs[0], files...)
		if err == nil {
			fmt.Fprintf(out.stdout, "Replaced %s, at version %d.\n", words.Plural(len(files), "file"), version)
		}
		return err
	})
}

// quarantinedPart returns the files of a run that must be written afresh. In a large run only the bad file is
// quarantined, and it can be replaced alone.
func quarantinedPart(ctx context.Context, conn *connection, table string, run *tampv1.Run, copies map[string]string) (*tampv1.Run, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	failing, err := conn.ListJobs(ctx, &tampv1.ListJobsRequest{Table: table, Failing: true})
	for _, status := range failing.GetJobs() {
		if state := status.GetState(); state != tampv1.JobState_JOB_STATE_QUARANTINED && state != tampv1.JobState_JOB_STATE_SUSPECTED {
			continue
		}
		part := status.GetJob().GetInputs()[0]
		if len(copies) == 1 && len(part.GetFiles()) == 1 && copies[part.GetFiles()[0].GetPath()] != "" {
			return part, nil
		}
	}
	return run, err
}

var plainExtension = regexp.MustCompile(`^\.[A-Za-z0-9]{1,16}$`)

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
	output := task.Create(fmt.Sprint(number) + plainExtension.FindString(path.Ext(old.Path)))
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

// doubtAbout says why a copy that has passed checkCopy could still hold other rows, or nothing if it cannot.
func doubtAbout(spec *tampv1.TableSpec, old, file *tampv1.File) string {
	_, notBuiltIn := builtin.Of(spec)
	// A digest says nothing of types, so in Parquet it shows little unless the table declares them.
	declared, err := columns.Parse(spec.FormatOptions)
	typed := spec.Format != parquet.Name || err == nil && len(declared.Columns) > 0
	switch {
	case notBuiltIn == nil && typed && (old.Digest != nil || old.ColumnDigest != nil):
		return ""
	case old.Checksum == nil:
		return "the old file has no digest that can be checked here, and no checksum"
	case !sameBytes(old, file):
		return "its bytes differ, and the old file has no digest that can be checked here"
	}
	return ""
}

func sameBytes(old, file *tampv1.File) bool {
	return old.Checksum != nil && old.GetChecksum() == file.GetChecksum() && old.Bytes == file.Bytes
}

// doubtAboutOrder is for a copy that has the old file's digest, which is the same for its rows in any order.
func doubtAboutOrder(ctx context.Context, store worker.Store, spec *tampv1.TableSpec, old, file *tampv1.File) (doubt string, _ error) {
	if sameBytes(old, file) || spec.MergeRule != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return "", nil
	}
	f, err := builtin.Of(spec)
	if err != nil {
		return "", err
	}
	var lastKey []byte
	var lastHash, rows uint64
	err = format.Scan(ctx, store, f, spec, []*tampv1.Run{{Files: []*tampv1.File{file}}}, func(_ *tampv1.Run, row *format.Row) error {
		hash := row.Hash()
		if rows > 0 && hash != lastHash && bytes.Equal(row.Key, lastKey) {
			doubt = "its bytes differ, and a digest does not show the order of rows with equal keys"
		}
		lastKey, lastHash, rows = append(lastKey[:0], row.Key...), hash, rows+1
		return nil
	})
	return doubt, err
}

// checkCopy has only the size to go by in a format that is not built in.
func checkCopy(ctx context.Context, store worker.Store, spec *tampv1.TableSpec, old, file *tampv1.File) error {
	if f, notBuiltIn := builtin.Of(spec); notBuiltIn == nil {
		err := verify.Contents(ctx, store, f, spec, file)
		if err == nil && spec.Format == parquet.Name {
			// A digest leaves out what the stored values mean, such as a decimal's scale.
			_, err = newInspector(store, spec).inspect(ctx, file.Path, int64(file.Bytes), nil)
		}
		if bad, ok := errors.AsType[*worker.BadInputError](err); ok {
			return bad.Err
		}
		return err
	}
	if file.Bytes != old.Bytes {
		return fmt.Errorf("it has %d bytes, not %d, and its format is not built in, so its rows cannot be checked", file.Bytes, old.Bytes)
	}
	return nil
}
