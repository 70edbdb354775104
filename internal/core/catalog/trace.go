package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A trace names about this many ancestors at most, which keeps it within one message.
const maxTracedFiles = 20_000

// It also names at most this many commits with offsets.
const maxTracedStretches = 1000

// Trace says where the rows of a live file came from, or returns nil if there is no such file. It may read all that
// the table has, so it must not be called on the shard's loop.
func Trace(im *table.Image, req *tampv1.TraceFileRequest) *tampv1.FileTrace {
	path := req.GetPath()
	run := im.LiveRunWith(path, &tampv1.Cells{})
	if run.Record == "" {
		return nil
	}
	files := run.AppendFiles(nil)
	file := files[slices.IndexFunc(files, func(f File) bool { return im.Path(f.Origin, f.Name) == path })]
	token := file.Origin
	t := tracer{im: im, removals: im.RemovalsIn(im.HomeCell(run.Cell)), ages: map[Origin]table.Age{}, found: map[Origin]*tampv1.PastMerge{}}
	t.outputs = im.OutputsIn(im.HomeCell(run.Cell), t.removals)
	t.skip, t.room = int(req.GetSkippedMerges()), int(min(cmp.Or(req.GetMaxFiles(), maxTracedFiles), maxTracedFiles))
	trace := &tampv1.FileTrace{Truncated: !t.follow(token, file.Name)}
	if len(t.found) > 0 && !trace.Truncated {
		for _, end := range t.removals.DeadEnds(token, files) {
			if trace.Truncated = !t.follow(end, file.Name); t.found[end] != nil {
				t.found[end].DeadEnd = true
			}
			if trace.Truncated {
				break
			}
		}
		for _, merge := range t.outputs.PartlyForgotten(token) {
			trace.Truncated = trace.Truncated || !t.follow(merge, file.Name)
		}
	}
	for _, maker := range slices.SortedFunc(maps.Keys(t.found), func(a, b Origin) int { return cmp.Compare(b.Counter, a.Counter) }) {
		if merge := t.found[maker]; merge.Prefix != "" {
			trace.Merges = append(trace.Merges, merge)
		}
	}
	if file.Offsets != "" {
		trace.Ingests = t.ingestsWith(runstore.ParseOffsets(file.Offsets), 0)
	} else if len(t.found) == 0 && token != table.ImportedOrigin {
		trace.Ingests = ingestsLike(im, token)
	}
	if req.GetSkippedMerges() == 0 {
		trace.Stretches = stretchesOf(im)
	}
	return trace
}

type tracer struct {
	im       *table.Image
	removals table.Removals
	outputs  *table.Outputs
	ages     map[Origin]table.Age
	// found has an empty merge for each that is skipped.
	found map[Origin]*tampv1.PastMerge
	// So many more merges are to be skipped, and so many more files may be named.
	skip, room int
	// The names of the table's producers, by their hashes. It is filled when it is first needed.
	producers map[uint32][]string
}

// ingestsWith gives offsets their producer's name. It returns several only if names have the same hash.
func (t *tracer) ingestsWith(o runstore.Offsets, input int) (found []*tampv1.PastIngest) {
	if t.producers == nil {
		t.producers = map[uint32][]string{}
		for name := range t.im.EachProducer {
			hash := runstore.ProducerHash(name)
			t.producers[hash] = append(t.producers[hash], name)
		}
	}
	for _, name := range t.producers[o.Producer] {
		found = append(found, &tampv1.PastIngest{Producer: name, From: &o.From, Sequence: o.To, Input: uint32(input)})
	}
	return found
}

// follow finds the merge that wrote a file, and those before it. It reports whether there was room for all.
func (t *tracer) follow(token Origin, name string) bool {
	for queue := []table.Ancestor{{Origin: token, Name: name}}; len(queue) > 0; queue = queue[1:] {
		output := queue[0]
		past, known := t.removals[output.Origin]
		if !known || t.found[past.Tokens[0]] != nil {
			continue
		}
		if t.room < 0 {
			return false
		}
		inputs := t.removals.InputsOf(output.Origin, t.ages, 0)
		if queue = append(queue, inputs...); t.skip > 0 {
			t.found[past.Tokens[0]], t.skip = &tampv1.PastMerge{}, t.skip-1
			continue
		}
		merge := &tampv1.PastMerge{
			Prefix: t.im.Path(past.Tokens[0], rules.MarkOf(output.Name)), Position: uint64(past.Position),
			OrderGuessed: past.OrderGuessed(), OtherOrders: t.removals.OtherOrders(output.Origin, t.ages, inputs), Making: past.Making(),
			RowsMayBeRemoved: past.Tokens[0].Counter <= t.im.LastRemovedCounter(),
		}
		for _, token := range past.Tokens[1:] {
			merge.OtherPrefixes = append(merge.OtherPrefixes, t.im.Path(token, rules.MarkOf(output.Name)))
		}
		if merge.MayLackInputs = !past.Whole; len(merge.Making.GetOutputRows()) > 0 {
			merge.Outputs = t.outputsOf(past)
		}
		offsets := past.Offsets()
		for i, in := range inputs {
			if in.Unnamed {
				merge.Inputs, merge.InputMarks = append(merge.Inputs, rules.UnnamedInput(merge.Prefix, i)), append(merge.InputMarks, in.Mark)
				continue
			}
			if o, has := offsets[in.Origin.Counter]; has {
				merge.Ingests = append(merge.Ingests, t.ingestsWith(o, i)...)
			}
			merge.Inputs, merge.InputMarks = append(merge.Inputs, t.im.Path(in.Origin, in.Name)), append(merge.InputMarks, in.Mark)
		}
		t.found[past.Tokens[0]], t.room = merge, t.room-len(inputs)-len(merge.Ingests)-len(merge.OtherPrefixes)-2*len(merge.Making.GetOutputRows())
	}
	return true
}

func (t *tracer) outputsOf(past *table.PastMerge) (outputs []*tampv1.PastOutput) {
	for _, copies := range t.outputs.Of(past) {
		output := &tampv1.PastOutput{}
		for _, f := range copies {
			output.Paths, output.Marks = append(output.Paths, t.im.Path(f.Origin, f.Name)), append(output.Marks, f.Mark)
		}
		outputs = append(outputs, output)
	}
	return outputs
}

// appendFilesOf packs those of a run's files that a token wrote, if there are any.
func appendFilesOf(packed []byte, run *Run, token Origin) []byte {
	if files := slices.DeleteFunc(run.AppendFiles(nil), func(f File) bool { return f.Origin != token }); len(files) > 0 {
		return runstore.AppendPartial(packed, run.Place, files)
	}
	return packed
}

// summaryOfRows has only the count and the digests of some packed runs.
func summaryOfRows(packed []byte) table.IngestSummary {
	sum := sumRuns(string(packed))
	return table.IngestSummary{Has: table.SummaryFlags(^sum.lacking) & (table.SummaryDigest | table.SummaryColumnDigest), Rows: sum.Rows, Digest: uint32(sum.digest), ColumnDigest: uint32(sum.columnDigest)}
}

func pastIngest(producer string, stride wire.Stride) *tampv1.PastIngest {
	past := &tampv1.PastIngest{Producer: producer, Sequence: stride.To}
	if stride.HasOffsets {
		past.From = new(stride.From)
	}
	return past
}

func bySequence(a, b *tampv1.PastIngest) int { return cmp.Compare(a.Sequence, b.Sequence) }

// stretchesOf returns the remembered commits that had offsets and rows.
func stretchesOf(im *table.Image) (found []*tampv1.PastIngest) {
	for name, p := range im.EachProducer {
		others := len(found)
		for stride, s := range p.Remembered {
			if stride.HasOffsets && s.Rows > 0 {
				found = append(found, pastIngest(name, stride))
			}
		}
		if slices.SortFunc(found[others:], bySequence); len(found) >= maxTracedStretches {
			return found[:maxTracedStretches]
		}
	}
	return found
}

// ingestsLike returns the remembered commits that had just the rows of a token's live files.
func ingestsLike(im *table.Image, token Origin) (found []*tampv1.PastIngest) {
	var packed []byte
	for run := range im.Runs {
		packed = appendFilesOf(packed, run, token)
	}
	live := summaryOfRows(packed)
	for name, p := range im.EachProducer {
		others := len(found)
		for stride, s := range p.Remembered {
			if difference, _ := s.Compare(live); difference == "" && s.Has&live.Has != 0 {
				found = append(found, pastIngest(name, stride))
			}
		}
		slices.SortFunc(found[others:], bySequence)
		if len(found) >= table.NamedPaths {
			return found[:table.NamedPaths]
		}
	}
	return found
}
