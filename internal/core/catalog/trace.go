package catalog

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A trace names about this many ancestors at most, which keeps it within one message.
const maxTracedFiles = 20_000

// It offers at most this many other orders of one merge's inputs.
const maxGuesses = 16

type ancestor struct {
	origin Origin
	name   string
	// The number of the first backup that names it, or noBackup.
	backup uint64
}

const noBackup = math.MaxUint64

func isKept(backup uint64) bool { return backup != 0 && backup != noBackup }

// An age orders files by their first rows. Tokens alone would not do, since a block's tokens are used long after their issue.
type age struct{ backup, counter uint64 }

func (a age) compare(b age) int {
	return cmp.Or(cmp.Compare(a.backup, b.backup), cmp.Compare(a.counter, b.counter))
}

// removals has the inputs of a cell's merges, by the token that wrote the outputs. A merge's inputs are in one list, oldest
// first, unless backups keep some of them: then there is a list for each record.
type removals map[Origin][][]ancestor

// Trace says where the rows of a live file came from, or returns nil if there is no such file. It may read all that
// the table has, so it must not be called on the shard's loop.
func (im *Image) Trace(path string) *tampv1.FileTrace {
	run := im.liveRunWith(path, &tampv1.Cells{})
	if run.Record == "" {
		return nil
	}
	files := run.AppendFiles(nil)
	file := files[slices.IndexFunc(files, func(f File) bool { return im.path(f.Origin, f.Name) == path })]
	token := file.Origin
	trace, merges, ages := &tampv1.FileTrace{}, im.removalsIn(im.home(run.Cell)), map[Origin]age{}
	seen, named := map[Origin]bool{token: true}, 0
	for queue := []ancestor{{token, file.Name, noBackup}}; len(queue) > 0 && !trace.Truncated; queue = queue[1:] {
		output := queue[0]
		if len(merges[output.origin]) == 0 {
			continue
		}
		merge := &tampv1.PastMerge{Prefix: im.path(output.origin, rules.MarkOf(output.name))}
		inputs := merges.inputsOf(output.origin, ages, 0)
		merge.OrderGuessed, merge.OtherOrders = len(merges[output.origin]) > 1, merges.otherOrders(output.origin, ages, inputs)
		for _, in := range inputs {
			if merge.Inputs = append(merge.Inputs, im.path(in.origin, in.name)); !seen[in.origin] {
				queue, seen[in.origin] = append(queue, in), true
			}
		}
		named += len(merge.Inputs)
		trace.Merges, trace.Truncated = append(trace.Merges, merge), named > maxTracedFiles
	}
	if len(trace.Merges) == 0 && token != imported {
		trace.Ingests = im.ingestsLike(token)
	}
	return trace
}

func (im *Image) removalsIn(cell Cell) removals {
	found := removals{}
	add := func(by Successor, files iter.Seq2[Origin, string], backup uint64) {
		// A commit that replaced cells has no position, and its rows did not come from the files that it removed.
		if by.At.Position == 0 || im.home(by.At.Cell) != cell {
			return
		}
		var list []ancestor
		for from, name := range files {
			list = append(list, ancestor{from, name, backup})
		}
		// The records that backups keep of one merge were written in the order of its inputs.
		if lists := found[by.From]; len(lists) > 0 && isKept(backup) && isKept(lists[len(lists)-1][0].backup) {
			lists[len(lists)-1] = append(lists[len(lists)-1], list...)
		} else if len(list) > 0 {
			found[by.From] = append(lists, list)
		}
	}
	for record := range im.unneeded.All {
		add(record.By, record.Files, 0) // Imports are a table's first files.
	}
	for k := range im.kept.all {
		by, _ := k.parse()
		add(by, k.files, k.first)
	}
	for record := range im.garbage.All {
		add(record.By, record.Files, noBackup)
	}
	return found
}

// otherOrders returns the other ways to interleave a merge's lists, for a rebuild to try against the digest.
func (r removals) otherOrders(token Origin, ages map[Origin]age, first []ancestor) (orders []*tampv1.InputOrder) {
	if len(r[token]) < 2 {
		return nil
	}
	indexes, tried := map[ancestor]uint32{}, [][]ancestor{first}
	for i, in := range first {
		indexes[in] = uint32(i)
	}
	for guess := 1; guess <= min(len(first)+1, maxGuesses); guess++ {
		inputs := r.inputsOf(token, ages, guess)
		if slices.ContainsFunc(tried, func(other []ancestor) bool { return slices.Equal(other, inputs) }) {
			continue
		}
		order := &tampv1.InputOrder{}
		for _, in := range inputs {
			order.Indexes = append(order.Indexes, indexes[in])
		}
		orders, tried = append(orders, order), append(tried, inputs)
	}
	return orders
}

// inputsOf joins a merge's lists. No record says how they interleave, so it goes by the age of each input's first rows.
// Where the same backup was the first to have those, guess 0 goes by their tokens. Guess n lets the first list win n-1 such ties,
// and lose the rest. If the order is wrong in a newest-wins table, the rebuilt file has another digest, and is refused.
func (r removals) inputsOf(token Origin, ages map[Origin]age, guess int) (inputs []ancestor) {
	lists, wins := slices.Clone(r[token]), guess-1
	for {
		if lists = slices.DeleteFunc(lists, func(list []ancestor) bool { return len(list) == 0 }); len(lists) == 0 {
			return inputs
		}
		next := 0
		for i := 1; i < len(lists); i++ {
			a, b := r.ageOf(lists[i][0], ages), r.ageOf(lists[next][0], ages)
			switch isTie := guess > 0 && a.backup == b.backup; {
			case isTie && wins > 0:
				wins--
			case isTie || a.compare(b) < 0:
				next = i
			}
		}
		inputs, lists[next] = append(inputs, lists[next][0]), lists[next][1:]
	}
}

// ageOf returns the age of the oldest among a file and its known ancestors.
func (r removals) ageOf(f ancestor, ages map[Origin]age) age {
	if _, known := ages[f.origin]; !known {
		ages[f.origin] = age{f.backup, f.origin.Counter}
		for _, in := range slices.Concat(r[f.origin]...) {
			if older := r.ageOf(in, ages); older.compare(ages[f.origin]) < 0 {
				ages[f.origin] = older
			}
		}
	}
	return ages[f.origin]
}

// ingestsLike returns the remembered commits that had just the rows of a token's live files.
func (im *Image) ingestsLike(token Origin) (found []*tampv1.PastIngest) {
	var packed []byte
	for run := range im.Runs {
		if files := slices.DeleteFunc(run.AppendFiles(nil), func(f File) bool { return f.Origin != token }); len(files) > 0 {
			packed = runstore.AppendPartial(packed, run.Place, files)
		}
	}
	sum := sumRuns(string(packed))
	live := summary{has: summaryFlags(^sum.lacking) & (summaryDigest | summaryColumnDigest), rows: sum.rows, digest: uint32(sum.digest), columnDigest: uint32(sum.columnDigest)}
	for name, p := range im.eachProducer {
		consider := func(sequence uint64, packed string) {
			if packed == "" || len(found) == namedPaths {
				return
			}
			s := readSummary(new(runstore.NewReader(packed)))
			if difference, _ := s.compare(live); difference == "" && s.has&live.has != 0 {
				found = append(found, &tampv1.PastIngest{Producer: name, Sequence: sequence})
			}
		}
		consider(1, p.first)
		for sequence := max(p.sequence, rememberedCommits+1) - rememberedCommits + 1; sequence <= p.sequence; sequence++ {
			consider(sequence, skipSummaries(p.recent, p.sequence-sequence))
		}
	}
	return found
}
