package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// Each cell of the rotten table has one job. In every other cell its worker flips a bit of the output, after taking its checksum.
// So the inputs are the only copy of those rows until the lab mends the output, and must still be there then.

// writeCell fills a new cell in one ingest.
func (t *sideTable) writeCell(ctx context.Context) error {
	ingest, err := t.operator.BeginIngest(ctx, t.spec.GetName())
	if err != nil {
		return err
	}
	defer ingest.Close()
	w, err := newRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, t.plan.direct(t.store), ingest))
	if err != nil {
		return err
	}
	defer w.Close()
	runs := make([]*tampv1.Run, t.spec.GetPolicy().GetFanIn())
	for i := range runs {
		runs[i] = &tampv1.Run{Window: int64(len(t.cells))}
		rows := t.smallRows()
		if len(t.cells)%4 >= 2 { // Workers check these cells' outputs.
			rows = t.rows(1, 2, s3store.MaxSmallCheckBytes)
		}
		if runs[i].Files, err = t.history.writeRun(w, rows); err != nil {
			return err
		}
	}
	t.cells = append(t.cells, runs)
	if _, err = ingest.Commit(ctx, runs...); err == nil {
		t.commits++
	}
	return err
}

// rot follows a merge in the rotten table.
func rot(ctx context.Context, store worker.Store, job *tampv1.Job, outputs []*tampv1.File) error {
	if len(outputs) == 0 || job.GetInputs()[0].GetWindow()%2 == 1 {
		return nil
	}
	if err := flipFirstBit(ctx, store, outputs[0]); err != nil {
		return &worker.StoreDownError{Err: err}
	}
	return nil
}

func flipFirstBit(ctx context.Context, store worker.Store, file *tampv1.File) error {
	body, err := store.Get(ctx, file.GetPath(), 0, int64(file.GetBytes()))
	if err != nil {
		return err
	}
	defer body.Close()
	data := make([]byte, file.GetBytes())
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	data[0] ^= 1
	return store.Put(ctx, file.GetPath(), bytes.NewReader(data), int64(len(data)))
}

// mendRot demands the inputs of each damaged output, and then puts its bit back.
func (t *sideTable) mendRot(ctx context.Context) error {
	listing, err := t.cluster.inspector.List(ctx, &tampv1.ListFilesRequest{Table: t.spec.GetName()})
	if err != nil {
		return err
	}
	if info := listing.GetTable(); info.GetBacklogRuns()+info.GetJobs() > 0 {
		return errors.Join(t.retryQuarantined(ctx), fmt.Errorf("%s is still merging", t.spec.GetName()))
	}
	for _, run := range listing.GetRuns() {
		// A merge moves an input that overlaps no other, so the damaged file need not be the first.
		for _, file := range run.GetFiles() {
			if err := t.mendOutput(ctx, file, t.cells[run.GetWindow()]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *sideTable) mendOutput(ctx context.Context, output *tampv1.File, inputs []*tampv1.Run) error {
	if err := t.store.Verify(ctx, output.GetPath(), int64(output.GetBytes()), output.GetChecksum()); !errors.Is(err, s3store.ErrDiffers) {
		return err
	}
	for _, input := range inputs {
		path := input.GetFiles()[0].GetPath()
		if _, err := t.store.Stat(ctx, path); errors.Is(err, fs.ErrNotExist) {
			return found(11, "input of a damaged output deleted", "%s is gone, and %s is damaged", path, output.GetPath())
		} else if err != nil {
			return err
		}
	}
	if err := flipFirstBit(ctx, t.store, output); err != nil {
		return err
	}
	t.facts.DamagedOutputs++
	return nil
}

// A checkingStore lets a worker check outputs. Those reads are not recorded: one whose lease is over may find its output deleted.
type checkingStore struct {
	worker.Store
	unrecorded *s3store.Store
}

func (s checkingStore) At(*tampv1.Store) (worker.StoreMethods, error) { return s, nil }

func (s checkingStore) Sum(ctx context.Context, path string, limit int64) (int64, uint32, error) {
	defer sleep(ctx, jobDuration) // So that faults find checks under way.
	return s.unrecorded.Sum(ctx, path, limit)
}
