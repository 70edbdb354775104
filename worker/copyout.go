package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A file leaves its pack by a merge of its run alone. But a sound file may be one that no merger can read faithfully, such as an
// sstable with a range deletion. Its pack would then stay for good, with other tables' deleted rows in it. So if such a merge
// blames its input, the worker copies the bytes as they are. If they differ from their checksum, that fails too.

// mayCopyOut reports whether a job that failed so would be done by a copy of its inputs, and has a packed one.
func mayCopyOut(job *tampv1.Job, failure error) bool {
	if _, blames := errors.AsType[*BadInputError](failure); !blames || len(job.GetInputs()) != 1 {
		return false
	}
	files := job.GetInputs()[0].GetFiles()
	return job.GetRewrite() == nil && job.GetSlice() == nil && len(job.GetCutKeys()) == 0 &&
		slices.ContainsFunc(files, func(f *tampv1.File) bool { return packname.IsPacked(f.GetPath()) }) &&
		!slices.ContainsFunc(files, func(f *tampv1.File) bool { return f.Checksum == nil })
}

// copyOut returns the failure of the merge if an input is not sound, since that says more.
func (t *Task) copyOut(ctx context.Context, failure error) (result Result, _ error) {
	for i, input := range t.Job.GetInputs()[0].GetFiles() {
		stored, err := t.copyInput(ctx, input, fmt.Sprintf("copy%d%s", i, path.Ext(input.GetPath())))
		if _, unsound := errors.AsType[*BadInputError](err); unsound {
			return Result{}, failure
		} else if err != nil {
			return Result{}, err
		}
		copied := proto.CloneOf(input)
		copied.Path, copied.Build = stored.GetPath(), nil
		result.Files = append(result.Files, copied)
	}
	return result, nil
}

func (t *Task) copyInput(ctx context.Context, input *tampv1.File, name string) (*tampv1.File, error) {
	body, err := t.Open(ctx, input)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	output := t.Create(name)
	defer output.Close()
	if _, err := io.Copy(output, body); err != nil {
		return nil, err
	}
	return output.Finish(ctx)
}
