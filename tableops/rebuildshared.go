package tableops

import (
	"bytes"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A merge may end a file within a key. The ancestors' rows in that file's range of keys then include some of its neighbour's.
// An exact rebuild finds the lost rows among them by their digest. For an inexact one, see rebuildneighbours.go.

// A liveFile has a job if it is lost too.
type liveFile struct {
	*tampv1.File
	job *rebuild
}

// noteSharedKeys gives each job the other live files of its cell that end with its file's first key, or begin with its last.
func noteSharedKeys(ctx context.Context, conn *connection, table *tampv1.Table, jobs []*rebuild) error {
	if len(jobs) == 0 || !table.GetSpec().SplitsKeys() {
		return nil
	}
	byCell, byPath := map[cellKey][]liveFile{}, map[string]*rebuild{}
	for _, job := range jobs {
		byCell[cellKey{job.cell.Partition, job.cell.Window}], byPath[job.Old.Path] = nil, job
	}
	err := eachLiveRunOf(ctx, conn, table.Spec.Name, func(*tampv1.Table) {}, func(run *tampv1.Run) error {
		cell := cellKey{run.Partition, run.Window}
		if _, wanted := byCell[cell]; wanted {
			for _, f := range run.Files {
				byCell[cell] = append(byCell[cell], liveFile{proto.CloneOf(f), byPath[f.Path]})
			}
		}
		return nil
	})
	for _, job := range jobs {
		job.cellFiles = byCell[cellKey{job.cell.Partition, job.cell.Window}]
		for _, f := range job.cellFiles {
			if f.job != job && (bytes.Equal(f.MinKey, job.Old.MaxKey) || bytes.Equal(f.MaxKey, job.Old.MinKey)) {
				job.neighbours = append(job.neighbours, f)
			}
		}
	}
	return err
}

type cellKey struct {
	partition string
	window    int64
}

// excerptOf returns the part of a merge's result that has the lost file's rows, or else all of it.
func (r *rebuild) excerptOf(ctx context.Context, ingest *client.Ingest, step string, merged *tampv1.File) (*tampv1.File, error) {
	if r.newestWins() || merged.Rows <= r.Old.Rows || r.Old.Digest == nil && r.Old.ColumnDigest == nil {
		return merged, nil
	}
	part, err := format.Excerpt(ctx, r.taskOf(ingest, step+"part-", r.jobOf(merged)), r.format, merged, r.Old)
	if part == nil && err == nil {
		return merged, nil
	}
	return part, err
}

// jobOf names the file's cell, since a merge checks that the rows of a tied table belong there.
func (r *rebuild) jobOf(file *tampv1.File) *tampv1.Job {
	run := &tampv1.Run{Partition: r.cell.Partition, Window: r.cell.Window, Files: []*tampv1.File{file}}
	return &tampv1.Job{Inputs: []*tampv1.Run{run}, WindowSeconds: r.cell.WindowSeconds}
}

// cutWithinKeys is cut for one file of an append-only table.
func (st *steps) cutWithinKeys(ctx context.Context, file *tampv1.File, counts []uint64) ([]*tampv1.File, error) {
	st.merges++
	outputs, err := format.CutRows(ctx, st.taskOf(st.ingest, fmt.Sprint("step", st.merges, "-"), st.jobOf(file)), st.format, file, counts)
	for _, f := range outputs {
		st.found[f.Path] = f
	}
	return outputs, err
}
