package iceberg

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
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
	asked, body := time.Now(), planRequest{CaseSensitive: true}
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
	shape, err := metadata.ShapeOf(found.GetSpec())
	if err != nil {
		return err
	}
	scan := manifests.Scan{Table: found, Shape: shape}
	if scan.Filter, err = shape.Predicate(body.Filter, body.CaseSensitive); err != nil {
		return badRequest("%v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), MaxRequestTime)
	defer cancel()
	tasks := &taskWriter{r: r, shape: shape, text: fmt.Appendf(nil, `{"status":"completed","plan-id":"%s","file-scan-tasks":[`, rand.Text())}
	if body.Snapshot == nil {
		err = s.planNewest(ctx, r.caller, scan, asked, tasks.add)
	} else {
		scan.Snapshot = *body.Snapshot
		err = s.planSnapshot(ctx, r.caller, scan, tasks.add)
	}
	if err != nil {
		return err
	}
	return r.send(http.StatusOK, append(tasks.text, "]}"...))
}

// planNewest has a coordinator choose the files, and so needs no manifest.
func (s *Server) planNewest(ctx context.Context, c *caller, scan manifests.Scan, asked time.Time, visit func(manifests.File) error) error {
	t := s.tables.get(scan.Table)
	edition, err := t.editionFor(ctx, c, scan.Table, asked)
	if err != nil {
		return err
	}
	var bucket manifests.Bucket
	return c.ListParts(ctx, &tampv1.ListFilesRequest{Table: t.name, Follow: true, Filter: scan.Filter}, func(part *tampv1.Listing) error {
		if part.GetTable() != nil {
			if err := checkListing(part, edition); err != nil {
				return err
			}
			if now, err := metadata.ShapeOf(part.GetTable().GetSpec()); err != nil || now.Key != scan.Shape.Key {
				return errChanged
			}
			bucket.Location = part.GetStore()
		}
		for _, run := range part.GetRuns() {
			for _, f := range run.GetFiles() {
				file := manifests.File{Cell: scan.Shape.CellOf(run), Address: bucket.Address(f.GetPath()), Rows: int64(f.GetRows()), Bytes: int64(f.GetBytes())}
				if err := visit(file); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// planSnapshot reads manifests, since the coordinators know only a table's newest version.
func (s *Server) planSnapshot(ctx context.Context, c *caller, scan manifests.Scan, visit func(manifests.File) error) error {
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
}

func (w *taskWriter) add(f manifests.File) (err error) {
	const sendBytes = 1 << 20
	spec := w.shape.SpecOf(f.Cell)
	w.text = fmt.Appendf(w.text, `%s{"data-file":{"content":"data","file-format":"parquet","file-path":%s,"spec-id":%d,"partition":%s,"file-size-in-bytes":%d,"record-count":%d}}`,
		w.comma, metadata.JSON(f.Address), spec, metadata.JSON(w.shape.PartitionValues(spec, f.Cell)), f.Bytes, f.Rows)
	if w.comma = ","; len(w.text) >= sendBytes {
		err, w.text = w.r.send(http.StatusOK, w.text), w.text[:0]
	}
	return err
}
