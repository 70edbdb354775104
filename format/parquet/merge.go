package parquet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// audits chooses the jobs that are read back, by their schemas.
var audits merging.Sample

// job is one attempt at a merge.
type job struct {
	*codec
	ctx  context.Context
	task *worker.Task
	// runs are oldest first. inputs has their files in one list.
	runs   [][]*input
	inputs []*input
	// audited is set if the outputs are read back.
	audited bool
	// keepRowDigests is set if the catalog can account for the rows only by the older kind of digest.
	keepRowDigests bool
	// scratch holds inputs that were rewritten.
	scratch  *worker.Scratch
	ledger   *merging.Ledger
	uploader *merging.Uploader
	outputs  []*tampv1.File
}

// MergeFiles implements [format.FileMerger].
func (c *codec) MergeFiles(ctx context.Context, task *worker.Task, runs [][]format.Input) (worker.Result, error) {
	j := &job{codec: c, ctx: ctx, task: task, scratch: task.NewScratch()}
	j.ledger, j.uploader = merging.NewLedger(task.Table, task.Job, merging.ByColumn), merging.NewUploader(ctx, c.Extension())
	defer j.scratch.Close()
	if err := j.open(runs); err != nil || len(j.inputs) == 0 {
		return worker.Result{}, err
	}
	s, err := j.outputSchema()
	if err != nil {
		return worker.Result{}, err
	}
	p, err := c.newPass(ctx, s, j.runs)
	if err != nil {
		return worker.Result{}, err
	}
	release, err := j.fitInMemory(p)
	if err != nil {
		return worker.Result{}, err
	}
	defer release()
	kind := xxhash.Sum64String(s.root.text())
	j.audited = audits.IsDue(kind)
	if err := j.merge(p); err != nil {
		return worker.Result{}, err
	}
	if j.audited {
		audits.Passed(kind)
	}
	return worker.Result{Files: j.outputs, Drops: j.drops()}, nil
}

func (j *job) drops() *tampv1.Drops {
	drops := j.ledger.Drops()
	// A pass takes only column digests, and those have accounted for every row.
	if j.keepRowDigests && drops.Overwritten > 0 {
		for _, in := range j.inputs {
			drops.Digest += in.declared.GetDigest()
		}
		for _, file := range j.outputs {
			drops.Digest -= file.GetDigest()
		}
	}
	return drops
}

func (j *job) open(runs [][]format.Input) error {
	var last *schema
	for _, run := range runs {
		var opened []*input
		for _, file := range run {
			in, err := openInput(file.Data, file.Data.Size(), last)
			if err == nil && in.schema != last {
				err = j.admit(in)
			}
			if err == nil && in.rows == 0 {
				err = format.CheckFile(file.File, &tampv1.File{})
			}
			if err != nil {
				return blame(file.File, err)
			}
			in.declared, last = file.File, in.schema
			if in.rows > 0 {
				opened = append(opened, in)
			}
		}
		j.runs, j.inputs = append(j.runs, opened), append(j.inputs, opened...)
	}
	return nil
}

// admit fails unless a file can be merged with the table's columns and with the inputs before it.
func (j *job) admit(in *input) error {
	if _, err := in.sortColumns(j.options.SortBy); err != nil {
		return err
	}
	if _, err := in.versionColumn(j.options.Version); err != nil {
		return err
	}
	declared, err := in.declaration()
	if err != nil {
		return err
	}
	if err := j.options.AdmitStored(declared); err != nil {
		return fmt.Errorf("%w: %w", format.ErrUnsupported, err)
	}
	return nil
}

func (j *job) outputSchema() (*schema, error) {
	distinct := slices.CompactFunc(slices.Clone(j.inputs), func(a, b *input) bool { return a.schema == b.schema })
	schemas := make([]*schema, len(distinct))
	for i, in := range distinct {
		schemas[i] = in.schema
	}
	if err := j.inspectValues(); err != nil {
		return nil, err
	}
	s, err := union(schemas)
	for i := 0; i < len(distinct) && err == nil; i++ {
		err = distinct[i].blame(cmp.Or(checkKept(schemas[i], s), schemas[i].checkIntervals(schemas)))
	}
	return s, err
}

func (j *job) merge(p *pass) error {
	j.keepRowDigests = !slices.ContainsFunc(j.inputs, func(in *input) bool { return in.declared.Digest == nil }) &&
		slices.ContainsFunc(j.inputs, func(in *input) bool { return in.declared.ColumnDigest == nil })
	out := p.writeTo(j.task, j.ledger, j.upload)
	defer out.close()
	// An upload reads the output's pages, so it ends first.
	defer j.uploader.Close()
	p.progress, p.mends = j.task.Progress, !j.keepRowDigests
	if err := p.weigh(); err != nil {
		return err
	}
	if p.rowsWithinKey > 0 {
		out.oneGroupPerFile, out.groupBytes = true, min(out.groupBytes*groupsPerFile, maxGroupBytes)
	}
	if err := p.run(); err != nil {
		return err
	}
	for _, in := range j.inputs {
		if err := j.checkInput(in); err != nil {
			return err
		}
	}
	return out.endFile(true)
}

// checkInput compares what the merge moved from a file with what the catalog says of it.
func (j *job) checkInput(in *input) error {
	moved := in.found
	mismatch := format.CheckFile(in.declared, moved)
	// Reading the file alone tells a bad file from a bad merge. It is also all that can check the merge of a file that
	// declares no digest.
	if mismatch != nil || j.audited && in.declared.ColumnDigest == nil {
		alone, err := j.summarize(j.ctx, in, j.task.Progress)
		if err != nil {
			return err
		}
		if err := format.CheckFile(alone, moved); err != nil {
			return fmt.Errorf("the merger is faulty: against what %s holds, %w", in.declared.Path, err)
		}
	}
	return in.blame(mismatch)
}

func (j *job) upload(written writtenFile) error {
	if err := j.readBack(written.data, written.file); err != nil {
		// The file before may still be uploading from pages that it shares with this one.
		j.uploader.Close()
		written.free()
		return err
	}
	j.outputs = append(j.outputs, written.file)
	name, store := j.uploader.NextName(), j.uploader.Start
	if written.isLast {
		store = j.uploader.Finish
	}
	return store(written.file, func(ctx context.Context) (*tampv1.File, error) {
		defer written.free()
		return j.task.Upload(ctx, name, written.data, written.data.Size())
	})
}

// readBack checks an output if the job is audited, and gives it the older kind of digest if that is needed.
func (j *job) readBack(data *io.SectionReader, file *tampv1.File) error {
	if !j.audited && !j.keepRowDigests {
		return nil
	}
	written, err := openInput(data, data.Size(), nil)
	if err == nil && j.audited {
		var found *tampv1.File
		if found, err = j.summarize(j.ctx, written, j.task.Progress); err == nil {
			err = format.CheckFile(file, found)
		}
	}
	if err == nil && j.keepRowDigests {
		file.Digest = new(uint64)
		*file.Digest, err = j.rowDigest(written)
	}
	if j.ctx.Err() != nil {
		return err
	}
	return merging.BlameWriter(err)
}

// summarize reads all of a file, checks its order, and returns its rows, keys and column digest.
func (c *codec) summarize(ctx context.Context, in *input, progress func()) (*tampv1.File, error) {
	alone := *in
	p, err := c.newPass(ctx, in.schema, [][]*input{{&alone}})
	if err != nil {
		return nil, err
	}
	p.progress, p.keepReaders = progress, len(in.leaves) <= fewColumns
	err = p.run()
	return alone.found, err
}

// rowDigest returns the older kind of digest, which is of whole rows and several times slower to take.
func (j *job) rowDigest(in *input) (uint64, error) {
	rows, err := j.newRowReader(in)
	if err != nil {
		return 0, err
	}
	var row format.Row
	for n := 0; ; n++ {
		if n%batchRows == 0 {
			j.task.Progress()
			if err := j.ctx.Err(); err != nil {
				return 0, err
			}
		}
		if err := rows.Next(&row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return rows.digest, nil
		} else if err != nil {
			return 0, err
		}
	}
}
