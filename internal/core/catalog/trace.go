package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A trace names about this many ancestors at most, which keeps it within one message.
const maxTracedFiles = 20_000

// Trace says where the rows of a live file came from, or returns nil if there is no such file. It may read all that
// the table has, so it must not be called on the shard's loop.
func Trace(im *table.Image, path string) *tampv1.FileTrace {
	run := im.LiveRunWith(path, &tampv1.Cells{})
	if run.Record == "" {
		return nil
	}
	files := run.AppendFiles(nil)
	file := files[slices.IndexFunc(files, func(f File) bool { return im.Path(f.Origin, f.Name) == path })]
	token := file.Origin
	trace, merges, ages := &tampv1.FileTrace{}, im.RemovalsIn(im.HomeCell(run.Cell)), map[Origin]table.Age{}
	seen, named := map[Origin]bool{token: true}, 0
	for queue := []table.Ancestor{{Origin: token, Name: file.Name, Backup: table.NoBackup}}; len(queue) > 0 && !trace.Truncated; queue = queue[1:] {
		output := queue[0]
		past, known := merges[output.Origin]
		if !known {
			continue
		}
		merge := &tampv1.PastMerge{Prefix: im.Path(output.Origin, rules.MarkOf(output.Name)), Position: uint64(past.Position)}
		inputs := merges.InputsOf(output.Origin, ages, 0)
		merge.OrderGuessed, merge.OtherOrders = past.OrderGuessed(), merges.OtherOrders(output.Origin, ages, inputs)
		for _, in := range inputs {
			if merge.Inputs = append(merge.Inputs, im.Path(in.Origin, in.Name)); !seen[in.Origin] {
				queue, seen[in.Origin] = append(queue, in), true
			}
		}
		named += len(merge.Inputs)
		trace.Merges, trace.Truncated = append(trace.Merges, merge), named > maxTracedFiles
	}
	if len(trace.Merges) == 0 && token != table.ImportedOrigin {
		trace.Ingests = ingestsLike(im, token)
	}
	return trace
}

// ingestsLike returns the remembered commits that had just the rows of a token's live files.
func ingestsLike(im *table.Image, token Origin) (found []*tampv1.PastIngest) {
	var packed []byte
	for run := range im.Runs {
		if files := slices.DeleteFunc(run.AppendFiles(nil), func(f File) bool { return f.Origin != token }); len(files) > 0 {
			packed = runstore.AppendPartial(packed, run.Place, files)
		}
	}
	sum := sumRuns(string(packed))
	live := table.IngestSummary{Has: table.SummaryFlags(^sum.lacking) & (table.SummaryDigest | table.SummaryColumnDigest), Rows: sum.Rows, Digest: uint32(sum.digest), ColumnDigest: uint32(sum.columnDigest)}
	for name, p := range im.EachProducer {
		consider := func(sequence uint64, packed string) {
			if packed == "" || len(found) == table.NamedPaths {
				return
			}
			s := table.ReadSummary(new(runstore.NewReader(packed)))
			if difference, _ := s.Compare(live); difference == "" && s.Has&live.Has != 0 {
				found = append(found, &tampv1.PastIngest{Producer: name, Sequence: sequence})
			}
		}
		consider(1, p.First)
		for sequence := max(p.Sequence, rememberedCommits+1) - rememberedCommits + 1; sequence <= p.Sequence; sequence++ {
			consider(sequence, table.SkipSummaries(p.Recent, p.Sequence-sequence))
		}
	}
	return found
}
