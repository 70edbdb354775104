package tableops

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A merge may end a file within a key. The ancestors' rows in that file's range of keys then include some of its neighbour's.
// An exact rebuild finds the lost rows among them by their digest. For an inexact one, see rebuildsiblings.go.

// A liveFile has a job if it is lost too.
type liveFile struct {
	*tampv1.File
	position uint64
	job      *rebuild
}

// now returns the file that is in its place, or nil if that has been removed.
func (f liveFile) now() *tampv1.File {
	if f.job != nil && f.job.isMended() {
		return f.job.New
	}
	return f.File
}

func (f liveFile) isLost() bool { return f.job != nil && !f.job.isMended() }

// noteCells gives each job the live files of its cell.
func noteCells(ctx context.Context, conn *connection, table *tampv1.Table, jobs []*rebuild) error {
	if len(jobs) == 0 {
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
				if byCell[cell] = append(byCell[cell], liveFile{proto.CloneOf(f), run.Position, byPath[f.Path]}); byPath[f.Path] != nil {
					byPath[f.Path].position = run.Position
				}
			}
		}
		return nil
	})
	for _, job := range jobs {
		job.cellFiles = byCell[cellKey{job.cell.Partition, job.cell.Window}]
	}
	return err
}

// neighbours returns the other live files of the cell that may have gone on with the lost one's first or last key.
func (r *rebuild) neighbours() []liveFile {
	return slices.DeleteFunc(slices.Clone(r.cellFiles), func(f liveFile) bool {
		return f.job == r || !r.table.Spec.SplitsKeys() || !bytes.Equal(f.MinKey, r.Old.MaxKey) && !bytes.Equal(f.MaxKey, r.Old.MinKey)
	})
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
	outputs, err := format.CutRows(ctx, st.taskOf(st.ingest, st.nextStep(), st.jobOf(file)), st.format, file, counts)
	for _, f := range outputs {
		st.found[f.Path] = f
	}
	return outputs, err
}
