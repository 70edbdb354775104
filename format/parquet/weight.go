package parquet

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// The weight of some rows of a leaf is their items plus the bytes of their texts, once decoded. pyarrow cannot read
// a weight over 2 GiB in one row group, or in one file if the leaf is nested and it reads all the groups at once. Stored
// bytes say nothing of it, since a code of one bit may stand for a long text. So a merge weighs the leaves that may be
// that heavy before it starts, and ends its groups and files in time.
const (
	// A file may weigh as much as this many full row groups.
	groupWeightsPerFile = 3
	// A scale has about this many marks for the weight of a full row group.
	marksPerGroup = 512
	// A row group ends once a column that has only codes may have a dictionary of about this much memory.
	codedDictionaryBytes = 16 << 20
)

// A scale has the running weight of one leaf of one file, at some of its rows and at its end.
type scale []mark

// mark says that the first rows weigh that much.
type mark struct{ rows, weight int64 }

// upTo errs low, by less than the step between marks.
func (s scale) upTo(rows int64) int64 {
	if at := sort.Search(len(s), func(i int) bool { return s[i].rows > rows }); at > 0 {
		return s[at-1].weight
	}
	return 0
}

// rowsWithin returns a count of rows that weigh about limit or less wherever they start, or else 1.
func (s scale) rowsWithin(limit int64) int64 {
	rows, from := int64(batchRows), 0
	for _, m := range s {
		for ; m.weight-s.before(from) > limit; from++ {
			rows = min(rows, m.rows-s[from].rows)
		}
	}
	return max(rows, 1)
}

func (s scale) before(at int) int64 {
	if at == 0 {
		return 0
	}
	return s[at-1].weight
}

// load sums up the surveys of a leaf's chunks.
type load struct {
	items, codes, entries, spelled  int64
	densestSpelled                  int64
	dictionaries, largestDictionary int64
}

func (l *load) add(cost column.Cost, items int64) {
	l.items, l.codes, l.entries, l.spelled = l.items+items, l.codes+cost.Codes, l.entries+cost.Entries, l.spelled+cost.Spelled
	l.densestSpelled = max(l.densestSpelled, cost.DensestSpelled)
	l.dictionaries, l.largestDictionary = l.dictionaries+cost.Dictionary, max(l.largestDictionary, cost.Dictionary)
}

// mayExceed reports whether a leaf's rows may weigh over limit, if no entry of a dictionary is longer than longest.
func (l *load) mayExceed(limit int64, leaf *node, longest int64) bool {
	if leaf.Type.V != footer.ByteArray {
		return leaf.maxRepetition > 0 && l.items > limit
	}
	return float64(l.items+l.spelled)+float64(l.codes)*float64(longest) > float64(limit)
}

func (n *node) isNested() bool { return n.parent.parent != nil || n.maxRepetition > 0 }

// weigh gives a pass that has an output a scale for each heavy leaf of each input.
func (p *pass) weigh() error {
	if p.hasNestedCategories {
		p.out.oneGroupPerFile, p.out.layout.groupBytes = true, min(int64(p.out.ledger.TargetBytes), maxGroupBytes)
	}
	inputs := slices.Concat(p.runs...)
	for _, c := range p.columns {
		if !c.load.mayExceed(sizes.groupWeight, c.leaf, c.load.largestDictionary) {
			continue
		}
		var longest int64
		for _, in := range inputs {
			own, err := in.longestEntry(c.leaf)
			if err != nil {
				return err
			}
			longest = max(longest, own)
		}
		fitsGroups := !c.leaf.isNested() && max(longest, c.load.densestSpelled)*int64(sizes.groupRows) <= sizes.groupWeight
		if fitsGroups || !c.load.mayExceed(sizes.groupWeight, c.leaf, longest) {
			continue
		}
		c.scales, p.heavy = map[*input]scale{}, append(p.heavy, c)
		for _, in := range inputs {
			var err error
			if c.scales[in], err = p.scaleOf(in, c.leaf); err != nil {
				return err
			}
		}
	}
	return nil
}

// longestEntry is of all the dictionaries that a file has for a leaf of a wider schema.
func (in *input) longestEntry(leaf *node) (longest int64, err error) {
	defer survive(&err)
	a := newAdapter(in.schema, leaf)
	for group := 0; a.hasValues && a.source.stored.HasTexts() && group < len(in.groups); group++ {
		entries, _, err := column.ReadDictionary(&a.source.stored, in.data, in.chunk(group, a.source))
		if err != nil {
			return 0, in.blame(fmt.Errorf("reading column %q: %w", a.source.path, err))
		}
		for _, entry := range entries {
			longest = max(longest, int64(len(entry)))
		}
	}
	return longest, nil
}

func (p *pass) scaleOf(in *input, leaf *node) (s scale, _ error) {
	var at, last mark
	step := sizes.groupWeight / marksPerGroup
	err := p.visit(in, leaf, func(v *column.Vector) {
		for i := range v.Len() {
			if levelAt(v.Repetitions, i) == 0 {
				if at.weight-last.weight >= step {
					s, last = append(s, at), at
				}
				at.rows++
			}
			at.weight++
			if leaf.Type.V == footer.ByteArray {
				at.weight += int64(len(v.Texts[i].Data))
			}
		}
	})
	return append(s, at), err
}

// visit reads all of one leaf of a file, some whole rows at a time.
func (p *pass) visit(in *input, leaf *node, each func(*column.Vector)) error {
	return p.visitWhile(in, leaf, func(v *column.Vector) bool {
		each(v)
		return true
	})
}

// visitWhile is visit, but stops once each has returned false.
func (p *pass) visitWhile(in *input, leaf *node, each func(*column.Vector) bool) error {
	if source := newAdapter(in.schema, leaf).source; p.reserve != nil && source != nil {
		costs, err := in.surveyLeaf(source)
		if err != nil {
			return in.blame(err)
		}
		largest := slices.MaxFunc(costs, func(a, b column.Cost) int { return cmp.Compare(a.Memory, b.Memory) })
		release, err := p.reserve(largest.Memory + batchBytes)
		if err != nil {
			return err
		}
		defer release()
	}
	c := cursor{leaf: leaf, reader: &column.Reader{MaxItems: p.maxItems, Uncut: p.uncut}}
	var v column.Vector
	step := min(max(batchBytes/in.bytesPerRow(), 1), batchRows)
	for left := in.rows; left > 0; left -= step {
		v.Reset()
		c.reader.Recycle()
		if err := cmp.Or(p.ctx.Err(), c.read(in, &v, int(min(left, step)))); err != nil {
			return err
		}
		if p.progress != nil {
			p.progress()
		}
		if !each(&v) {
			break
		}
	}
	return nil
}

// heft is what limits a row group, beside its rows and its stored bytes.
type heft struct {
	// weight is at least that of its heaviest leaf, and nested of its heaviest nested one.
	weight, nested int64
	// dictionary is an estimate for the columns that have only codes.
	dictionary float64
}

func (h heft) plus(more heft) heft {
	return heft{h.weight + more.weight, h.nested + more.nested, h.dictionary + more.dictionary}
}

func (h heft) isTooMuch() bool {
	return h.weight > sizes.groupWeight || h.dictionary > codedDictionaryBytes
}

// heftOfBatch is of the rows that have been chosen.
func (p *pass) heftOfBatch() (h heft) {
	for _, c := range p.heavy {
		var weight int64
		for _, b := range p.buffers {
			if b.count > 0 {
				first := b.in.rows - b.unread - int64(b.end-b.next)
				weight += c.scales[b.in].upTo(first+int64(b.count)) - c.scales[b.in].upTo(first)
			}
		}
		h.weight, h.nested = max(h.weight, weight), max(h.nested, weight*int64(column.One(c.leaf.isNested())))
	}
	for _, b := range p.buffers {
		if b.count > 0 {
			h.dictionary += float64(b.count) * b.in.distinctPerRow
		}
	}
	return h
}
