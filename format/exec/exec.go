// Package exec lets a program in any language merge a format. The program gets a job as JSON on its standard
// input, with the inputs as local files, and prints a result. format/exec/README.md describes both messages.
package exec

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// DefaultTimeout suits a job of ten runs of the default full size.
const DefaultTimeout = 30 * time.Minute

// downloads is how many of a job's inputs are fetched at once.
const downloads = 4

// plainName is a name that the collector knows for Tamp's own. It would never delete an output with another.
var plainName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Merger runs a program once for each attempt. It is a [worker.Merger].
type Merger struct {
	command []string
	timeout time.Duration
}

// New returns a merger that runs a program with these arguments, without a shell, in the worker's own folder
// and environment. A run that lasts longer than timeout is ended with its whole process group.
// A timeout of 0 means [DefaultTimeout].
func New(command []string, timeout time.Duration) (*Merger, error) {
	if len(command) == 0 {
		return nil, errors.New("the merger's command is empty; name a program")
	}
	if timeout < 0 {
		return nil, fmt.Errorf("the merger's time limit is %v; give one above 0", timeout)
	}
	// Found out now, a wrong name costs no job an attempt.
	if _, err := exec.LookPath(command[0]); err != nil {
		return nil, fmt.Errorf("the merger cannot be run; check its path and that it is executable: %w", err)
	}
	if timeout == 0 {
		timeout = DefaultTimeout
	}
	return &Merger{command: command, timeout: timeout}, nil
}

// ReadsPacks implements [worker.PackReader]. The program gets each input as a file of its own.
func (*Merger) ReadsPacks() {}

// Transforming returns the merger as one that also gets the jobs which downsample tables of a format.
func (m *Merger) Transforming(format string) worker.Capable { return transformer{m, format} }

type transformer struct {
	*Merger
	format string
}

func (t transformer) Capabilities() []string { return []string{t.format + "+fold"} }

// Merge implements [worker.Merger].
func (m *Merger) Merge(ctx context.Context, task *worker.Task) (worker.Result, error) {
	if task.Job.GetRewrite().GetFold().GetStepSeconds() != 0 {
		return worker.Result{}, errors.New("only the built-in merger downsamples a Parquet table")
	}
	inputs := task.Job.GetInputs()
	if task.Job.GetSlice().GetDivideInto() > 0 {
		inputs = sampleOf(inputs)
	}
	// The outputs are likely to be as large as the inputs.
	bytes := merging.BytesOf(inputs)
	release, err := task.ReserveDisk(ctx, bytes, 2*bytes)
	if err != nil {
		return worker.Result{}, err
	}
	defer release()
	dir, err := makeFolder()
	if err != nil {
		return worker.Result{}, fmt.Errorf("cannot make the job's folder; make room, or set TMPDIR: %w", err)
	}
	defer func() { _ = os.RemoveAll(dir) }() // What the program made unremovable costs only disk.
	job := describe(task, inputs, dir)
	// Opened before the program runs, so that it cannot put another folder in this one's place.
	outputs, err := os.OpenRoot(job.OutputDir)
	if err != nil {
		return worker.Result{}, err
	}
	defer outputs.Close()
	if err := download(ctx, task, job); err != nil {
		return worker.Result{}, err
	}
	stdin, err := json.Marshal(job)
	if err != nil {
		return worker.Result{}, err
	}
	var atExit string
	stdout, err := m.run(ctx, stdin, filepath.Join(dir, "tmp"), task.Progress, func() { atExit = folderState(outputs) })
	if err != nil {
		return worker.Result{}, err
	}
	result, err := parseResult(stdout, job)
	if err != nil {
		return worker.Result{}, err
	}
	if err := checkUnchanged(outputs, atExit); err != nil {
		return worker.Result{}, err
	}
	if job.DivideInto > 0 {
		return worker.Result{DividingKeys: result.DividingKeys}, nil
	}
	merged := worker.Result{Shares: result.sharesFor(job), Drops: &tampv1.Drops{
		Overwritten: result.Drops.Overwritten, Tombstones: result.Drops.Tombstones, Folded: result.Drops.Folded, Digest: result.Drops.Digest,
	}}
	for _, output := range result.Files {
		file, err := upload(ctx, task, outputs, output)
		if err != nil {
			return worker.Result{}, err
		}
		merged.Files = append(merged.Files, file)
	}
	// A writer that left the program's process group shows only here.
	return merged, checkUnchanged(outputs, atExit)
}

func makeFolder() (string, error) {
	temp, err := filepath.Abs(os.TempDir())
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(temp, "tamp-exec-")
	if err != nil {
		return "", err
	}
	for _, name := range []string{"in", "out", "tmp"} {
		if err := os.Mkdir(filepath.Join(dir, name), 0o700); err != nil {
			return "", errors.Join(err, os.RemoveAll(dir))
		}
	}
	return dir, nil
}

// localPath is made from numbers, never from the object's key. It keeps a plain extension, since some
// libraries choose a reader by it.
func localPath(dir string, run, file int, key string) string {
	extension := path.Ext(key)
	if len(extension) > 16 || !plainName.MatchString(extension) {
		extension = ""
	}
	return filepath.Join(dir, "in", fmt.Sprintf("%d-%d%s", run, file, extension))
}

func download(ctx context.Context, task *worker.Task, job *job) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloads)
	for _, run := range job.Runs {
		for _, input := range run.Files {
			group.Go(func() error {
				body, err := task.Open(ctx, input.file)
				if err != nil {
					return err
				}
				defer body.Close()
				local, err := os.Create(input.Path)
				if err != nil {
					return err
				}
				_, err = io.Copy(local, body)
				return errors.Join(err, local.Close())
			})
		}
	}
	return group.Wait()
}

func upload(ctx context.Context, task *worker.Task, outputs *os.Root, output output) (*tampv1.File, error) {
	// A link could lead anywhere, and opening a pipe would block.
	info, err := outputs.Lstat(output.Name)
	if err != nil {
		return nil, fmt.Errorf("the merger named an output that it did not write in output_dir: %w", err)
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("the merger's output %s is not a regular file", output.Name)
	}
	local, err := outputs.Open(output.Name)
	if err != nil {
		return nil, err
	}
	defer local.Close()
	file, err := task.Upload(ctx, output.Name, local, info.Size())
	if err != nil {
		return nil, err
	}
	file.Rows, file.MinKey, file.MaxKey, file.Digest, file.Blob = output.Rows, output.MinKey, output.MaxKey, output.Digest, output.Blob
	file.Tombstones = output.Tombstones
	return file, nil
}
