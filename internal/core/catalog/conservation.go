package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// contents is what some runs hold.
type contents struct {
	table.Size
	digest, columnDigest uint64
	// The optional fields that some file lacks.
	lacking        runstore.FileFlags
	minKey, maxKey string
	tombstones     Tombstones
}

// allHave reports whether every file has an optional field.
func (sum *contents) allHave(field runstore.FileFlags) bool { return sum.lacking&field == 0 }

func sumRuns(packed string) contents {
	var sum contents
	for run := range runstore.Each(packed) {
		sum.count(run, nil)
	}
	return sum
}

// count also shows each file to visit, unless that is nil.
func (sum *contents) count(run *Run, visit *leavingRuns) {
	sum.Runs++
	sum.UntimedRuns += run.Untimed()
	sum.Bytes += run.Bytes
	var f File
	for _, r := run.Open(); r.More(); {
		r.Next(&f)
		if sum.Files == 0 || f.MinKey < sum.minKey {
			sum.minKey = f.MinKey
		}
		sum.maxKey = max(sum.maxKey, f.MaxKey)
		sum.Files++
		sum.Rows += f.Rows
		sum.digest += f.Digest
		sum.columnDigest += f.ColumnDigest
		sum.lacking |= ^f.Flags
		sum.tombstones = max(sum.tombstones, f.TombstoneKind())
		if visit != nil {
			visit.see(&f)
		}
	}
}

// checkConservation catches a skipped, cut or repeated input. It cannot catch a worker that lies.
func checkConservation(j *Job, in, out *contents, drops wire.Drops) *wire.Outcome {
	rewritten := drops.Deleted + drops.Folded
	droppedRows := drops.Overwritten + drops.Tombstones + rewritten
	folds := j.RewriteKind() == wire.RewriteKind_REWRITE_KIND_FOLD
	switch {
	case drops.Deleted > 0 && j.RewriteKind() != wire.RewriteKind_REWRITE_KIND_DELETE:
		return invalid("rows are said to be deleted, and the job deletes none")
	case drops.Folded > 0 && !folds:
		return invalid("rows are said to be folded, and the job does not downsample")
	case drops != (wire.Drops{}) && !j.Table.NewestWins() && (droppedRows > rewritten || rewritten == 0 && !folds && !mayRehash(j.Table.state.Spec, in, drops)):
		return invalid("an append-only table drops no rows")
	case drops.Tombstones > 0 && !j.mayDropTombstones:
		return invalid("the job does not hold its cell's oldest run, so it must keep tombstones")
	case drops.Overwritten > 0 && out.Rows+drops.Tombstones+rewritten == 0:
		return invalid("rows are said to be overwritten, but no newer row is left to have overwritten them")
	case out.Files > 0 && (out.minKey < in.minKey || out.maxKey > in.maxKey):
		return invalid("the outputs have keys outside the inputs' range")
	case lostDigests(in, out):
		return invalid(lostDigestsReason)
	case out.Rows+droppedRows != in.Rows:
		return invalid("rows do not add up: %d in, %d out and %d dropped", in.Rows, out.Rows, droppedRows)
	case in.allHave(runstore.HasDigest) && out.allHave(runstore.HasDigest) && out.digest+drops.Digest != in.digest:
		return invalid("row digests do not add up: the outputs and drops are not the inputs' rows")
	case in.allHave(runstore.HasColumnDigest) && out.allHave(runstore.HasColumnDigest) && out.columnDigest+drops.ColumnDigest != in.columnDigest:
		return invalid("column digests do not add up: the outputs and drops are not the inputs' rows")
	}
	return nil
}

// mayRehash reports whether rows that are kept may have other digests in the outputs. A column digest changes only as a
// Parquet merge converts. A row digest, which the first release gave, also changes as a field becomes nullable.
func mayRehash(spec *tampv1.TableSpec, in *contents, drops wire.Drops) bool {
	return table.MergesConvert(spec) || spec.GetFormat() == table.ParquetFormat && drops.ColumnDigest == 0 && !in.allHave(runstore.HasColumnDigest)
}

const lostDigestsReason = "an output has no digest, though every input has one"

// lostDigests reports whether a result would leave rows that had a digest without one. Outputs may leave
// out the row digest only where the column digest proves them instead. A merger that knows only row
// digests may give those for inputs that have column digests.
func lostDigests(in, out *contents) bool {
	switch {
	case in.allHave(runstore.HasColumnDigest):
		return !out.allHave(runstore.HasColumnDigest) && !out.allHave(runstore.HasDigest)
	case in.allHave(runstore.HasDigest):
		return !out.allHave(runstore.HasDigest)
	}
	return false
}
