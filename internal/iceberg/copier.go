package iceberg

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// show returns a snapshot with stand-ins for the files that some engine would misread.
func (s *Server) show(ctx context.Context, v *view, own *manifests.Snapshot, e engine) (*manifests.Snapshot, error) {
	// Until an upgrade is finished, nothing is barred in a table without the safe defaults.
	thorough := !e.isJava && v.table.RefusesDoubts()
	return v.standIns.Show(ctx, v.bucket, copier{s, v}, own, v.began, thorough)
}

type copier struct {
	*Server
	*view
}

func (c copier) newTask() *worker.Task {
	return c.budget.Within(worker.NewTask(&tampv1.Lease{Table: c.table.GetSpec()}, c.bucket.Store, nil))
}

func (c copier) Check(ctx context.Context, file *tampv1.File) (manifests.Fault, error) {
	task := c.newTask()
	w, err := parquet.NewWriter(task.Table, task)
	if err != nil {
		return 0, err
	}
	switch err = w.CheckForEngines(&tailReader{whole: task.ReaderAt(ctx, file)}, int64(file.Bytes)); {
	case errors.Is(err, parquet.ErrLacksField):
		return manifests.LacksField, nil
	case errors.Is(err, worker.ErrUnfit):
		return manifests.OddEncoding, nil
	}
	return manifests.NoFault, blameFile(ctx, err)
}

func (c copier) Copy(ctx context.Context, file *tampv1.File, path string) (*tampv1.File, error) {
	if err := c.copying.take(ctx); err != nil {
		return nil, err
	}
	defer c.copying.end()
	task := c.newTask()
	w, err := parquet.NewWriter(task.Table, task)
	if err != nil {
		return nil, err
	}
	local := task.NewScratch()
	defer local.Close()
	body, err := task.OpenRange(ctx, file, 0, int64(file.Bytes))
	if err == nil {
		defer body.Close()
		_, err = io.Copy(local, body)
	}
	if err != nil {
		return nil, blameFile(ctx, err)
	}
	made, err := w.CopyForEngines(ctx, path, local, local.Size())
	if err != nil && !isPassing(ctx, err) {
		c.config.Log.Warn("a file can have no stand-in", "table", c.table.GetSpec().GetName(), "path", file.Path, "error", err)
		return nil, nil
	}
	return made, err
}

// blameFile takes the error of a read.
func blameFile(ctx context.Context, err error) error {
	if err == nil || isPassing(ctx, err) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return manifests.ErrUnread
}

// isPassing reports whether a conversion failed through no fault of its file.
func isPassing(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.As(err, new(*worker.StoreDownError)) || errors.As(err, new(*worker.ScratchError))
}

// A tailReader gets most footers with one request.
type tailReader struct {
	whole *io.SectionReader
	tail  []byte
}

func (r *tailReader) ReadAt(p []byte, offset int64) (int, error) {
	start := max(0, r.whole.Size()-32<<10)
	if offset < start || offset+int64(len(p)) > r.whole.Size() {
		return r.whole.ReadAt(p, offset)
	}
	if r.tail == nil {
		tail := make([]byte, r.whole.Size()-start)
		if _, err := r.whole.ReadAt(tail, start); err != nil {
			return 0, err
		}
		r.tail = tail
	}
	return copy(p, r.tail[offset-start:]), nil
}
