package tableops

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// One merge of all the surviving ancestors is the cheapest way to make a lost file, but it is wrong if a merge between them
// folded or deleted rows, and their order is a guess. So a rebuild can also repeat each merge whose output is missing, in turn.
//
// Say that a and b were merged into x and y, that y and a late c were folded into z, and that y and z are lost. The record of
// the first merge has the row counts of x and y, so its repeat is cut just where it was. The record of the second has the mark
// of y, which picks it from those outputs. The fold of that and c is z.

// steps repeats the merges behind one lost file. Its outputs are never committed, so the sweep removes them.
type steps struct {
	*search
	ingest  *client.Ingest
	makerOf func(path string) *tampv1.PastMerge
	// made has the outputs of each merge that was repeated.
	made   map[*tampv1.PastMerge][]*tampv1.File
	merges int
}

func (s *search) newSteps(ingest *client.Ingest) *steps {
	return &steps{search: s, ingest: ingest, makerOf: ancestry.Makers(s.traced), made: map[*tampv1.PastMerge][]*tampv1.File{}}
}

// nextStep names one more merge under the ingest.
func (st *steps) nextStep() string {
	st.merges++
	return fmt.Sprint("step", st.merges, "-")
}

// stepInputs are the files that stand for some of a merge's inputs, oldest first.
type stepInputs struct {
	paths []string
	// indexes has the place of each among all the merge's inputs.
	indexes []int
}

func (in *stepInputs) add(index int, file *tampv1.File) {
	if file != nil {
		in.paths, in.indexes = append(in.paths, file.Path), append(in.indexes, index)
	}
}

// among counts those that stand for some of the merge's first inputs.
func (in *stepInputs) among(first uint64) int {
	n, _ := slices.BinarySearch(in.indexes, int(first))
	return n
}

func (s *search) tryEachMergeAgain(ctx context.Context) {
	last := ancestry.Makers(s.traced)(s.Old.Path)
	if last == nil {
		return
	}
	var ingest *client.Ingest
	if ingest, s.err = s.conn.beginCopy(ctx, s.Table); s.err != nil {
		return
	}
	defer ingest.Close()
	if err := s.newSteps(ingest).tryLast(ctx, last); err != nil && !errors.As(err, new(*worker.BadInputError)) {
		s.err = err
	}
}

// tryLast repeats the merge that wrote the lost file itself.
func (st *steps) tryLast(ctx context.Context, merge *tampv1.PastMerge) error {
	inputs, err := st.inputsOf(ctx, merge)
	if err != nil {
		return err
	}
	inOrder := !merge.OrderGuessed
	for earlier := range st.made {
		inOrder = inOrder && !earlier.OrderGuessed
	}
	for job := range st.jobsLike(merge, inputs) {
		how := recipe{inputs: inputs.paths, rewrite: job.Rewrite}
		if job.Rewrite.GetFold() != nil {
			// A folded row has the key of its last sample, so a cut at the lost file's first key must follow the fold.
			folded, err := st.repeat(ctx, inputs.paths, job)
			if err != nil {
				return err
			}
			how = recipe{inputs: pathsOf(folded)}
		}
		if how.inOrder = inOrder; how.rewrite == nil {
			how.inputs = st.inRange(how.inputs)
		}
		if !st.tryOnce(ctx, how) {
			break
		}
	}
	return nil
}

// inputsOf returns a merge's inputs, or files with their rows. It leaves out those that cannot be had.
func (st *steps) inputsOf(ctx context.Context, merge *tampv1.PastMerge) (inputs stepInputs, _ error) {
	if err := st.lookFor(ctx, merge.Inputs); err != nil {
		return inputs, err
	}
	for i, path := range merge.Inputs {
		file, err := st.fileFor(ctx, path)
		if err != nil {
			return inputs, err
		}
		inputs.add(i, file)
	}
	return inputs, nil
}

// fileFor returns an ancestor that was looked for, or the likeliest file to have its rows, or nil.
func (st *steps) fileFor(ctx context.Context, path string) (*tampv1.File, error) {
	if maker := st.makerOf(path); st.found[path] == nil && maker != nil {
		return st.makeAgain(ctx, maker, st.marks[path])
	}
	if file := st.found[path]; file != nil {
		st.found[file.Path] = file // It may be a spare.
	}
	return st.found[path], nil
}

// makeAgain returns the output of a merge that has a mark, or nil. A merge's only output needs no mark.
func (st *steps) makeAgain(ctx context.Context, merge *tampv1.PastMerge, mark uint32) (*tampv1.File, error) {
	hasMark := func(f *tampv1.File) bool { return slices.Contains(marksOf(f), mark) }
	if _, tried := st.made[merge]; !tried {
		st.made[merge] = nil
		inputs, err := st.inputsOf(ctx, merge)
		if err != nil {
			return nil, err
		}
		for job := range st.jobsLike(merge, inputs) {
			outputs, err := st.repeat(ctx, inputs.paths, job)
			if err == nil {
				outputs, err = st.cut(ctx, outputs, merge.GetMaking().GetOutputRows())
			}
			if err != nil {
				return nil, err
			}
			matches := slices.ContainsFunc(outputs, hasMark)
			if matches || st.made[merge] == nil {
				st.made[merge] = outputs
			}
			if matches || mark == 0 {
				break
			}
		}
	}
	outputs := st.made[merge]
	if i := slices.IndexFunc(outputs, hasMark); i >= 0 {
		return outputs[i], nil
	}
	if len(outputs) == 1 && len(merge.GetMaking().GetOutputRows()) == 0 {
		return outputs[0], nil
	}
	return nil, nil
}

// jobsLike yields what a past merge may have done to some inputs. From level 5 that is one job, unless it deleted rows.
func (st *steps) jobsLike(merge *tampv1.PastMerge, inputs stepInputs) iter.Seq[*tampv1.Job] {
	making := merge.GetMaking()
	return func(yield func(*tampv1.Job) bool) {
		rewrites, drops := []*tampv1.Rewrite{nil}, []bool{making.GetDroppedTombstones()}
		switch rule := st.table.Spec.GetDownsampling(); {
		case len(inputs.paths) == 0:
			return
		case making.GetFold() != nil:
			rewrites[0] = &tampv1.Rewrite{Fold: making.GetFold()}
		case making.GetDeletedRows():
			rewrites = slices.Concat(st.deletionsLike(merge, inputs), st.deletionsFrom(len(inputs.paths)))
		case making == nil && rule != nil:
			rewrites = append(rewrites, &tampv1.Rewrite{Fold: rule})
		}
		if making == nil && st.newestWins() {
			drops = append(drops, true)
		}
		for _, rewrite := range rewrites {
			for _, drop := range drops {
				canDo := rewrite.GetFold().GetTransform() == "" || st.Transform != nil
				if canDo && !yield(&tampv1.Job{Rewrite: rewrite, MayDropTombstones: drop}) {
					return
				}
			}
		}
	}
}

// repeat does a job on some files that were found. Its outputs can then be the inputs of others.
func (st *steps) repeat(ctx context.Context, inputs []string, job *tampv1.Job) ([]*tampv1.File, error) {
	outputs, err := st.mergeAs(ctx, st.ingest, st.nextStep(), inputs, job)
	for _, f := range outputs {
		st.found[f.Path] = f
	}
	return outputs, err
}

// cut turns the files of one run into files with these numbers of rows.
func (st *steps) cut(ctx context.Context, files []*tampv1.File, counts []uint64) ([]*tampv1.File, error) {
	if len(counts) == 0 || len(files) == 0 {
		return files, nil
	}
	if len(files) == 1 && !st.newestWins() {
		return st.cutWithinKeys(ctx, files[0], counts)
	}
	var cuts [][]byte
	var rows uint64
	for _, f := range files {
		if _, err := st.spares.readRows(ctx, f, func(row *format.Row) {
			if len(cuts) < len(counts) && rows == counts[len(cuts)] {
				cuts, rows = append(cuts, bytes.Clone(row.Key)), 0
			}
			rows++
		}); err != nil {
			return nil, err
		}
	}
	return st.repeat(ctx, pathsOf(files), &tampv1.Job{CutKeys: slices.CompactFunc(cuts, bytes.Equal)})
}

func pathsOf(files []*tampv1.File) (paths []string) {
	for _, f := range files {
		paths = append(paths, f.Path)
	}
	return paths
}
