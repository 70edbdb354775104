package parquet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Strict is [Format] with readers that also refuse a file that other programs cannot read rightly, though its bytes are sound.
var Strict format.Format = strictFormat{}

type strictFormat struct{ parquetFormat }

func (strictFormat) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	c, err := newCodec(table)
	return strictCodec{c}, err
}

type strictCodec struct{ *codec }

func (c strictCodec) NewReader(file io.ReaderAt, size int64) (format.Reader, error) {
	in, err := openInput(file, size, nil)
	if err != nil {
		return nil, err
	}
	if err := columns.CheckNames(in.has); err != nil {
		return nil, fmt.Errorf("%w, and copy the rows of the table's files to a new table", err)
	}
	if err := (&pass{ctx: context.Background()}).checkValues(in); err != nil {
		return nil, fmt.Errorf("%w. Delete those rows, or replace their cell", err)
	}
	if err := (&pass{ctx: context.Background()}).checkWidths(in); err != nil && in.isTamps {
		return nil, fmt.Errorf("%w, so its bounds may hide rows from other readers; %s", err, howToConvert)
	}
	for _, check := range []func(*pass, *input) error{
		(*pass).checkCategories, (*pass).checkFixedLists, (*pass).checkWeights, (*pass).checkPandasTypes, (*pass).checkFilters, (*pass).checkSurplus, (*pass).checkBounds,
		(*pass).checkCounts, func(_ *pass, in *input) error { return in.checkMapKeys() },
	} {
		if err := check(&pass{ctx: context.Background()}, in); err != nil {
			return nil, fmt.Errorf(`%w. Its rows are whole, and "tamp table merge" rewrites it once its cell has another run`, err)
		}
	}
	return c.codec.NewReader(file, size)
}

// checkReadable refuses a file that is to be stored as it is, if the Python package could then not read its table.
func (in *input) checkReadable() error {
	p := &pass{ctx: context.Background()}
	if err := p.checkWeights(in); err != nil {
		return fmt.Errorf("%w; write it in smaller row groups", err)
	}
	// A scan takes digests of the stored bits, and a merge of the values.
	if err := p.checkWidths(in); err != nil {
		return fmt.Errorf("%w; convert it with Upload", err)
	}
	return in.checkMapKeys()
}

// surveyLeaf returns the cost of each chunk.
func (in *input) surveyLeaf(leaf *node) (costs []column.Cost, err error) {
	defer survive(&err)
	for group := range in.groups {
		cost, err := new(column.Usage).Survey(&leaf.stored, in.data, in.chunk(group, leaf))
		if err != nil {
			return nil, fmt.Errorf("reading column %q: %w", leaf.path, err)
		}
		costs = append(costs, cost)
	}
	return costs, nil
}

func (*pass) checkCategories(in *input) error {
	for _, leaf := range in.leaves {
		if !leaf.isCategorical() {
			continue
		}
		costs, err := in.surveyLeaf(leaf)
		switch {
		case err != nil:
			return err
		case slices.ContainsFunc(costs, func(c column.Cost) bool { return c.Has(footer.DeltaLengthByteArray) || c.Has(footer.DeltaByteArray) }):
			return fmt.Errorf("pyarrow and pandas cannot read its column %q, which has categories in a delta encoding", leaf.path)
		case leaf.isPolarsCategorical() && slices.ContainsFunc(costs, func(c column.Cost) bool { return c.Has(footer.Plain) }):
			return fmt.Errorf("polars cannot read its column %q, which has categories in the plain encoding", leaf.path)
		}
	}
	return nil
}

func (p *pass) checkFixedLists(in *input) error {
	lists, err := p.findNullLists(in)
	if err == nil && len(lists) > 0 {
		return fmt.Errorf("pyarrow and pandas cannot read its column %q, which has a null list of fixed size", lists[0].path())
	}
	return err
}

func (p *pass) checkWeights(in *input) error {
	for _, leaf := range in.leaves {
		if leaf.Type.V != footer.ByteArray {
			continue
		}
		costs, err := in.surveyLeaf(leaf)
		if err != nil {
			return err
		}
		for group, cost := range costs {
			var l load
			l.add(cost, in.chunk(group, leaf).NumValues)
			if !l.mayExceed(sizes.readableWeight, leaf, cost.Dictionary) {
				continue
			}
			if err := p.checkWeight(in.onlyGroup(group), leaf, l); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkWeight takes a file of one row group. pyarrow reads a flat column of one in pieces, unless its type is not the
// plain one, to which the Python package then casts it.
func (p *pass) checkWeight(in *input, leaf *node, l load) error {
	if !leaf.isNested() && (leaf.part.arrow == nil || arrow.IsBinaryLike(leaf.part.arrow.Type.ID())) {
		return nil
	}
	longest, err := in.longestEntry(leaf)
	if err != nil || !l.mayExceed(sizes.readableWeight, leaf, longest) {
		return err
	}
	s, err := p.scaleOf(in, leaf)
	if err != nil {
		return err
	}
	// Datasets cast this many rows at a time.
	rows := int64(1 << 17)
	if leaf.isNested() {
		rows = in.rows
	}
	for first := int64(0); first < in.rows; first += rows {
		if s.upTo(first+rows)-s.upTo(first) > sizes.readableWeight {
			return fmt.Errorf("pyarrow cannot read its column %q, which has over 2 GiB of text in one row group", leaf.path)
		}
	}
	return nil
}

// checkPandasTypes fails if an older merge has told pandas to read as integers a column that has fractions.
func (p *pass) checkPandasTypes(in *input) error {
	for _, name := range in.frame().Integers() {
		n := in.column(name)
		if n == nil || n.stored.Order != column.Floating {
			continue
		}
		fractions := false
		err := p.visit(in, n, func(v *column.Vector) {
			fractions = fractions || slices.ContainsFunc(v.Numbers, func(bits uint64) bool { return math.Abs(math.Mod(n.stored.Float(bits), 1)) > 0 })
		})
		if err == nil && fractions {
			err = fmt.Errorf("pandas cannot read its column %q, which has fractions and is described as integers", name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *node) isRawBytes() bool {
	return n.stored.HasTexts() && n.logical == nil && n.Type.V != footer.Int96
}

// checkFilters fails if an older merge's Bloom filter covers a value that DuckDB seeks by other bytes than are stored.
func (p *pass) checkFilters(in *input) error {
	unprintable := func(b byte) bool { return b < ' ' || b > '~' || b == '\\' || b == '\'' || b == '"' }
	for _, leaf := range in.leaves {
		if !in.isOlderOutput || leaf.isNested() || !leaf.isRawBytes() && leaf.stored.Order != column.Floating {
			continue
		}
		for group := range in.groups {
			if in.chunk(group, leaf).BloomFilterOffset == 0 {
				continue
			}
			hidden := false
			err := p.visit(in.onlyGroup(group), leaf, func(v *column.Vector) {
				hidden = hidden || slices.ContainsFunc(v.Numbers, leaf.stored.HasOtherBits) ||
					slices.ContainsFunc(v.Texts, func(t *column.Text) bool { return slices.ContainsFunc(t.Data, unprintable) })
			})
			if err == nil && hidden {
				err = fmt.Errorf("the Bloom filter of its column %q hides some rows from DuckDB", leaf.path)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkCounts fails if pyarrow would leave rows out for a page with no values, or for a false count in the footer.
func (p *pass) checkCounts(in *input) (err error) {
	defer survive(&err)
	for group := 0; group < len(in.groups) && !in.isTamps; group++ {
		for _, leaf := range in.leaves {
			chunk := in.chunk(group, leaf)
			items, beforeEmpty, err := column.CountItems(in.data, chunk)
			switch {
			case err != nil:
				return err
			case beforeEmpty < items && (beforeEmpty == 0 || leaf.maxRepetition == 0): // In a list it reads ahead.
				return fmt.Errorf("its column %q has a page with no values, at which pyarrow stops reading", leaf.path)
			case chunk.NumValues < items:
				return fmt.Errorf("its footer counts too few values of column %q, so pyarrow stops reading early", leaf.path)
			case chunk.Statistics.NullCount < items || leaf.isNested():
				continue
			}
			hasValues := false
			if err := p.visit(in.onlyGroup(group), leaf, func(v *column.Vector) { hasValues = hasValues || v.Nulls(&leaf.stored) < v.Len() }); err != nil {
				return err
			}
			if hasValues {
				return fmt.Errorf("the count of nulls of its column %q hides some rows from other readers", leaf.path)
			}
		}
	}
	return nil
}

// checkBounds looks at unsigned integers and at decimals in bytes, whose bounds polars takes in another order.
func (p *pass) checkBounds(in *input) error {
	for _, leaf := range in.leaves {
		if !leaf.mayHaveFalseBounds() {
			continue
		}
		for group := range in.groups {
			bounds := &in.chunk(group, leaf).Statistics
			least, most := leaf.keyOfBound(bounds.MinValue), leaf.keyOfBound(bounds.MaxValue)
			if least == nil || most == nil {
				continue
			}
			var key []byte
			hidden := false
			err := p.visit(in.onlyGroup(group), leaf, func(v *column.Vector) {
				for i := 0; i < v.Len() && !hidden; i++ {
					key = appendKey(key[:0], leaf, v, i)
					hidden = key[0] == keyPresent && (bytes.Compare(key, least) < 0 || bytes.Compare(key, most) > 0)
				}
			})
			if err == nil && hidden {
				err = fmt.Errorf("the bounds of its column %q hide some rows from other readers", leaf.path)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
