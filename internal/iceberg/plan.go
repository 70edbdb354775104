package iceberg

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"

	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
)

type planRequest struct {
	Snapshot      *int64 `json:"snapshot-id"`
	Start         *int64 `json:"start-snapshot-id"`
	End           *int64 `json:"end-snapshot-id"`
	Filter        any    `json:"filter"`
	CaseSensitive bool   `json:"case-sensitive"`
}

// plan answers with all of a scan's files, and remembers nothing.
func (s *Server) plan(r *request) error {
	body := planRequest{CaseSensitive: true}
	found, err := r.table()
	if err == nil {
		err = r.decode(&body)
	}
	if err != nil {
		return err
	}
	if body.Start != nil || body.End != nil {
		return unsupported("a snapshot of a Tamp table has no parent, so there are no incremental scans")
	}
	if body.Snapshot == nil {
		// The engine reads the files by the columns of its own load, which may be of another table of this name.
		return badRequest("a plan must name the snapshot that you loaded. In pyiceberg: scan(snapshot_id=table.current_snapshot().snapshot_id)")
	}
	shape, err := metadata.ShapeOf(found.GetSpec())
	if err != nil {
		return err
	}
	scan := manifests.Scan{Table: found, Shape: shape, Snapshot: *body.Snapshot}
	if scan.Filter, err = shape.Predicate(body.Filter, body.CaseSensitive); err != nil {
		return badRequest("%v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), MaxRequestTime)
	defer cancel()
	tasks := &taskWriter{r: r, shape: shape, text: fmt.Appendf(nil, `{"status":"completed","plan-id":"%s","file-scan-tasks":[`, rand.Text())}
	if body.Filter != nil {
		tasks.residual = `,"residual-filter":` + string(metadata.JSON(metadata.Residual(body.Filter)))
	}
	if err := s.planSnapshot(ctx, r.caller, scan, tasks.add); err != nil {
		return err
	}
	return r.send(http.StatusOK, append(tasks.text, "]}"...))
}

// planSnapshot reads manifests, since the coordinators know only a table's newest version.
func (s *Server) planSnapshot(ctx context.Context, c *caller, scan manifests.Scan, visit func(manifests.File) error) error {
	if manifests.IsTag(scan.Snapshot) {
		// The cluster says who may see backups.
		if _, err := newestBackups(ctx, c, 1); err != nil {
			return err
		}
	}
	bucket, root, err := s.storeOf(ctx, c)
	if err != nil {
		return err
	}
	scan.Root = root
	if err = bucket.Plan(ctx, scan, visit); errors.Is(err, manifests.ErrLost) {
		return badRequest("the table has no snapshot %d, or that has expired: load the table again (%v)", scan.Snapshot, err)
	}
	return err
}

// A taskWriter sends a plan as it grows, so that one of any size takes little memory.
type taskWriter struct {
	r     *request
	shape *metadata.Shape
	text  []byte
	comma string
	// residual repeats the scan's filter. Without one, pyiceberg takes every row of a file to match.
	residual string
}

func (w *taskWriter) add(f manifests.File) (err error) {
	const sendBytes = 1 << 20
	spec := w.shape.SpecOf(f.Cell)
	w.text = fmt.Appendf(w.text, `%s{"data-file":{"content":"data","file-format":"parquet","file-path":%s,"spec-id":%d,"partition":%s,"file-size-in-bytes":%d,"record-count":%d}%s}`,
		w.comma, metadata.JSON(f.Address), spec, metadata.JSON(w.shape.PartitionValues(spec, f.Cell)), f.Bytes, f.Rows, w.residual)
	if w.comma = ","; len(w.text) >= sendBytes {
		err, w.text = w.r.send(http.StatusOK, w.text), w.text[:0]
	}
	return err
}
